package io.epochsync.cli.admin;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code admin legal-hold} commands. */
@Command(name = "legal-hold", description = "Block the purges of a patient.")
final class LegalHoldCommands extends AdminSubcommand {
  private static final String PATH = "/patients/{}/legal-hold";

  @Command(name = "place", description = "Block every purge of a patient.")
  int placeHold(
      @Parameters(paramLabel = "PATIENT") String patient,
      @Option(
              names = "--reference",
              paramLabel = "TEXT",
              description = "Number of the legal matter.")
          @Nullable String reference)
      throws IOException {
    return sendChange(
        "PUT",
        buildPath(PATH, patient),
        Json.MAPPER.createObjectNode().put("reference", reference),
        _ -> patient + " is under a legal hold.");
  }

  @Command(name = "release", description = "Permit purges again. Refused purges are not repeated.")
  int releaseHold(@Parameters(paramLabel = "PATIENT") String patient) throws IOException {
    return sendChange(
        "DELETE",
        buildPath(PATH, patient),
        Json.MAPPER.createObjectNode(),
        _ -> patient + " is not under a legal hold.");
  }

  @Command(name = "show", description = "Print a patient's legal hold.")
  void showHold(@Parameters(paramLabel = "PATIENT") String patient) throws IOException {
    getOutput().printDocument(getClient().send("GET", buildPath(PATH, patient)));
  }
}

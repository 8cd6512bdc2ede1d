package io.epochsync.cli.admin;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code admin held} commands. */
@Command(name = "held", description = "Review held writes.")
final class HeldCommands extends AdminSubcommand {
  @Command(name = "list", description = "List held writes.")
  void listWrites(
      @Option(names = "--team", paramLabel = "TEAM", description = "Only this team.")
          @Nullable String team,
      @Option(names = "--patient", paramLabel = "PATIENT", description = "Only this patient.")
          @Nullable String patient)
      throws IOException {
    printListing("/held", "held", new Filter("team", team), new Filter("patient", patient));
  }

  @Command(name = "show", description = "Print a held write with its operations.")
  void showWrite(
      @Parameters(paramLabel = "PATIENT") String patient,
      @Parameters(paramLabel = "KEY") String key)
      throws IOException {
    getOutput().printDocument(getClient().send("GET", buildWritePath(patient, key)));
  }

  @Command(name = "release", description = "Apply a held write.")
  void releaseWrite(
      @Parameters(paramLabel = "PATIENT") String patient,
      @Parameters(paramLabel = "KEY") String key)
      throws IOException {
    getOutput().printDocument(getClient().send("POST", buildWritePath(patient, key) + "/release"));
  }

  @Command(name = "discard", description = "Discard a held write.")
  void discardWrite(
      @Parameters(paramLabel = "PATIENT") String patient,
      @Parameters(paramLabel = "KEY") String key)
      throws IOException {
    getOutput().printDocument(getClient().send("POST", buildWritePath(patient, key) + "/discard"));
  }

  private static String buildWritePath(String patient, String key) {
    return buildPath("/patients/{}/held/{}", patient, key);
  }
}

package io.epochsync.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code admin held} commands. */
@Command(name = "held", description = "Review held writes.")
final class HeldCommands extends AdminSubcommand {
  /** The exclusive ways to resolve conflicts. */
  static final class ConflictOptions {
    @Option(names = "--keep", description = "Keep conflicting current values and apply the rest.")
    boolean keepsCurrent;

    @Option(
        names = "--overwrite",
        paramLabel = "VERSION",
        description =
            "Overwrite conflicting values up to this patient version, which 'held show' prints.")
    long overwrittenVersion;
  }

  @Command(name = "list", description = "List held writes.")
  void listWrites(
      @Option(names = "--team", paramLabel = "TEAM", description = "Only this team.")
          @Nullable String team,
      @Option(names = "--patient", paramLabel = "PATIENT", description = "Only this patient.")
          @Nullable String patient)
      throws IOException {
    printListing("/held", "held", new Filter("team", team), new Filter("patient", patient));
  }

  @Command(name = "show", description = "Print a held write beside the current values.")
  void showWrite(
      @Parameters(paramLabel = "PATIENT") String patient,
      @Parameters(paramLabel = "KEY") String key)
      throws IOException {
    JsonNode write = getClient().send("GET", buildWritePath(patient, key));
    getOutput().printDocument(write, HeldWriteView.createView(write));
  }

  @Command(name = "release", description = "Apply held writes in order of arrival, all or none.")
  void releaseWrites(
      @Parameters(index = "0", paramLabel = "PATIENT") String patient,
      @Parameters(index = "1..*", arity = "1..*", paramLabel = "KEY") List<String> keys,
      @ArgGroup @Nullable ConflictOptions options)
      throws IOException {
    getOutput()
        .printDocument(
            keys.size() == 1
                ? getClient()
                    .send(
                        "POST",
                        buildWritePath(patient, keys.getFirst()) + "/release",
                        buildBody(options))
                : getClient()
                    .send(
                        "POST",
                        buildPath("/patients/{}/held/release", patient),
                        buildBody(options).putPOJO("keys", keys)));
  }

  @Command(
      name = "copy",
      description = "Apply a write whose key expired as a new write of yours, and discard it.")
  void copyWrite(
      @Parameters(paramLabel = "PATIENT") String patient,
      @Parameters(paramLabel = "KEY") String key,
      @ArgGroup @Nullable ConflictOptions options)
      throws IOException {
    getOutput()
        .printDocument(
            getClient().send("POST", buildWritePath(patient, key) + "/copy", buildBody(options)));
  }

  @Command(name = "discard", description = "Discard a held write.")
  void discardWrite(
      @Parameters(paramLabel = "PATIENT") String patient,
      @Parameters(paramLabel = "KEY") String key)
      throws IOException {
    getOutput().printDocument(getClient().send("POST", buildWritePath(patient, key) + "/discard"));
  }

  private static ObjectNode buildBody(@Nullable ConflictOptions options) {
    ObjectNode body = Json.MAPPER.createObjectNode();
    if (options == null) {
      return body;
    }
    return options.keepsCurrent
        ? body.put("onConflict", "keep")
        : body.put("onConflict", "overwrite").put("version", options.overwrittenVersion);
  }

  private static String buildWritePath(String patient, String key) {
    return buildPath("/patients/{}/held/{}", patient, key);
  }
}

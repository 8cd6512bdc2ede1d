package io.epochsync.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.Filter;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code admin held} commands. */
@Command(name = "held", description = "Review held writes.")
final class HeldCommands extends AdminSubcommand {
  @Spec private CommandSpec command;

  /** The review on which a release or copy is based. */
  static final class ConflictOptions {
    @Option(
        names = "--reviewed",
        paramLabel = "VERSION",
        description =
            "Fail if a record has changed after this patient version, which 'held show' prints.")
    @Nullable Long reviewedVersion;

    @Option(
        names = "--overwrite",
        paramLabel = "VERSION",
        description =
            "As --reviewed, and overwrite the conflicting values and override violated rules.")
    @Nullable Long overwrittenVersion;

    @Option(
        names = "--history",
        paramLabel = "HISTORY",
        description = "The history of that version, which 'held show' prints.")
    @Nullable String history;
  }

  @Command(name = "list", description = "List held writes.")
  void listWrites(
      @Option(names = "--team", paramLabel = "TEAM", description = "Only this team.")
          @Nullable String team,
      @Option(names = "--patient", paramLabel = "PATIENT", description = "Only this patient.")
          @Nullable String patient,
      @Option(names = "--reason", paramLabel = "REASON", description = "Only this reason.")
          @Nullable String reason,
      @Option(names = "--user", paramLabel = "USER", description = "Only this author.")
          @Nullable String user,
      @Option(names = "--discarded", description = "List discarded writes instead.")
          boolean listsDiscarded)
      throws IOException {
    printListing(
        "/held",
        "held",
        new Filter("team", team),
        new Filter("patient", patient),
        new Filter("reason", reason),
        new Filter("user", user),
        new Filter("status", listsDiscarded ? "discarded" : null));
  }

  @Command(name = "teams", description = "Count the held writes of each team.")
  void countWrites() throws IOException {
    getOutput().printDocument(getClient().send("GET", "/held/teams"));
  }

  @Command(
      name = "show",
      description = "Print a write with its group, and what their release would do.")
  void showWrite(
      @Parameters(paramLabel = "PATIENT") String patient,
      @Parameters(paramLabel = "KEY") String key)
      throws IOException {
    JsonNode write = getClient().send("GET", buildPath("/patients/{}/held/{}", patient, key));
    getOutput().printDocument(write, HeldWriteView.createView(write));
  }

  @Command(name = "release", description = "Apply whole groups of held writes, all or none.")
  void releaseWrites(
      @Parameters(index = "0", paramLabel = "PATIENT") String patient,
      @Parameters(index = "1..*", arity = "1..*", paramLabel = "KEY") List<String> keys,
      @Mixin ConflictOptions options)
      throws IOException {
    sendDecision("release", patient, keys, options);
  }

  @Command(
      name = "copy",
      description = "As release, but apply the writes that cannot be released as writes of yours.")
  void copyWrites(
      @Parameters(index = "0", paramLabel = "PATIENT") String patient,
      @Parameters(index = "1..*", arity = "1..*", paramLabel = "KEY") List<String> keys,
      @Mixin ConflictOptions options)
      throws IOException {
    sendDecision("copy", patient, keys, options);
  }

  @Command(name = "discard", description = "Discard held writes. They stay readable until purged.")
  void discardWrites(
      @Parameters(index = "0", paramLabel = "PATIENT") String patient,
      @Parameters(index = "1..*", arity = "1..*", paramLabel = "KEY") List<String> keys)
      throws IOException {
    sendDecision("discard", patient, keys, new ConflictOptions());
  }

  private void sendDecision(
      String action, String patient, List<String> keys, ConflictOptions options)
      throws IOException {
    ObjectNode body = Json.MAPPER.createObjectNode();
    if (options.reviewedVersion != null && options.overwrittenVersion != null) {
      throw new ParameterException(
          command.commandLine(), "--reviewed and --overwrite are mutually exclusive");
    }
    if (options.reviewedVersion != null) {
      body.put("version", options.reviewedVersion).put("history", options.history);
    } else if (options.overwrittenVersion != null) {
      body.put("onConflict", "overwrite")
          .put("version", options.overwrittenVersion)
          .put("history", options.history);
    }
    String path = buildPath("/patients/{}/held/{}/{}", patient, keys.getFirst(), action);
    if (keys.size() > 1) {
      path = buildPath("/patients/{}/held/{}", patient, action);
      body.putPOJO("keys", keys);
    }
    getOutput().printDocument(getClient().send("POST", path, body));
  }
}

package io.epochsync.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code admin purge} commands. */
@Command(name = "purge", description = "Erase patients or records permanently.")
final class PurgeCommands extends AdminSubcommand {
  /** The options of every kind of purge. */
  static final class PurgeOptions {
    @Option(
        names = "--reference",
        paramLabel = "TEXT",
        description = "Number of the erasure request. It is never erased.")
    @Nullable String reference;

    @Option(names = "--wait", description = "Start a sweep and wait until the status is erased.")
    boolean waitsForErasure;
  }

  record Request(
      String scope,
      String patient,
      @Nullable List<String> records,
      @Nullable String key,
      @Nullable String reference) {}

  @Command(name = "patient", description = "Purge a patient. This cannot be undone.")
  int purgePatient(@Parameters(paramLabel = "PATIENT") String patient, @Mixin PurgeOptions options)
      throws IOException {
    return sendPurge(new Request("patient", patient, null, null, options.reference), options);
  }

  @Command(name = "records", description = "Purge records of a patient. This cannot be undone.")
  int purgeRecords(
      @Parameters(index = "0", paramLabel = "PATIENT") String patient,
      @Parameters(index = "1..*", arity = "1..*", paramLabel = "RECORD") List<String> records,
      @Mixin PurgeOptions options)
      throws IOException {
    return sendPurge(new Request("records", patient, records, null, options.reference), options);
  }

  @Command(name = "write", description = "Purge a discarded write. This cannot be undone.")
  int purgeWrite(
      @Parameters(index = "0", paramLabel = "PATIENT") String patient,
      @Parameters(index = "1", paramLabel = "KEY") String key,
      @Mixin PurgeOptions options)
      throws IOException {
    return sendPurge(new Request("write", patient, null, key, options.reference), options);
  }

  @Command(
      name = "show",
      description = "Print a purge's status, and the replicas and devices that are pending.")
  void showPurge(@Parameters(paramLabel = "PURGE") String purge) throws IOException {
    getOutput().printDocument(getClient().send("GET", buildPath("/purges/{}", purge)));
  }

  @Command(name = "list", description = "List purges, newest first.")
  void listPurges() throws IOException {
    printListing("/purges", "purges");
  }

  @Command(name = "sweep", description = "Start an erasure sweep now.")
  void startSweep() throws IOException {
    JsonNode response = getClient().send("POST", "/erasure-sweeps");
    getOutput()
        .printResult(
            response,
            response.path("changed").asBoolean()
                ? "A sweep has started."
                : "No purge awaits a sweep.");
  }

  private int sendPurge(Request request, PurgeOptions options) throws IOException {
    JsonNode response = getClient().send("POST", "/purges", request);
    int exitCode = reportFinding("POST", Json.MAPPER.valueToTree(request), response);
    if (options.waitsForErasure && exitCode == 0) {
      String purge = response.path("purge").asText();
      getOutput().printDiagnostic("Purge " + purge + " is fenced.");
      getClient().send("POST", "/erasure-sweeps");
      response =
          pollUntil(
              buildPath("/purges/{}", purge),
              status -> status.path("status").asText().equals("erased"),
              status -> "Waiting for nodes: " + Table.formatCell(status.path("pendingReplicas")));
    }
    getOutput().printDocument(response);
    return exitCode;
  }
}

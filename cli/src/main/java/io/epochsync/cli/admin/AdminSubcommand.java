package io.epochsync.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsync.protocol.Identifiers;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParentCommand;
import picocli.CommandLine.Spec;

/** The base of each direct subcommand of {@code admin}: requests, paging, polling and output. */
abstract class AdminSubcommand {
  private static final int PAGE_ROW_COUNT = 1000;
  private static final long POLL_INTERVAL_MILLIS = 500;

  @ParentCommand private AdminCommand admin;
  @Spec private CommandSpec spec;
  private @Nullable AdminClient client;
  private @Nullable Output output;

  final AdminClient getClient() throws IOException {
    if (client == null) {
      client = admin.cluster.createClient(getOutput());
    }
    return client;
  }

  final Output getOutput() {
    if (output == null) {
      output =
          new Output(spec.commandLine().getOut(), spec.commandLine().getErr(), admin.printsJson);
    }
    return output;
  }

  /** Sends a change of access, prints its result under a summary, and returns the exit code. */
  final int sendChange(
      String method, String path, JsonNode body, Function<JsonNode, String> summarize)
      throws IOException {
    JsonNode response = getClient().send(method, path, body);
    getOutput().printResult(response, summarize.apply(response));
    return reportFinding(method, body, response);
  }

  /** Prints what {@link ResultCheck} finds, and returns the exit code. */
  final int reportFinding(String method, JsonNode body, JsonNode response) {
    Optional<ResultCheck.Finding> finding = ResultCheck.checkResult(method, body, response);
    finding.ifPresent(
        found ->
            getOutput()
                .printDiagnostic(
                    "epochsync: " + (found.isFailure() ? "" : "warning: ") + found.detail()));
    return finding.filter(ResultCheck.Finding::isFailure).isPresent() ? 1 : 0;
  }

  final void printWarnings(JsonNode status) {
    status
        .path("warnings")
        .forEach(warning -> getOutput().printDiagnostic("epochsync: warning: " + warning.asText()));
  }

  /** Prints the array {@code member} of every page of a listing. Null filter values are omitted. */
  final void printListing(String path, String member, Filter... filters) throws IOException {
    StringBuilder query = new StringBuilder(path + "?limit=" + PAGE_ROW_COUNT);
    for (Filter filter : filters) {
      query.append(filter.encode());
    }
    Output.Listing listing = getOutput().beginListing(member);
    String after = null;
    do {
      JsonNode page = getClient().send("GET", query + new Filter("after", after).encode());
      listing.printRows(page.path(member));
      after = page.path("next").textValue();
    } while (after != null);
    listing.finish();
  }

  /** Polls {@code path}, showing its progress, and returns the first response that is done. */
  final JsonNode pollUntil(
      String path, Predicate<JsonNode> isDone, Function<JsonNode, String> describeProgress)
      throws IOException {
    JsonNode response = getClient().send("GET", path);
    while (!isDone.test(response)) {
      getOutput().printProgress(describeProgress.apply(response));
      AdminClient.sleepMillis(POLL_INTERVAL_MILLIS);
      response = getClient().send("GET", path);
    }
    return response;
  }

  /** Replaces each {@code {}} of {@code template} with the next of {@code identifiers}. */
  static String buildPath(String template, String... identifiers) {
    String path = template;
    for (String identifier : identifiers) {
      if (!Identifiers.isValidIdentity(identifier)) {
        throw new IllegalArgumentException(
            "ID '" + identifier + "' does not match " + Identifiers.IDENTITY_PATTERN);
      }
      path = path.replaceFirst("\\{}", URLEncoder.encode(identifier, StandardCharsets.UTF_8));
    }
    return path;
  }

  /** A query parameter of a listing. */
  record Filter(String name, @Nullable String value) {
    String encode() {
      return value == null
          ? ""
          : "&" + name + "=" + URLEncoder.encode(value, StandardCharsets.UTF_8);
    }
  }
}

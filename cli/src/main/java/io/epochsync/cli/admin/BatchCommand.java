package io.epochsync.cli.admin;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsync.server.api.BatchOrder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code admin batch} command. Its requests are sequential. */
@Command(
    name = "batch",
    description = "Run team, member, assignment and purge calls from a JSON Lines file.")
final class BatchCommand extends AdminSubcommand implements Callable<Integer> {
  private static final int BATCH_LINE_COUNT = 2500;
  private static final String PURGE_PATH = "/v1/admin/purges";
  private static final ObjectReader CALL_READER =
      Json.MAPPER.readerFor(Call.class).with(StreamReadFeature.STRICT_DUPLICATE_DETECTION);

  @Parameters(paramLabel = "FILE", description = "Lines of {\"method\", \"path\", \"body\"}.")
  private Path file;

  @Option(names = "--dry-run", description = "Check a file of purges, and change nothing.")
  private boolean isDryRun;

  /** One line. Binding it here keeps a misspelled member from failing its whole batch. */
  record Call(@Nullable String method, @Nullable String path, @Nullable ObjectNode body) {
    private byte[] encodeBody() throws IOException {
      return body == null ? new byte[0] : Json.MAPPER.writeValueAsBytes(body);
    }
  }

  private final BatchOrder order = new BatchOrder();
  private long succeededCount;
  private long unchangedCount;

  @Override
  public Integer call() throws IOException {
    LineErrors errors = new LineErrors(file, getOutput(), isDryRun);
    try (JsonLinesReader reader = new JsonLinesReader(file, errors)) {
      for (List<JsonLinesReader.Line> lines = reader.readBatch(BATCH_LINE_COUNT);
          !lines.isEmpty();
          lines = reader.readBatch(BATCH_LINE_COUNT)) {
        sendCalls(parseCalls(lines, errors), errors);
        getOutput()
            .printProgress(
                "Line " + lines.getLast().number() + ": " + succeededCount + " calls succeeded.");
      }
    }
    return errors.printSummary(
        Json.MAPPER
            .createObjectNode()
            .put("succeeded", succeededCount)
            .put("unchanged", unchangedCount));
  }

  private Map<Long, Call> parseCalls(List<JsonLinesReader.Line> lines, LineErrors errors)
      throws IOException {
    Map<Long, Call> callsByLine = new LinkedHashMap<>();
    for (JsonLinesReader.Line line : lines) {
      try {
        Call call = CALL_READER.readValue(line.content());
        if (call == null || call.method() == null || call.path() == null) {
          errors.report(line.number(), "method and path are required");
          recordMalformedLine(line);
        } else if (!isDryRun) {
          if (order.admitCall(call.method(), call.path(), call.encodeBody())) {
            callsByLine.put(line.number(), call);
          } else {
            errors.report(
                line.number(),
                "the call was not sent, because an earlier call for its user, patient or team failed");
          }
        } else if (call.path().equals(PURGE_PATH)) {
          callsByLine.put(
              line.number(), new Call(call.method(), PURGE_PATH + "/dry-run", call.body()));
        } else {
          errors.report(line.number(), "--dry-run checks only calls whose path is " + PURGE_PATH);
        }
      } catch (JsonProcessingException e) {
        errors.report(
            line.number(),
            isUtf8(line.content())
                ? "expected one JSON object with only the members method, path and body, and no repeated member"
                : "the line is not valid UTF-8; convert the file to UTF-8 or UTF-16");
        recordMalformedLine(line);
      }
    }
    return callsByLine;
  }

  private static boolean isUtf8(byte[] content) {
    return Arrays.equals(new String(content, UTF_8).getBytes(UTF_8), content);
  }

  /** A malformed line with the path of a legal hold can be meant to place it. */
  private void recordMalformedLine(JsonLinesReader.Line line) {
    try {
      String path = Json.MAPPER.readTree(new String(line.content(), UTF_8)).path("path").asText();
      order.recordFailure("PUT", path, new byte[0], HTTP_BAD_REQUEST);
    } catch (JsonProcessingException _) {
      // The line has no target, and its error is reported.
    }
  }

  private void sendCalls(Map<Long, Call> callsByLine, LineErrors errors) throws IOException {
    JsonNode responses =
        getClient()
            .send("POST", "/batch", Map.of("requests", callsByLine.values()))
            .path("responses");
    int index = 0;
    for (Map.Entry<Long, Call> entry : callsByLine.entrySet()) {
      long lineNumber = entry.getKey();
      JsonNode response = responses.path(index++);
      Call call = entry.getValue();
      int status = response.path("status").asInt();
      if (status == 200) {
        checkResult(lineNumber, call, response.path("body"), errors);
      } else {
        order.recordFailure(
            requireNonNull(call.method()), requireNonNull(call.path()), call.encodeBody(), status);
        errors.report(
            lineNumber,
            "HTTP " + response.path("status") + ": " + response.at("/body/detail").asText());
      }
    }
  }

  private void checkResult(long lineNumber, Call call, JsonNode result, LineErrors errors) {
    Optional<ResultCheck.Finding> finding =
        ResultCheck.checkResult(
            requireNonNull(call.method()),
            call.body() == null ? Json.MAPPER.missingNode() : call.body(),
            result);
    if (finding.isPresent() && finding.get().isFailure()) {
      errors.report(lineNumber, finding.get().detail());
      return;
    }
    finding.ifPresent(warning -> errors.printNotice(lineNumber, "warning: " + warning.detail()));
    succeededCount++;
    if (!result.path("changed").asBoolean()) {
      unchangedCount++;
    }
  }
}

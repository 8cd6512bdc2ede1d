package io.epochsync.bench.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsync.bench.fault.HistoryEntry.Outcome;
import io.epochsync.bench.fault.HistoryEntry.ShownPatient;
import io.epochsync.protocol.MutationResult.Reason;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A client in a child process, which responds to each line of JSON with one line. The other side
 * for the TypeScript client is clients/typescript/test/support/fault-tablet.js.
 */
final class ProcessTabletClient implements TabletClient {
  private static final int CALL_TIMEOUT_SECONDS = 120;

  private final String command;
  private final Process process;

  ProcessTabletClient(String command, List<String> urls, String token, Path storeFile)
      throws IOException {
    this.command = command;
    process =
        new ProcessBuilder("sh", "-c", "exec " + command)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    sendCall("open", Map.of("urls", urls, "token", token, "storeFile", storeFile.toString()));
  }

  @Override
  public QueuedWrite writeChart(
      String patient, Map<String, String> fields, boolean holdOnConflict) {
    JsonNode write =
        sendCall(
            "writeChart",
            Map.of("patient", patient, "fields", fields, "holdOnConflict", holdOnConflict));
    return new QueuedWrite(write.path("key").asText(), write.path("baseVersion").asLong());
  }

  @Override
  public @Nullable SyncResult runSync() {
    JsonNode sync = sendCall("runSync", Map.of());
    if (sync.isNull()) {
      return null;
    }
    return new SyncResult(
        sync.path("patients").valueStream().map(ProcessTabletClient::parsePatient).toList(),
        sync.has("result") ? parseOutcome(sync.path("result")) : null);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private static ShownPatient parsePatient(JsonNode view) {
    return new ShownPatient(
        view.path("patient").asText(), view.path("version").asLong(), PageEvent.parseEdits(view));
  }

  private static Outcome parseOutcome(JsonNode result) {
    return new Outcome(
        result.hasNonNull("reason")
            ? Reason.valueOf(result.path("reason").asText().toUpperCase(Locale.ROOT))
            : null,
        result.path("version").asLong(),
        result.path("duplicate").asBoolean());
  }

  private JsonNode sendCall(String method, Map<String, ?> parameters) {
    Future<?> timeout =
        CompletableFuture.runAsync(
            this::close, CompletableFuture.delayedExecutor(CALL_TIMEOUT_SECONDS, TimeUnit.SECONDS));
    try {
      OutputStream input = process.getOutputStream();
      input.write(ClusterCaller.formatJson(Map.of("method", method, "parameters", parameters)));
      input.write('\n');
      input.flush();
      String line = process.inputReader(UTF_8).readLine();
      if (line == null) {
        throw new IOException("it exited, or did not respond in " + CALL_TIMEOUT_SECONDS + " s");
      }
      return ClusterCaller.parseJson(line.getBytes(UTF_8));
    } catch (IOException error) {
      throw new UncheckedIOException(
          "'%s' failed in %s: %s".formatted(command, method, error.getMessage()), error);
    } finally {
      timeout.cancel(false);
    }
  }
}

package io.epochsync.cli.admin;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsync.protocol.ByteWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code admin import} command. Only its requests run on other threads. */
@Command(
    name = "import",
    description =
        "Create patients from a JSON Lines file. After an interruption, run it again to resume.")
final class ImportCommand extends AdminSubcommand implements Callable<Integer> {
  private static final int BATCH_LINE_COUNT = 1000;
  private static final int CONCURRENT_REQUEST_COUNT = 4;

  @Parameters(
      paramLabel = "FILE",
      description = "Lines of {\"patient\", \"teams\", \"records\": [{\"record\", \"fields\"}]}.")
  private Path file;

  @Option(
      names = "--checkpoint-file",
      paramLabel = "FILE",
      description = "Where to record progress. Default: the input's path plus .checkpoint.")
  private @Nullable Path checkpointFile;

  @Option(names = "--dry-run", description = "Check every line, and change nothing.")
  private boolean isDryRun;

  private record Upload(
      List<JsonLinesReader.Line> lines,
      List<ImportLine> summaries,
      Set<String> patients,
      String digest,
      Future<JsonNode> response) {
    /** Returns the number in the file of the request's line that {@code element} names. */
    long getLineNumber(JsonNode element) {
      return lines.get(element.path("line").asInt() - 1).number();
    }
  }

  private final Deque<Upload> uploads = new ArrayDeque<>();
  private final ArrayNode skippedLines = Json.MAPPER.createArrayNode();
  private final ImportDryRun dryRun = new ImportDryRun();
  private long createdCount;
  private long filledCount;
  private long existingCount;

  @Override
  public Integer call() throws IOException, InterruptedException {
    AdminClient client = getClient();
    LineErrors errors = new LineErrors(file, getOutput(), isDryRun);
    String path = isDryRun ? "/import/dry-run" : "/import";
    try (JsonLinesReader reader = new JsonLinesReader(file, errors);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<JsonLinesReader.Line> lines = reader.readBatch(BATCH_LINE_COUNT);
      ImportCheckpoint checkpoint =
          new ImportCheckpoint(
              isDryRun
                  ? null
                  : Objects.requireNonNullElse(checkpointFile, Path.of(file + ".checkpoint")));
      for (; !lines.isEmpty(); lines = reader.readBatch(BATCH_LINE_COUNT)) {
        byte[] body = joinLines(lines);
        String digest = ImportCheckpoint.computeDigest(body);
        List<ImportLine> summaries =
            lines.stream().map(line -> ImportLine.parse(line.content())).toList();
        Set<String> patients = summaries.stream().map(ImportLine::patient).collect(toSet());
        if (!uploads.stream()
            .allMatch(earlier -> Collections.disjoint(earlier.patients, patients))) {
          finishUploads(0, checkpoint, errors);
        }
        uploads.add(
            new Upload(
                lines,
                summaries,
                patients,
                digest,
                executor.submit(() -> client.send("POST", path, "application/x-ndjson", body))));
        finishUploads(CONCURRENT_REQUEST_COUNT - 1, checkpoint, errors);
      }
      finishUploads(0, checkpoint, errors);
      checkpoint.delete();
    }
    return errors.printSummary(
        Json.MAPPER
            .createObjectNode()
            .put("created", createdCount)
            .put("filled", filledCount)
            .put("existing", existingCount),
        Map.of("skipped", skippedLines));
  }

  private void finishUploads(int maxRemainingCount, ImportCheckpoint checkpoint, LineErrors errors)
      throws IOException, InterruptedException {
    while (uploads.size() > maxRemainingCount) {
      Upload upload = uploads.remove();
      JsonNode response = awaitResponse(upload);
      if (isDryRun) {
        response = dryRun.applyBatch(upload.summaries(), response);
      }
      createdCount += response.path("created").asLong();
      existingCount += response.path("existing").asLong();
      filledCount += response.path("filled").asLong();
      // A completed batch is sent again, because a restore can have lost any of its patients.
      if (checkpoint.contains(upload.digest())) {
        if (response.path("existing").asInt() == upload.lines().size()) {
          continue;
        }
        getOutput().printDiagnostic("The cluster lacked patients that the checkpoint lists.");
        checkpoint.clear();
      }
      for (JsonNode skipped : response.path("skipped")) {
        long lineNumber = upload.getLineNumber(skipped);
        errors.printNotice(
            lineNumber,
            "skipped patient "
                + skipped.path("patient").asText()
                + ": "
                + skipped.path("reason").asText());
        if (skippedLines.size() < LineErrors.MAX_KEPT_COUNT) {
          skippedLines.add(((ObjectNode) skipped).put("line", lineNumber));
        }
      }
      for (JsonNode error : response.path("errors")) {
        errors.report(upload.getLineNumber(error), error.path("detail").asText());
      }
      if (response.path("errors").isEmpty()) {
        checkpoint.add(upload.digest());
      }
      getOutput()
          .printProgress(
              "Line "
                  + upload.lines().getLast().number()
                  + ": "
                  + createdCount
                  + " patients created, "
                  + existingCount
                  + " existing.");
    }
  }

  private static JsonNode awaitResponse(Upload upload) throws IOException, InterruptedException {
    try {
      return upload.response().get();
    } catch (ExecutionException e) {
      throw new IOException(
          "import stopped at line "
              + upload.lines().getFirst().number()
              + " and resumes when it is run again: "
              + requireNonNull(e.getCause()).getMessage(),
          e);
    }
  }

  private static byte[] joinLines(List<JsonLinesReader.Line> lines) {
    ByteWriter body = new ByteWriter();
    lines.forEach(line -> body.writeRaw(line.content()).writeByte('\n'));
    return body.toByteArray();
  }
}

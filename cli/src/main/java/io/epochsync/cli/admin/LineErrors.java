package io.epochsync.cli.admin;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.Map;

/** Prints each error of an input file as it occurs, and keeps the first ones for JSON output. */
final class LineErrors {
  static final int MAX_KEPT_COUNT = 10_000;

  private final Path file;
  private final Output output;
  private final ArrayNode keptErrors = Json.MAPPER.createArrayNode();
  private final boolean isDryRun;
  private long errorCount;

  LineErrors(Path file, Output output, boolean isDryRun) {
    this.isDryRun = isDryRun;
    this.file = file;
    this.output = output;
  }

  /** Prints {@code text} for a line without counting an error. */
  void printNotice(long lineNumber, String text) {
    output.printDiagnostic(file + ":" + lineNumber + ": " + text);
  }

  void report(long lineNumber, String detail) {
    printNotice(lineNumber, detail);
    if (errorCount++ < MAX_KEPT_COUNT) {
      keptErrors.addObject().put("line", lineNumber).put("detail", detail);
    }
  }

  /** Prints {@code totals} with the errors, and returns the command's exit code. */
  int printSummary(ObjectNode totals) {
    return printSummary(totals, Map.of());
  }

  /** As {@link #printSummary(ObjectNode)}, with further {@code lists} in the JSON output. */
  int printSummary(ObjectNode totals, Map<String, ArrayNode> lists) {
    totals.put("errorCount", errorCount);
    ObjectNode document = totals.deepCopy().setAll(lists);
    output.printDocument(document.set("errors", keptErrors), totals);
    if (isDryRun) {
      output.printDiagnostic("This was a dry run: nothing has changed.");
    }
    return errorCount == 0 ? 0 : 1;
  }
}

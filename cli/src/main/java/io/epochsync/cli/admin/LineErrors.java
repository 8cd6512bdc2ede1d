package io.epochsync.cli.admin;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;

/** Prints each error of an input file as it occurs, and keeps the first ones for JSON output. */
final class LineErrors {
  private static final int MAX_KEPT_COUNT = 10_000;

  private final Path file;
  private final Output output;
  private final ArrayNode keptErrors = Json.MAPPER.createArrayNode();
  private long errorCount;

  LineErrors(Path file, Output output) {
    this.file = file;
    this.output = output;
  }

  void report(long lineNumber, String detail) {
    output.printDiagnostic(file + ":" + lineNumber + ": " + detail);
    if (errorCount++ < MAX_KEPT_COUNT) {
      keptErrors.addObject().put("line", lineNumber).put("detail", detail);
    }
  }

  /** Prints {@code totals} with the errors, and returns the command's exit code. */
  int printSummary(ObjectNode totals) {
    totals.put("errorCount", errorCount);
    output.printDocument(totals.deepCopy().set("errors", keptErrors), totals);
    return errorCount == 0 ? 0 : 1;
  }
}

package io.epochsync.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Prints results to standard output as text or JSON, and progress to standard error. */
final class Output {
  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final PrintWriter results;
  private final PrintWriter diagnostics;
  private final boolean printsJson;
  private long lastProgressNanos = System.nanoTime();
  private String lastProgress = "";

  Output(PrintWriter results, PrintWriter diagnostics, boolean printsJson) {
    this.results = results;
    this.diagnostics = diagnostics;
    this.printsJson = printsJson;
  }

  /**
   * Prints {@code response} as JSON, or {@code summary} and then the response's members as text.
   */
  void printResult(JsonNode response, String summary) {
    if (!printsJson) {
      results.println(summary);
    }
    printDocument(response);
  }

  void printDocument(JsonNode response) {
    printDocument(response, response);
  }

  /** Prints {@code response} as JSON, or {@code textView} as text. */
  void printDocument(JsonNode response, JsonNode textView) {
    if (printsJson) {
      results.println(response.isMissingNode() ? "{}" : ExactJson.formatDocument(response));
    } else {
      printMembers(textView, "");
    }
    results.flush();
  }

  Listing beginListing(String member) {
    return new Listing(member);
  }

  /** Prints {@code progress} if it has changed, at most once a second. */
  synchronized void printProgress(String progress) {
    if (System.nanoTime() - lastProgressNanos >= PROGRESS_INTERVAL_NANOS
        && !progress.equals(lastProgress)) {
      lastProgressNanos = System.nanoTime();
      lastProgress = progress;
      printDiagnostic(progress);
    }
  }

  void printDiagnostic(String message) {
    diagnostics.println(Table.escapeControlCharacters(message));
    diagnostics.flush();
  }

  private void printMembers(JsonNode document, String indent) {
    for (Map.Entry<String, JsonNode> member : document.properties()) {
      String label = indent + Table.formatLabel(member.getKey()) + ":";
      JsonNode value = member.getValue();
      if (value.isObject()) {
        results.println(label);
        printMembers(value, indent + "  ");
      } else if (value.path(0).isObject()) {
        results.println(label);
        new Table(results, indent + "  ").printRows(value);
      } else {
        results.println(label + " " + Table.formatCell(value));
      }
    }
  }

  /** One list that is printed page by page, so that its length is not limited by memory. */
  final class Listing {
    private final String member;
    private final Table table = new Table(results, "");
    private boolean isEmpty = true;

    private Listing(String member) {
      this.member = member;
    }

    void printRows(JsonNode rows) {
      if (rows.isEmpty()) {
        return;
      }
      if (printsJson) {
        results.print(
            rows.valueStream()
                .map(ExactJson::formatDocument)
                .collect(Collectors.joining(",", isEmpty ? getJsonPrefix() : ",", "")));
      } else {
        table.printRows(rows);
      }
      isEmpty = false;
      results.flush();
    }

    void finish() {
      if (printsJson) {
        results.println((isEmpty ? getJsonPrefix() : "") + "]}");
      } else if (isEmpty) {
        results.println("No results.");
      }
      results.flush();
    }

    private String getJsonPrefix() {
      return "{\"" + member + "\":[";
    }
  }
}

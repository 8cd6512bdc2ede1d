package io.epochsync.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Prints JSON objects as aligned rows, with one column for each member. */
final class Table {
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Cs}]");

  private final PrintWriter writer;
  private final String indent;
  private final Map<String, Integer> columnWidths = new LinkedHashMap<>();

  Table(PrintWriter writer, String indent) {
    this.writer = writer;
    this.indent = indent;
  }

  /** Prints {@code rows}, after a header if they add or widen a column. */
  void printRows(JsonNode rows) {
    Map<String, Integer> previousWidths = new HashMap<>(columnWidths);
    rows.forEach(
        row ->
            row.forEachEntry(
                (name, value) -> {
                  columnWidths.computeIfAbsent(name, _ -> formatLabel(name).length());
                  columnWidths.merge(name, formatCell(value).length(), Math::max);
                }));
    if (!columnWidths.equals(previousWidths)) {
      printLine(name -> formatLabel(name).toUpperCase(Locale.ROOT));
    }
    rows.forEach(row -> printLine(name -> formatCell(row.path(name))));
  }

  /** Turns a member name such as {@code assignmentEpoch} into {@code assignment epoch}. */
  static String formatLabel(String memberName) {
    return memberName.replaceAll("(?=[A-Z])", " ").toLowerCase(Locale.ROOT);
  }

  static String formatCell(JsonNode value) {
    String text =
        value.isArray()
            ? value.valueStream().map(Table::formatCell).collect(Collectors.joining(", "))
            : value.isObject() ? value.toString() : value.isNull() ? "" : value.asText();
    return text.isEmpty() ? "-" : escapeControlCharacters(text);
  }

  /** Keeps text from a server from adding lines or sending commands to the terminal. */
  static String escapeControlCharacters(String text) {
    return escapeCharacters(CONTROL_CHARACTER, text);
  }

  /** Replaces each character that matches {@code pattern} with its JSON escape sequence. */
  static String escapeCharacters(Pattern pattern, String text) {
    return pattern
        .matcher(text)
        .replaceAll(match -> "\\\\u%04x".formatted((int) match.group().charAt(0)));
  }

  private void printLine(UnaryOperator<String> getCell) {
    StringBuilder line = new StringBuilder(indent);
    int padding = 0;
    for (Map.Entry<String, Integer> column : columnWidths.entrySet()) {
      String cell = getCell.apply(column.getKey());
      line.repeat(' ', padding).append(cell);
      padding = column.getValue() - cell.length() + 2;
    }
    writer.println(line);
  }
}

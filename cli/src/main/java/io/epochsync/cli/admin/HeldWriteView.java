package io.epochsync.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The text view of a review: the group's writes, their conflicts, and each record before and after.
 */
final class HeldWriteView {
  private static final String ABSENT = "(none)";

  private HeldWriteView() {}

  static JsonNode createView(JsonNode review) {
    ObjectNode view = review.deepCopy();
    view.remove(List.of("operations", "group", "records"));
    JsonNode group = review.path("group");
    if (group.isEmpty()) {
      addOperations(view.putArray("operations"), review);
      return view;
    }
    ArrayNode writes = view.putArray("group");
    ArrayNode operations = view.putArray("operations");
    ArrayNode conflicts = view.putArray("conflicts");
    for (JsonNode write : group) {
      writes.add(
          write.<ObjectNode>deepCopy().remove(List.of("operations", "conflicts", "overwrites")));
      addOperations(operations, write);
      for (JsonNode conflict : write.path("conflicts")) {
        conflicts.addObject().put("key", write.path("key").asText()).setAll((ObjectNode) conflict);
      }
    }
    ArrayNode records = view.putArray("records");
    review.path("records").forEach(record -> addRecord(records, record));
    return view.put("command", formatCommand(review, !conflicts.isEmpty()));
  }

  private static void addOperations(ArrayNode rows, JsonNode write) {
    for (JsonNode operation : write.path("operations")) {
      Map<String, String> values = new LinkedHashMap<>();
      operation.path("set").forEachEntry((field, value) -> values.put(field, value.toString()));
      operation.path("unset").forEach(field -> values.put(field.asText(), ABSENT));
      (values.isEmpty() ? Map.of("", "") : values)
          .forEach(
              (field, value) ->
                  rows.addObject()
                      .put("key", write.path("key").asText())
                      .put("op", operation.path("op").asText())
                      .put("record", operation.path("record").asText())
                      .put("field", field)
                      .put("value", value));
    }
  }

  private static void addRecord(ArrayNode rows, JsonNode record) {
    Set<String> fields = new TreeSet<>();
    record.path("current").fieldNames().forEachRemaining(fields::add);
    record.path("result").fieldNames().forEachRemaining(fields::add);
    for (String field : fields) {
      rows.addObject()
          .put("record", record.path("record").asText())
          .put("field", field)
          .put("current", formatValue(record.path("current").path(field)))
          .put("result", formatValue(record.path("result").path(field)));
    }
  }

  private static String formatValue(JsonNode value) {
    return value.isMissingNode() ? ABSENT : value.toString();
  }

  /** Returns the command that has the shown result. IDs are quoted, because they can contain |. */
  private static String formatCommand(JsonNode review, boolean hasConflicts) {
    JsonNode group = review.path("group");
    boolean isCopy =
        group.valueStream().anyMatch(write -> write.path("action").asText().equals("copy"));
    String ids =
        Stream.concat(
                Stream.of(review.path("patient")),
                group.valueStream().map(write -> write.path("key")))
            .map(id -> "'" + id.asText() + "'")
            .collect(Collectors.joining(" "));
    return "epochsync admin held "
        + (isCopy ? "copy " : "release ")
        + ids
        + (hasConflicts ? " --overwrite " : " --reviewed ")
        + review.path("version").asText()
        + " --history "
        + review.path("history").asText();
  }
}

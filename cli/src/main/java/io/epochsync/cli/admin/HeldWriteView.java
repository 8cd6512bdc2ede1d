package io.epochsync.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The text view of a held write: one row for each field, with its current and its held value. */
final class HeldWriteView {
  private static final String ABSENT = "(none)";

  private final ArrayNode rows = Json.MAPPER.createArrayNode();
  private final Map<String, JsonNode> currentFields = new HashMap<>();

  /** Pairs of a record and a field, which is empty for the whole record. */
  private final Set<List<String>> conflicts = new HashSet<>();

  private HeldWriteView(JsonNode write) {
    for (JsonNode record : write.path("current")) {
      currentFields.put(record.path("record").asText(), record.path("fields"));
    }
    for (JsonNode conflict : write.path("conflicts")) {
      conflicts.add(List.of(conflict.path("record").asText(), conflict.path("field").asText()));
    }
    write.path("operations").forEach(this::addOperation);
  }

  static JsonNode createView(JsonNode write) {
    ObjectNode view = write.deepCopy();
    view.remove(List.of("current", "conflicts"));
    return view.set("operations", new HeldWriteView(write).rows);
  }

  private void addOperation(JsonNode operation) {
    int rowCount = rows.size();
    operation
        .path("set")
        .forEachEntry((field, value) -> addRow(operation, field, value.toString()));
    operation.path("unset").forEach(field -> addRow(operation, field.asText(), ABSENT));
    if (operation.path("op").asText().equals("delete")) {
      getCurrentFields(operation).forEachEntry((field, _) -> addRow(operation, field, ABSENT));
    }
    if (rows.size() == rowCount) {
      addRow(operation, "", ABSENT);
    }
  }

  private void addRow(JsonNode operation, String field, String heldValue) {
    String record = operation.path("record").asText();
    JsonNode currentValue = getCurrentFields(operation).path(field);
    rows.addObject()
        .put("op", operation.path("op").asText())
        .put("record", record)
        .put("field", field)
        .put(
            "conflict",
            conflicts.contains(List.of(record, field)) || conflicts.contains(List.of(record, "")))
        .put("current", currentValue.isMissingNode() ? ABSENT : currentValue.toString())
        .put("held", heldValue);
  }

  private JsonNode getCurrentFields(JsonNode operation) {
    return currentFields.getOrDefault(operation.path("record").asText(), Json.MAPPER.missingNode());
  }
}

package io.epochsync.client;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.Page;
import io.epochsync.protocol.WireName;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Converts the JSON of a fixture to protocol types. */
final class FixtureParser {
  static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private FixtureParser() {}

  static Page parsePage(JsonNode page) {
    List<Event> events = new ArrayList<>();
    page.get("events").forEach(event -> events.add(parseEvent(event, events.size())));
    return new Page(events, page.get("cursor").textValue(), page.get("hasMore").asBoolean());
  }

  static Edit parseEdit(JsonNode write) {
    Edit edit =
        Edit.of(
            write.get("patient").asText(),
            parseOperations(write.get("operations")).toArray(Operation[]::new));
    if (write.has("newPatientTeam")) {
      edit = edit.createPatientIn(write.get("newPatientTeam").asText());
    }
    return write.path("onConflict").asText().equals("overwrite")
        ? edit.overwriteOnConflict()
        : edit;
  }

  private static List<Operation> parseOperations(JsonNode operations) {
    return operations
        .valueStream()
        .map(
            operation ->
                new Operation(
                    WireName.find(Operation.Kind.values(), operation.get("op").asText()),
                    operation.get("record").asText(),
                    parseFields(operation.path("set")),
                    operation.path("unset").valueStream().map(JsonNode::asText).toList()))
        .toList();
  }

  private static Event parseEvent(JsonNode event, long offset) {
    String patient = event.path("patient").textValue();
    long version = event.path("version").asLong();
    return switch (event.get("type").asText()) {
      case "remove" -> parseRemoval(event, patient);
      case "resync" ->
          new Event.Resync(
              WireName.find(Event.ResyncReason.values(), event.get("reason").asText()),
              patient,
              event.get("detail").asText());
      case "state" ->
          new Event.State(
              patient,
              version,
              event.get("first").asBoolean(),
              event.get("last").asBoolean(),
              event.path("throughVersion").asLong(),
              Operations.encode(
                  event.get("records").valueStream().map(FixtureParser::parseRecord).toList()));
      case "change" ->
          new Event.Change(
              patient,
              version,
              event.get("user").asText(),
              Instant.parse(event.get("committedAt").asText()).toEpochMilli(),
              Operations.encode(parseOperations(event.get("operations"))),
              offset);
      case "priority" ->
          new Event.Priority(
              event.get("current").valueStream().map(JsonNode::asText).toList(),
              event.get("skipped").valueStream().map(JsonNode::asText).toList());
      default -> throw new IllegalArgumentException("unknown event type in " + event);
    };
  }

  private static Event parseRemoval(JsonNode event, String patient) {
    Event.RemoveReason reason =
        WireName.find(Event.RemoveReason.values(), event.get("reason").asText());
    return switch (event.get("scope").asText()) {
      case "team" -> new Event.RemoveTeam(reason);
      case "patient" -> new Event.RemovePatient(patient, reason);
      case "record" -> new Event.RemoveRecord(patient, event.get("record").asText());
      default -> throw new IllegalArgumentException("unknown scope in " + event);
    };
  }

  private static Operation parseRecord(JsonNode record) {
    return new Operation(
        Operation.Kind.CREATE,
        record.get("record").asText(),
        parseFields(record.get("fields")),
        List.of());
  }

  private static List<Field> parseFields(JsonNode fields) {
    return fields
        .propertyStream()
        .map(field -> Field.of(field.getKey(), field.getValue().toString()))
        .toList();
  }
}

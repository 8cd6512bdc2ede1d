package io.epochsync.bench.fault;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Operation;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/**
 * An event of a binary or a JSON page. Components that the event lacks are empty, 0 or false.
 *
 * @param reason the wire name of a removal's or a resync's reason
 */
record PageEvent(
    Type type,
    String reason,
    String patient,
    String record,
    long version,
    boolean first,
    boolean last,
    long throughVersion,
    List<RecordEdit> edits) {
  enum Type {
    REMOVE,
    RESYNC,
    STATE,
    CHANGE
  }

  static PageEvent createNotice(Type type, String reason, String patient, String record) {
    return new PageEvent(type, reason, patient, record, 0, false, false, 0, List.of());
  }

  static PageEvent createChange(String patient, long version, List<RecordEdit> edits) {
    return new PageEvent(Type.CHANGE, "", patient, "", version, false, false, 0, edits);
  }

  static PageEvent of(Event event) {
    return switch (event) {
      case Event.RemoveTeam(var reason) -> createNotice(Type.REMOVE, reason.getWireName(), "", "");
      case Event.RemovePatient(var patient, var reason) ->
          createNotice(Type.REMOVE, reason.getWireName(), patient, "");
      case Event.RemoveRecord(var patient, var record) ->
          createNotice(Type.REMOVE, "purged", patient, record);
      case Event.Resync resync ->
          createNotice(
              Type.RESYNC,
              resync.reason().getWireName(),
              Objects.requireNonNullElse(resync.patient(), ""),
              "");
      case Event.State state ->
          new PageEvent(
              Type.STATE,
              "",
              state.patient(),
              "",
              state.version(),
              state.first(),
              state.last(),
              state.throughVersion(),
              RecordEdit.listEdits(state.records()));
      case Event.Change change ->
          createChange(
              change.patient(), change.version(), RecordEdit.listEdits(change.operations()));
      case Event.Priority _ ->
          throw new IllegalArgumentException(
              "a pull without priorityPatients got a priority event");
    };
  }

  static PageEvent parseEvent(JsonNode event) {
    return new PageEvent(
        Type.valueOf(event.path("type").asText().toUpperCase(Locale.ROOT)),
        event.path("reason").asText(),
        event.path("patient").asText(),
        event.path("record").asText(),
        event.path("version").asLong(),
        event.path("first").asBoolean(),
        event.path("last").asBoolean(),
        event.path("throughVersion").asLong(),
        parseEdits(event));
  }

  /** Returns the member {@code operations} or {@code records} of {@code parent}. */
  static List<RecordEdit> parseEdits(JsonNode parent) {
    return parseEditList(parent.path(parent.has("records") ? "records" : "operations"));
  }

  static List<RecordEdit> parseEditList(JsonNode edits) {
    return edits.valueStream().map(PageEvent::parseEdit).toList();
  }

  boolean hasRecordData() {
    return type == Type.STATE || type == Type.CHANGE;
  }

  private static RecordEdit parseEdit(JsonNode edit) {
    return RecordEdit.of(
        new Operation(
            Operation.Kind.valueOf(edit.path("op").asText("create").toUpperCase(Locale.ROOT)),
            edit.path("record").asText(),
            edit.path(edit.has("fields") ? "fields" : "set")
                .propertyStream()
                .map(field -> Field.of(field.getKey(), field.getValue().toString()))
                .toList(),
            edit.path("unset").valueStream().map(JsonNode::asText).toList()));
  }
}

package io.epochsync.bench.fault;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/**
 * An event of the export. Components that the event lacks are empty or 0.
 *
 * @param type its wire name
 * @param held the held and discarded writes of a state
 */
record ExportEvent(
    String type,
    String patient,
    String user,
    long sequence,
    long version,
    String key,
    List<RecordEdit> edits,
    List<String> teams,
    List<ExportEvent> held) {
  static final String STATE = "state";
  static final String CREATED = "created";
  static final String CHANGE = "change";
  static final String PATIENT_ACCESS = "patient_access";
  static final String USER_ACCESS = "user_access";

  static ExportEvent parseEvent(JsonNode event) {
    return new ExportEvent(
        event.path("type").asText(),
        event.path("patient").asText(),
        event.path("user").asText(),
        event.path("sequence").asLong(),
        event.path("version").asLong(),
        event.path("key").asText(),
        PageEvent.parseEdits(event),
        event.path("teams").valueStream().map(JsonNode::asText).toList(),
        event.path("held").valueStream().map(ExportEvent::parseEvent).toList());
  }

  /** Returns whether the event has the whole patient, so that it needs no earlier one. */
  boolean hasWholePatient() {
    return type.equals(STATE) || type.equals(CREATED);
  }
}

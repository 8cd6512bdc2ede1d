package io.epochsync.cli.admin;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A JSON page of the export, whose events keep their exact text. */
record JsonPage(
    List<Event> events,
    @Nullable String cursor,
    boolean isSnapshot,
    boolean hasHeartbeat,
    List<String> replicas) {
  /** {@code sequence} is null unless the event is one of a patient's own sequence. */
  record Event(
      String type, String patient, @Nullable Long sequence, boolean isPurged, byte[] text) {}

  static JsonPage parse(byte[] body) throws IOException {
    List<Event> events = new ArrayList<>();
    ObjectNode members = Json.MAPPER.createObjectNode();
    try (JsonParser parser = Json.MAPPER.createParser(body)) {
      parser.nextToken();
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        parser.nextToken();
        if (name.equals("events")) {
          while (parser.nextToken() == JsonToken.START_OBJECT) {
            events.add(parseEvent(parser, body));
          }
        } else {
          members.set(
              name,
              Json.MAPPER
                  .reader()
                  .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                  .readTree(parser));
        }
      }
    }
    return new JsonPage(
        events,
        members.path("cursor").textValue(),
        members.path("isSnapshot").asBoolean(),
        members.hasNonNull("heartbeat"),
        members.path("replicas").valueStream().map(JsonNode::asText).toList());
  }

  private static Event parseEvent(JsonParser parser, byte[] body) throws IOException {
    int start = (int) parser.currentTokenLocation().getByteOffset();
    String type = "";
    String patient = "";
    Long sequence = null;
    boolean isPurged = false;
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      JsonToken token = parser.nextToken();
      switch (name) {
        case "type" -> type = parser.getText();
        case "patient" -> patient = parser.getText();
        case "sequence" -> sequence = parser.getLongValue();
        case "purge" -> isPurged = token != JsonToken.VALUE_NULL;
        default -> parser.skipChildren();
      }
    }
    int end = (int) parser.currentTokenLocation().getByteOffset() + 1;
    return new Event(type, patient, sequence, isPurged, Arrays.copyOfRange(body, start, end));
  }
}

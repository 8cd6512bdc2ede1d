package io.epochsync.cli.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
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
  /** It accepts every value that the server does, whatever its size and its member names. */
  private static final JsonFactory PARSERS =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNameLength(Integer.MAX_VALUE)
                  .maxNestingDepth(Integer.MAX_VALUE)
                  .maxNumberLength(Integer.MAX_VALUE)
                  .maxStringLength(Integer.MAX_VALUE)
                  .build())
          .build();

  /**
   * One event.
   *
   * @param sequence null unless the event is one of a patient's own sequence
   * @param subject identifies the directory entry or the purge that the event describes whole, or
   *     is null for any other event
   * @param text null if the event must not be written
   */
  record Event(
      String type,
      String patient,
      @Nullable Long sequence,
      boolean isPurged,
      @Nullable String subject,
      byte @Nullable [] text) {
    Event withoutText() {
      return new Event(type, patient, sequence, isPurged, subject, null);
    }
  }

  static JsonPage parse(byte[] body) throws IOException {
    List<Event> events = new ArrayList<>();
    ObjectNode members = Json.MAPPER.createObjectNode();
    // One character for each byte gives byte offsets. The members that are read are ASCII. Jackson
    // refuses a lone surrogate in a name, so it gets other escape sequences of the same length.
    String text = new String(body, ISO_8859_1).replace("\\ud", "\\u0").replace("\\uD", "\\u0");
    try (JsonParser parser = PARSERS.createParser(text)) {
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
    int start = (int) parser.currentTokenLocation().getCharOffset();
    String type = "";
    String patient = "";
    String user = "";
    String purge = null;
    Long sequence = null;
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      switch (name) {
        case "type" -> type = parser.getText();
        case "patient" -> patient = parser.getText();
        case "sequence" -> sequence = parser.getLongValue();
        case "purge" -> purge = parser.getValueAsString();
        case "user" -> user = parser.getText();
        default -> parser.skipChildren();
      }
    }
    int end = (int) parser.currentTokenLocation().getCharOffset() + 1;
    String subject =
        switch (type) {
          case "patient_access" -> "patient " + patient;
          case "user_access" -> "user " + user;
          case "purge" -> "purge " + purge;
          default -> null;
        };
    return new Event(
        type, patient, sequence, purge != null, subject, Arrays.copyOfRange(body, start, end));
  }
}

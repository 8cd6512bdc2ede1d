package io.epochsync.server.json;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.PullRequest;
import io.epochsync.protocol.TeamRoute;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Encodes the response bodies that are not on a hot path. Enum constants appear in lower case. */
public final class Documents {
  private static final JsonMapper MAPPER =
      JsonMapper.builder().enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE).build();
  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  private Documents() {}

  public static ObjectNode createObject() {
    return MAPPER.createObjectNode();
  }

  /** Returns an object with {@code changed}, and with {@code reason} if nothing has changed. */
  public static ObjectNode describeChange(boolean isChanged, String reason) {
    ObjectNode document = createObject().put("changed", isChanged);
    return isChanged ? document : document.put("reason", reason);
  }

  /** Encodes a JSON tree, a record, a map or a list. */
  public static byte[] encode(Object document) {
    try {
      return MAPPER.writeValueAsBytes(document);
    } catch (JsonProcessingException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** Returns the JSON text with which a write stores the string {@code text}. */
  public static String formatStoredString(String text) {
    return new String(
        new JsonOutput(text.length() + 2).writeString(text).toByteArray(), StandardCharsets.UTF_8);
  }

  /** Returns an RFC 3339 time in UTC with milliseconds. */
  public static String formatTime(long epochMillis) {
    return TIME_FORMAT.format(Instant.ofEpochMilli(epochMillis));
  }

  static ObjectNode createProblem(ErrorCode code, @Nullable String detail) {
    return createObject()
        .put("status", code.getHttpStatus())
        .put("code", code.getWireName())
        .put("detail", detail);
  }

  /** Returns {@code problem} with only the members that every problem has. */
  public static byte[] shortenProblem(byte[] problem) {
    try {
      return encode(MAPPER.readValue(problem, ObjectNode.class).retain("status", "code", "detail"));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  public static byte[] encodeProblem(ApiException error) {
    ObjectNode problem = createProblem(error.getCode(), error.getMessage());
    if (error.getCode() == ErrorCode.REQUEST_EXPIRED) {
      problem.put("serverTime", formatTime(System.currentTimeMillis()));
    }
    return encode(
        error.getCode() == ErrorCode.WRONG_NODE || !error.getReplicas().isEmpty()
            ? problem.putPOJO("replicas", error.getReplicas())
            : problem);
  }

  /**
   * Every reconnecting tablet asks for this, so it avoids the mapper, whose code is cold in a
   * storm.
   */
  public static byte[] encodeTeamRoutes(List<TeamRoute> routes) {
    JsonOutput output = new JsonOutput(256).writeSymbol('{').writeName("teams").writeSymbol('[');
    for (TeamRoute route : routes) {
      output
          .writeSeparator()
          .writeSymbol('{')
          .writeMember("team", route.team())
          .writeName("replicas")
          .writeSymbol('[');
      for (String url : route.replicas()) {
        output.writeSeparator().writeString(url);
      }
      output.writeSymbol(']').writeSymbol('}');
    }
    output.writeSymbol(']').writeName("capabilities").writeSymbol('[');
    return output
        .writeString(PullRequest.PRIORITY_CAPABILITY)
        .writeSeparator()
        .writeString(PullRequest.UPLOAD_CAPABILITY)
        .writeSymbol(']')
        .writeSymbol('}')
        .toByteArray();
  }

  /** Returns the text before the first record of {@code patient}. */
  static byte[] encodePatientStart(GatedResponse.Patient patient) {
    return openObject(
            createObject()
                .put("patient", patient.patient())
                .putPOJO("teams", patient.teams())
                .put("assignmentEpoch", patient.assignmentEpoch())
                .put("version", patient.version()))
        .writeName("records")
        .writeSymbol('[')
        .toByteArray();
  }

  /** Returns the text of {@code object} without its closing brace. */
  static JsonOutput openObject(ObjectNode object) {
    byte[] json = encode(object);
    return new JsonOutput(2 * json.length).writeRaw(json, 0, json.length - 1);
  }
}

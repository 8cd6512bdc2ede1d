package io.epochsync.client.wire;

import static io.epochsync.client.wire.ResponseDecoder.JSON;
import static io.epochsync.client.wire.ResponseDecoder.nextMember;
import static io.epochsync.client.wire.ResponseDecoder.readArray;
import static io.epochsync.client.wire.ResponseDecoder.readString;
import static io.epochsync.client.wire.ResponseDecoder.requireMember;
import static io.epochsync.client.wire.ResponseDecoder.requireToken;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.epochsync.client.wire.ResponseDecoder.ElementReader;
import io.epochsync.protocol.MalformedDataException;
import java.io.IOException;
import java.io.StringWriter;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Decodes the response of {@code GET /v1/policy}, by the rules of {@link ResponseDecoder}. */
public final class PolicyDecoder {
  private PolicyDecoder() {}

  public static WritePolicy decodePolicy(byte[] body) {
    Long version = null;
    String mode = null;
    List<String> tokenRoles = null;
    List<WritePolicy.Rule> rules = null;
    try (JsonParser parser = JSON.createParser(body)) {
      parser.nextToken();
      requireToken(parser, JsonToken.START_OBJECT);
      for (String name = nextMember(parser); name != null; name = nextMember(parser)) {
        switch (name) {
          case "version" -> version = parser.getLongValue();
          case "mode" -> mode = readString(parser);
          case "tokenRoles" -> tokenRoles = readStrings(parser);
          case "rules" -> rules = readArray(parser, PolicyDecoder::readRule);
          default -> parser.skipChildren();
        }
      }
    } catch (IOException e) {
      throw new MalformedDataException("response of " + body.length + " bytes is not a policy", e);
    }
    return new WritePolicy(
        requireMember(version, "version"),
        requireMember(mode, "mode"),
        requireMember(tokenRoles, "tokenRoles"),
        requireMember(rules, "rules"));
  }

  private static WritePolicy.Rule readRule(JsonParser parser) throws IOException {
    requireToken(parser, JsonToken.START_OBJECT);
    String ruleName = null;
    String recordPrefix = null;
    Map<String, List<String>> roles = Collections.emptyMap();
    Map<String, String> fields = Collections.emptyMap();
    WritePolicy.Lock lock = null;
    for (String name = nextMember(parser); name != null; name = nextMember(parser)) {
      switch (name) {
        case "name" -> ruleName = readString(parser);
        case "recordPrefix" -> recordPrefix = readString(parser);
        case "roles" -> roles = readMap(parser, PolicyDecoder::readStrings);
        case "fields" -> fields = readMap(parser, PolicyDecoder::readJsonText);
        case "lockedWhen" -> lock = readLock(parser);
        default -> parser.skipChildren();
      }
    }
    return new WritePolicy.Rule(
        requireMember(ruleName, "name"),
        requireMember(recordPrefix, "recordPrefix"),
        roles,
        fields,
        lock);
  }

  private static WritePolicy.Lock readLock(JsonParser parser) throws IOException {
    requireToken(parser, JsonToken.START_OBJECT);
    String field = null;
    String json = null;
    for (String name = nextMember(parser); name != null; name = nextMember(parser)) {
      switch (name) {
        case "field" -> field = readString(parser);
        case "equals" -> json = readJsonText(parser);
        default -> parser.skipChildren();
      }
    }
    return new WritePolicy.Lock(requireMember(field, "field"), requireMember(json, "equals"));
  }

  private static <T> Map<String, T> readMap(JsonParser parser, ElementReader<T> valueReader)
      throws IOException {
    requireToken(parser, JsonToken.START_OBJECT);
    Map<String, T> values = new LinkedHashMap<>();
    for (String name = nextMember(parser); name != null; name = nextMember(parser)) {
      values.put(name, valueReader.read(parser));
    }
    return values;
  }

  private static List<String> readStrings(JsonParser parser) throws IOException {
    return readArray(parser, ResponseDecoder::readString);
  }

  private static String readJsonText(JsonParser parser) throws IOException {
    StringWriter text = new StringWriter();
    try (JsonGenerator generator = JSON.createGenerator(text)) {
      generator.copyCurrentStructure(parser);
    }
    return text.toString();
  }
}

package io.epochsync.server.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Identifiers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The members of a request body that has no record data. An empty body counts as an empty object,
 * and a null member as an absent one. Every method throws {@link ApiException} for invalid input.
 */
public final class Parameters {
  private static final int MAX_DEPTH = 16;
  private static final int MAX_TOKEN_COUNT = 500_000;
  private static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxNestingDepth(MAX_DEPTH)
                          .maxTokenCount(MAX_TOKEN_COUNT)
                          .build())
                  .build())
          .enable(
              DeserializationFeature.FAIL_ON_TRAILING_TOKENS,
              DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
          .build();

  private final JsonNode object;

  private Parameters(JsonNode object) {
    this.object = object;
  }

  /** Parses {@code body}, which may have only {@code members}. */
  public static Parameters parse(byte[] body, String... members) {
    if (body.length == 0) {
      return new Parameters(MissingNode.getInstance());
    }
    CharBuffer text = decodeUtf8(ByteBuffer.wrap(body), "body");
    try (JsonParser parser = MAPPER.createParser(text.array(), 0, text.limit())) {
      return create(MAPPER.readValue(parser, JsonNode.class), "body", List.of(members));
    } catch (JsonProcessingException error) {
      throw createSyntaxError("body", error);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** Returns {@code text}, after checking that it is an identifier. */
  public static String requireIdentifier(String name, @Nullable String text) {
    if (text == null || !Identifiers.isValid(text)) {
      throw JsonInput.createInvalid(name + " must be a string that matches " + Identifiers.PATTERN);
    }
    return text;
  }

  /** Returns an RFC 3339 time as the first millisecond of the epoch that is not before it. */
  public static long parseTime(String name, String text) {
    try {
      return OffsetDateTime.parse(text).toInstant().plusNanos(999_999).toEpochMilli();
    } catch (DateTimeException | ArithmeticException error) {
      throw JsonInput.createInvalid(
          name + " must be an RFC 3339 time, such as 2027-01-07T06:58:01Z");
    }
  }

  private static CharBuffer decodeUtf8(ByteBuffer utf8, String subject) {
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(utf8);
    } catch (CharacterCodingException error) {
      throw JsonInput.createInvalid(subject + " is not valid UTF-8");
    }
  }

  /** The parser's message is cut short, because its remainder can quote a field value. */
  private static ApiException createSyntaxError(String subject, JsonProcessingException error) {
    String position =
        error.getLocation() == null ? "" : " at character " + error.getLocation().getCharOffset();
    String remainder =
        error instanceof StreamConstraintsException ? ", from `.*`" : "(?s) ?[:('\"`].*";
    return JsonInput.createInvalid(
        subject
            + " is not valid JSON"
            + position
            + ": "
            + error.getOriginalMessage().replaceFirst(remainder, ""));
  }

  private static Parameters create(JsonNode object, String subject, List<String> members) {
    if (!object.isObject()) {
      throw JsonInput.createInvalid(subject + " must be an object");
    }
    for (Map.Entry<String, JsonNode> member : object.properties()) {
      if (!members.contains(member.getKey())) {
        throw JsonInput.createInvalid(
            subject
                + " has the unknown member "
                + JsonInput.quoteName(member.getKey())
                + (members.isEmpty() ? ", expected none" : ", expected one of " + members));
      }
    }
    return new Parameters(object);
  }

  public boolean hasMember(String name) {
    return object.hasNonNull(name);
  }

  public @Nullable String findString(String name) {
    return hasMember(name) ? getString(name) : null;
  }

  public String getString(String name) {
    if (!object.path(name).isTextual()) {
      throw JsonInput.createInvalid(name + " must be a string");
    }
    return object.path(name).textValue();
  }

  public String getIdentifier(String name) {
    return requireIdentifier(name, object.path(name).textValue());
  }

  /** Returns the distinct elements of an array of identifiers, in order. */
  public List<String> getIdentifiers(String name, int maxCount) {
    return getArray(name, maxCount)
        .valueStream()
        .map(element -> requireIdentifier("each element of " + name, element.textValue()))
        .distinct()
        .toList();
  }

  /** Returns the elements of an array of objects, each of which may have only {@code members}. */
  public List<Parameters> getObjects(String name, int maxCount, String... members) {
    return getArray(name, maxCount)
        .valueStream()
        .map(element -> create(element, "each element of " + name, List.of(members)))
        .toList();
  }

  /** Returns a member's value as JSON text, or no bytes if it is absent. */
  public byte[] getJson(String name) {
    return hasMember(name) ? Documents.encode(object.get(name)) : new byte[0];
  }

  public OptionalLong findInteger(String name, long minimum, long maximum) {
    return hasMember(name)
        ? OptionalLong.of(getInteger(name, minimum, maximum))
        : OptionalLong.empty();
  }

  public long getInteger(String name, long minimum, long maximum) {
    JsonNode value = object.path(name);
    if (!value.isIntegralNumber()
        || !value.canConvertToLong()
        || value.longValue() < minimum
        || value.longValue() > maximum) {
      throw JsonInput.createInvalid(
          name + " must be an integer from " + minimum + " to " + maximum);
    }
    return value.longValue();
  }

  /** Returns a boolean member, or false if it is absent. */
  public boolean getFlag(String name) {
    if (hasMember(name) && !object.path(name).isBoolean()) {
      throw JsonInput.createInvalid(name + " must be a boolean");
    }
    return object.path(name).booleanValue();
  }

  private JsonNode getArray(String name, int maxCount) {
    JsonNode array = object.path(name);
    if (!array.isArray()) {
      throw JsonInput.createInvalid(name + " must be an array");
    }
    if (array.size() > maxCount) {
      throw new ApiException(
          ErrorCode.TOO_LARGE,
          name + " has " + array.size() + " elements, and the limit is " + maxCount);
    }
    return array;
  }
}

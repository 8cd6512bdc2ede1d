package io.epochsync.server.json;

import com.fasterxml.jackson.core.JsonToken;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Identifiers;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The members of a request body that has no record data. An empty body counts as an empty object,
 * and a null member as an absent one. Every method throws {@link ApiException} for invalid input.
 */
public final class Parameters {
  /** The JSON text of each member, which is parsed when its type is known. */
  private final Map<String, ByteBuffer> values;

  private Parameters(Map<String, ByteBuffer> values) {
    this.values = values;
  }

  /** Parses {@code body}, which may have only {@code members}. */
  public static Parameters parse(byte[] body, String... members) {
    return body.length == 0
        ? new Parameters(Map.of())
        : readStrictly(
            ByteBuffer.wrap(body), "body", input -> readObject(input, "body", List.of(members)));
  }

  /** Returns {@code text}, after checking that it is an identifier. */
  public static String requireIdentifier(String name, String text) {
    if (!Identifiers.isValid(text)) {
      throw JsonInput.createInvalid(name + " must be a string that matches " + Identifiers.PATTERN);
    }
    return text;
  }

  /** Returns {@code text} if it is the ID of a user or a device. */
  public static String requireIdentity(String name, String text) {
    if (!Identifiers.isValidIdentity(text)) {
      throw JsonInput.createInvalid(
          name + " must be a string that matches " + Identifiers.IDENTITY_PATTERN);
    }
    return text;
  }

  public String getIdentity(String name) {
    return requireIdentity(name, getString(name));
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

  public boolean hasMember(String name) {
    return values.containsKey(name);
  }

  public @Nullable String findString(String name) {
    return hasMember(name) ? getString(name) : null;
  }

  public String getString(String name) {
    return readMember(name, input -> input.readString(name));
  }

  public String getIdentifier(String name) {
    return requireIdentifier(name, getString(name));
  }

  /** Returns the distinct elements of an array of identifiers, in order. */
  public List<String> getIdentifiers(String name, int maxCount) {
    return getIdentifiersWithDuplicates(name, maxCount).stream().distinct().toList();
  }

  /** Returns all elements of an array of identifiers, in order. */
  public List<String> getIdentifiersWithDuplicates(String name, int maxCount) {
    return getArray(name, maxCount, input -> input.readIdentifier("each element of " + name));
  }

  /** Returns the elements of an array of identifiers, separated by spaces. */
  public String getJoinedIdentifiers(String name, int maxCount) {
    StringBuilder joined = new StringBuilder();
    getArray(
        name,
        maxCount,
        input -> joined.append(' ').append(input.readIdentifier("each element of " + name)));
    return joined.isEmpty() ? "" : joined.substring(1);
  }

  /** Returns the elements of an array of objects, each of which may have only {@code members}. */
  public List<Parameters> getObjects(String name, int maxCount, String... members) {
    return getArray(
        name, maxCount, input -> readObject(input, "each element of " + name, List.of(members)));
  }

  /** Returns a member's value as JSON text, or no bytes if it is absent. */
  public byte[] getJson(String name) {
    ByteBuffer text = values.get(name);
    return text == null
        ? new byte[0]
        : Arrays.copyOfRange(text.array(), text.position(), text.limit());
  }

  /** Returns a member's value as JSON text without whitespace and needless escapes. */
  public byte[] getCanonicalJson(String name) {
    return readMember(name, input -> input.readValue(name));
  }

  public OptionalLong findInteger(String name, long minimum, long maximum) {
    return hasMember(name)
        ? OptionalLong.of(getInteger(name, minimum, maximum))
        : OptionalLong.empty();
  }

  public long getInteger(String name, long minimum, long maximum) {
    return readMember(name, input -> input.readInteger(name, minimum, maximum));
  }

  /** Returns a boolean member, or false if it is absent. */
  public boolean getFlag(String name) {
    return hasMember(name) && readMember(name, input -> input.readBoolean(name));
  }

  private <T> List<T> getArray(String name, int maxCount, Function<JsonInput, T> elementReader) {
    return readMember(
        name,
        input -> {
          List<T> elements = new ArrayList<>();
          if (input.expectToken(JsonToken.START_ARRAY, name, "an array")) {
            while (input.nextElement()) {
              if (elements.size() == maxCount) {
                throw new ApiException(
                    ErrorCode.TOO_LARGE, name + " has more than " + maxCount + " elements");
              }
              elements.add(elementReader.apply(input));
            }
          }
          return elements;
        });
  }

  private <T> T readMember(String name, Function<JsonInput, T> reader) {
    ByteBuffer text = values.get(name);
    if (text == null) {
      throw JsonInput.createInvalid(name + " is required");
    }
    return readStrictly(text, name, reader);
  }

  private static <T> T readStrictly(
      ByteBuffer text, String subject, Function<JsonInput, T> reader) {
    return JsonInput.readDocument(
        text,
        subject,
        input -> {
          T result = reader.apply(input);
          String fault = input.takeFault();
          if (fault != null) {
            throw JsonInput.createInvalid(fault);
          }
          return result;
        });
  }

  private static Parameters readObject(JsonInput input, String subject, List<String> members) {
    Map<String, ByteBuffer> values = new HashMap<>();
    if (input.expectToken(JsonToken.START_OBJECT, subject, "an object")) {
      int seenMask = 0;
      for (String name = input.nextMember(members);
          name != null;
          name = input.nextMember(members)) {
        seenMask = input.markMember(members, seenMask, name, subject);
        ByteBuffer text = input.sliceValue();
        if (!input.isAt(JsonToken.VALUE_NULL) && !input.hasFault()) {
          values.put(name, text);
        }
      }
    }
    return new Parameters(values);
  }
}

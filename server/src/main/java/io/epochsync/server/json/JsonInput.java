package io.epochsync.server.json;

import com.fasterxml.jackson.core.JsonToken;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Limits;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A streaming reader of request bodies that carry record data.
 *
 * <p>A syntax error ends the document with an {@link ApiException}. A value that is well-formed but
 * not permitted is skipped and recorded as a fault, so that the caller can reject one mutation or
 * line and continue. Each read method starts at the value's first token and stops at its last one.
 * Not thread-safe.
 */
final class JsonInput extends InputCheck {

  private static final int MAX_QUOTED_LENGTH = 64;

  private final JsonTokenizer tokens;
  private final JsonOutput value = new JsonOutput(128);

  private long remainingBytes = Long.MAX_VALUE;

  private JsonInput(JsonTokenizer tokens) {
    this.tokens = tokens;
  }

  /** Reads {@code utf8}, which must be exactly one JSON value, or throws {@link ApiException}. */
  static <T> T readDocument(ByteBuffer utf8, String subject, Function<JsonInput, T> reader) {
    JsonTokenizer tokens = new JsonTokenizer(utf8.array(), utf8.position(), utf8.limit(), subject);
    tokens.nextToken();
    T result = reader.apply(new JsonInput(tokens));
    tokens.requireEndOfInput();
    return result;
  }

  static ApiException createInvalid(String detail) {
    return new ApiException(ErrorCode.INVALID_REQUEST, detail);
  }

  /** Returns {@code name}, shortened and in quotes, for an error's detail. */
  static String quoteName(String name) {
    return "'"
        + (name.length() > MAX_QUOTED_LENGTH ? name.substring(0, MAX_QUOTED_LENGTH) + "..." : name)
        + "'";
  }

  boolean isAt(JsonToken token) {
    return tokens.getToken() == token;
  }

  void skipValue() {
    tokens.skipChildren();
  }

  /**
   * Advances to the value of the object's next member and returns its name, or null at the end. A
   * name in {@code expectedNames} is returned without allocation.
   */
  @Nullable String nextMember(List<String> expectedNames) {
    if (tokens.nextToken() == JsonToken.END_OBJECT) {
      return null;
    }
    String name = getText(expectedNames);
    tokens.nextToken();
    return name;
  }

  private String getText(List<String> expectedTexts) {
    for (int index = 0; index < expectedTexts.size(); index++) {
      String text = expectedTexts.get(index);
      if (tokens.matchesText(text)) {
        return text;
      }
    }
    return tokens.getText();
  }

  /** Advances to the array's next element. Returns false at the end. */
  boolean nextElement() {
    return tokens.nextToken() != JsonToken.END_ARRAY;
  }

  /**
   * Makes it a fault if the fields that follow exceed {@code maxBytes}, so that the excess is not
   * built.
   */
  void limitFieldBytes(int maxBytes) {
    remainingBytes = maxBytes;
  }

  /** {@code byteCount} must not exceed the size of the field's encoding. */
  void countFieldBytes(int byteCount) {
    remainingBytes -= byteCount;
    if (exceedsFieldLimit()) {
      addFault("the fields are too large");
    }
  }

  boolean exceedsFieldLimit() {
    return remainingBytes < 0;
  }

  /** Skips the current value because of {@code detail}. */
  void rejectValue(String detail) {
    addFault(detail);
    tokens.skipChildren();
  }

  /** Returns whether the current value starts with {@code token}, and rejects it otherwise. */
  boolean expectToken(JsonToken token, String name, String expectation) {
    if (isAt(token)) {
      return true;
    }
    rejectValue(name + " must be " + expectation);
    return false;
  }

  /**
   * Returns {@code seenMask} with the bit of {@code name} set. If it is not one of {@code members}
   * or is repeated, records a fault.
   */
  int markMember(List<String> members, int seenMask, String name, String subject) {
    int index = members.indexOf(name);
    if (index < 0) {
      if (!hasFault()) {
        addFault(
            subject
                + " has the unknown member "
                + quoteName(name)
                + ", expected one of "
                + members);
      }
      return seenMask;
    }
    if ((seenMask & (1 << index)) != 0) {
      addFault(subject + " has the member " + name + " twice");
    }
    return seenMask | (1 << index);
  }

  /** Returns the current string, or the empty string after a fault. */
  String readString(String name) {
    return readString(name, List.of());
  }

  /** Returns one of {@code expectedTexts}, which must need no escapes, without allocation. */
  String readString(String name, List<String> expectedTexts) {
    return expectToken(JsonToken.VALUE_STRING, name, "a string") ? getText(expectedTexts) : "";
  }

  /** Returns the current integer, or {@code minimum}, which must not be negative, after a fault. */
  long readInteger(String name, long minimum, long maximum) {
    long number = tokens.getNaturalNumber();
    if (number >= minimum && number <= maximum) {
      return number;
    }
    rejectValue(name + " must be an integer from " + minimum + " to " + maximum);
    return minimum;
  }

  /** Returns the current boolean, or false after a fault. */
  boolean readBoolean(String name) {
    return !isAt(JsonToken.VALUE_FALSE) && expectToken(JsonToken.VALUE_TRUE, name, "a boolean");
  }

  /** Skips any value, and returns its range of the document. */
  ByteBuffer sliceValue() {
    return tokens.sliceValue();
  }

  String readIdentifier(String name) {
    return checkIdentifier(name, readString(name));
  }

  /** Reads an object of field values, and returns them in canonical form and in name order. */
  List<Field> readFields(String name) {
    List<Field> fields = new ArrayList<>(2);
    if (!expectToken(JsonToken.START_OBJECT, name, "an object")) {
      return fields;
    }
    for (String fieldName = nextMember(List.of());
        fieldName != null;
        fieldName = nextMember(List.of())) {
      checkFieldName(name, fieldName);
      byte[] json = readValue(name);
      if (!hasFault()) {
        fields.add(new Field(fieldName, json));
        countFieldBytes(fieldName.length() + json.length);
      }
    }
    if (hasFault()) {
      return List.of();
    }
    sortFields(name, fields);
    return fields;
  }

  /** Reads any value, and returns its canonical text unless there is a fault. */
  byte[] readValue(String name) {
    value.clear();
    int outerDepth = tokens.getDepth() - (tokens.getToken().isStructStart() ? 1 : 0);
    for (JsonToken token = tokens.getToken(); ; token = tokens.nextToken()) {
      if (!hasFault()) {
        tokens.copyToken(token.isStructEnd() ? value : value.writeSeparator());
        if (token == JsonToken.FIELD_NAME) {
          value.writeSymbol(':');
        } else if (tokens.getDepth() - outerDepth > Limits.MAX_VALUE_DEPTH) {
          addFault(
              name + " has a value that is nested more than " + Limits.MAX_VALUE_DEPTH + " deep");
        }
      }
      if (tokens.getDepth() == outerDepth) {
        return value.toByteArray();
      }
    }
  }
}

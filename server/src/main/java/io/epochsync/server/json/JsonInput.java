package io.epochsync.server.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Identifiers;
import io.epochsync.protocol.Limits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A streaming reader of request bodies that carry record data.
 *
 * <p>A syntax error ends the document with an {@link ApiException}. A value that is well-formed but
 * not permitted is skipped and recorded as a fault, so that the caller can reject one mutation or
 * line and continue. Each read method starts at the value's first token and stops at its last one.
 * Not thread-safe.
 */
final class JsonInput {
  /** Reads one document, starting at its first token. */
  interface DocumentReader<T> {
    T read(JsonInput input) throws IOException;
  }

  /** Bounds the parser's stack. Up to this depth, a deep value rejects only its own mutation. */
  private static final int MAX_DOCUMENT_DEPTH = 1 << 17;

  private static final int MAX_QUOTED_LENGTH = 64;
  private static final Comparator<Field> FIELD_ORDER = Comparator.comparing(Field::name);

  /**
   * Names are not canonicalized, because the shared symbol table would retain what clients send.
   */
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(MAX_DOCUMENT_DEPTH)
                  .maxNameLength(Limits.MAX_REQUEST_BYTES)
                  .maxNumberLength(Limits.MAX_REQUEST_BYTES)
                  .build())
          .build();

  private final JsonParser parser;
  private final JsonOutput value = new JsonOutput(128);
  private @Nullable String fault;

  private JsonInput(JsonParser parser) {
    this.parser = parser;
  }

  /** Reads {@code utf8}, which must be exactly one JSON value, or throws {@link ApiException}. */
  static <T> T readDocument(ByteBuffer utf8, String subject, DocumentReader<T> reader) {
    CharBuffer text = decodeUtf8(utf8, subject);
    try (JsonParser parser = FACTORY.createParser(text.array(), 0, text.limit())) {
      parser.nextToken();
      T result = reader.read(new JsonInput(parser));
      if (parser.nextToken() != null) {
        throw createInvalid(subject + " has content after its JSON value");
      }
      return result;
    } catch (JsonProcessingException error) {
      throw createSyntaxError(subject, error);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  static CharBuffer decodeUtf8(ByteBuffer utf8, String subject) {
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(utf8);
    } catch (CharacterCodingException error) {
      throw createInvalid(subject + " is not valid UTF-8");
    }
  }

  static ApiException createSyntaxError(String subject, JsonProcessingException error) {
    String position =
        error.getLocation() == null ? "" : " at character " + error.getLocation().getCharOffset();
    return createInvalid(
        subject
            + " is not valid JSON"
            + position
            + ": "
            + error
                .getOriginalMessage()
                .replaceFirst("(?s)( \\((start marker|for \\w+ starting)|, from `).*", ""));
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

  JsonParser getParser() {
    return parser;
  }

  boolean isAt(JsonToken token) {
    return parser.currentToken() == token;
  }

  /** Advances to the value of the object's next member and returns its name, or null at the end. */
  @Nullable String nextMember() throws IOException {
    String name = parser.nextFieldName();
    if (name != null) {
      parser.nextToken();
    }
    return name;
  }

  /** Advances to the array's next element. Returns false at the end. */
  boolean nextElement() throws IOException {
    return parser.nextToken() != JsonToken.END_ARRAY;
  }

  /** Records {@code detail} unless an earlier fault is pending. */
  void addFault(String detail) {
    if (fault == null) {
      fault = detail;
    }
  }

  boolean hasFault() {
    return fault != null;
  }

  /** Returns the pending fault, or null, and clears it. */
  @Nullable String takeFault() {
    String result = fault;
    fault = null;
    return result;
  }

  /** Skips the current value because of {@code detail}. */
  void rejectValue(String detail) throws IOException {
    addFault(detail);
    parser.skipChildren();
  }

  /** Returns whether the current value starts with {@code token}, and rejects it otherwise. */
  boolean expectToken(JsonToken token, String name, String expectation) throws IOException {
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
  String readString(String name) throws IOException {
    return expectToken(JsonToken.VALUE_STRING, name, "a string") ? parser.getText() : "";
  }

  String readIdentifier(String name) throws IOException {
    return checkIdentifier(name, readString(name));
  }

  String checkIdentifier(String name, String text) {
    if (!hasFault() && !Identifiers.isValid(text)) {
      addFault(name + " must match " + Identifiers.PATTERN);
    }
    return text;
  }

  /** Reads an object of field values, and returns them in canonical form and in name order. */
  List<Field> readFields(String name) throws IOException {
    List<Field> fields = new ArrayList<>(2);
    if (!expectToken(JsonToken.START_OBJECT, name, "an object")) {
      return fields;
    }
    for (String fieldName = nextMember(); fieldName != null; fieldName = nextMember()) {
      checkFieldName(name, fieldName);
      copyValue(name);
      if (!hasFault()) {
        fields.add(new Field(fieldName, value.toByteArray()));
      }
    }
    fields.sort(FIELD_ORDER);
    for (int index = 1; index < fields.size() && !hasFault(); index++) {
      if (fields.get(index).name().equals(fields.get(index - 1).name())) {
        addFault(name + " has a field name twice");
      }
    }
    return fields;
  }

  void checkFieldName(String name, String fieldName) {
    int byteCount = 0;
    int index = 0;
    while (index < fieldName.length() && !hasFault()) {
      int codePoint = fieldName.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        addFault(name + " has a field name with a lone surrogate");
      }
      byteCount += codePoint < 0x80 ? 1 : codePoint < 0x800 ? 2 : codePoint < 0x10000 ? 3 : 4;
      index += Character.charCount(codePoint);
    }
    if (!hasFault() && (byteCount == 0 || byteCount > Limits.MAX_FIELD_NAME_BYTES)) {
      addFault(
          name
              + " has a field name of "
              + byteCount
              + " bytes, expected 1 to "
              + Limits.MAX_FIELD_NAME_BYTES);
    }
  }

  private void copyValue(String name) throws IOException {
    value.clear();
    int depth = 0;
    for (JsonToken token = parser.currentToken(); ; token = parser.nextToken()) {
      switch (token) {
        case START_OBJECT, START_ARRAY -> {
          value.writeSeparator().writeSymbol(token == JsonToken.START_OBJECT ? '{' : '[');
          if (++depth > Limits.MAX_VALUE_DEPTH && !hasFault()) {
            addFault(
                name + " has a value that is nested more than " + Limits.MAX_VALUE_DEPTH + " deep");
          }
        }
        case END_OBJECT, END_ARRAY -> {
          value.writeSymbol(token == JsonToken.END_OBJECT ? '}' : ']');
          depth--;
        }
        case FIELD_NAME -> value.writeName(parser.currentName());
        case VALUE_STRING ->
            value
                .writeSeparator()
                .writeString(
                    parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength());
        default ->
            value
                .writeSeparator()
                .writeAscii(
                    parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength());
      }
      if (depth == 0) {
        return;
      }
    }
  }
}

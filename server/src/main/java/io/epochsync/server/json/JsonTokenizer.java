package io.epochsync.server.json;

import com.fasterxml.jackson.core.JsonToken;
import io.epochsync.protocol.ApiException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.HexFormat;

/**
 * Splits one JSON value (RFC 8259) in UTF-8 into tokens, which are ranges of its bytes. A syntax
 * error throws {@link ApiException}, whose detail quotes no input. Not thread-safe.
 *
 * <p>Jackson is not used for record data, because it fails a whole document for an escaped lone
 * surrogate in a member name, which would let one mutation block a tablet's queue. It also
 * transcodes every string twice. See journal/http-server.md.
 */
final class JsonTokenizer {
  private static final int END_OF_INPUT = -256;
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] bytes;
  private final int start;
  private final int end;
  private final String subject;

  /** For each depth from 1, whether the open container is an object. */
  private final BitSet isObjectAtDepth = new BitSet();

  private int depth;
  private int position;
  private JsonToken token = JsonToken.NOT_AVAILABLE;
  private int tokenStart;
  private boolean hasEscapes;

  /** {@code subject} names the text in errors. */
  JsonTokenizer(byte[] bytes, int start, int end, String subject) {
    this.bytes = bytes;
    this.start = start;
    this.end = end;
    this.subject = subject;
    position = start;
  }

  JsonToken getToken() {
    return token;
  }

  /** Returns the number of containers that are open after the current token. */
  int getDepth() {
    return depth;
  }

  /** Advances by one token. The value must not have ended. */
  JsonToken nextToken() {
    int next = skipWhitespace();
    if (token == JsonToken.FIELD_NAME) {
      token = scanValue(skipSymbol(next, ':'));
    } else if (depth == 0) {
      token = scanValue(next);
    } else {
      token = scanInContainer(next, isObjectAtDepth.get(depth));
    }
    return token;
  }

  /** Advances to the last token of the value that starts at the current token. */
  void skipChildren() {
    int outerDepth = token.isStructStart() ? depth - 1 : depth;
    while (depth > outerDepth) {
      nextToken();
    }
  }

  /** As {@link #skipChildren}, and returns the value's range of the text. */
  ByteBuffer sliceValue() {
    int valueStart = tokenStart;
    skipChildren();
    return ByteBuffer.wrap(bytes, valueStart, position - valueStart);
  }

  /** Returns the current token if it is an integer from 0 to 2^63 - 1, and otherwise -1. */
  long getNaturalNumber() {
    long number = 0;
    for (int index = tokenStart; index < position; index++) {
      int digit = bytes[index] - '0';
      if (!isDigit(bytes[index]) || number > (Long.MAX_VALUE - digit) / 10) {
        return -1;
      }
      number = 10 * number + digit;
    }
    return number;
  }

  void requireEndOfInput() {
    if (skipWhitespace() != END_OF_INPUT) {
      throw createSyntaxError("the end of the text");
    }
  }

  /** Returns whether the current string or name is {@code ascii}, written without escapes. */
  boolean matchesText(String ascii) {
    if (position - tokenStart - 2 != ascii.length()) {
      return false;
    }
    for (int index = 0; index < ascii.length(); index++) {
      if (bytes[tokenStart + 1 + index] != ascii.charAt(index)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the content of the current string or name, or the text of any other scalar. */
  String getText() {
    if (bytes[tokenStart] != '"') {
      return new String(bytes, tokenStart, position - tokenStart, StandardCharsets.US_ASCII);
    }
    String text =
        new String(bytes, tokenStart + 1, position - tokenStart - 2, StandardCharsets.UTF_8);
    return hasEscapes ? unescapeText(text) : text;
  }

  /** Writes the current token in canonical form, which any token without escapes already has. */
  void copyToken(JsonOutput output) {
    if (bytes[tokenStart] == '"' && hasEscapes) {
      output.writeString(getText());
    } else {
      output.writeRaw(bytes, tokenStart, position - tokenStart);
    }
  }

  private static String unescapeText(String escaped) {
    StringBuilder text = new StringBuilder(escaped.length());
    int copiedLength = 0;
    for (int index = escaped.indexOf('\\');
        index >= 0;
        index = escaped.indexOf('\\', copiedLength)) {
      text.append(escaped, copiedLength, index);
      char letter = escaped.charAt(index + 1);
      copiedLength = index + (letter == 'u' ? 6 : 2);
      text.append(
          switch (letter) {
            case 'u' -> (char) HexFormat.fromHexDigits(escaped, index + 2, copiedLength);
            case '/' -> '/';
            default ->
                JsonOutput.ESCAPED_CHARACTERS.charAt(JsonOutput.ESCAPE_LETTERS.indexOf(letter));
          });
    }
    return text.append(escaped, copiedLength, escaped.length()).toString();
  }

  private JsonToken scanInContainer(int first, boolean isObject) {
    if (first == (isObject ? '}' : ']')) {
      tokenStart = position++;
      depth--;
      return isObject ? JsonToken.END_OBJECT : JsonToken.END_ARRAY;
    }
    int next = token.isStructStart() ? first : skipSymbol(first, ',');
    if (!isObject) {
      return scanValue(next);
    }
    if (next != '"') {
      throw createSyntaxError("a member name in quotation marks");
    }
    tokenStart = position;
    return scanString(JsonToken.FIELD_NAME);
  }

  private JsonToken scanValue(int first) {
    tokenStart = position;
    return switch (first) {
      case '"' -> scanString(JsonToken.VALUE_STRING);
      case '{', '[' -> {
        position++;
        isObjectAtDepth.set(++depth, first == '{');
        yield first == '{' ? JsonToken.START_OBJECT : JsonToken.START_ARRAY;
      }
      case 't' -> scanLiteral(JsonToken.VALUE_TRUE);
      case 'f' -> scanLiteral(JsonToken.VALUE_FALSE);
      case 'n' -> scanLiteral(JsonToken.VALUE_NULL);
      default -> scanNumber(first);
    };
  }

  private JsonToken scanLiteral(JsonToken literal) {
    for (byte expected : literal.asByteArray()) {
      if (!acceptByte(expected)) {
        throw createSyntaxError(literal.asString());
      }
    }
    return literal;
  }

  private JsonToken scanNumber(int first) {
    if (!acceptByte('-') && !isDigit(first)) {
      throw createSyntaxError("a value");
    }
    if (!acceptByte('0')) {
      scanDigits();
    }
    int integerEnd = position;
    if (acceptByte('.')) {
      scanDigits();
    }
    if (acceptByte('e') || acceptByte('E')) {
      if (!acceptByte('+')) {
        acceptByte('-');
      }
      scanDigits();
    }
    return position == integerEnd ? JsonToken.VALUE_NUMBER_INT : JsonToken.VALUE_NUMBER_FLOAT;
  }

  private void scanDigits() {
    if (!isDigit(peekByte())) {
      throw createSyntaxError("a digit");
    }
    while (isDigit(peekByte())) {
      position++;
    }
  }

  private static boolean isDigit(int next) {
    return next >= '0' && next <= '9';
  }

  private JsonToken scanString(JsonToken kind) {
    position++;
    hasEscapes = false;
    while (true) {
      skipPlainAscii();
      if (acceptByte('"')) {
        return kind;
      }
      if (acceptByte('\\')) {
        scanEscape();
      } else if (position < end && bytes[position] < 0) {
        scanMultibyteCharacter();
      } else {
        throw createSyntaxError("a closing quotation mark, and escapes for control characters");
      }
    }
  }

  /**
   * Examines eight bytes at a time, which avoids a mispredicted branch at the end of most strings.
   */
  private void skipPlainAscii() {
    for (; end - position >= Long.BYTES; position += Long.BYTES) {
      long word = (long) LONG_VIEW.get(bytes, position);
      // A subtraction sets the high bit of a byte that is below its operand. Its borrow can also
      // mark later bytes, but only the first marked byte is used.
      long marks =
          (word
                  | (word - LOW_BITS * ' ')
                  | ((word ^ (LOW_BITS * '"')) - LOW_BITS)
                  | ((word ^ (LOW_BITS * '\\')) - LOW_BITS))
              & (LOW_BITS << 7);
      if (marks != 0) {
        position += Long.numberOfTrailingZeros(marks) / Byte.SIZE;
        return;
      }
    }
    while (JsonOutput.isPlainAscii(peekByte())) {
      position++;
    }
  }

  private void scanEscape() {
    hasEscapes = true;
    if (acceptByte('u')) {
      for (int count = 0; count < 4; count++, position++) {
        if (!HexFormat.isHexDigit(peekByte())) {
          throw createSyntaxError("a hexadecimal digit");
        }
      }
    } else if (peekByte() == '/' || JsonOutput.ESCAPE_LETTERS.indexOf(peekByte()) >= 0) {
      position++;
    } else {
      throw createSyntaxError("an escape sequence");
    }
  }

  /** Refuses overlong forms, surrogates and values above U+10FFFF, as RFC 3629 requires. */
  private void scanMultibyteCharacter() {
    int lead = bytes[position++] & 0xFF;
    if (lead < 0xC2 || lead > 0xF4) {
      throw createSyntaxError("valid UTF-8");
    }
    int minimum = lead == 0xE0 ? 0xA0 : lead == 0xF0 ? 0x90 : 0x80;
    int maximum = lead == 0xED ? 0x9F : lead == 0xF4 ? 0x8F : 0xBF;
    for (int remaining = lead < 0xE0 ? 1 : lead < 0xF0 ? 2 : 3;
        remaining > 0;
        remaining--, position++) {
      int next = peekByte() & 0xFF;
      if (next < minimum || next > maximum) {
        throw createSyntaxError("valid UTF-8");
      }
      minimum = 0x80;
      maximum = 0xBF;
    }
  }

  /**
   * Skips {@code symbol}, which {@code next} must be, and returns the first byte of the next token.
   */
  private int skipSymbol(int next, char symbol) {
    if (next != symbol) {
      throw createSyntaxError("'" + symbol + "'");
    }
    position++;
    return skipWhitespace();
  }

  private int skipWhitespace() {
    int next = peekByte();
    while (next <= ' ' && (next == ' ' || next == '\n' || next == '\r' || next == '\t')) {
      position++;
      next = peekByte();
    }
    return next;
  }

  private int peekByte() {
    return position < end ? bytes[position] : END_OF_INPUT;
  }

  private boolean acceptByte(int expected) {
    if (peekByte() != expected) {
      return false;
    }
    position++;
    return true;
  }

  private ApiException createSyntaxError(String expectation) {
    return JsonInput.createInvalid(
        subject
            + " is not valid JSON: "
            + (position == end ? "it ends early," : "expected " + expectation)
            + " at byte "
            + (position - start));
  }
}

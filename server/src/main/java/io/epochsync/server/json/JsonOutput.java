package io.epochsync.server.json;

import io.epochsync.protocol.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/**
 * Builds canonical UTF-8 JSON text around stored values, which are copied without being parsed.
 *
 * <p>In canonical text a string escapes only the quotation mark, the backslash, control characters
 * and lone surrogates, each in its shortest form. Stored values use this form, and their bytes
 * decide whether a key was reused, so it must never change. Not thread-safe.
 */
final class JsonOutput {
  static final String ESCAPED_CHARACTERS = "\"\\\b\f\n\r\t";
  static final String ESCAPE_LETTERS = "\"\\bfnrt";

  private static final int MILLIS_PER_MINUTE = 60_000;

  private final ByteWriter writer;

  /**
   * The last written time up to its minute, because formatting a date costs as much as the rest of
   * a change.
   */
  private byte[] minuteText = {};

  private long epochMinute = Long.MIN_VALUE;

  JsonOutput(int initialCapacity) {
    this(new ByteWriter(initialCapacity));
  }

  JsonOutput(ByteWriter writer) {
    this.writer = writer;
  }

  /**
   * Returns the bytes of a constant piece of JSON, written with apostrophes for quotation marks.
   */
  static byte[] compileFragment(String text) {
    return text.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
  }

  void clear() {
    writer.clear();
  }

  int size() {
    return writer.size();
  }

  byte[] toByteArray() {
    return writer.toByteArray();
  }

  JsonOutput writeSymbol(char symbol) {
    writer.writeByte(symbol);
    return this;
  }

  /** Writes a comma unless an object or an array has just been opened, or a name just written. */
  JsonOutput writeSeparator() {
    byte previous = writer.size() == 0 ? (byte) ':' : writer.getArray()[writer.size() - 1];
    return previous == '{' || previous == '[' || previous == ':' ? this : writeSymbol(',');
  }

  JsonOutput writeRaw(byte[] json) {
    return writeRaw(json, 0, json.length);
  }

  JsonOutput writeRaw(byte[] json, int start, int length) {
    writer.writeRaw(json, start, length);
    return this;
  }

  JsonOutput writeNumber(long value) {
    return writeRaw(Long.toString(value).getBytes(StandardCharsets.US_ASCII));
  }

  /** Writes the string that {@link Documents#formatTime} returns. */
  JsonOutput writeTime(long epochMillis) {
    if (Math.floorDiv(epochMillis, MILLIS_PER_MINUTE) != epochMinute) {
      epochMinute = Math.floorDiv(epochMillis, MILLIS_PER_MINUTE);
      String text = Documents.formatTime(epochMillis);
      minuteText = compileFragment("'" + text.substring(0, text.lastIndexOf(':') + 1));
    }
    int millis = Math.floorMod(epochMillis, MILLIS_PER_MINUTE);
    writeRaw(minuteText)
        .writeLastDigit(millis / 10_000)
        .writeLastDigit(millis / 1000)
        .writeSymbol('.');
    return writeLastDigit(millis / 100)
        .writeLastDigit(millis / 10)
        .writeLastDigit(millis)
        .writeSymbol('Z')
        .writeSymbol('"');
  }

  private JsonOutput writeLastDigit(int number) {
    return writeSymbol((char) ('0' + number % 10));
  }

  JsonOutput writeBoolean(boolean value) {
    return writeRaw(Boolean.toString(value).getBytes(StandardCharsets.US_ASCII));
  }

  /** Writes a member's name, after a comma if it is not the first member. */
  JsonOutput writeName(String name) {
    return writeSeparator().writeString(name).writeSymbol(':');
  }

  JsonOutput writeMember(String name, String value) {
    return writeName(name).writeString(value);
  }

  JsonOutput writeString(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (!isPlainAscii(text.charAt(index))) {
        return writeString(text.toCharArray(), 0, text.length());
      }
    }
    return writeSymbol('"').writeRaw(text.getBytes(StandardCharsets.ISO_8859_1)).writeSymbol('"');
  }

  /** Writes the string whose UTF-8 bytes are given. */
  JsonOutput writeString(byte[] utf8, int start, int length) {
    for (int index = start; index < start + length; index++) {
      if (!isPlainAscii(utf8[index])) {
        return writeString(new String(utf8, start, length, StandardCharsets.UTF_8));
      }
    }
    return writeSymbol('"').writeRaw(utf8, start, length).writeSymbol('"');
  }

  private JsonOutput writeString(char[] characters, int start, int length) {
    writeSymbol('"');
    int end = start + length;
    int index = start;
    while (index < end) {
      char next = characters[index];
      if (isPlainAscii(next)) {
        writer.writeByte(next);
        index++;
      } else {
        int codePoint = Character.codePointAt(characters, index, end);
        writeCodePoint(codePoint);
        index += Character.charCount(codePoint);
      }
    }
    return writeSymbol('"');
  }

  static boolean isPlainAscii(int character) {
    return character >= ' ' && character < 0x80 && character != '"' && character != '\\';
  }

  private void writeCodePoint(int codePoint) {
    if (codePoint < 0x80
        || (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE)) {
      writeEscape((char) codePoint);
      return;
    }
    int continuationCount = codePoint < 0x800 ? 1 : codePoint < 0x10000 ? 2 : 3;
    writer.writeByte((0xFF80 >> continuationCount) | (codePoint >> (6 * continuationCount)));
    for (int shift = 6 * (continuationCount - 1); shift >= 0; shift -= 6) {
      writer.writeByte(0x80 | ((codePoint >> shift) & 0x3F));
    }
  }

  private void writeEscape(char character) {
    int index = ESCAPED_CHARACTERS.indexOf(character);
    writeSymbol('\\');
    if (index >= 0) {
      writeSymbol(ESCAPE_LETTERS.charAt(index));
    } else {
      writeSymbol('u')
          .writeRaw(HexFormat.of().toHexDigits(character).getBytes(StandardCharsets.US_ASCII));
    }
  }
}

package io.epochsync.protocol;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link ByteWriter} writes. Every method throws {@link MalformedDataException} instead
 * of reading past the end or allocating more than the input can fill. Not thread-safe.
 */
public final class ByteReader {
  private final byte[] buffer;
  private final int limit;
  private int position;

  public ByteReader(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  public ByteReader(byte[] buffer, int offset, int length) {
    this.buffer = buffer;
    this.position = offset;
    this.limit = offset + length;
  }

  public byte[] getArray() {
    return buffer;
  }

  /** Returns the index in {@link #getArray} of the next byte. */
  public int getPosition() {
    return position;
  }

  public int getRemaining() {
    return limit - position;
  }

  public boolean hasRemaining() {
    return position < limit;
  }

  /** Advances by {@code length} bytes and returns the position before them. */
  public int skip(int length) {
    if (length < 0 || length > limit - position) {
      throw createLengthError(length);
    }
    int start = position;
    position += length;
    return start;
  }

  /** Returns the next byte as a value from 0 to 255. */
  public int readByte() {
    return buffer[skip(1)] & 0xFF;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public long readVarint() {
    // The case of one byte is kept small enough to be inlined.
    return position < limit && buffer[position] >= 0 ? buffer[position++] : readLongVarint();
  }

  private long readLongVarint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = buffer[skip(1)];
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new MalformedDataException("varint before position " + position + " exceeds 10 bytes");
  }

  public long readSignedVarint() {
    long value = readVarint();
    return (value >>> 1) ^ -(value & 1);
  }

  /** Reads a varint that must be from 0 to {@code maximum}. */
  public int readBoundedInt(int maximum) {
    long value = readVarint();
    if (value < 0 || value > maximum) {
      throw createRangeError(value, maximum);
    }
    return (int) value;
  }

  /** Reads a varint that must be a non-negative {@code int}. */
  public int readVarintAsInt() {
    return readBoundedInt(Integer.MAX_VALUE);
  }

  /** Reads a length, or a count of elements that take at least one byte each. */
  public int readCount() {
    return readBoundedInt(getRemaining());
  }

  public int readInt() {
    return readByte() << 24 | readByte() << 16 | readByte() << 8 | readByte();
  }

  public long readLong() {
    return (long) readInt() << 32 | (readInt() & 0xFFFFFFFFL);
  }

  public byte[] readRaw(int length) {
    int start = skip(length);
    return Arrays.copyOfRange(buffer, start, start + length);
  }

  public byte[] readBytes() {
    return readRaw(readCount());
  }

  /** Reads a varint length, and returns a reader of that many following bytes. */
  ByteReader readSlice() {
    int length = readCount();
    return new ByteReader(buffer, skip(length), length);
  }

  public String readString() {
    int length = readCount();
    return new String(buffer, skip(length), length, StandardCharsets.UTF_8);
  }

  /** As {@link #readString}, and refuses invalid UTF-8 instead of replacing it. */
  String readValidString() {
    int length = readCount();
    int start = skip(length);
    String value = new String(buffer, start, length, StandardCharsets.UTF_8);
    if (value.indexOf('\uFFFD') >= 0
        && !Arrays.equals(
            value.getBytes(StandardCharsets.UTF_8), Arrays.copyOfRange(buffer, start, position))) {
      throw new MalformedDataException("string at position " + start + " is not valid UTF-8");
    }
    return value;
  }

  public @Nullable String readOptionalString() {
    String value = readString();
    return value.isEmpty() ? null : value;
  }

  public <T extends Enum<T>> T readEnum(T[] values) {
    return values[readBoundedInt(values.length - 1)];
  }

  public <T> List<T> readList(Function<ByteReader, T> elementReader) {
    int count = readCount();
    List<T> elements = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      elements.add(elementReader.apply(this));
    }
    return elements;
  }

  public List<String> readStrings() {
    return readList(ByteReader::readString);
  }

  /** Reads a format version and requires that it is {@code expected}. */
  public void readFormatVersion(String formatName, int expected) {
    int actual = readByte();
    if (actual != expected) {
      throw new MalformedDataException(
          formatName + " has format version " + actual + ", expected " + expected);
    }
  }

  private MalformedDataException createLengthError(int length) {
    return new MalformedDataException(
        "expected "
            + length
            + " bytes at position "
            + position
            + ", but "
            + getRemaining()
            + " remain");
  }

  private MalformedDataException createRangeError(long value, int maximum) {
    return new MalformedDataException(
        "value " + value + " before position " + position + " exceeds the maximum " + maximum);
  }
}

package io.epochsync.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A growable buffer that writes the primitives of every binary format. Not thread-safe. */
public final class ByteWriter {
  private byte[] buffer;
  private int size;

  public ByteWriter() {
    this(64);
  }

  public ByteWriter(int initialCapacity) {
    this(new byte[initialCapacity]);
  }

  /** Overwrites {@code initialBuffer} from its start. */
  ByteWriter(byte[] initialBuffer) {
    buffer = initialBuffer;
  }

  public int size() {
    return size;
  }

  /** Returns the backing array, whose first {@link #size} bytes are valid until the next write. */
  public byte[] getArray() {
    return buffer;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  public void clear() {
    size = 0;
  }

  public ByteWriter writeByte(int value) {
    reserve(1);
    buffer[size++] = (byte) value;
    return this;
  }

  public ByteWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  /** Writes {@code value} as unsigned LEB128. */
  public ByteWriter writeVarint(long value) {
    if ((value & ~0x7FL) != 0 || size == buffer.length) {
      return writeLongVarint(value);
    }
    buffer[size++] = (byte) value;
    return this;
  }

  private ByteWriter writeLongVarint(long value) {
    reserve(10);
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      buffer[size++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    buffer[size++] = (byte) remaining;
    return this;
  }

  /** Writes {@code value} as zigzag LEB128. */
  public ByteWriter writeSignedVarint(long value) {
    return writeVarint((value << 1) ^ (value >> 63));
  }

  /** Writes four bytes in big-endian order. */
  public ByteWriter writeInt(int value) {
    reserve(Integer.BYTES);
    buffer[size] = (byte) (value >>> 24);
    buffer[size + 1] = (byte) (value >>> 16);
    buffer[size + 2] = (byte) (value >>> 8);
    buffer[size + 3] = (byte) value;
    size += Integer.BYTES;
    return this;
  }

  /** Writes eight bytes in big-endian order. */
  public ByteWriter writeLong(long value) {
    return writeInt((int) (value >>> 32)).writeInt((int) value);
  }

  public ByteWriter writeRaw(byte[] bytes) {
    return writeRaw(bytes, 0, bytes.length);
  }

  public ByteWriter writeRaw(byte[] bytes, int offset, int length) {
    reserve(length);
    System.arraycopy(bytes, offset, buffer, size, length);
    size += length;
    return this;
  }

  public ByteWriter writeRaw(ByteWriter other) {
    return writeRaw(other.buffer, 0, other.size);
  }

  /** Writes a varint length and then {@code bytes}. */
  public ByteWriter writeBytes(byte[] bytes) {
    return writeVarint(bytes.length).writeRaw(bytes);
  }

  /** Writes a varint length and then the UTF-8 bytes of {@code value}. */
  public ByteWriter writeString(String value) {
    return writeBytes(value.getBytes(StandardCharsets.UTF_8));
  }

  /** Writes a string that is never empty, with the empty string standing for null. */
  public ByteWriter writeOptionalString(@Nullable String value) {
    return writeString(value == null ? "" : value);
  }

  public ByteWriter writeEnum(Enum<?> value) {
    return writeVarint(value.ordinal());
  }

  /** Writes a varint count and then each element. */
  public <T> ByteWriter writeList(Collection<T> elements, BiConsumer<T, ByteWriter> elementWriter) {
    writeVarint(elements.size());
    for (T element : elements) {
      elementWriter.accept(element, this);
    }
    return this;
  }

  public ByteWriter writeStrings(Collection<String> values) {
    return writeList(values, (value, writer) -> writer.writeString(value));
  }

  /** Sets the size, after the caller has written to the array that {@link #reserve} returned. */
  void setSize(int newSize) {
    size = newSize;
  }

  /** Returns the backing array, with room for {@code length} more bytes. */
  byte[] reserve(int length) {
    if (buffer.length - size < length) {
      buffer = Arrays.copyOf(buffer, Math.max(buffer.length * 2, Math.addExact(size, length)));
    }
    return buffer;
  }
}

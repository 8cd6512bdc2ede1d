package io.epochsync.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A growable buffer that writes the primitives of every binary format. Not thread-safe. */
public final class ByteWriter {
  /** Above this size, {@link #encodeExactly} encodes twice. */
  private static final int MAX_SINGLE_PASS_BYTES = 8 << 20;

  private byte[] buffer;
  private int size;

  /** Above this size, the writer only counts its bytes in {@link #discardedBytes}. */
  private int maxRetainedBytes = Integer.MAX_VALUE;

  private long discardedBytes;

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

  /**
   * Returns what {@code encoder} writes, without the three copies that a growing buffer needs. For
   * a large result it runs twice, and must write the same bytes. It can read back only the last
   * byte, and must not depend on {@link #size}.
   */
  public static byte[] encodeExactly(Consumer<ByteWriter> encoder) {
    ByteWriter writer = runFirstPass(encoder);
    if (writer.discardedBytes == 0) {
      return writer.toByteArray();
    }
    writer = new ByteWriter(Math.toIntExact(writer.discardedBytes + writer.size));
    encoder.accept(writer);
    if (writer.size != writer.buffer.length) {
      throw new IllegalStateException("the encoder wrote another size in its second pass");
    }
    return writer.buffer;
  }

  /** Returns the size of what {@code encoder} writes; see {@link #encodeExactly}. */
  public static int measureEncoding(Consumer<ByteWriter> encoder) {
    ByteWriter writer = runFirstPass(encoder);
    return Math.toIntExact(writer.discardedBytes + writer.size);
  }

  private static ByteWriter runFirstPass(Consumer<ByteWriter> encoder) {
    ByteWriter writer = new ByteWriter(4 << 10);
    writer.maxRetainedBytes = MAX_SINGLE_PASS_BYTES;
    encoder.accept(writer);
    return writer;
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
    reserve(countVarintBytes(value));
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      buffer[size++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    buffer[size++] = (byte) remaining;
    return this;
  }

  /** Returns the size of what {@link #writeVarint} writes. */
  public static int countVarintBytes(long value) {
    return (Long.SIZE + 6 - Long.numberOfLeadingZeros(value | 1)) / 7;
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
      makeRoom(length);
    }
    return buffer;
  }

  private void makeRoom(int length) {
    if (size > maxRetainedBytes) {
      discardedBytes += size - 1;
      buffer[0] = buffer[size - 1];
      size = 1;
    }
    if (buffer.length - size < length) {
      buffer = Arrays.copyOf(buffer, Math.max(buffer.length * 2, Math.addExact(size, length)));
    }
  }
}

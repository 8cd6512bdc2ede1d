package io.epochsync.core.store;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.MalformedDataException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Builds and parses the chunks of a {@link Store.Snapshot}. A chunk has either whole rows, or one
 * fragment of a large row. Not thread-safe.
 */
public final class RowChunk {
  private static final int FORMAT_VERSION = 1;
  private static final int FRAGMENT_FORMAT_VERSION = 2;
  private static final int TARGET_BYTES = 1 << 20;

  private ByteWriter writer = new ByteWriter();
  private byte[] largeKey = {};
  private byte @Nullable [] largeValue;
  private int largeOffset;

  /** Joins the fragments in the chunks of one snapshot. */
  public static final class Reader {
    private byte[] value = {};
    private int offset;

    /** Passes each row that {@code chunk} has or completes to {@code visitor}. */
    public void visitRows(byte[] chunk, BiConsumer<byte[], byte[]> visitor) {
      if (!isFragment(chunk)) {
        RowChunk.visitRows(chunk, visitor);
        return;
      }
      ByteReader reader = new ByteReader(chunk);
      reader.readByte();
      byte[] key = reader.readBytes();
      int length = reader.readVarintAsInt();
      int fragmentOffset = reader.readVarintAsInt();
      byte[] fragment = reader.readBytes();
      if (offset == 0) {
        value = new byte[length];
      }
      if (fragmentOffset != offset || length != value.length || fragment.length > length - offset) {
        throw new MalformedDataException(
            "a row fragment has offset "
                + fragmentOffset
                + " of "
                + length
                + ", expected "
                + offset
                + " of "
                + value.length);
      }
      System.arraycopy(fragment, 0, value, offset, fragment.length);
      offset += fragment.length;
      if (offset == length) {
        visitor.accept(key, value);
        value = new byte[0];
        offset = 0;
      }
    }
  }

  /** Call it only if {@link #isFull} is false. It can keep {@code key} and {@code value}. */
  public void addRow(byte[] key, byte[] value) {
    if (value.length > TARGET_BYTES) {
      largeKey = key;
      largeValue = value;
      largeOffset = 0;
      return;
    }
    if (writer.size() == 0) {
      writer.writeByte(FORMAT_VERSION);
    }
    writer.writeBytes(key).writeBytes(value);
  }

  public boolean isFull() {
    return largeValue != null || writer.size() >= TARGET_BYTES;
  }

  /** Removes and returns the next chunk, or an empty array if there are no rows. */
  public byte[] takeBytes() {
    byte[] value = largeValue;
    if (value != null && writer.size() == 0) {
      int length = Math.min(TARGET_BYTES, value.length - largeOffset);
      writer
          .writeByte(FRAGMENT_FORMAT_VERSION)
          .writeBytes(largeKey)
          .writeVarint(value.length)
          .writeVarint(largeOffset)
          .writeVarint(length)
          .writeRaw(value, largeOffset, length);
      largeOffset += length;
      largeValue = largeOffset < value.length ? value : null;
    }
    byte[] chunk = writer.toByteArray();
    writer = new ByteWriter();
    return chunk;
  }

  /** Passes each whole row of {@code chunk} to {@code visitor}. A fragment has none. */
  public static void visitRows(byte[] chunk, BiConsumer<byte[], byte[]> visitor) {
    if (chunk.length == 0 || isFragment(chunk)) {
      return;
    }
    ByteReader reader = new ByteReader(chunk);
    reader.readFormatVersion("row chunk", FORMAT_VERSION);
    while (reader.hasRemaining()) {
      visitor.accept(reader.readBytes(), reader.readBytes());
    }
  }

  private static boolean isFragment(byte[] chunk) {
    return chunk.length > 0 && chunk[0] == FRAGMENT_FORMAT_VERSION;
  }
}

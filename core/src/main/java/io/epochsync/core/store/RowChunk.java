package io.epochsync.core.store;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.function.BiConsumer;

/** Builds and parses the chunks of a {@link Store.Export}. Not thread-safe. */
public final class RowChunk {
  private static final int FORMAT_VERSION = 1;
  private static final int TARGET_BYTES = 1 << 20;

  private final ByteWriter writer = new ByteWriter();

  public void addRow(byte[] key, byte[] value) {
    if (writer.size() == 0) {
      writer.writeByte(FORMAT_VERSION);
    }
    writer.writeBytes(key).writeBytes(value);
  }

  public boolean isFull() {
    return writer.size() >= TARGET_BYTES;
  }

  /** Returns the encoded rows, or an empty array if there are none. */
  public byte[] toByteArray() {
    return writer.toByteArray();
  }

  /** Passes each key and value of {@code chunk} to {@code visitor}. */
  public static void visitRows(byte[] chunk, BiConsumer<byte[], byte[]> visitor) {
    ByteReader reader = new ByteReader(chunk);
    if (reader.hasRemaining()) {
      reader.readFormatVersion("row chunk", FORMAT_VERSION);
    }
    while (reader.hasRemaining()) {
      visitor.accept(reader.readBytes(), reader.readBytes());
    }
  }
}

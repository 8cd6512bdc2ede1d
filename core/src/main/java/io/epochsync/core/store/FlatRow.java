package io.epochsync.core.store;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.Arrays;

/**
 * The form in which a flat {@link PagedMap} keeps a value between tasks: its key and its stored row
 * in one array, which the garbage collector need not scan.
 */
final class FlatRow {
  /** The array's header and its reference. */
  private static final int OVERHEAD_BYTES = 24;

  private FlatRow() {}

  static byte[] encode(String key, byte[] row) {
    return new ByteWriter(key.length() + row.length + 1)
        .writeString(key)
        .writeRaw(row)
        .toByteArray();
  }

  static String readKey(byte[] flatRow) {
    return new ByteReader(flatRow).readString();
  }

  static byte[] readRow(byte[] flatRow) {
    ByteReader reader = new ByteReader(flatRow);
    reader.skip(reader.readCount());
    return Arrays.copyOfRange(flatRow, reader.getPosition(), flatRow.length);
  }

  static long estimateBytes(byte[] flatRow) {
    return OVERHEAD_BYTES + (long) flatRow.length;
  }
}

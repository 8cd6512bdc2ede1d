package io.epochsync.storage;

import io.epochsync.core.store.Table;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The layout of the database's keys. Integers are 4 bytes, big-endian.
 *
 * <pre>
 * 0, group ID                          the group's current generation; absent means 0
 * 1, group ID                          present from a destroy until the group's rows are erased
 * 2, group ID, generation, store key   a row
 * </pre>
 */
final class Keys {
  static final byte GENERATION_TABLE = 0;
  static final byte PENDING_ERASURE_TABLE = 1;
  static final byte ROW_TABLE = 2;
  static final int GROUP_KEY_LENGTH = 5;
  static final int ROW_PREFIX_LENGTH = 9;

  /** Bloom filters have key prefixes of this length, which the rows of one patient share. */
  static final int FILTER_PREFIX_LENGTH =
      ROW_PREFIX_LENGTH + Table.PATIENT_CONTENT.createKey(0).length;

  private Keys() {}

  static byte[] encodeGroupKey(byte table, int groupId) {
    return ByteBuffer.allocate(GROUP_KEY_LENGTH).put(table).putInt(groupId).array();
  }

  static byte[] encodeRowPrefix(int groupId, int generation) {
    return ByteBuffer.allocate(ROW_PREFIX_LENGTH)
        .put(ROW_TABLE)
        .putInt(groupId)
        .putInt(generation)
        .array();
  }

  static int decodeGroupId(byte[] key) {
    return ByteBuffer.wrap(key).getInt(1);
  }

  static int decodeGeneration(byte[] rowKey) {
    return ByteBuffer.wrap(rowKey).getInt(5);
  }

  static byte[] concatenate(byte[] prefix, byte[] suffix) {
    byte[] key = Arrays.copyOf(prefix, prefix.length + suffix.length);
    System.arraycopy(suffix, 0, key, prefix.length, suffix.length);
    return key;
  }

  /**
   * Returns whether the range is that of a key prefix which includes one prefix of the Bloom
   * filters.
   */
  static boolean isFilterPrefixRange(byte[] startKey, byte[] endKey) {
    return startKey.length >= FILTER_PREFIX_LENGTH
        && Arrays.equals(endKey, computePrefixEnd(startKey));
  }

  /** Returns the first key after all keys with {@code prefix}, which starts with a table byte. */
  static byte[] computePrefixEnd(byte[] prefix) {
    int length = prefix.length;
    while (prefix[length - 1] == (byte) 0xFF) {
      length--;
    }
    byte[] end = Arrays.copyOf(prefix, length);
    end[length - 1]++;
    return end;
  }
}

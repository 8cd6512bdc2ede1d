package io.epochsync.storage;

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

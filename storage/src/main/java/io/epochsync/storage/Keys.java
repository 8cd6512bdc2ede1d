package io.epochsync.storage;

import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * The layout of the database's keys. Integers are 4 bytes, big-endian.
 *
 * <pre>
 * 0, group ID                          the group's current generation; absent means 0
 * 1, group ID                          present from a destroy until the group's rows are erased
 * 2, group ID, generation, store key   a row
 * 3, group ID, generation, store key   a row whose key starts with {@link Store#SHORT_LIVED_PREFIX}
 * </pre>
 *
 * <p>The table and the group ID identify a key range, which is compacted by itself.
 */
final class Keys {
  static final byte GENERATION_TABLE = 0;
  static final byte PENDING_ERASURE_TABLE = 1;
  static final byte ROW_TABLE = 2;
  static final byte SHORT_LIVED_ROW_TABLE = 3;
  static final int GROUP_KEY_LENGTH = 5;
  static final int ROW_PREFIX_LENGTH = 9;

  /** Bloom filters have key prefixes of this length, which the rows of one patient share. */
  static final int FILTER_PREFIX_LENGTH =
      ROW_PREFIX_LENGTH + Table.PATIENT_CONTENT.createKey(0).length;

  /** The keys from {@code startKey} to before {@code endKey}. */
  @SuppressWarnings("ArrayRecordComponent")
  record Range(byte[] startKey, byte[] endKey) {
    static Range ofPrefix(byte[] prefix) {
      return new Range(prefix, computePrefixEnd(prefix));
    }

    /** Returns whether the keys share a prefix of the Bloom filters. */
    boolean isFilterPrefix() {
      return startKey.length >= FILTER_PREFIX_LENGTH
          && Arrays.equals(endKey, computePrefixEnd(startKey));
    }
  }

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

  /** {@code prefix} is a result of {@link #encodeRowPrefix}. */
  static byte[] encodeRowKey(byte[] prefix, byte[] storeKey) {
    byte[] key = Arrays.copyOf(prefix, prefix.length + storeKey.length);
    System.arraycopy(storeKey, 0, key, prefix.length, storeKey.length);
    if (storeKey.length > 0 && storeKey[0] == Store.SHORT_LIVED_PREFIX) {
      key[0] = SHORT_LIVED_ROW_TABLE;
    }
    return key;
  }

  /** Returns {@code prefix} with each of the two row tables as its first byte. */
  static List<byte[]> listTablePrefixes(byte[] prefix) {
    List<byte[]> prefixes = List.of(prefix.clone(), prefix.clone());
    prefixes.getFirst()[0] = ROW_TABLE;
    prefixes.getLast()[0] = SHORT_LIVED_ROW_TABLE;
    return prefixes;
  }

  /** Returns the ranges of the rows that have {@code prefix}, from {@code storeKey} on. */
  static List<Range> listRangesFrom(byte[] prefix, byte[] storeKey) {
    byte[] startKey = encodeRowKey(prefix, storeKey);
    return listTablePrefixes(prefix).stream()
        .filter(table -> table[0] >= startKey[0])
        .map(
            table -> new Range(table[0] == startKey[0] ? startKey : table, computePrefixEnd(table)))
        .toList();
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

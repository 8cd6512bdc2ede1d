package io.epochsync.core.patient;

/**
 * An open-addressing table from 64-bit hashes to a fixed number of {@code long} values, in one
 * array, so that a lookup costs one cache miss and the garbage collector sees one object.
 */
final class HashTable {
  private HashTable() {}

  /**
   * Returns an empty table. Element 0 is the entry count; each entry has {@code width} elements.
   */
  static long[] create(int expectedEntries, int width) {
    return new long[1 + (expectedEntries * 4 / 3 + 2) * width];
  }

  /**
   * Returns the index of the entry whose first element equals {@code hash} in the bits of {@code
   * mask}, or of the empty entry where it belongs. An empty entry's first element is 0.
   */
  static int findEntry(long[] table, int width, long hash, long mask) {
    int index = getFirstIndex(table, width, hash);
    while (table[index] != 0 && ((table[index] ^ hash) & mask) != 0) {
      index += width;
      if (index == table.length) {
        index = 1;
      }
    }
    return index;
  }

  /** Counts an entry that was just filled, and returns whether the table must grow. */
  static boolean countInsert(long[] table, int width) {
    long entryCount = ++table[0];
    return entryCount * 8 * width >= (table.length - 1) * 7L
        || (entryCount + 1) * width >= table.length - 1;
  }

  /** Reads the first two cache lines that a search for {@code hash} visits. */
  static long prefetch(long[] table, int width, long hash) {
    int index = getFirstIndex(table, width, hash);
    return table[index] + table[Math.min(index + 8, table.length - 1)];
  }

  private static int getFirstIndex(long[] table, int width, long hash) {
    int capacity = (table.length - 1) / width;
    return 1 + (int) (((hash >>> 32) * capacity) >>> 32) * width;
  }

  /** Returns a larger copy of {@code table}. */
  static long[] grow(long[] table, int width) {
    int entryCount = (int) table[0];
    long[] larger = create(entryCount * 3 / 2 + 2, width);
    larger[0] = entryCount;
    for (int index = 1; index < table.length; index += width) {
      if (table[index] != 0) {
        System.arraycopy(table, index, larger, findEntry(larger, width, table[index], -1), width);
      }
    }
    return larger;
  }
}

package io.epochsync.core.patient;

import io.epochsync.core.memory.LongArray;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/**
 * An open-addressing table from 64-bit hashes to a fixed number of {@code long} values. It is a
 * view of {@code capacity} entries of {@code width} words, from {@code start} in an array that it
 * can share with other tables. An empty entry's first word is 0.
 */
record HashTable(LongArray words, int start, int capacity, int width) {
  /** Returns the capacity of a table that is not full with {@code entryCount} entries. */
  static int selectCapacity(int entryCount) {
    return entryCount * 5 / 4 + 3;
  }

  /** Returns an empty table with an array of its own. */
  static HashTable allocate(int entryCount, int width) {
    int capacity = selectCapacity(entryCount);
    return new HashTable(new LongArray(capacity * width), 0, capacity, width);
  }

  /** Returns this table, which has {@code entryCount} entries, or a larger copy if it is full. */
  HashTable growIfFull(int entryCount) {
    if (!isFull(entryCount)) {
      return this;
    }
    HashTable grown = allocate(2 * entryCount, width);
    copyEntries(grown);
    return grown;
  }

  /** Returns whether a table with {@code entryCount} entries must grow before the next insert. */
  boolean isFull(int entryCount) {
    return (entryCount + 1) * 6L > capacity * 5L;
  }

  /**
   * Returns the index of the entry whose first word equals {@code hash} in the bits of {@code
   * mask}, or of the empty entry where it belongs.
   */
  int findEntry(long hash, long mask) {
    int end = getEnd();
    int index = getFirstIndex(hash);
    for (long word = words.get(index);
        word != 0 && ((word ^ hash) & mask) != 0;
        word = words.get(index)) {
      index = index + width == end ? start : index + width;
    }
    return index;
  }

  /** Reads the first two cache lines that a search for {@code hash} visits. */
  long prefetch(long hash) {
    int index = getFirstIndex(hash);
    return words.get(index) + words.get(Math.min(index + 8, getEnd() - 1));
  }

  /** Inserts every entry into the empty {@code target}. */
  void copyEntries(HashTable target) {
    for (int index = start; index < getEnd(); index += width) {
      if (words.get(index) != 0) {
        int targetIndex = target.findEntry(words.get(index), -1);
        for (int offset = 0; offset < width; offset++) {
          target.words.set(targetIndex + offset, words.get(index + offset));
        }
      }
    }
  }

  /**
   * Returns about the lower quartile of {@code measure} over the entries, or -1 if there are none.
   */
  long estimateLowerQuartile(IntToLongFunction measure) {
    // Entries are in hash order, so the first ones are a random sample.
    long[] sample = new long[32];
    int count = 0;
    for (int index = start; index < getEnd() && count < sample.length; index += width) {
      if (words.get(index) != 0) {
        sample[count++] = measure.applyAsLong(index);
      }
    }
    Arrays.sort(sample, 0, count);
    return count == 0 ? -1 : sample[count / 4];
  }

  /**
   * Clears the entries whose {@code measure} is at most {@code limit}, and returns their first
   * words. Only {@link #copyEntries} is valid after any was cleared.
   */
  long[] removeEntries(IntToLongFunction measure, long limit) {
    long[] removed = new long[capacity];
    int count = 0;
    for (int index = start; index < getEnd(); index += width) {
      if (words.get(index) != 0 && measure.applyAsLong(index) <= limit) {
        removed[count++] = words.get(index);
        words.set(index, 0);
      }
    }
    return Arrays.copyOf(removed, count);
  }

  private int getEnd() {
    return start + capacity * width;
  }

  private int getFirstIndex(long hash) {
    return start + (int) (((hash >>> 32) * capacity) >>> 32) * width;
  }
}

package io.epochsync.consensus.log;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The terms and file locations of consecutive entries, at 20 bytes each. The entries after {@link
 * #getEvictedIndex} also have their content in memory.
 */
final class EntryTable {
  private static final int MIN_CAPACITY = 16;

  private long[] locations = new long[MIN_CAPACITY];
  private int[] lengths = new int[MIN_CAPACITY];
  private int[] terms = new int[MIN_CAPACITY];
  private @Nullable Entry[] contents = new Entry[MIN_CAPACITY];
  private long firstIndex = 1;
  private long lastIndex;
  private long evictedIndex;
  private long cachedBytes;

  long getFirstIndex() {
    return firstIndex;
  }

  long getLastIndex() {
    return lastIndex;
  }

  long getEvictedIndex() {
    return evictedIndex;
  }

  long getCachedBytes() {
    return cachedBytes;
  }

  boolean contains(long index) {
    return index >= firstIndex && index <= lastIndex;
  }

  long getLocation(long index) {
    return locations[findSlot(index)];
  }

  int getLength(long index) {
    return lengths[findSlot(index)];
  }

  int getTerm(long index) {
    return terms[findSlot(index)];
  }

  Entry getContent(long index) {
    return Objects.requireNonNull(contents[findSlot(index)]);
  }

  void add(Entry entry, long location, int length) {
    if (lastIndex - firstIndex + 1 == terms.length) {
      resize(terms.length * 2);
    }
    int slot = findSlot(++lastIndex);
    locations[slot] = location;
    lengths[slot] = length;
    terms[slot] = entry.term();
    contents[slot] = entry;
    cachedBytes += length;
  }

  void evictThrough(long index) {
    while (evictedIndex < Math.min(index, lastIndex)) {
      evict(++evictedIndex);
    }
  }

  void removeFrom(long index) {
    for (; lastIndex >= index; lastIndex--) {
      if (lastIndex > evictedIndex) {
        evict(lastIndex);
      }
    }
    evictedIndex = Math.min(evictedIndex, lastIndex);
  }

  /** Removes the entries up to {@code index}, which may lie beyond the last one. */
  void removeThrough(long index) {
    evictThrough(index);
    firstIndex = Math.max(firstIndex, index + 1);
    lastIndex = Math.max(lastIndex, index);
    evictedIndex = Math.max(evictedIndex, index);
    int capacity = terms.length;
    while (capacity > MIN_CAPACITY && lastIndex - firstIndex + 1 < capacity / 4) {
      capacity /= 2;
    }
    if (capacity < terms.length) {
      resize(capacity);
    }
  }

  /** Removes all entries, so that the next one has {@code nextIndex}. */
  void restartAt(long nextIndex) {
    removeThrough(lastIndex);
    firstIndex = nextIndex;
    lastIndex = nextIndex - 1;
    evictedIndex = lastIndex;
  }

  /** Returns the last index stored before {@code location}, or the one before the first entry. */
  long findLastIndexBefore(long location) {
    if (lastIndex < firstIndex || getLocation(lastIndex) < location) {
      return lastIndex;
    }
    long low = firstIndex - 1;
    long high = lastIndex;
    while (high - low > 1) {
      long middle = (low + high) >>> 1;
      if (getLocation(middle) < location) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private void evict(long index) {
    int slot = findSlot(index);
    contents[slot] = null;
    cachedBytes -= lengths[slot];
  }

  private int findSlot(long index) {
    if (!contains(index)) {
      throw new IllegalStateException(
          "index " + index + " is outside the log's range " + firstIndex + " to " + lastIndex);
    }
    return (int) index & (terms.length - 1);
  }

  private void resize(int capacity) {
    long[] newLocations = new long[capacity];
    int[] newLengths = new int[capacity];
    int[] newTerms = new int[capacity];
    @Nullable Entry[] newContents = new Entry[capacity];
    for (long index = firstIndex; index <= lastIndex; index++) {
      int source = findSlot(index);
      int target = (int) index & (capacity - 1);
      newLocations[target] = locations[source];
      newLengths[target] = lengths[source];
      newTerms[target] = terms[source];
      newContents[target] = contents[source];
    }
    locations = newLocations;
    lengths = newLengths;
    terms = newTerms;
    contents = newContents;
  }
}

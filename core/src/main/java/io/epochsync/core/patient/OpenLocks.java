package io.epochsync.core.patient;

/**
 * The last few locks that a {@link WriteView} has found open, each with the version at which it
 * did. The index has every later change, so further writes to those records need no image.
 */
final class OpenLocks {
  static final long UNKNOWN = -1;

  private static final int CAPACITY = 4;

  /** Pairs of a lock's hash and its version, the most recently used first. */
  private final long[] words = new long[2 * CAPACITY];

  /** Returns the version at which the lock with {@code lockHash} was open, or {@link #UNKNOWN}. */
  long findVersion(long lockHash) {
    int index = findIndex(lockHash);
    return words[index] == lockHash ? words[index + 1] : UNKNOWN;
  }

  void putVersion(long lockHash, long version) {
    System.arraycopy(words, 0, words, 2, findIndex(lockHash));
    words[0] = lockHash;
    words[1] = version;
  }

  /** Returns the index of {@code lockHash}, or else that of the last pair. */
  private int findIndex(long lockHash) {
    int index = 0;
    while (index < words.length - 2 && words[index] != lockHash) {
      index += 2;
    }
    return index;
  }
}

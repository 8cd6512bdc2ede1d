package io.epochsync.core.patient;

import io.epochsync.core.memory.LongArray;
import java.util.Arrays;

/**
 * The high 16 bits of {@code count} hashes, in ascending order. It is a view of the words from
 * {@code start} in an array that it shares with other tables.
 */
record FingerprintList(LongArray words, int start, int count) {
  private static final int FINGERPRINTS_PER_WORD = Long.SIZE / Character.SIZE;

  static int countWords(int fingerprintCount) {
    return Math.ceilDiv(fingerprintCount, FINGERPRINTS_PER_WORD);
  }

  /** Returns false if {@code hash} was never added. */
  boolean mayContain(long hash) {
    char fingerprint = computeFingerprint(hash);
    int low = 0;
    for (int high = count; low < high; ) {
      int middle = (low + high) >>> 1;
      if (getFingerprint(middle) < fingerprint) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < count && getFingerprint(low) == fingerprint;
  }

  /** Fills {@code target} with these fingerprints and those of {@code addedHashes}. */
  void mergeInto(FingerprintList target, long[] addedHashes) {
    char[] merged = new char[countWords(target.count) * FINGERPRINTS_PER_WORD];
    for (int index = 0; index < target.count; index++) {
      merged[index] =
          index < count ? getFingerprint(index) : computeFingerprint(addedHashes[index - count]);
    }
    Arrays.sort(merged, 0, target.count);
    for (int first = 0; first < merged.length; first += FINGERPRINTS_PER_WORD) {
      long word = 0;
      for (int index = first; index < first + FINGERPRINTS_PER_WORD; index++) {
        word |= (long) merged[index] << getShift(index);
      }
      target.words.set(target.start + first / FINGERPRINTS_PER_WORD, word);
    }
  }

  private char getFingerprint(int index) {
    return (char) (words.get(start + index / FINGERPRINTS_PER_WORD) >>> getShift(index));
  }

  private static int getShift(int index) {
    return index % FINGERPRINTS_PER_WORD * Character.SIZE;
  }

  private static char computeFingerprint(long hash) {
    return (char) (hash >>> (Long.SIZE - Character.SIZE));
  }
}

package io.epochsync.core.patient;

import io.epochsync.core.memory.LongArray;

/**
 * The high 16 bits of {@code count} hashes. It is a view of the words from {@code start} in an
 * array that it shares with other tables.
 */
record FingerprintList(LongArray words, int start, int count) {
  private static final int FINGERPRINTS_PER_WORD = Long.SIZE / Short.SIZE;
  private static final long LOW_BITS = 0x0001_0001_0001_0001L;
  private static final long HIGH_BITS = LOW_BITS << (Short.SIZE - 1);

  static int countWords(int fingerprintCount) {
    return Math.ceilDiv(fingerprintCount, FINGERPRINTS_PER_WORD);
  }

  /** Returns false if {@code hash} was never appended. */
  boolean mayContain(long hash) {
    long pattern = computeFingerprint(hash) * LOW_BITS;
    for (int index = start; index < start + countWords(count); index++) {
      long difference = words.get(index) ^ pattern;
      if (((difference - LOW_BITS) & ~difference & HIGH_BITS) != 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns this list with {@code hash}, for which the array must have zeroed space. */
  FingerprintList appendHash(long hash) {
    int index = start + count / FINGERPRINTS_PER_WORD;
    int shift = count % FINGERPRINTS_PER_WORD * Short.SIZE;
    words.set(index, words.get(index) | (computeFingerprint(hash) << shift));
    return new FingerprintList(words, start, count + 1);
  }

  /** Copies every fingerprint to {@code target}, which has the same count. */
  void copyFingerprints(FingerprintList target) {
    for (int offset = 0; offset < countWords(count); offset++) {
      target.words.set(target.start + offset, words.get(start + offset));
    }
  }

  private static long computeFingerprint(long hash) {
    return hash >>> (Long.SIZE - Short.SIZE);
  }
}

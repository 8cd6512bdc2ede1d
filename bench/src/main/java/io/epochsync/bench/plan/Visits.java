package io.epochsync.bench.plan;

import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The visit records of one patient, which are numbered from 1. Not thread-safe. */
public final class Visits {
  /** The result of a search when the patient has no visit record. */
  static final int NONE = 0;

  private int highestNumber;
  private @Nullable BitSet deleted;

  public Visits(int count) {
    highestNumber = count;
  }

  int getHighestNumber() {
    return highestNumber;
  }

  IntStream streamDeleted() {
    return deleted == null ? IntStream.empty() : deleted.stream();
  }

  int createVisit() {
    return ++highestNumber;
  }

  void deleteVisit(int number) {
    if (deleted == null) {
      deleted = new BitSet();
    }
    deleted.set(number);
  }

  int findNewest() {
    return deleted == null ? highestNumber : deleted.previousClearBit(highestNumber);
  }

  int drawAny(SplittableRandom random) {
    int newest = findNewest();
    while (newest != NONE) {
      int number = 1 + random.nextInt(newest);
      if (deleted == null || !deleted.get(number)) {
        return number;
      }
    }
    return NONE;
  }
}

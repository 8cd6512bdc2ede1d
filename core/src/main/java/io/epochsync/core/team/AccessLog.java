package io.epochsync.core.team;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A team's removals in epoch order. It is never truncated. Owned by the state thread. */
public final class AccessLog {
  private final List<Removal> removals = new ArrayList<>();

  /** Returns the epoch of the last removal, or 0. */
  public long getLastEpoch() {
    return removals.isEmpty() ? 0 : removals.getLast().epoch();
  }

  /** Returns a view, valid until the next removal, of the removals after {@code epoch}. */
  public List<Removal> getRemovalsAfter(long epoch) {
    if (epoch >= getLastEpoch()) {
      return List.of();
    }
    int low = 0;
    int high = removals.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (removals.get(middle).epoch() <= epoch) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return removals.subList(low, removals.size());
  }

  /**
   * Returns the epoch of the last removal that covers {@code record} of {@code patient}, or the
   * whole patient if {@code record} is null. Returns 0 if there is none.
   */
  public long findRemovalEpoch(String patient, @Nullable String record) {
    long evictionEpoch = 0;
    for (Removal removal : removals) {
      if (removal.patient().equals(patient)) {
        if (removal.record() == null) {
          evictionEpoch = removal.epoch();
        } else if (removal.record().equals(record)) {
          return removal.epoch(); // A purged record never returns, so later evictions lack it.
        }
      }
    }
    return evictionEpoch;
  }

  void add(Removal removal) {
    removals.add(removal);
  }

  /** Returns the epoch of the last removal after {@code epoch} in the offset range, or 0. */
  long findLastOverlap(long epoch, long startOffset, long endOffset) {
    for (int index = removals.size() - 1;
        index >= 0 && removals.get(index).epoch() > epoch;
        index--) {
      if (removals.get(index).overlaps(startOffset, endOffset)) {
        return removals.get(index).epoch();
      }
    }
    return 0;
  }

  /** Returns the filter for a range of changes that was already filtered up to {@code epoch}. */
  VisibilityFilter createFilter(long epoch, long startOffset, long endOffset) {
    return new VisibilityFilter(
        getRemovalsAfter(epoch).stream()
            .filter(removal -> removal.overlaps(startOffset, endOffset))
            .toList());
  }
}

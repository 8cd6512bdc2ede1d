package io.epochsync.core.team;

import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.Table;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * The removals that cover changes which a team's feed still stores, in epoch order. They are in
 * memory, so filtering a block never misses, and they are dropped together with the blocks. Owned
 * by the state thread.
 */
final class FeedRemovals {
  private final ChangeTracker changes;

  /** An element below {@link #removalCount} is never overwritten, so workers can read it. */
  private Removal[] removals = new Removal[0];

  private int removalCount;

  FeedRemovals(ChangeTracker changes) {
    this.changes = changes;
  }

  void addRemoval(Removal removal) {
    loadRemoval(removal);
    changes
        .getNextCheckpoint()
        .putRow(removal.createKey(Table.FEED_REMOVAL), AccessLog.CODEC, removal);
  }

  void loadRemoval(Removal removal) {
    if (removalCount == removals.length) {
      removals = Arrays.copyOf(removals, Math.max(16, 2 * removalCount));
    }
    removals[removalCount++] = removal;
  }

  /** Drops the removals that cover only changes below {@code offset}. */
  void dropRemovalsBelow(long offset) {
    List<Removal> previous = listRemovalsAfter(0);
    removals = new Removal[0];
    removalCount = 0;
    for (Removal removal : previous) {
      if (removal.toOffset() > offset) {
        loadRemoval(removal);
      } else {
        changes.getNextCheckpoint().deleteRow(removal.createKey(Table.FEED_REMOVAL));
      }
    }
  }

  /** Returns the epoch of the last removal after {@code epoch} in the offset range, or 0. */
  long findLastOverlap(long epoch, long startOffset, long endOffset) {
    for (int index = removalCount - 1; index >= 0 && removals[index].epoch() > epoch; index--) {
      if (removals[index].overlaps(startOffset, endOffset)) {
        return removals[index].epoch();
      }
    }
    return 0;
  }

  /**
   * Returns work for any thread that creates the filter, as of now, for a range of changes that was
   * already filtered up to {@code epoch}.
   */
  Supplier<VisibilityFilter> captureFilter(long epoch, long startOffset, long endOffset) {
    List<Removal> later = listRemovalsAfter(epoch);
    return () ->
        new VisibilityFilter(
            later.stream().filter(removal -> removal.overlaps(startOffset, endOffset)).toList());
  }

  private List<Removal> listRemovalsAfter(long epoch) {
    return Removal.selectAfter(Arrays.asList(removals).subList(0, removalCount), epoch);
  }
}

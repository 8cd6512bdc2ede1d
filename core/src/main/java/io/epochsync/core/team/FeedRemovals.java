package io.epochsync.core.team;

import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.RowBatch;
import io.epochsync.core.store.Table;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The removals that cover changes which a team's feed still stores, in epoch order. They are in
 * memory, so planning a page never misses, and they are dropped together with the blocks. A purge
 * of several records is one {@link Run}, whose IDs a filter reads from the {@link RemovalIndex}.
 * Owned by the state thread.
 */
final class FeedRemovals {
  private final ChangeTracker changes;
  private final RemovalIndex index;

  /** Workers read the elements below {@link #runCount}. Only a longer run replaces one of them. */
  private Run[] runs = new Run[0];

  private int runCount;

  /** The removals of {@code count} consecutive epochs, whose offsets {@code last} covers. */
  record Run(Removal last, int count) {
    private boolean isContinuedBy(Removal next) {
      return last.record() != null
          && next.record() != null
          && next.epoch() == last.epoch() + 1
          && next.patient().equals(last.patient());
    }
  }

  FeedRemovals(ChangeTracker changes, RemovalIndex index) {
    this.changes = changes;
    this.index = index;
  }

  void addRemoval(Removal removal) {
    loadRemoval(removal);
    changes
        .getNextCheckpoint()
        .putRow(removal.createKey(Table.FEED_REMOVAL), AccessLog.CODEC, removal);
  }

  void loadRemoval(Removal removal) {
    if (runCount > 0 && runs[runCount - 1].isContinuedBy(removal)) {
      runs[runCount - 1] = new Run(removal, runs[runCount - 1].count + 1);
    } else {
      addRun(new Run(removal, 1));
    }
  }

  /** Drops the removals that cover only changes below {@code offset}. */
  void dropRemovalsBelow(long offset) {
    List<Run> previous = listRunsAfter(0);
    runs = new Run[0];
    runCount = 0;
    for (Run run : previous) {
      if (run.last.toOffset() > offset) {
        addRun(run);
      } else {
        changes.getNextCheckpoint().addStep((_, batch) -> deleteRows(run, batch));
      }
    }
  }

  /** Returns the epoch of the last removal after {@code epoch} in the offset range, or 0. */
  long findLastOverlap(long epoch, long startOffset, long endOffset) {
    for (int number = runCount - 1; number >= 0 && runs[number].last.epoch() > epoch; number--) {
      if (runs[number].last.overlaps(startOffset, endOffset)) {
        return runs[number].last.epoch();
      }
    }
    return 0;
  }

  /**
   * Returns work for any thread that creates the filter, as of now, for a range of changes that was
   * already filtered up to {@code epoch}.
   */
  Supplier<VisibilityFilter> captureFilter(long epoch, long startOffset, long endOffset) {
    List<Run> later = listRunsAfter(epoch);
    Function<String, Set<String>> purgedRecords =
        later.isEmpty() ? _ -> Set.of() : index.capturePurgedRecords();
    return () ->
        new VisibilityFilter(
            later.stream().filter(run -> run.last.overlaps(startOffset, endOffset)).toList(),
            purgedRecords);
  }

  private void addRun(Run run) {
    if (runCount == runs.length) {
      runs = Arrays.copyOf(runs, Math.max(16, 2 * runCount));
    }
    runs[runCount++] = run;
  }

  private List<Run> listRunsAfter(long epoch) {
    return Removal.selectAfter(
        Arrays.asList(runs).subList(0, runCount), run -> run.last.epoch(), epoch);
  }

  private static void deleteRows(Run run, RowBatch batch) {
    for (int number = 0; number < run.count; number++) {
      batch.delete(Table.FEED_REMOVAL.createKey(run.last.team(), run.last.epoch() - number));
    }
  }
}

package io.epochsync.core.partition;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.Persistent;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The sum of the forward steps between the times of a partition's entries. It is a function of the
 * log that never decreases, so a cursor of this history agrees with it whatever the clocks do.
 *
 * <p>A leader that is resumed from a memory snapshot reuses its term and its indexes. Its next
 * entries are later than all lost ones, so the readings of the lost cursors fall into a gap. Owned
 * by the state thread.
 */
final class CommitClock extends Persistent {
  private static final long MIN_GAP_MILLIS = 1_000;

  /** For each power of two of their length, so a gap is kept for over 32 times its length. */
  private static final int GAPS_PER_CLASS = 64;

  private static final RecordCodec<Head> HEAD_CODEC = RecordCodec.of(Head.class);
  private static final RecordCodec<Gap> GAP_CODEC = RecordCodec.of(Gap.class);

  private final ChangeTracker changes;
  private final NavigableMap<Long, Gap> gapsByIndex = new TreeMap<>();
  private final Map<Integer, Deque<Gap>> gapsByClass = new HashMap<>();
  private boolean hasStarted;
  private long lastEntryMillis;
  private long readingMillis;

  private record Head(long lastEntryMillis, long readingMillis) {}

  /** The entry at {@code index} moved the reading from {@code startMillis} to {@code endMillis}. */
  private record Gap(long index, long startMillis, long endMillis) {}

  CommitClock(ChangeTracker changes) {
    this.changes = changes;
  }

  /** Returns null before the first entry of feature level 4. */
  @Nullable Long findReading() {
    return hasStarted ? readingMillis : null;
  }

  void recordEntry(long index, long timeMillis) {
    long stepMillis = hasStarted ? Math.max(0, timeMillis - lastEntryMillis) : 0;
    if (stepMillis >= MIN_GAP_MILLIS) {
      Gap gap = new Gap(index, readingMillis, readingMillis + stepMillis);
      changes.getNextCheckpoint().putRow(Table.CLOCK_GAP.createKey(index), GAP_CODEC, gap);
      Deque<Gap> gaps = addGap(gap);
      if (gaps.size() > GAPS_PER_CLASS) {
        long oldestIndex = gaps.removeFirst().index;
        gapsByIndex.remove(oldestIndex);
        changes.getNextCheckpoint().deleteRow(Table.CLOCK_GAP.createKey(oldestIndex));
      }
    }
    hasStarted = true;
    lastEntryMillis = timeMillis;
    readingMillis += stepMillis;
    changes.markDirty(this);
  }

  /** Returns false only if the applied entry at {@code index} had no reading of {@code millis}. */
  boolean isPossibleReading(long index, long millis) {
    Map.Entry<Long, Gap> previous = gapsByIndex.floorEntry(index);
    Map.Entry<Long, Gap> next = gapsByIndex.higherEntry(index);
    return (previous == null || millis >= previous.getValue().endMillis)
        && millis <= (next == null ? readingMillis : next.getValue().startMillis);
  }

  /** Returns the lowest index that is known to have a reading above {@code millis}. */
  long findIndexAfter(long millis) {
    return gapsByIndex.values().stream()
        .filter(gap -> gap.endMillis > millis)
        .mapToLong(Gap::index)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  void load(Store store) {
    Table.CLOCK_HEAD.loadRows(
        store,
        HEAD_CODEC,
        head -> {
          hasStarted = true;
          lastEntryMillis = head.lastEntryMillis;
          readingMillis = head.readingMillis;
        });
    Table.CLOCK_GAP.loadRows(store, GAP_CODEC, this::addGap);
  }

  @Override
  protected void captureRows(Checkpoint checkpoint) {
    checkpoint.putRow(
        Table.CLOCK_HEAD.getPrefix(), HEAD_CODEC, new Head(lastEntryMillis, readingMillis));
  }

  /** Returns the gaps of the class of {@code gap}. */
  private Deque<Gap> addGap(Gap gap) {
    gapsByIndex.put(gap.index, gap);
    Deque<Gap> gaps =
        gapsByClass.computeIfAbsent(
            Long.numberOfLeadingZeros(gap.endMillis - gap.startMillis), _ -> new ArrayDeque<>());
    gaps.addLast(gap);
    return gaps;
  }
}

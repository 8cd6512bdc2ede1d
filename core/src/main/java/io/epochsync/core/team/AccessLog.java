package io.epochsync.core.team;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.store.CachedStore;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.PagedMap;
import io.epochsync.core.store.Persistent;
import io.epochsync.core.store.RowValue;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A team's removals in epoch order. It is never truncated. The newest ones are single rows and stay
 * in memory, so an append or a recent cursor never misses. Older ones are in the pages of a {@link
 * PagedMap}. Owned by the state thread.
 */
public final class AccessLog extends Persistent {
  static final RecordCodec<Removal> CODEC = RecordCodec.of(Removal.class);

  final FeedRemovals feedRemovals;

  private final CachedStore store;
  private final ChangeTracker changes;
  private final RemovalIndex index;
  private final PagedMap<Removal, RowValue<Removal>> pages;
  private final List<Removal> tail = new ArrayList<>();

  /** Every epoch after this one, up to that of the last removal, belongs to a purge. */
  private long purgeRunStartEpoch;

  /** The last epoch that a checkpoint has captured as a row of the tail. */
  private long capturedEpoch;

  AccessLog(String team, CachedStore store) {
    this.store = store;
    changes = store.changes;
    index = new RemovalIndex(team, store);
    feedRemovals = new FeedRemovals(changes, index);
    pages = new PagedMap<>(store, Table.REMOVAL, team, CODEC, AccessLog::createValue, _ -> {});
  }

  /** Loads the logs of {@code teams}, whose feeds must be loaded. */
  static void loadLogs(Store store, ChangeTracker changes, Function<String, Team> teams) {
    Function<String, AccessLog> logs = teams.andThen(Team::getAccessLog);
    PagedMap.loadBoundaries(store, Table.REMOVAL, team -> logs.apply(team).pages);
    Table.FEED_REMOVAL.loadRows(
        store, CODEC, removal -> logs.apply(removal.team()).feedRemovals.loadRemoval(removal));
    Table.REMOVAL_TAIL.loadRows(
        store, CODEC, removal -> logs.apply(removal.team()).loadTailRow(removal));
    Table.REMOVAL.migrateRows(
        store, CODEC, changes, removal -> teams.apply(removal.team()).addRemoval(removal));
  }

  public RemovalIndex getIndex() {
    return index;
  }

  /** Returns the epoch of the last removal, or 0. */
  public long getLastEpoch() {
    return tail.isEmpty() ? 0 : tail.getLast().epoch();
  }

  /**
   * Returns the first {@code limit} removals after {@code epoch}, as a list that is valid until the
   * next removal. It can miss; see {@link PagedMap}.
   */
  public List<Removal> listRemovalsAfter(long epoch, int limit) {
    if (epoch >= getLastEpoch()) {
      return List.of();
    }
    if (epoch >= tail.getFirst().epoch() || !pages.hasPages()) {
      List<Removal> removals = Removal.selectAfter(tail, Removal::epoch, epoch);
      return removals.subList(0, Math.min(limit, removals.size()));
    }
    return Stream.concat(
            pages.streamValuesAfter(PagedMap.formatKey(epoch)).map(RowValue::getRow), tail.stream())
        .limit(limit)
        .toList();
  }

  /**
   * Returns false only if no removal after {@code epoch} satisfies {@code predicate}. It never
   * misses: it returns true if those removals are not in memory.
   */
  public boolean mayHaveRemovalAfter(long epoch, Predicate<Removal> predicate) {
    if (epoch >= getLastEpoch()) {
      return false;
    }
    List<Removal> removals = store.findLoaded(() -> listRemovalsAfter(epoch, Integer.MAX_VALUE));
    return removals == null || removals.stream().anyMatch(predicate);
  }

  /** Returns whether a checkpoint has captured every removal. */
  boolean isCheckpointed() {
    return capturedEpoch == getLastEpoch();
  }

  /** Returns whether each epoch after {@code epoch}, up to the last removal, is a known purge. */
  boolean hasOnlyPurgesAfter(long epoch) {
    return epoch >= purgeRunStartEpoch;
  }

  /** Appends {@code removal}. The feed has dropped its changes below {@code firstFeedOffset}. */
  void addRemoval(Removal removal, long firstFeedOffset) {
    appendToTail(removal);
    changes.markDirty(this);
    index.addRemoval(removal);
    if (removal.overlaps(firstFeedOffset, Long.MAX_VALUE)) {
      feedRemovals.addRemoval(removal);
    }
    if (tail.size() == 2 * PagedMap.MAX_PAGE_VALUES) {
      List<Removal> oldest = tail.subList(0, PagedMap.MAX_PAGE_VALUES);
      pages.appendPage(oldest);
      for (Removal paged : oldest) {
        if (paged.epoch() <= capturedEpoch) {
          changes.getNextCheckpoint().deleteRow(paged.createKey(Table.REMOVAL_TAIL));
        }
      }
      oldest.clear();
    }
  }

  /** Most removals of a large purge have left the tail by now, and never become single rows. */
  @Override
  protected void captureRows(Checkpoint checkpoint) {
    for (Removal removal : Removal.selectAfter(tail, Removal::epoch, capturedEpoch)) {
      checkpoint.putRow(removal.createKey(Table.REMOVAL_TAIL), CODEC, removal);
    }
    capturedEpoch = getLastEpoch();
  }

  private void loadTailRow(Removal removal) {
    appendToTail(removal);
    capturedEpoch = removal.epoch();
  }

  private void appendToTail(Removal removal) {
    if (!removal.isPurge()) {
      purgeRunStartEpoch = removal.epoch();
    } else if (removal.epoch() != getLastEpoch() + 1) {
      purgeRunStartEpoch = removal.epoch() - 1;
    }
    tail.add(removal);
  }

  private static RowValue<Removal> createValue(Removal removal) {
    return new RowValue<>(PagedMap.formatKey(removal.epoch()), removal);
  }
}

package io.epochsync.core.partition;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The random ID and first log index of each leader's term. After a restore from older disks, a new
 * term starts inside the range of an old ID, which exposes cursors from the lost history.
 */
public final class Timeline {
  private static final RecordCodec<Position> CODEC = RecordCodec.of(Position.class);

  private final NavigableMap<Long, Long> idsByFirstIndex = new TreeMap<>();

  /** A log index and the ID of the term that it lies in. */
  public record Position(long timelineId, long index) {}

  Position getPosition(long index) {
    Map.Entry<Long, Long> term = idsByFirstIndex.floorEntry(index);
    return new Position(term == null ? 0 : term.getValue(), index);
  }

  void startTerm(long timelineId, long index, ChangeTracker changes) {
    idsByFirstIndex.put(index, timelineId);
    changes
        .getNextCheckpoint()
        .putRow(Table.TIMELINE.createKey(index), CODEC, new Position(timelineId, index));
  }

  void load(Store store) {
    Table.TIMELINE.loadRows(
        store, CODEC, position -> idsByFirstIndex.put(position.index, position.timelineId));
  }
}

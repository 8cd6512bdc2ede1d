package io.epochsync.core.patient;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The segments of a partition's teams, and their memory. Owned by the state thread. */
public final class TeamSegments {
  static final RecordCodec<Head> HEAD_CODEC = RecordCodec.of(Head.class);

  private static final int MAX_SCRATCH_BYTES = 16 << 10;

  private final Map<String, TeamSegment> segments = new LinkedHashMap<>();
  private List<TeamSegment> dirtySegments = new ArrayList<>();
  private ByteWriter scratch = new ByteWriter();
  private long memoryBytes;

  /** The patients' rows have the entries of the records before {@code flushedPosition}. */
  record Head(String team, long flushedPosition) {}

  public TeamSegment getSegment(String team) {
    return segments.computeIfAbsent(team, _ -> new TeamSegment(this, team));
  }

  public long getMemoryBytes() {
    return memoryBytes;
  }

  /**
   * Restores the stored records, after the teams have been loaded. {@code copies} returns a team's
   * copy of a patient, or null.
   */
  public void load(Store store, BiFunction<String, String, @Nullable PatientCopy> copies) {
    Table.SEGMENT_HEAD.loadRows(
        store,
        HEAD_CODEC,
        head -> getSegment(head.team).restoreFlushedPosition(head.flushedPosition));
    store.scanPrefix(
        Table.SEGMENT.getPrefix(),
        (key, row) -> {
          ByteReader reader = new ByteReader(key);
          reader.skip(Table.SEGMENT.getPrefix().length);
          String team = reader.readString();
          getSegment(team)
              .restoreRow(reader.readLong(), row, patient -> copies.apply(team, patient));
        });
  }

  /**
   * Makes the next checkpoint flush the largest segments, until they add up to {@code byteCount}. A
   * large segment has the most entries for each row that its flush writes.
   */
  public void releaseMemory(long byteCount) {
    List<TeamSegment> largestFirst =
        segments.values().stream()
            .filter(segment -> segment.getMemoryBytes() > 0)
            .sorted(Comparator.comparingLong(TeamSegment::getMemoryBytes).reversed())
            .toList();
    long remainingBytes = byteCount;
    for (int index = 0; index < largestFirst.size() && remainingBytes > 0; index++) {
      remainingBytes -= largestFirst.get(index).getMemoryBytes();
      largestFirst.get(index).releaseMemory();
    }
  }

  /** Makes the next checkpoint flush every segment, after which all roster pages can be evicted. */
  public void requestFlush() {
    segments.values().stream()
        .filter(TeamSegment::hasUnflushedRecords)
        .forEach(TeamSegment::requestFlush);
  }

  /** Returns the checkpoint of {@code changes} with the rows of the segments. */
  public Checkpoint captureCheckpoint(ChangeTracker changes) {
    List<TeamSegment> captured = dirtySegments;
    dirtySegments = new ArrayList<>();
    captured.forEach(TeamSegment::prepareCheckpoint);
    Checkpoint checkpoint = changes.captureCheckpoint();
    captured.forEach(segment -> segment.captureRows(checkpoint));
    return checkpoint;
  }

  void addDirtySegment(TeamSegment segment) {
    dirtySegments.add(segment);
  }

  void addMemoryBytes(long byteCount) {
    memoryBytes += byteCount;
  }

  /** Returns an empty writer, which is valid until {@link #releaseScratch}. */
  ByteWriter acquireScratch() {
    scratch.clear();
    return scratch;
  }

  /** Drops a large buffer, which each partition would otherwise keep until its next write. */
  void releaseScratch() {
    if (scratch.size() > MAX_SCRATCH_BYTES) {
      scratch = new ByteWriter();
    }
  }
}

package io.epochsync.client.store;

import io.epochsync.client.replica.RecordSet;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One team's copy of a patient. Its records are the result of applying its stored segments, each a
 * sequence of encoded operation lists, in order.
 *
 * <p>A transaction appends at most one segment to a copy. The segments are compacted when those
 * appended since the last compaction outgrow the others, so a change costs amortized constant time
 * and a read takes time proportional to the patient's size. See journal/client-store.md.
 */
public final class PatientCopy {
  /** What a segment is charged in addition to its bytes, which bounds the number of small ones. */
  private static final int SEGMENT_OVERHEAD_BYTES = 256;

  private static final int MIN_COMPACTION_BYTES = 16 << 10;

  /** Above this ratio of appended to compacted bytes, a copy does not wait for a batch. */
  private static final int MAX_DELTA_RATIO = 4;

  /** A compaction starts a new segment at this size, so it never encodes a whole large patient. */
  private static final int COMPACTED_SEGMENT_BYTES = 1 << 20;

  /**
   * Filtering a segment takes several times its size in memory, so a record purge compacts a copy
   * if a larger one has the record. Release 0.3.0 compacted a whole patient into one segment.
   */
  private static final int MAX_FILTERED_SEGMENT_BYTES = 12 << 20;

  final long id;
  final String team;
  final String patient;
  boolean isPartial;
  long version;
  long throughVersion;

  /** Whether {@code throughVersion} is that of a removed copy. The row has it negated. */
  private boolean isOutdated;

  private long baseBytes;
  private long deltaBytes;
  private @Nullable ByteWriter unwrittenSegment;
  private boolean mustCompact;

  /** The records that this transaction has purged. */
  private final Set<String> purgedRecords = new HashSet<>();

  PatientCopy(Storage.CopyRow row) {
    id = row.id();
    team = row.team();
    patient = row.patient();
    isPartial = row.isPartial();
    version = row.version();
    throughVersion = Math.abs(row.throughVersion());
    isOutdated = row.throughVersion() < 0;
    baseBytes = row.baseBytes();
    deltaBytes = row.deltaBytes();
  }

  public String getTeam() {
    return team;
  }

  public long getVersion() {
    return version;
  }

  /** Returns the version of this copy, or the higher one that a removed copy had reached. */
  public long getMinVersion() {
    return isOutdated ? Math.max(version, throughVersion) : version;
  }

  boolean isBelowMinVersion() {
    return version < getMinVersion();
  }

  void raiseMinVersion(long minVersion) {
    throughVersion = Math.max(throughVersion, minVersion);
    isOutdated = true;
  }

  void clearMinVersion() {
    throughVersion = 0;
    isOutdated = false;
  }

  /** Returns false while a split state or an outdated copy still lacks some later changes. */
  public boolean isExact() {
    return version >= throughVersion;
  }

  void append(Operations operations) {
    if (unwrittenSegment == null) {
      unwrittenSegment = new ByteWriter(Math.max(256, operations.getByteCount() + 10));
    }
    operations.write(unwrittenSegment);
  }

  /** Deletes the record, and makes {@link #flush} rewrite the segments that contain it. */
  void purgeRecord(String record) {
    append(Operations.of(Operation.delete(record)));
    purgedRecords.add(record);
  }

  boolean isCompactionDue() {
    return exceedsBase(1);
  }

  /** Makes the next {@link #flush} compact the segments. */
  void requestCompaction() {
    mustCompact = true;
  }

  private boolean exceedsBase(int ratio) {
    long newDeltaBytes = deltaBytes + (unwrittenSegment == null ? 0 : unwrittenSegment.size());
    return baseBytes > 0 && newDeltaBytes > ratio * Math.max(baseBytes, MIN_COMPACTION_BYTES);
  }

  /** Applies the segments to the empty {@code records}, and returns those. */
  RecordSet readRecords(Storage storage, RecordSet records) {
    storage.visitSegments(id, segment -> applySegment(new ByteReader(segment), records));
    if (unwrittenSegment != null) {
      applySegment(
          new ByteReader(unwrittenSegment.getArray(), 0, unwrittenSegment.size()), records);
    }
    return records;
  }

  private void compactSegments(Storage storage) {
    RecordSet records = readRecords(storage, new RecordSet());
    storage.deleteSegments(id);
    unwrittenSegment = null;
    mustCompact = false;
    baseBytes = 0;
    deltaBytes = 0;
    records.encodeParts(
        COMPACTED_SEGMENT_BYTES,
        part -> {
          append(part);
          baseBytes += writeSegment(storage);
        });
  }

  /** Stores the operations that were appended in this transaction, and returns their size. */
  private int writeSegment(Storage storage) {
    byte[] segment = excludePurgedRecords(Objects.requireNonNull(unwrittenSegment).toByteArray());
    unwrittenSegment = null;
    storage.appendSegment(id, segment);
    return segment.length;
  }

  /** Excludes the purged records from {@code segment}, or requests a compaction that does. */
  private byte[] filterStoredSegment(byte[] segment) {
    if (segment.length > MAX_FILTERED_SEGMENT_BYTES) {
      mustCompact = mustCompact || hasPurgedRecord(segment);
      return segment;
    }
    return mustCompact ? segment : excludePurgedRecords(segment);
  }

  private boolean hasPurgedRecord(byte[] segment) {
    for (ByteReader reader = new ByteReader(segment); reader.hasRemaining(); ) {
      if (Operations.read(reader).listRecords().stream().anyMatch(purgedRecords::contains)) {
        return true;
      }
    }
    return false;
  }

  private byte[] excludePurgedRecords(byte[] segment) {
    if (purgedRecords.isEmpty()) {
      return segment;
    }
    ByteWriter result = new ByteWriter(segment.length);
    for (ByteReader reader = new ByteReader(segment); reader.hasRemaining(); ) {
      Operations.read(reader).excludeRecords(purgedRecords).write(result);
    }
    return result.toByteArray();
  }

  /** Writes the row and the operations that were appended in this transaction. */
  void flush(Storage storage) {
    mustCompact |= exceedsBase(MAX_DELTA_RATIO);
    if (!mustCompact && !purgedRecords.isEmpty()) {
      storage.rewriteSegments(id, this::filterStoredSegment);
    }
    if (mustCompact) {
      compactSegments(storage);
    }
    if (unwrittenSegment != null) {
      int byteCount = writeSegment(storage);
      if (baseBytes == 0 || isPartial) {
        baseBytes += byteCount;
      } else {
        deltaBytes += byteCount + SEGMENT_OVERHEAD_BYTES;
      }
    }
    purgedRecords.clear();
    storage.putCopy(
        new Storage.CopyRow(
            id,
            team,
            patient,
            isPartial,
            version,
            isOutdated ? -throughVersion : throughVersion,
            baseBytes,
            deltaBytes));
  }

  private static void applySegment(ByteReader segment, RecordSet records) {
    while (segment.hasRemaining()) {
      records.apply(Operations.read(segment));
    }
  }
}

package io.epochsync.backup.archive;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.recovery.ClusterManifest;
import java.util.List;

/**
 * A backup as of one of its segments. A backup is a snapshot, and the changes until the next backup
 * is complete.
 *
 * @param rawBytes the uncompressed size of the segments
 * @param isComplete whether it has every patient, so that it can be restored
 * @param manifestMillis when the newest {@link Segment#manifest} was last known to be current
 */
public record BackupState(
    String id,
    long dataId,
    long historyId,
    long startedMillis,
    long expiresMillis,
    int segmentCount,
    long rawBytes,
    boolean isComplete,
    long manifestMillis,
    List<Position> streams) {
  static final RecordCodec<BackupState> CODEC = RecordCodec.of(BackupState.class);

  /** How far a stream of the export is archived. {@code heartbeatMillis} is 0 before the first. */
  public record Position(String cursor, long heartbeatMillis) {}

  /**
   * Returns the state of a new backup of the cluster of {@code manifest}, before its first segment.
   */
  public static BackupState start(
      String id,
      ClusterManifest manifest,
      long startedMillis,
      long expiresMillis,
      List<String> cursors) {
    return new BackupState(
        id,
        manifest.dataId(),
        manifest.getHistoryId(),
        startedMillis,
        expiresMillis,
        0,
        0,
        false,
        0,
        cursors.stream().map(cursor -> new Position(cursor, 0)).toList());
  }

  /** Returns the state after one more segment, whose records have {@code byteCount} bytes. */
  public BackupState advance(
      long byteCount, boolean isNowComplete, long newManifestMillis, List<Position> positions) {
    return new BackupState(
        id,
        dataId,
        historyId,
        startedMillis,
        expiresMillis,
        segmentCount + 1,
        rawBytes + byteCount,
        isNowComplete,
        newManifestMillis,
        positions);
  }

  /** Returns the time before which every acknowledged event is archived, if the clocks agree. */
  public long getArchivedMillis() {
    return streams.stream().mapToLong(Position::heartbeatMillis).reduce(manifestMillis, Math::min);
  }
}

package io.epochsync.core.recovery;

import io.epochsync.core.cursor.CursorKey;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.model.TeamRef;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a backup needs of the controller's state.
 *
 * @param dataId seeds the stored hashes and the cursors, so a restored cluster keeps it
 * @param restores the earlier restores, oldest first
 * @param progress null unless the cluster was created for a restore
 * @param lostNodeCount the nodes that were declared lost, or null if that is not recorded
 * @param isClosed whether the cluster is closed after a restore, or null if that is not recorded
 */
public record ClusterManifest(
    long dataId,
    int partitionCount,
    List<CursorKey> cursorKeys,
    List<Restore> restores,
    List<TeamRef> teams,
    @Nullable Progress progress,
    @Nullable Integer lostNodeCount,
    @Nullable Boolean isClosed) {
  public static final RecordCodec<ClusterManifest> CODEC = RecordCodec.of(ClusterManifest.class);

  /** A restore, and the ID of the history that it has started. */
  public record Restore(long id, String name, boolean isLogical) {}

  /**
   * How far a restore has filled the cluster.
   *
   * @param source names the backup and its length, and is empty until the restore starts
   */
  public record Progress(String source, int finishedPartCount, boolean isFinished) {}

  /**
   * A repeatable request that starts, advances or finishes a restore.
   *
   * @param backup its {@code teams} are created on any partitions. It is last, so that a later
   *     release can append components to it.
   */
  public record Step(Progress progress, ClusterManifest backup) {
    public static final RecordCodec<Step> CODEC = RecordCodec.of(Step.class);
  }

  public static String formatDataId(long dataId) {
    return HexFormat.of().toHexDigits(dataId);
  }

  /** Returns the ID of the current history, which is 0 before the first restore. */
  public long getHistoryId() {
    return restores.isEmpty() ? 0 : restores.getLast().id;
  }

  public boolean isAwaitingRestore() {
    return progress != null && !progress.isFinished;
  }

  public ClusterManifest withTeams(List<TeamRef> replacement) {
    return new ClusterManifest(
        dataId,
        partitionCount,
        cursorKeys,
        restores,
        replacement,
        progress,
        lostNodeCount,
        isClosed);
  }

  public ClusterManifest withLostNodeCount(int count) {
    return new ClusterManifest(
        dataId, partitionCount, cursorKeys, restores, teams, progress, count, isClosed);
  }
}

package io.epochsync.cluster.control.planning;

import io.epochsync.cluster.control.state.ClusterState;
import io.epochsync.cluster.control.state.CursorKeyRing;
import io.epochsync.cluster.control.state.HistoryRecord;
import io.epochsync.cluster.control.state.OriginRecord;
import io.epochsync.cluster.control.state.StateRecord;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.recovery.ClusterManifest;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Plans the controller's part of a restore from a backup. */
public final class RestoreStepPlanner {
  private RestoreStepPlanner() {}

  /**
   * The first step installs the backup's cursor keys and starts a closed history. Progress only
   * moves forward, so a delayed step changes nothing.
   */
  public static List<StateRecord> planStep(
      ClusterState state, ClusterManifest.Step step, RandomGenerator random) {
    OriginRecord origin = state.findOrigin();
    ClusterManifest backup = step.backup();
    ClusterManifest.Progress next = step.progress();
    if (origin == null || origin.dataId() != backup.dataId()) {
      throw new ApiException(
          ErrorCode.CONFLICT,
          "the cluster was not created with cluster.restoreDataId "
              + ClusterManifest.formatDataId(backup.dataId()));
    }
    if (next.source().isEmpty() || backup.cursorKeys().isEmpty()) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, "the step lacks its source or cursor keys");
    }
    ClusterManifest.Progress current = origin.progress();
    if (!current.source().isEmpty() && !current.source().equals(next.source())) {
      throw new ApiException(
          ErrorCode.CONFLICT,
          "the cluster has data from " + current.source() + ", not " + next.source());
    }
    if (current.isFinished()) {
      return List.of();
    }
    List<StateRecord> records =
        new ArrayList<>(
            TeamPlacement.placeTeams(state, backup.teams().stream().map(TeamRef::name).toList()));
    if (current.source().isEmpty()) {
      List<HistoryRecord.Restore> restores =
          backup.restores().stream()
              .map(
                  restore ->
                      new HistoryRecord.Restore(restore.id(), restore.name(), restore.isLogical()))
              .toList();
      records.add(new CursorKeyRing(backup.cursorKeys()));
      records.add(
          new HistoryRecord(restores, true)
              .withRestore(HistoryRecord.Restore.create(next.source(), true, random)));
    }
    int partCount = Math.max(current.finishedPartCount(), next.finishedPartCount());
    records.add(
        new OriginRecord(
            origin.dataId(),
            new ClusterManifest.Progress(next.source(), partCount, next.isFinished())));
    return records;
  }

  /** Throws {@link ApiException} while a restore has not finished. */
  public static void requireRestored(ClusterState state) {
    if (state.isAwaitingRestore()) {
      throw new ApiException(ErrorCode.CONFLICT, "'epochsync restore' has not finished");
    }
  }
}

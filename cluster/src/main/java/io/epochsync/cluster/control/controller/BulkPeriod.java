package io.epochsync.cluster.control.controller;

import io.epochsync.cluster.control.state.NodeReport;
import io.epochsync.cluster.runtime.BulkActivity;
import java.util.List;

/**
 * Tracks whether the cluster is in a storm, an import or a reassignment wave, or has just left one.
 * A new leader would then build its blocks again when that costs most. Durations are in planning
 * rounds. Runs on the event loop.
 */
final class BulkPeriod {
  /** A storm follows its wave after a pause. */
  private static final int TRAILING_ROUNDS = 60;

  private int remainingRounds;
  private boolean hasClusterBacklog;

  /** Call it once per round. The bulk load of a few nodes can be the effect of their slowness. */
  void recordReports(List<NodeReport> reports) {
    boolean isLoaded =
        3 * reports.stream().filter(NodeReport::hasBulkLoad).count() > reports.size();
    remainingRounds = isLoaded ? TRAILING_ROUNDS : Math.max(0, remainingRounds - 1);
    long backlogCount =
        reports.stream().filter(report -> report.bulkActivity() == BulkActivity.BACKLOG).count();
    hasClusterBacklog = (hasClusterBacklog ? 8 : 3) * backlogCount > reports.size();
  }

  /** It starts when over a third of the nodes have a backlog, and ends at an eighth. */
  boolean hasClusterBacklog() {
    return hasClusterBacklog;
  }

  boolean isActive() {
    return remainingRounds > 0;
  }
}

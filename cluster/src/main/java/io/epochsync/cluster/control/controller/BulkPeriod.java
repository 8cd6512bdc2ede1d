package io.epochsync.cluster.control.controller;

import io.epochsync.cluster.control.state.NodeReport;
import java.util.List;

/**
 * Tracks whether the cluster is in a storm, an import or a reassignment wave, or has just left one.
 * A new leader would then load its indexes and build its blocks again when that costs most, and the
 * nodes' pressures show their work instead of their speed. Durations are in planning rounds. Runs
 * on the event loop.
 */
final class BulkPeriod {
  /** A storm follows its wave after a pause. */
  private static final int TRAILING_ROUNDS = 60;

  /** A load that lasts longer needs every node's share of the leaders. */
  private static final int MAX_POSTPONED_ROUNDS = 600;

  private int remainingRounds;
  private int elapsedRounds;

  /** Call it once per round. The bulk load of a few nodes can be the effect of their slowness. */
  void recordReports(List<NodeReport> reports) {
    boolean isLoaded =
        3 * reports.stream().filter(NodeReport::hasBulkLoad).count() > reports.size();
    remainingRounds = isLoaded ? TRAILING_ROUNDS : Math.max(0, remainingRounds - 1);
    elapsedRounds = isActive() ? Math.min(MAX_POSTPONED_ROUNDS, elapsedRounds + 1) : 0;
  }

  boolean isActive() {
    return remainingRounds > 0;
  }

  boolean postponesTransfers() {
    return isActive() && elapsedRounds < MAX_POSTPONED_ROUNDS;
  }
}

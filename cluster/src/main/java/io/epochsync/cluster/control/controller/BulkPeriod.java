package io.epochsync.cluster.control.controller;

import io.epochsync.cluster.control.state.NodeReport;
import java.util.IntSummaryStatistics;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks whether the cluster is in a storm, an import or a reassignment wave, or has just left one.
 * A new leader would then load its indexes and build its blocks again when that costs most.
 * Durations are in planning rounds. Runs on the event loop.
 */
final class BulkPeriod {
  private static final Logger LOGGER = LoggerFactory.getLogger(BulkPeriod.class);

  /** A storm follows its wave after a pause. */
  private static final int TRAILING_ROUNDS = 60;

  /** A load that outlasts this postponement needs every node's share of the leaders. */
  private static final int MAX_POSTPONED_ROUNDS = 600;

  /** A plan is also empty while its destination stalls, which must not restart the postponement. */
  private static final int MAX_EMPTY_ROUNDS = 120;

  /**
   * A node with more than this multiple of its share of the leaders is slower than a new leader.
   */
  private static final double MAX_LEADER_RATIO = 1.5;

  private boolean hasOverloadedNode;
  private int remainingRounds;
  private long lastDueRound;
  private long firstDueRound = Long.MAX_VALUE;

  /** Call it once per round. The bulk load of a few nodes can be the effect of their slowness. */
  void recordReports(List<NodeReport> reports) {
    boolean isLoaded =
        3 * reports.stream().filter(NodeReport::hasBulkLoad).count() > reports.size();
    remainingRounds = isLoaded ? TRAILING_ROUNDS : Math.max(0, remainingRounds - 1);
    IntSummaryStatistics leaderCounts =
        reports.stream().mapToInt(NodeReport::countPartitionLeaders).summaryStatistics();
    hasOverloadedNode =
        leaderCounts.getMax() > MAX_LEADER_RATIO * Math.ceil(leaderCounts.getAverage());
  }

  private boolean isActive() {
    return remainingRounds > 0;
  }

  /** Call it for each plan. {@code isDue} is whether the plan of {@code round} changes anything. */
  boolean permitsRebalancing(boolean isDue, long round) {
    if (!isActive() || round - lastDueRound > MAX_EMPTY_ROUNDS) {
      firstDueRound = Long.MAX_VALUE;
    }
    if (!isDue || !isActive()) {
      return isDue;
    }
    lastDueRound = round;
    if (hasOverloadedNode) {
      // The transfers then continue until the counts are even.
      firstDueRound = round - MAX_POSTPONED_ROUNDS;
    } else if (firstDueRound > round) {
      firstDueRound = round;
      LOGGER.info("Rebalancing waits for the end of the cluster's bulk load");
    }
    return round - firstDueRound >= MAX_POSTPONED_ROUNDS;
  }
}

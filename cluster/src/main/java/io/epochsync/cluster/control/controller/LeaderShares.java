package io.epochsync.cluster.control.controller;

import static java.util.Objects.requireNonNull;

import io.epochsync.cluster.control.planning.LeaderCapacity;
import io.epochsync.cluster.control.state.NodeReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a node lead fewer partitions if its CPU pressure stays above the median. The pressure is a
 * node's work divided by its speed, so the nodes then finish a storm together.
 *
 * <p>An offset rises and falls at different thresholds, and each relapse doubles the time that it
 * takes to fall. Under load, a node that lacks leaders gets them gradually, and none while its
 * pressure is high, because a restarted one has yet to compile its code. Durations are in planning
 * rounds. Runs on the event loop.
 */
final class LeaderShares implements LeaderCapacity {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderShares.class);

  /** Below this pressure, a node has too little work to show its speed. */
  private static final long MIN_PRESSURE_PERMILLE = 200;

  private static final double TOLERATED_RATIO = 1.25;

  /** The most that one round adds to a node's excess, so that a short stall has no effect. */
  private static final double MAX_EXCESS_PER_ROUND = 0.25;

  private static final double SPARE_RATIO = 0.9;

  /** The pressure is averaged over about this many rounds. */
  private static final int AVERAGING_ROUNDS = 3;

  /** Longer than a storm, whose last nodes can be those with the most tablets. */
  private static final int MIN_EXCESS_ROUNDS = 120;

  private static final int FIRST_RECOVERY_ROUNDS = 120;
  private static final int MAX_RECOVERY_ROUNDS = 3_600;

  /** The time until the transfers after a change have run, and the reports show their effect. */
  private static final int SETTLING_ROUNDS = 12;

  private final int partitionCount;
  private Map<Integer, TrackedNode> nodes = Map.of();
  private boolean isClusterIdle;

  LeaderShares(int partitionCount) {
    this.partitionCount = partitionCount;
  }

  /** Returns the offset for the answer to {@code report}. */
  int getCountOffset(NodeReport report) {
    TrackedNode node = nodes.get(report.descriptor().id());
    return node == null ? report.penalty().countOffset() : node.offset;
  }

  @Override
  public int getCountOffset(int nodeId) {
    TrackedNode node = nodes.get(nodeId);
    return node == null ? 0 : node.offset;
  }

  @Override
  public int getIntakeLimit(int nodeId) {
    TrackedNode node = nodes.get(nodeId);
    return node == null ? 0 : node.intakeLimit;
  }

  boolean isClusterIdle() {
    return isClusterIdle;
  }

  /** Call it once per round, with the latest reports of the active nodes that are up. */
  void updateShares(List<NodeReport> reports, Set<Integer> slowNodes) {
    Map<Integer, TrackedNode> previous = nodes;
    nodes = new HashMap<>();
    for (NodeReport report : reports) {
      TrackedNode node = previous.get(report.descriptor().id());
      nodes.put(report.descriptor().id(), node == null ? new TrackedNode(report) : node);
      getNode(report).recordPressure(report);
    }
    long medianPressure =
        NodeComparison.computeUpperMedian(
            reports, report -> Math.round(getNode(report).pressurePermille));
    long medianCount = NodeComparison.computeUpperMedian(reports, this::countLeadersWithOffset);
    isClusterIdle = medianPressure < MIN_PRESSURE_PERMILLE / 2;
    for (NodeReport report : reports) {
      TrackedNode node = getNode(report);
      double ratio = (node.pressurePermille + 1) / (medianPressure + 1);
      if (slowNodes.contains(report.descriptor().id())) {
        node.intakeLimit = 0;
      } else {
        node.updateIntakeLimit(report, ratio);
        node.updateOffset(report, ratio, countLeadersWithOffset(report) - medianCount);
      }
    }
  }

  private TrackedNode getNode(NodeReport report) {
    return requireNonNull(nodes.get(report.descriptor().id()));
  }

  private long countLeadersWithOffset(NodeReport report) {
    return (long) report.countPartitionLeaders() + getNode(report).offset;
  }

  private final class TrackedNode {
    int offset;
    int intakeLimit;
    double pressurePermille;

    /** The sum of the ratios above the tolerated one, which detects a small difference later. */
    private double excess;

    private int spareRounds;
    private int remainingSettlingRounds;
    private int recoveryRounds = FIRST_RECOVERY_ROUNDS;
    private boolean hasRecovered;

    TrackedNode(NodeReport report) {
      offset = report.penalty().countOffset();
      pressurePermille = report.pressure().cpu().pressurePermille();
    }

    void recordPressure(NodeReport report) {
      pressurePermille +=
          (report.pressure().cpu().pressurePermille() - pressurePermille) / AVERAGING_ROUNDS;
    }

    void updateIntakeLimit(NodeReport report, double ratio) {
      if (pressurePermille >= MIN_PRESSURE_PERMILLE
          && ratio >= TOLERATED_RATIO + MAX_EXCESS_PER_ROUND) {
        intakeLimit = 0;
      } else {
        intakeLimit =
            isClusterIdle ? Integer.MAX_VALUE : Math.max(1, report.countPartitionLeaders() / 2);
      }
    }

    /** {@code surplusCount} is how many more partitions the node leads than it should. */
    void updateOffset(NodeReport report, double ratio, long surplusCount) {
      int leaderCount = report.countPartitionLeaders();
      remainingSettlingRounds = Math.max(0, remainingSettlingRounds - 1);
      boolean hasSettled = remainingSettlingRounds == 0;
      // A surplus that waits for the end of bulk load explains the pressure by itself.
      boolean hasItsShare = Math.abs(surplusCount) <= 1;
      excess =
          pressurePermille >= MIN_PRESSURE_PERMILLE && hasSettled && hasItsShare && leaderCount > 1
              ? Math.max(0, excess + Math.min(MAX_EXCESS_PER_ROUND, ratio - TOLERATED_RATIO))
              : 0;
      spareRounds = hasSettled && ratio <= SPARE_RATIO ? spareRounds + 1 : 0;
      if (excess >= MIN_EXCESS_ROUNDS * MAX_EXCESS_PER_ROUND) {
        // Followers and batching make the pressure grow as about the root of the leader count.
        double keptFraction = Math.pow(TOLERATED_RATIO / ratio, 2);
        changeOffset(
            report, (int) Math.max(1, Math.round(leaderCount * (1 - keptFraction))), ratio);
      } else if (spareRounds >= recoveryRounds && offset > 0) {
        changeOffset(report, -(int) Math.max(1, leaderCount * (1 / ratio - 1)), ratio);
      }
    }

    private void changeOffset(NodeReport report, int change, double ratio) {
      if (change > 0 && hasRecovered) {
        recoveryRounds = Math.min(MAX_RECOVERY_ROUNDS, 2 * recoveryRounds);
      }
      hasRecovered = change < 0;
      remainingSettlingRounds = SETTLING_ROUNDS;
      offset = Math.clamp((long) offset + change, 0, partitionCount);
      LOGGER.info(
          "Node {} leads {} partitions fewer than its peers, at {}% of their CPU pressure",
          report.descriptor().id(), offset, Math.round(100 * ratio));
    }
  }
}

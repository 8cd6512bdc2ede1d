package io.epochsync.cluster.control.controller;

import static java.util.Objects.requireNonNull;

import io.epochsync.cluster.control.planning.LeaderCapacity;
import io.epochsync.cluster.control.state.LeaderPenalty;
import io.epochsync.cluster.control.state.NodePressure;
import io.epochsync.cluster.control.state.NodeReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which nodes lead fewer partitions because they are slower than their peers.
 *
 * <p>Each node is compared with the median, so an overload of all nodes changes nothing. A node
 * that serves more than the median may need proportionally more, so a burst on some teams changes
 * nothing either. A penalty rises and falls at different thresholds, and each relapse doubles the
 * time that it takes to fall. Under load, a node that lacks leaders gets them gradually, and none
 * while it is slow, because a restarted one has yet to compile its code. Durations are in planning
 * rounds. Runs on the event loop.
 */
final class SlowNodeDetector implements LeaderCapacity {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlowNodeDetector.class);

  /** Below this pressure, a node has too little work to show its speed. */
  private static final long MIN_CPU_PERMILLE = 200;

  private static final double TOLERATED_CPU_RATIO = 1.3;

  /** The most that one round adds to a node's excess, so that a short stall has no effect. */
  private static final double MAX_EXCESS_PER_ROUND = 0.25;

  private static final double SPARE_CPU_RATIO = 0.9;

  /** A shorter sync adds little to a commit. */
  private static final long MIN_SLOW_SYNC_MICROS = 25_000;

  private static final double SLOW_SYNC_RATIO = 4;

  /** A virtual machine's speed can halve for tens of seconds, and a transfer empties caches. */
  private static final int MIN_SLOW_CPU_ROUNDS = 120;

  private static final int MIN_SLOW_DISK_ROUNDS = 40;
  private static final int FIRST_RECOVERY_ROUNDS = 120;
  private static final int MAX_RECOVERY_ROUNDS = 3_600;

  /** The time until the transfers after a change have run, and the reports show their effect. */
  private static final int SETTLING_ROUNDS = 12;

  private final int partitionCount;
  private Map<Integer, TrackedNode> nodes = Map.of();
  private boolean isClusterIdle;

  SlowNodeDetector(int partitionCount) {
    this.partitionCount = partitionCount;
  }

  /** Returns the penalty for the answer to {@code report}. */
  LeaderPenalty getPenalty(NodeReport report) {
    TrackedNode node = nodes.get(report.descriptor().id());
    return node == null ? report.penalty() : node.penalty;
  }

  @Override
  public int getCountOffset(int nodeId) {
    TrackedNode node = nodes.get(nodeId);
    if (node == null) {
      return 0;
    }
    return node.penalty.hasSlowDisk() ? getMaxOffset() : node.penalty.leaderCount();
  }

  @Override
  public int getIntakeLimit(int nodeId) {
    TrackedNode node = nodes.get(nodeId);
    return node == null ? 0 : node.intakeLimit;
  }

  boolean isClusterIdle() {
    return isClusterIdle;
  }

  /**
   * Call it once per round, with the latest reports of the active nodes that are up. Rounds in a
   * {@link BulkPeriod} are no evidence.
   */
  void updatePenalties(List<NodeReport> reports, boolean isBulkPeriod) {
    Map<Integer, TrackedNode> previous = nodes;
    nodes = new HashMap<>();
    for (NodeReport report : reports) {
      int nodeId = report.descriptor().id();
      TrackedNode node = previous.get(nodeId);
      nodes.put(nodeId, node == null ? new TrackedNode(report.penalty()) : node);
    }
    NodePressure median =
        new NodePressure(
            computeMedian(reports, report -> report.pressure().cpuPermille()),
            computeMedian(reports, report -> report.pressure().syncMicros()),
            computeMedian(reports, report -> report.pressure().load()));
    isClusterIdle = median.cpuPermille() < MIN_CPU_PERMILLE / 2;
    long medianCount = computeMedian(reports, this::countLeadersWithOffset);
    for (NodeReport report : reports) {
      TrackedNode node = requireNonNull(nodes.get(report.descriptor().id()));
      node.updateIntakeLimit(report, median);
      if (!isBulkPeriod) {
        node.updatePenalty(report, median, countLeadersWithOffset(report) - medianCount);
      }
    }
  }

  private long countLeadersWithOffset(NodeReport report) {
    return (long) report.countPartitionLeaders() + getCountOffset(report.descriptor().id());
  }

  /** A node with this offset leads nothing, because the others can lead all partitions. */
  private int getMaxOffset() {
    return 2 * Math.ceilDiv(partitionCount, nodes.size()) + 2;
  }

  private static double computeLoadRatio(NodePressure pressure, NodePressure median) {
    return Math.max(1, (pressure.load() + 1.0) / (median.load() + 1));
  }

  private static double computeCpuRatio(NodePressure pressure, NodePressure median) {
    return (pressure.cpuPermille() + 1.0) / (median.cpuPermille() + 1);
  }

  private static long computeMedian(List<NodeReport> reports, ToLongFunction<NodeReport> metric) {
    return reports.stream()
        .mapToLong(metric)
        .sorted()
        .skip(reports.size() / 2)
        .findFirst()
        .orElse(0);
  }

  /** The number of consecutive rounds in which a condition has held. */
  private static final class RoundCounter {
    private int count;

    boolean hasHeld(boolean condition, int requiredCount) {
      count = condition ? count + 1 : 0;
      return count >= requiredCount;
    }
  }

  private final class TrackedNode {
    LeaderPenalty penalty;
    int intakeLimit;
    private final RoundCounter spareCpu = new RoundCounter();
    private final RoundCounter slowDisk = new RoundCounter();
    private final RoundCounter fastDisk = new RoundCounter();

    /**
     * The cumulative sum of the slowdown above the tolerated ratio, which detects a small one
     * later.
     */
    private double cpuExcess;

    private int remainingCooldownRounds;
    private int recoveryRounds = FIRST_RECOVERY_ROUNDS;
    private boolean hasRecovered;

    TrackedNode(LeaderPenalty penalty) {
      this.penalty = penalty;
    }

    void updateIntakeLimit(NodeReport report, NodePressure median) {
      NodePressure pressure = report.pressure();
      double slowdown = computeCpuRatio(pressure, median) / computeLoadRatio(pressure, median);
      if (pressure.cpuPermille() >= MIN_CPU_PERMILLE
          && slowdown >= TOLERATED_CPU_RATIO + MAX_EXCESS_PER_ROUND) {
        intakeLimit = 0;
      } else {
        intakeLimit =
            isClusterIdle ? Integer.MAX_VALUE : Math.max(1, report.countPartitionLeaders() / 2);
      }
    }

    /** {@code surplusCount} is how many more partitions the node leads than it should. */
    void updatePenalty(NodeReport report, NodePressure median, long surplusCount) {
      NodePressure pressure = report.pressure();
      double loadRatio = computeLoadRatio(pressure, median);
      double cpuRatio = computeCpuRatio(pressure, median);
      double syncRatio = (pressure.syncMicros() + 1.0) / (median.syncMicros() + 1);
      int leaderCount = report.countPartitionLeaders();
      remainingCooldownRounds = Math.max(0, remainingCooldownRounds - 1);
      boolean hasCooldownEnded = remainingCooldownRounds == 0;
      boolean hasItsShare = surplusCount >= -1 && (surplusCount <= 1 || penalty.leaderCount() == 0);
      boolean isBusy = pressure.cpuPermille() >= MIN_CPU_PERMILLE;
      double slowdown = cpuRatio / loadRatio;
      cpuExcess =
          isBusy && hasCooldownEnded && hasItsShare && leaderCount > 0
              ? Math.max(
                  0, cpuExcess + Math.min(MAX_EXCESS_PER_ROUND, slowdown - TOLERATED_CPU_RATIO))
              : 0;
      boolean hasSpareCpu =
          spareCpu.hasHeld(hasCooldownEnded && cpuRatio <= SPARE_CPU_RATIO, recoveryRounds);
      int change = 0;
      if (cpuExcess >= MIN_SLOW_CPU_ROUNDS * MAX_EXCESS_PER_ROUND) {
        // Followers and batching make the pressure grow as about the square root of the leader
        // count.

        double keptFraction = Math.pow(TOLERATED_CPU_RATIO / slowdown, 2);
        change = (int) Math.max(1, Math.round(leaderCount * (1 - keptFraction)));
      } else if (hasSpareCpu) {
        change = -(int) Math.max(1, leaderCount * (1 / cpuRatio - 1));
      }
      // 1 is the threshold, for both the duration and its ratio to the median.
      double diskSlowdown =
          Math.min(
              (double) pressure.syncMicros() / MIN_SLOW_SYNC_MICROS, syncRatio / SLOW_SYNC_RATIO);
      boolean isDiskSlow = slowDisk.hasHeld(diskSlowdown / loadRatio >= 1, MIN_SLOW_DISK_ROUNDS);
      boolean isDiskFast =
          fastDisk.hasHeld(pressure.syncMicros() > 0 && diskSlowdown < 0.5, recoveryRounds);
      LeaderPenalty next =
          new LeaderPenalty(
              Math.clamp((long) penalty.leaderCount() + change, 0, getMaxOffset()),
              isDiskSlow || (penalty.hasSlowDisk() && !isDiskFast));
      if (!next.equals(penalty)) {
        LOGGER.info(
            "Node {} has {} at {}; the median is {}",
            report.descriptor().id(),
            next,
            pressure,
            median);
        setPenalty(next);
      }
    }

    private void setPenalty(LeaderPenalty next) {
      boolean isHigher =
          next.leaderCount() > penalty.leaderCount()
              || (next.hasSlowDisk() && !penalty.hasSlowDisk());
      if (isHigher && hasRecovered) {
        recoveryRounds = Math.min(MAX_RECOVERY_ROUNDS, 2 * recoveryRounds);
      }
      hasRecovered = !isHigher;
      remainingCooldownRounds = SETTLING_ROUNDS;
      penalty = next;
    }
  }
}

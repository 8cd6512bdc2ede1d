package io.epochsync.cluster.control.controller;

import io.epochsync.cluster.control.controller.NodeComparison.Sample;
import io.epochsync.cluster.control.planning.LeaderCapacity;
import io.epochsync.cluster.control.state.NodeReport;
import io.epochsync.cluster.control.state.NodeSpeed;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the speed of each node, also in a storm: the lowest {@link SpeedEstimate} of its signals.
 *
 * <p>One speed falls in each round, because the node's leaders change the load of the others, and
 * at most a third of the nodes are slow. Under load, a node that lacks leaders gets them gradually,
 * and none while it starts or its pressure is high, because it has yet to compile its code. See
 * journal/slow-nodes.md. Runs on the event loop.
 */
final class NodeSpeeds implements LeaderCapacity {
  /** A node below this speed has enough work as a follower, and is slow. */
  static final double MIN_SPEED = 0.33;

  private static final Logger LOGGER = LoggerFactory.getLogger(NodeSpeeds.class);

  /** The time until the transfers of a slow node have run, and the reports show their effect. */
  private static final int SETTLING_ROUNDS = 8;

  /** A node with this multiple of the median pressure gets no leaders. */
  private static final double MAX_INTAKE_PRESSURE_RATIO = 1.5;

  /** Below this pressure it still does, because it needs clients to compile their code. */
  private static final int MIN_BUSY_PRESSURE_PERMILLE = 500;

  /** That pressure rises at once, and falls over about this many reports. */
  private static final int DECAY_REPORTS = 3;

  /** A replica that never serves must not keep its node from leading the other partitions. */
  private static final int MAX_STARTUP_REPORTS = 120;

  private record Fall(TrackedNode node, SpeedEstimate estimate, Sample sample) {}

  private final Map<Integer, TrackedNode> nodes = new HashMap<>();
  private List<TrackedNode> runningNodes = List.of();
  private long medianPressurePermille;
  private long round;
  private long nextSlowRound;

  /** Returns the speed for the answer to {@code report}. A restart of the node resets it. */
  NodeSpeed updateSpeed(NodeReport report) {
    TrackedNode node = nodes.get(report.descriptor().id());
    if (node == null) {
      return report.speed();
    }
    // A node repeats its speed in each report, until it gets another answer or restarts.
    if (node.hasReportedReduction && !report.speed().isReduced() && node.getSpeed().isReduced()) {
      node.resetEstimates(NodeSpeed.FULL);
    }
    node.hasReportedReduction = report.speed().isReduced();
    return node.getSpeed();
  }

  @Override
  public double getSpeed(int nodeId) {
    TrackedNode node = nodes.get(nodeId);
    return node == null ? 1 : node.getSpeed().permille() / 1e3;
  }

  @Override
  public int getIntakeLimit(int nodeId) {
    TrackedNode node = nodes.get(nodeId);
    if (node == null
        || node.getSpeed().isSlow()
        || isStartingUnderLoad(node)
        || node.pressurePermille
            >= Math.max(
                MIN_BUSY_PRESSURE_PERMILLE, MAX_INTAKE_PRESSURE_RATIO * medianPressurePermille)) {
      return 0;
    }
    return isClusterIdle()
        ? Integer.MAX_VALUE
        : Math.max(1, node.report.countPartitionLeaders() / 2);
  }

  @Override
  public boolean isBehind(int nodeId) {
    TrackedNode node = nodes.get(nodeId);
    return node != null && (node.isBehind || isStartingUnderLoad(node));
  }

  /** The loads and replays of its other replicas would stall the writes of a new leader. */
  private boolean isStartingUnderLoad(TrackedNode node) {
    return node.startupReportCount > 0
        && node.startupReportCount <= MAX_STARTUP_REPORTS
        && !isClusterIdle();
  }

  boolean isClusterIdle() {
    return medianPressurePermille < NodeComparison.MIN_PRESSURE_PERMILLE / 2;
  }

  /** Returns the slow nodes that are up. */
  List<Integer> listSlowNodes() {
    return runningNodes.stream()
        .filter(node -> node.getSpeed().isSlow())
        .map(node -> node.report.descriptor().id())
        .toList();
  }

  /**
   * Call it once per round, with the latest reports of the active nodes that are up. Returns
   * whether a speed has fallen.
   */
  boolean recordReports(List<NodeReport> reports, boolean hasClusterBacklog) {
    round++;
    NodeComparison comparison = new NodeComparison(reports);
    medianPressurePermille = comparison.getMedianPressurePermille();
    runningNodes =
        reports.stream()
            .map(
                report ->
                    nodes
                        .computeIfAbsent(report.descriptor().id(), _ -> new TrackedNode(report))
                        .recordReport(report, comparison, hasClusterBacklog))
            .toList();
    double minSpeed =
        round >= nextSlowRound && listSlowNodes().size() < Math.max(1, reports.size() / 3)
            ? 0
            : MIN_SPEED;
    Fall fall =
        runningNodes.stream()
            .flatMap(TrackedNode::streamFalls)
            .filter(due -> due.estimate.getFraction() > minSpeed)
            .min(Comparator.comparingDouble(due -> due.sample.speed()))
            .orElse(null);
    if (fall != null) {
      double speed = fall.sample.speed() < MIN_SPEED ? minSpeed : fall.sample.speed();
      if (speed == 0 && !fall.node.getSpeed().isSlow()) {
        nextSlowRound = round + SETTLING_ROUNDS;
      }
      fall.estimate.lowerSpeed(speed, fall.sample.reason());
    }
    runningNodes.forEach(TrackedNode::logChange);
    return fall != null;
  }

  private static final class TrackedNode {
    private final Map<NodeSpeed.Signal, SpeedEstimate> estimates =
        new EnumMap<>(NodeSpeed.Signal.class);
    NodeReport report;
    double pressurePermille;
    boolean hasReportedReduction;
    boolean isBehind;

    /** The consecutive reports with a waiting replica, from the first one without a leader. */
    long startupReportCount;

    private NodeSpeed loggedSpeed;

    TrackedNode(NodeReport report) {
      this.report = report;
      pressurePermille = report.pressure().cpu().pressurePermille();
      loggedSpeed = report.speed();
      updateStartup();
      resetEstimates(report.speed());
    }

    private void updateStartup() {
      boolean isStarting =
          (startupReportCount > 0 || report.countPartitionLeaders() == 0)
              && report.replicas().stream().anyMatch(replica -> replica.waitingFor() != null);
      startupReportCount = isStarting ? startupReportCount + 1 : 0;
    }

    void resetEstimates(NodeSpeed speed) {
      for (NodeSpeed.Signal signal : NodeSpeed.Signal.values()) {
        estimates.put(signal, new SpeedEstimate(signal, speed));
      }
    }

    NodeSpeed getSpeed() {
      return Collections.min(
              estimates.values(), Comparator.comparingDouble(SpeedEstimate::getFraction))
          .getSpeed();
    }

    /** A report counts once, although a late successor leaves it the latest for several rounds. */
    @SuppressWarnings("ReferenceEquality")
    TrackedNode recordReport(
        NodeReport latest, NodeComparison comparison, boolean hasClusterBacklog) {
      if (latest != report) {
        report = latest;
        updateStartup();
        isBehind = comparison.isBehind(latest);
        int permille = latest.pressure().cpu().pressurePermille();
        pressurePermille =
            Math.max(permille, pressurePermille + (permille - pressurePermille) / DECAY_REPORTS);
        estimates.forEach(
            (signal, estimate) ->
                estimate.recordSample(
                    comparison.compareNode(latest, signal, estimate.getFraction()),
                    hasClusterBacklog));
      }
      return this;
    }

    Stream<Fall> streamFalls() {
      return estimates.values().stream()
          .flatMap(
              estimate ->
                  Stream.ofNullable(estimate.findFall())
                      .map(sample -> new Fall(this, estimate, sample)));
    }

    void logChange() {
      NodeSpeed speed = getSpeed();
      if (speed.permille() == loggedSpeed.permille()) {
        return;
      }
      loggedSpeed = speed;
      int id = report.descriptor().id();
      if (speed.isSlow()) {
        LOGGER.warn("Node {} is slow: {}", id, speed.reason());
      } else if (speed.isReduced()) {
        LOGGER.info(
            "Node {} has {}% of the usual speed: {}", id, speed.permille() / 10, speed.reason());
      } else {
        LOGGER.info("Node {} has the usual speed again", id);
      }
    }
  }
}

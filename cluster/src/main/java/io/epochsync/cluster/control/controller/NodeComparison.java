package io.epochsync.cluster.control.controller;

import io.epochsync.cluster.control.state.NodePressure;
import io.epochsync.cluster.control.state.NodeReport;
import io.epochsync.cluster.control.state.NodeSpeed;
import io.epochsync.cluster.runtime.CpuUsage;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Compares the latest report of each node with those of the others, so that an overload of all
 * nodes, or their common distance, is no evidence. Delays are compared with the other replicas of
 * the node's groups, and CPU time with all nodes. Immutable.
 */
final class NodeComparison {
  /** Below this pressure, a node has too little work to show its speed. */
  static final long MIN_PRESSURE_PERMILLE = 200;

  /** Pressure must last for a minute, because a storm's last nodes can be those with most work. */
  private static final double PRESSURE_WEIGHT = 1.0 / 30;

  /** A core takes about a second for these. */
  private static final int TOLERATED_PUSHES_PER_CORE = 67;

  private static final double MAX_PUSH_RATIO = 1.11;

  private static final Delay SYNC = new Delay("a sync of its log", 25, 250, 4);
  private static final Delay ROUND_TRIP = new Delay("a round trip to it", 40, 250, 4);
  private static final Delay REQUEST = new Delay("a live push", 500, 1_000, 8);

  /** A node that serves this multiple of its peers' work has too much, and is not slow. */
  private static final double MAX_LOAD_RATIO = 1.25;

  /**
   * What one report says about a node's speed.
   *
   * @param speed relative to the other nodes
   * @param weight from 0 to 1. A mild delay has little, so it must last longer.
   */
  record Sample(double speed, double weight, String reason) {
    static final Sample NORMAL = new Sample(1, 1, "");
  }

  /**
   * A delay is evidence from {@code minMillis} and {@code minRatio} times that of the peers on, and
   * has its full weight at {@code severeMillis}.
   */
  private record Delay(String subject, long minMillis, long severeMillis, int minRatio) {
    Sample compare(long millis, long peerMillis, double delayedSpeed) {
      return isExceeded(millis, peerMillis)
          ? new Sample(
              delayedSpeed,
              Math.min(1, (double) millis / severeMillis),
              subject + " takes " + millis + " ms, and " + peerMillis + " ms for its peers")
          : Sample.NORMAL;
    }

    boolean isExceeded(long millis, long peerMillis) {
      return millis >= Math.max(minMillis, minRatio * peerMillis);
    }
  }

  private final long medianProbeNanos;
  private final long medianCoreCount;
  private final long medianWaitingPushCount;
  private final long medianMillicores;
  private final long medianPausedPermille;
  private final long medianPressurePermille;
  private final Map<Integer, NodeReport> reportsByNode = new HashMap<>();

  /** The shortest round trip that any peer has to each node, so a slow observer has no effect. */
  private final Map<Integer, Long> roundTripsByNode = new HashMap<>();

  NodeComparison(List<NodeReport> reports) {
    medianPausedPermille =
        -computeUpperMedian(reports, report -> -report.pressure().cpu().pausedPermille());
    medianPressurePermille =
        computeUpperMedian(reports, report -> report.pressure().cpu().pressurePermille());
    medianCoreCount = computeUpperMedian(reports, report -> report.pressure().cpu().coreCount());
    medianWaitingPushCount =
        computeUpperMedian(reports, report -> report.pressure().waitingPushCount());
    medianProbeNanos = computeUpperMedian(reports, report -> report.pressure().cpu().probeNanos());
    medianMillicores = computeUpperMedian(reports, report -> weighCores(report.pressure().cpu()));
    for (NodeReport report : reports) {
      reportsByNode.put(report.descriptor().id(), report);
      for (NodePressure.RoundTrip roundTrip : report.pressure().roundTrips()) {
        roundTripsByNode.merge(roundTrip.node(), roundTrip.millis(), Math::min);
      }
    }
  }

  long getMedianPressurePermille() {
    return medianPressurePermille;
  }

  /** {@code speed} is the node's current estimate by {@code signal}. */
  Sample compareNode(NodeReport report, NodeSpeed.Signal signal, double speed) {
    CpuUsage cpu = report.pressure().cpu();
    List<NodeReport> peers =
        report.pressure().roundTrips().stream()
            .flatMap(roundTrip -> Stream.ofNullable(reportsByNode.get(roundTrip.node())))
            .toList();
    if (peers.isEmpty()) {
      return Sample.NORMAL;
    }
    return switch (signal) {
      case CORES -> compareCores(cpu, speed);
      case PAUSES -> comparePauses(cpu);
      case SYNC ->
          SYNC.compare(
              getSyncMillis(report), computeUpperMedian(peers, NodeComparison::getSyncMillis), 0);
      case ROUND_TRIP -> compareRoundTrips(report, peers);
      case REQUESTS -> compareRequests(report, peers, speed);
      case PRESSURE -> comparePressure(cpu, speed);
      case WAITING_PUSHES -> Sample.NORMAL;
    };
  }

  /** A node that does not need all its cores gets no lower speed. */
  private Sample compareCores(CpuUsage cpu, double speed) {
    // A confined process keeps whole cores, because the kernel serves its packets on the others.
    double ratio =
        Math.min(
            (weighCores(cpu) + 1.0) / (medianMillicores + 1),
            (double) cpu.coreCount() / Math.max(1, medianCoreCount));
    if (ratio >= 1 || cpu.equals(CpuUsage.UNKNOWN)) {
      return Sample.NORMAL;
    }
    return new Sample(
        cpu.isSaturated() ? ratio : Math.max(ratio, speed),
        1,
        String.format(
            Locale.ROOT,
            "it gets %.1f of %d cores at %.0f%% of the usual rate, and its peers %.1f",
            cpu.availableMillicores() / 1e3,
            cpu.coreCount(),
            100 * computeCoreRate(cpu),
            medianMillicores / 1e3));
  }

  /** Returns the available millicores, in those of the median node. */
  private long weighCores(CpuUsage cpu) {
    return Math.round(cpu.availableMillicores() * computeCoreRate(cpu));
  }

  /** A node's own threads also share cores, so the cores of idle nodes are no standard. */
  private double computeCoreRate(CpuUsage cpu) {
    return medianPressurePermille < MIN_PRESSURE_PERMILLE
        ? 1
        : (medianProbeNanos + 1.0) / (cpu.probeNanos() + 1);
  }

  private Sample comparePauses(CpuUsage cpu) {
    return cpu.pausedPermille() <= medianPausedPermille
        ? Sample.NORMAL
        : new Sample(
            Math.max(0, 1_000.0 - cpu.pausedPermille()) / Math.max(1, 1_000 - medianPausedPermille),
            1,
            "it is paused for "
                + cpu.pausedPermille() / 10
                + "% of the time, and its peers for "
                + medianPausedPermille / 10
                + "%");
  }

  /**
   * This covers slower memory and busier partitions. The pressure is that with the node's current
   * leaders, so the sample corrects {@code speed}.
   */
  private Sample comparePressure(CpuUsage cpu, double speed) {
    double ratio = (cpu.pressurePermille() + 1.0) / (medianPressurePermille + 1);
    return cpu.pressurePermille() < MIN_PRESSURE_PERMILLE
        ? Sample.NORMAL
        : new Sample(
            Math.clamp(speed / ratio, NodeSpeeds.MIN_SPEED, 1),
            PRESSURE_WEIGHT,
            "it has " + Math.round(100 * ratio) + "% of its peers' CPU pressure");
  }

  /** Returns whether clearly more pushes wait on the node than on the median one. */
  boolean isBehind(NodeReport report) {
    return report.pressure().waitingPushCount()
        > MAX_PUSH_RATIO * medianWaitingPushCount
            + TOLERATED_PUSHES_PER_CORE * Math.max(1, medianCoreCount);
  }

  /** The nodes of a distant zone are compared with each other. */
  private Sample compareRoundTrips(NodeReport report, List<NodeReport> peers) {
    long millis = getRoundTripMillis(report);
    long peerMillis = computeUpperMedian(peers, this::getRoundTripMillis);
    if (!ROUND_TRIP.isExceeded(millis, peerMillis)) {
      return Sample.NORMAL;
    }
    List<NodeReport> neighbors =
        reportsByNode.values().stream()
            .filter(other -> other.descriptor().zone().equals(report.descriptor().zone()))
            .filter(other -> other.descriptor().id() != report.descriptor().id())
            .toList();
    return ROUND_TRIP.compare(
        millis, Math.max(peerMillis, computeUpperMedian(neighbors, this::getRoundTripMillis)), 0);
  }

  /** This covers the causes that have no measurement of their own, such as slow reads. */
  private static Sample compareRequests(NodeReport report, List<NodeReport> peers, double speed) {
    return report.pressure().load()
            > MAX_LOAD_RATIO * computeUpperMedian(peers, peer -> peer.pressure().load())
        ? Sample.NORMAL
        : REQUEST.compare(
            report.pressure().requestMillis(),
            computeUpperMedian(peers, peer -> peer.pressure().requestMillis()),
            speed / 2);
  }

  private long getRoundTripMillis(NodeReport report) {
    return roundTripsByNode.getOrDefault(report.descriptor().id(), 0L);
  }

  private static long getSyncMillis(NodeReport report) {
    return report.pressure().syncMicros() / 1_000;
  }

  /** Returns 0 if {@code reports} is empty. */
  private static long computeUpperMedian(
      List<NodeReport> reports, ToLongFunction<NodeReport> metric) {
    return reports.stream()
        .mapToLong(metric)
        .sorted()
        .skip(reports.size() / 2)
        .findFirst()
        .orElse(0);
  }
}

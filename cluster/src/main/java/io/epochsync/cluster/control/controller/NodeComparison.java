package io.epochsync.cluster.control.controller;

import io.epochsync.cluster.control.state.NodePressure;
import io.epochsync.cluster.control.state.NodeReport;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the latest report of each node with those of the other replicas of its groups, so that
 * an overload of all nodes, or their common distance, is no evidence. Immutable.
 */
final class NodeComparison {
  /** Virtual machines of one type differ by up to this factor. */
  private static final double MAX_SLOW_CPU_RATIO = 0.5;

  private static final long MIN_PAUSED_PERMILLE = 400;

  private static final Delay SYNC = new Delay("a sync of its log", 25, 250, 4);
  private static final Delay ROUND_TRIP = new Delay("a round trip to it", 40, 250, 4);
  private static final Delay REQUEST = new Delay("a live push", 500, 1_000, 8);

  /** A node that serves this multiple of its peers' work has too much, and is not slow. */
  private static final double MAX_LOAD_RATIO = 1.25;

  /**
   * One report's sign that a node is slow.
   *
   * @param weight from 0 to 1. A mild delay has little, so it must last longer.
   * @param keptFraction the part of its leaders that the node can serve
   */
  record Evidence(String reason, double weight, double keptFraction) {}

  /**
   * A delay is evidence from {@code minMillis} and {@code minRatio} times that of the peers on, and
   * has its full weight at {@code severeMillis}.
   */
  private record Delay(String subject, long minMillis, long severeMillis, int minRatio) {
    @Nullable Evidence compare(long millis, long peerMillis, double keptFraction) {
      return millis < Math.max(minMillis, minRatio * peerMillis)
          ? null
          : new Evidence(
              subject + " takes " + millis + " ms, and " + peerMillis + " ms for its peers",
              Math.min(1, (double) millis / severeMillis),
              keptFraction);
    }
  }

  private final Map<Integer, NodeReport> reportsByNode = new HashMap<>();

  /** The shortest round trip that any peer has to each node, so a slow observer has no effect. */
  private final Map<Integer, Long> roundTripsByNode = new HashMap<>();

  NodeComparison(List<NodeReport> reports) {
    for (NodeReport report : reports) {
      reportsByNode.put(report.descriptor().id(), report);
      for (NodePressure.RoundTrip roundTrip : report.pressure().roundTrips()) {
        roundTripsByNode.merge(roundTrip.node(), roundTrip.millis(), Math::min);
      }
    }
  }

  /** Returns the strongest evidence against the node of {@code report}, or null. */
  @Nullable Evidence findEvidence(NodeReport report) {
    List<NodeReport> peers =
        report.pressure().roundTrips().stream()
            .flatMap(roundTrip -> Stream.ofNullable(reportsByNode.get(roundTrip.node())))
            .toList();
    if (peers.isEmpty()) {
      return null;
    }
    return Stream.of(
            compareCores(report, peers),
            comparePauses(report, peers),
            SYNC.compare(
                getSyncMillis(report), computeUpperMedian(peers, NodeComparison::getSyncMillis), 0),
            compareRoundTrips(report, peers),
            compareRequests(report, peers))
        .filter(Objects::nonNull)
        .reduce((first, second) -> second.weight > first.weight ? second : first)
        .orElse(null);
  }

  private static @Nullable Evidence compareCores(NodeReport report, List<NodeReport> peers) {
    long millicores = report.pressure().cpu().availableMillicores();
    long peerMillicores =
        -computeUpperMedian(peers, peer -> -peer.pressure().cpu().availableMillicores());
    if (!report.pressure().cpu().isSaturated()
        || millicores >= MAX_SLOW_CPU_RATIO * peerMillicores) {
      return null;
    }
    return createCpuEvidence(
        String.format(
            Locale.ROOT,
            "it gets %.1f cores, and its peers %.1f",
            millicores / 1e3,
            peerMillicores / 1e3),
        (double) millicores / peerMillicores);
  }

  private static @Nullable Evidence comparePauses(NodeReport report, List<NodeReport> peers) {
    long permille = report.pressure().cpu().pausedPermille();
    long peerPermille = computeUpperMedian(peers, peer -> peer.pressure().cpu().pausedPermille());
    return permille < peerPermille + MIN_PAUSED_PERMILLE
        ? null
        : createCpuEvidence(
            "it is paused for "
                + permille / 10
                + "% of the time, and its peers for "
                + peerPermille / 10
                + "%",
            (1_000.0 - permille) / (1_000 - peerPermille));
  }

  /** The node's followers keep their work, so its leaders must fall faster than its speed. */
  private static Evidence createCpuEvidence(String reason, double speed) {
    return new Evidence(reason, 1, speed * speed);
  }

  /** The nodes of a distant zone are compared with each other. */
  private @Nullable Evidence compareRoundTrips(NodeReport report, List<NodeReport> peers) {
    long millis = getRoundTripMillis(report);
    long peerMillis = computeUpperMedian(peers, this::getRoundTripMillis);
    if (ROUND_TRIP.compare(millis, peerMillis, 0) == null) {
      return null;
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
  private static @Nullable Evidence compareRequests(NodeReport report, List<NodeReport> peers) {
    return report.pressure().load()
            > MAX_LOAD_RATIO * computeUpperMedian(peers, peer -> peer.pressure().load())
        ? null
        : REQUEST.compare(
            report.pressure().requestMillis(),
            computeUpperMedian(peers, peer -> peer.pressure().requestMillis()),
            0.5);
  }

  private long getRoundTripMillis(NodeReport report) {
    return roundTripsByNode.getOrDefault(report.descriptor().id(), 0L);
  }

  private static long getSyncMillis(NodeReport report) {
    return report.pressure().syncMicros() / 1_000;
  }

  /** Returns 0 if {@code reports} is empty. */
  static long computeUpperMedian(List<NodeReport> reports, ToLongFunction<NodeReport> metric) {
    return reports.stream()
        .mapToLong(metric)
        .sorted()
        .skip(reports.size() / 2)
        .findFirst()
        .orElse(0);
  }
}

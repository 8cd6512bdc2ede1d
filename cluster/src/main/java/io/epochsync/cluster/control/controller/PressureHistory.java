package io.epochsync.cluster.control.controller;

import io.epochsync.cluster.api.ClusterStatus;
import io.epochsync.cluster.control.state.NodeReport;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The request latency and CPU pressure of each node in the last minutes, for operators. It starts
 * empty on each leader of the controller. Runs on the event loop.
 */
final class PressureHistory {
  private static final long INTERVAL_MILLIS = 5_000;
  private static final int INTERVAL_COUNT = 60;

  private final Map<Integer, Series> seriesByNode = new HashMap<>();

  private static final class Series {
    final Deque<ClusterStatus.Sample> samples = new ArrayDeque<>();
    long lastInterval;
  }

  /** Each interval keeps its highest values, and one without a report has zeros. */
  void recordReport(NodeReport report, long nowMillis) {
    Deque<ClusterStatus.Sample> samples = advanceSeries(report.descriptor().id(), nowMillis);
    ClusterStatus.Sample last = samples.removeLast();
    ClusterStatus.Sample latest = report.pressure().createSample();
    samples.addLast(
        new ClusterStatus.Sample(
            Math.max(last.requestMillis(), latest.requestMillis()),
            Math.max(last.cpuPressurePercent(), latest.cpuPressurePercent())));
  }

  /** Returns the samples of {@code node}, oldest first. */
  List<ClusterStatus.Sample> listSamples(int node, long nowMillis) {
    return List.copyOf(advanceSeries(node, nowMillis));
  }

  private Deque<ClusterStatus.Sample> advanceSeries(int node, long nowMillis) {
    Series series = seriesByNode.computeIfAbsent(node, _ -> new Series());
    long interval = Math.floorDiv(nowMillis, INTERVAL_MILLIS);
    long newCount =
        series.samples.isEmpty() ? 1 : Math.min(INTERVAL_COUNT, interval - series.lastInterval);
    series.lastInterval = interval;
    for (int count = 0; count < newCount; count++) {
      series.samples.addLast(new ClusterStatus.Sample(0, 0));
      if (series.samples.size() > INTERVAL_COUNT) {
        series.samples.removeFirst();
      }
    }
    return series.samples;
  }
}

package io.epochsync.bench.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.ToDoubleFunction;

/**
 * One server's metrics over time. A counter grows evenly between two samples.
 *
 * @param samples by the seconds since the storm's start
 */
public record ServerTimeline(NavigableMap<Double, MetricsSample> samples) {
  /** The live load's rate varies, so only a clearly higher one counts as the storm's work. */
  private static final double MIN_STORM_RATE_FACTOR = 1.5;

  private static final double PHASE_END_FRACTION = 0.99;

  /** The storm's part of a counter, and the time at which the server had done 99% of it. */
  record Phase(double amount, double endSeconds) {}

  private record Interval(double startSeconds, double endSeconds, double rate) {
    double getSeconds() {
      return endSeconds - startSeconds;
    }
  }

  double computeGrowth(
      ToDoubleFunction<MetricsSample> counter, double startSeconds, double endSeconds) {
    return listIntervals(counter, startSeconds, endSeconds).stream()
        .mapToDouble(interval -> interval.rate * interval.getSeconds())
        .sum();
  }

  double computeMean(
      ToDoubleFunction<MetricsSample> gauge, double startSeconds, double endSeconds) {
    return samples.subMap(startSeconds, false, endSeconds, true).values().stream()
        .mapToDouble(gauge)
        .average()
        .orElse(0);
  }

  /** Measures the growth of {@code counter} above its median rate before the storm. */
  Phase findPhase(ToDoubleFunction<MetricsSample> counter, double stormSeconds) {
    double[] liveRates =
        listIntervals(counter, Double.NEGATIVE_INFINITY, 0).stream()
            .mapToDouble(Interval::rate)
            .sorted()
            .toArray();
    double liveRate = liveRates.length == 0 ? 0 : liveRates[liveRates.length / 2];
    List<Interval> excess =
        listIntervals(counter, 0, stormSeconds).stream()
            .filter(interval -> interval.rate > MIN_STORM_RATE_FACTOR * liveRate)
            .map(
                interval ->
                    new Interval(
                        interval.startSeconds, interval.endSeconds, interval.rate - liveRate))
            .toList();
    double amount = excess.stream().mapToDouble(part -> part.rate * part.getSeconds()).sum();
    double remaining = PHASE_END_FRACTION * amount;
    for (Interval interval : excess) {
      if (interval.rate * interval.getSeconds() >= remaining) {
        return new Phase(amount, interval.startSeconds + remaining / interval.rate);
      }
      remaining -= interval.rate * interval.getSeconds();
    }
    return new Phase(0, 0);
  }

  /** Returns the intervals between samples, cut to the given times. */
  private List<Interval> listIntervals(
      ToDoubleFunction<MetricsSample> counter, double startSeconds, double endSeconds) {
    List<Interval> intervals = new ArrayList<>();
    Map.Entry<Double, MetricsSample> previous = null;
    for (Map.Entry<Double, MetricsSample> sample : samples.entrySet()) {
      if (previous != null && sample.getKey() > startSeconds && previous.getKey() < endSeconds) {
        double growth =
            counter.applyAsDouble(sample.getValue())
                - (hasRestarted(previous.getValue(), sample.getValue())
                    ? 0
                    : counter.applyAsDouble(previous.getValue()));
        intervals.add(
            new Interval(
                Math.max(startSeconds, previous.getKey()),
                Math.min(endSeconds, sample.getKey()),
                growth / (sample.getKey() - previous.getKey())));
      }
      previous = sample;
    }
    return intervals;
  }

  private static boolean hasRestarted(MetricsSample earlier, MetricsSample later) {
    String series = "process_start_time_seconds";
    return !earlier
        .values()
        .getOrDefault(series, 0.0)
        .equals(later.values().getOrDefault(series, 0.0));
  }
}

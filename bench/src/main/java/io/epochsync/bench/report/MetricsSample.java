package io.epochsync.bench.report;

import java.util.HashMap;
import java.util.Map;

/**
 * One response of a node's {@code /metrics}, without the buckets of histograms.
 *
 * @param values by series, which is a name with its labels
 */
public record MetricsSample(Map<String, Double> values) {
  /** Parses the Prometheus text format. */
  public static MetricsSample parse(String text) {
    Map<String, Double> values = new HashMap<>();
    text.lines()
        .filter(line -> !line.isBlank() && !line.startsWith("#") && !line.contains("_bucket{"))
        .forEach(
            line -> {
              int separator = line.lastIndexOf(' ');
              values.put(
                  line.substring(0, separator).intern(),
                  Double.parseDouble(line.substring(separator + 1)));
            });
    return new MetricsSample(values);
  }

  /** Returns the sum of the series that start with {@code prefix}. */
  public double sumSeries(String prefix) {
    return values.entrySet().stream()
        .filter(series -> series.getKey().startsWith(prefix))
        .mapToDouble(Map.Entry::getValue)
        .sum();
  }
}

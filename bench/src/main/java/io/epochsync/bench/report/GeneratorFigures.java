package io.epochsync.bench.report;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One generator process's part of a storm. A slow machine delays its own tablets, which can set the
 * p99 of the whole run. The idle and stolen cores are those of the process's machine.
 */
public record GeneratorFigures(
    int index,
    double catchUpP50Seconds,
    double catchUpP99Seconds,
    double liveWriteP99Millis,
    double pollP99Millis,
    double bulkLoopLagP99Millis,
    double cpuSeconds,
    double idleCores,
    double stolenCores) {
  private static final String PREFIX = "generatorFigures.";
  private static final int SLOWEST_ROW_COUNT = 3;

  /** Adds the figures of this process to {@code tally}, which must not have merged another yet. */
  public static void recordFigures(Tally tally, int index, UsageSample storm) {
    double seconds = Math.max(1e-3, storm.seconds());
    double[] values = {
      getPercentile(tally, Metrics.CATCH_UP, 50) / 1e6,
      getPercentile(tally, Metrics.CATCH_UP, 99) / 1e6,
      getPercentile(tally, Metrics.STORM_LATENCY + Metrics.LIVE_WRITE, 99) / 1e3,
      getPercentile(tally, Metrics.STORM_LATENCY + Metrics.LIVE_POLL, 99) / 1e3,
      getPercentile(tally, Metrics.BULK_LOOP_LAG, 99) / 1e3,
      storm.generatorCpuSeconds(),
      storm.generatorCores().idleSeconds() / seconds,
      storm.generatorCores().stolenSeconds() / seconds
    };
    for (int column = 0; column < values.length; column++) {
      tally.addCount(PREFIX + index + "." + column, Math.max(0, Math.round(values[column] * 1e3)));
    }
    tally.addCount(PREFIX, 1);
  }

  /** Returns the figures of all processes whose tallies {@code tally} has merged. */
  static List<GeneratorFigures> listFigures(Tally tally) {
    return IntStream.range(0, (int) tally.getCount(PREFIX))
        .mapToObj(
            index -> {
              String prefix = PREFIX + index + ".";
              return new GeneratorFigures(
                  index,
                  tally.getCount(prefix + 0) / 1e3,
                  tally.getCount(prefix + 1) / 1e3,
                  tally.getCount(prefix + 2) / 1e3,
                  tally.getCount(prefix + 3) / 1e3,
                  tally.getCount(prefix + 4) / 1e3,
                  tally.getCount(prefix + 5) / 1e3,
                  tally.getCount(prefix + 6) / 1e3,
                  tally.getCount(prefix + 7) / 1e3);
            })
        .toList();
  }

  /** Returns a Markdown table of the median and the slowest processes, or nothing for one. */
  static String formatTable(List<GeneratorFigures> processes) {
    if (processes.size() < 2) {
      return "";
    }
    List<GeneratorFigures> slowestFirst =
        processes.stream()
            .sorted(Comparator.comparingDouble(GeneratorFigures::catchUpP99Seconds).reversed())
            .toList();
    int medianIndex = processes.size() / 2;
    return """

        | Generator | Catch-up p50; p99, s | p99 of live write; poll; loop lag, ms | CPU s | Idle; stolen cores |
        | --- | --- | --- | --- | --- |
        """
        + slowestFirst.stream()
            .limit(Math.min(SLOWEST_ROW_COUNT, medianIndex))
            .map(process -> process.formatRow(""))
            .collect(Collectors.joining())
        + slowestFirst.get(medianIndex).formatRow(" (median)");
  }

  private String formatRow(String suffix) {
    return String.format(
        Locale.ROOT,
        "| %d%s | %.1f; %.1f | %.0f; %.0f; %.0f | %.1f | %.1f; %.1f |\n",
        index,
        suffix,
        catchUpP50Seconds,
        catchUpP99Seconds,
        liveWriteP99Millis,
        pollP99Millis,
        bulkLoopLagP99Millis,
        cpuSeconds,
        idleCores,
        stolenCores);
  }

  private static long getPercentile(Tally tally, String histogram, double percentile) {
    return tally.getHistogram(histogram).getValueAtPercentile(percentile);
  }
}

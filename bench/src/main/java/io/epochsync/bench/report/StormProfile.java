package io.epochsync.bench.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Where the servers' time went in a storm. docs/reference/benchmark.md defines the rows.
 *
 * @param windowBounds the seconds since the storm's start at which the columns of {@code usage}
 *     start and end
 */
public record StormProfile(
    List<PhaseEnds> phases, List<Double> windowBounds, List<UsageRow> usage) {
  private static final int MAX_WINDOWS_UNTIL_P99 = 6;
  private static final ToDoubleFunction<MetricsSample> PROCESS_CPU =
      selectSeries("process_cpu_seconds_total");
  private static final ToDoubleFunction<MetricsSample> PULL_BYTES =
      selectSeries("epochsync_pull_bytes_total");
  private static final ToDoubleFunction<MetricsSample> MUTATIONS =
      selectSeries("epochsync_mutations_total");

  /**
   * When the servers finished one phase, and what distinguishes the last one.
   *
   * @param endSeconds by server
   * @param lastWorkRatio the last server's part of the phase's work, relative to the mean
   * @param lastIdleCores its idle cores until it finished
   * @param lastStolenCores its cores that the hypervisor took in that time
   */
  public record PhaseEnds(
      String phase,
      List<Double> endSeconds,
      double halfSeconds,
      double p90Seconds,
      double lastSeconds,
      int lastServer,
      double lastWorkRatio,
      double lastIdleCores,
      double lastStolenCores) {}

  /**
   * A sum over the servers.
   *
   * @param means by window
   * @param totalUntilP99 the integral from the storm's start to the catch-up p99
   */
  public record UsageRow(String name, List<Double> means, double totalUntilP99) {}

  private interface Integral {
    double compute(ServerTimeline server, double startSeconds, double endSeconds);
  }

  static StormProfile create(
      List<ServerTimeline> servers, double warmupSeconds, double p99Seconds, double stormSeconds) {
    List<Double> bounds = selectWindowBounds(warmupSeconds, p99Seconds, stormSeconds);
    Rows rows = new Rows(servers, bounds, p99Seconds, new ArrayList<>());
    rows.addCounter("Server process", PROCESS_CPU);
    for (String pool :
        List.of("state", "http", "worker", "log", "store", "compiler", "collector", "other")) {
      rows.addCounter(
          "- " + pool + " threads",
          selectSeries("epochsync_thread_run_seconds_total{pool=\"" + pool));
    }
    ToDoubleFunction<MetricsSample> busy = selectModes("user", "nice", "system", "irq", "softirq");
    rows.addCounter(
        "Kernel and other programs",
        sample -> busy.applyAsDouble(sample) - PROCESS_CPU.applyAsDouble(sample));
    rows.addCounter("Taken by the hypervisor", selectModes("steal"));
    rows.addCounter("Waiting for the disk", selectModes("iowait"));
    rows.addCounter("Idle", selectModes("idle"));
    for (String pool : List.of("state", "http", "worker")) {
      rows.addCounter(
          "Waiting for a core: " + pool,
          selectSeries("epochsync_thread_wait_seconds_total{pool=\"" + pool));
    }
    for (String limit : List.of("window", "address")) {
      rows.addCounter(
          "HTTP threads at the egress limit: " + limit,
          selectSeries("epochsync_egress_wait_seconds_total{limit=\"" + limit));
    }
    rows.addCounter("Thousand writes", sample -> MUTATIONS.applyAsDouble(sample) / 1e3);
    rows.addCounter("GB pulled", sample -> PULL_BYTES.applyAsDouble(sample) / 1e9);
    rows.addGauge("Open pushes", "epochsync_http_active_requests{route=\"POST /v1/push\"");
    rows.addGauge(
        "Open pulls", "epochsync_http_active_requests{route=\"POST /v1/teams/{team}/pull");
    rows.addGauge("Pages waiting for a build", "epochsync_queue_waiting{queue=\"pages\"");
    return new StormProfile(
        List.of(
            findPhaseEnds("Pushes", servers, MUTATIONS, stormSeconds),
            findPhaseEnds("Catch-ups", servers, selectPageBytes("catch_up"), stormSeconds),
            findPhaseEnds("Resyncs", servers, selectPageBytes("resync"), stormSeconds)),
        bounds,
        rows.rows);
  }

  double getCpuSecondsUntilP99() {
    return usage.getFirst().totalUntilP99;
  }

  /** Returns two Markdown tables. */
  String formatTables() {
    List<String> phaseRows =
        phases.stream()
            .map(
                phase ->
                    String.format(
                        Locale.ROOT,
                        "%s | %.1f | %.1f | %.1f | Server %d: %.2f of the mean work, %.1f idle and %.1f stolen cores",
                        phase.phase,
                        phase.halfSeconds,
                        phase.p90Seconds,
                        phase.lastSeconds,
                        phase.lastServer,
                        phase.lastWorkRatio,
                        phase.lastIdleCores,
                        phase.lastStolenCores))
            .toList();
    String windows =
        IntStream.range(1, windowBounds.size())
            .mapToObj(
                end ->
                    String.format(
                        Locale.ROOT,
                        "%.0f to %.0f",
                        windowBounds.get(end - 1),
                        windowBounds.get(end)))
            .collect(Collectors.joining(" | "));
    List<String> usageRows =
        usage.stream()
            .map(
                row ->
                    Stream.concat(row.means.stream(), Stream.of(row.totalUntilP99))
                        .map(
                            value ->
                                String.format(Locale.ROOT, value < 100 ? "%.1f" : "%.0f", value))
                        .collect(Collectors.joining(" | ", row.name + " | ", "")))
            .toList();
    return formatTable("Phase ends on the servers, s | Half | 90% | Last | The last", phaseRows)
        + formatTable("Cores or rate, at seconds | " + windows + " | Until the p99", usageRows);
  }

  private static String formatTable(String header, List<String> rows) {
    return Stream.concat(
            Stream.of(header, header.replaceAll("[^|]+", " --- ").strip()), rows.stream())
        .map(row -> "| " + row + " |\n")
        .collect(Collectors.joining("", "\n", ""));
  }

  private record Rows(
      List<ServerTimeline> servers, List<Double> bounds, double p99Seconds, List<UsageRow> rows) {
    void addCounter(String name, ToDoubleFunction<MetricsSample> counter) {
      addRow(name, (server, start, end) -> server.computeGrowth(counter, start, end));
    }

    void addGauge(String name, String prefix) {
      addRow(
          name,
          (server, start, end) ->
              server.computeMean(selectSeries(prefix), start, end) * (end - start));
    }

    private void addRow(String name, Integral integral) {
      List<Double> means = new ArrayList<>();
      for (int window = 1; window < bounds.size(); window++) {
        double start = bounds.get(window - 1);
        double end = bounds.get(window);
        means.add(Report.roundFigure(sumServers(integral, start, end) / (end - start)));
      }
      rows.add(new UsageRow(name, means, Report.roundFigure(sumServers(integral, 0, p99Seconds))));
    }

    private double sumServers(Integral integral, double start, double end) {
      return servers.stream().mapToDouble(server -> integral.compute(server, start, end)).sum();
    }
  }

  /** Returns the warm-up, equal windows that cover the p99, and the rest of the storm. */
  private static List<Double> selectWindowBounds(
      double warmupSeconds, double p99Seconds, double stormSeconds) {
    double stepSeconds = Math.max(1, Math.ceil(p99Seconds / MAX_WINDOWS_UNTIL_P99));
    List<Double> bounds =
        new ArrayList<>(warmupSeconds > 0 ? List.of(-warmupSeconds, 0.0) : List.of(0.0));
    while (bounds.getLast() < p99Seconds) {
      bounds.add(bounds.getLast() + stepSeconds);
    }
    if (stormSeconds >= bounds.getLast() + 1) {
      bounds.add(Report.roundFigure(stormSeconds));
    }
    return bounds;
  }

  private static PhaseEnds findPhaseEnds(
      String name,
      List<ServerTimeline> servers,
      ToDoubleFunction<MetricsSample> counter,
      double stormSeconds) {
    List<ServerTimeline.Phase> phases =
        servers.stream().map(server -> server.findPhase(counter, stormSeconds)).toList();
    List<Double> ends =
        phases.stream().map(phase -> Report.roundFigure(phase.endSeconds())).toList();
    List<Integer> order =
        IntStream.range(0, ends.size()).boxed().sorted(Comparator.comparing(ends::get)).toList();
    int last = order.getLast();
    double lastSeconds = ends.get(last);
    double meanAmount =
        phases.stream().mapToDouble(ServerTimeline.Phase::amount).average().orElseThrow();
    return new PhaseEnds(
        name,
        ends,
        ends.get(order.get(Math.ceilDiv(order.size(), 2) - 1)),
        ends.get(order.get(Math.ceilDiv(order.size() * 9, 10) - 1)),
        lastSeconds,
        last,
        divideOrZero(phases.get(last).amount(), meanAmount),
        divideOrZero(
            servers.get(last).computeGrowth(selectModes("idle"), 0, lastSeconds), lastSeconds),
        divideOrZero(
            servers.get(last).computeGrowth(selectModes("steal"), 0, lastSeconds), lastSeconds));
  }

  private static double divideOrZero(double dividend, double divisor) {
    return divisor > 0 ? Report.roundFigure(dividend / divisor) : 0;
  }

  private static ToDoubleFunction<MetricsSample> selectSeries(String prefix) {
    return sample -> sample.sumSeries(prefix);
  }

  private static ToDoubleFunction<MetricsSample> selectPageBytes(String pageClass) {
    return selectSeries("epochsync_page_bytes_total{class=\"" + pageClass);
  }

  private static ToDoubleFunction<MetricsSample> selectModes(String... modes) {
    return sample ->
        Stream.of(modes)
            .mapToDouble(mode -> sample.sumSeries("epochsync_core_seconds_total{mode=\"" + mode))
            .sum();
  }
}

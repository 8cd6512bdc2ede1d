package io.epochsync.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsync.bench.plan.TabletPlan;
import io.epochsync.bench.workload.Workload;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The result of a run. docs/reference/benchmark.md defines its keys. A figure without samples is
 * null.
 */
public final class Report {
  /** The key, in the settings, of the memory that each server may use. */
  public static final String SERVER_MEMORY_SETTING = "serverMemoryBytes";

  private static final double MILLISECOND = 1e3;
  private static final double SECOND = 1e6;
  private static final int MAX_GENERATOR_BUSY_PERCENT = 70;
  private static final int MAX_LOOP_LAG_MICROS = 250_000;

  private static final String ERASURE_SUMMARY =
      """
      erasure            <erasure/seconds> s, live write p99 <erasure/liveWriteMillisBefore/p99> ms before and <erasure/liveWriteMillisDuring/p99> ms during
      """;

  private final ObjectMapper mapper = new ObjectMapper();
  private final ObjectNode root = mapper.createObjectNode();
  private final Tally tally;
  private final String profileTables;

  /** The resources that were used from time 0 to the last catch-up, and to the end of the load. */
  public record Usage(UsageSample storm, UsageSample run, List<ServerTimeline> servers) {}

  public Report(
      Workload workload,
      Map<String, Object> settings,
      Tally tally,
      Usage usage,
      Map<String, Double> phaseSeconds) {
    this.tally = tally;
    root.put("workload", workload.name())
        .put("seed", workload.seed())
        .put("scale", workload.scale())
        .set("settings", mapper.valueToTree(settings));
    root.put("violations", getViolationCount());
    root.set("violationsByKind", mapper.valueToTree(tally.getViolationCounts()));
    root.set("violationExamples", mapper.valueToTree(tally.getViolationExamples()));
    addWarnings(usage);
    addHeadlines(usage.storm);
    addDistributions();
    addTimeline("liveWriteTimelineMillis", Metrics.LIVE_WRITE);
    addTimeline("livePollTimelineMillis", Metrics.LIVE_POLL);
    addTimeline("liveListingTimelineMillis", Metrics.LIVE_LISTING);
    if (workload.awaitErasure()) {
      addErasure();
    }
    addCounts();
    addUsage(usage);
    profileTables = usage.servers.isEmpty() ? "" : addProfile(workload, usage);
    ObjectNode phases = root.putObject("phaseSeconds");
    phaseSeconds.forEach((phase, seconds) -> phases.put(phase, roundFigure(seconds)));
  }

  public long getViolationCount() {
    return tally.getViolationCounts().values().stream().mapToLong(Long::longValue).sum();
  }

  public String formatJson() {
    return root.toPrettyString() + "\n";
  }

  /** Returns the main figures for a terminal. */
  public String formatSummary() {
    StringBuilder text =
        new StringBuilder(
            Pattern.compile("<([\\w/]+)>")
                .matcher(
                    """
        <workload> at scale <scale>: <violations> violations in <checked/changes> changes, <checked/states> states and <checked/pages> pages
        catch-up (s)       p50 <catchUpSeconds/all/p50>, p99 <catchUpP99Seconds>, max <catchUpSeconds/all/max> for <catchUpSeconds/all/count> tablets
        p50 by step (s)    connect and list <catchUpStepSeconds/list/p50>, push <catchUpStepSeconds/push/p50>, pull <catchUpStepSeconds/pull/p50>
        p99 by step (s)    connect and list <catchUpStepSeconds/list/p99>, push <catchUpStepSeconds/push/p99>, pull <catchUpStepSeconds/pull/p99>
        p50 in storm (ms)  live write <stormLatencyMillis/live_write/p50>, poll <stormLatencyMillis/live_poll/p50>, reassign <stormLatencyMillis/reassign/p50>, revoke <stormLatencyMillis/revoke_membership/p50>, purge <stormLatencyMillis/purge/p50>
        p99 in storm (ms)  live write <liveWriteP99Millis>, poll <stormLatencyMillis/live_poll/p99>, reassign <reassignP99Millis>, revoke <revokeP99Millis>, purge <purgeP99Millis>
        to followers (ms)  change p99 <changePropagationP99Millis>, removal p99 <removalPropagationP99Millis>
        storm              <stormSeconds> s, <deliveredChanges> changes, <wireBytes> bytes, <queuedWrites> queued writes at <queuedWritesPerSecond>/s
        servers            <serverCpuSeconds> CPU s, <deliveredChangesPerServerCpuSecond> changes per CPU s
        generators         <generator/cpuSeconds> CPU s on <generator/cores> cores, <generator/busyPercent>% busy, event loop lag p99 <generator/bulkLoopLagMillis/p99> ms
        resyncs            <resyncsByReason>
        retries            <retriesByCause>
        """
                        + (root.has("erasure") ? ERASURE_SUMMARY : ""))
                .replaceAll(
                    match -> Matcher.quoteReplacement(formatValue(root.at("/" + match.group(1))))));
    text.append(profileTables)
        .append(GeneratorFigures.formatTable(GeneratorFigures.listFigures(tally)));
    root.path("warnings")
        .forEach(warning -> text.append("warning: ").append(warning.asText()).append('\n'));
    tally
        .getViolationExamples()
        .forEach(example -> text.append("violation: ").append(example).append('\n'));
    return text.toString();
  }

  private static String formatValue(JsonNode value) {
    return value.isContainerNode() ? value.toString() : value.isNull() ? "-" : value.asText();
  }

  private void addWarnings(Usage usage) {
    ArrayNode warnings = root.putArray("warnings");
    long busyPercent = tally.getHistogram(Metrics.GENERATOR_BUSY_PERCENT).getMaxValue();
    if (busyPercent > MAX_GENERATOR_BUSY_PERCENT) {
      warnings.add(
          "a generator used "
              + busyPercent
              + "% of its cores in the storm, so it may have limited the result");
    }
    long lagMicros = tally.getHistogram(Metrics.BULK_LOOP_LAG).getValueAtPercentile(99);
    if (lagMicros > MAX_LOOP_LAG_MICROS) {
      warnings.add(
          "a generator's event loops lagged by "
              + lagMicros / 1000
              + " ms at p99, which the catch-up times include");
    }
    long limitBytes = root.path("settings").path(SERVER_MEMORY_SETTING).asLong(Long.MAX_VALUE);
    usage.run.nodes().stream()
        .filter(node -> node.residentBytes() > limitBytes)
        .forEach(
            node ->
                warnings.add(
                    "a server had "
                        + node.residentBytes()
                        + " resident bytes, above its limit of "
                        + limitBytes));
  }

  private void addHeadlines(UsageSample storm) {
    root.put("catchUpP99Seconds", findPercentile(Metrics.CATCH_UP, 99, SECOND))
        .put(
            "liveWriteP99Millis",
            findPercentile(Metrics.STORM_LATENCY + Metrics.LIVE_WRITE, 99, MILLISECOND))
        .put(
            "reassignP99Millis",
            findPercentile(Metrics.STORM_LATENCY + Workload.AccessAction.REASSIGN, 99, MILLISECOND))
        .put(
            "revokeP99Millis",
            findPercentile(
                Metrics.STORM_LATENCY + Workload.AccessAction.REVOKE_MEMBERSHIP, 99, MILLISECOND))
        .put(
            "purgeP99Millis",
            findPercentile(Metrics.STORM_LATENCY + Workload.AccessAction.PURGE, 99, MILLISECOND))
        .put(
            "changePropagationP99Millis",
            findPercentile(Metrics.CHANGE_PROPAGATION, 99, MILLISECOND))
        .put(
            "removalPropagationP99Millis",
            findPercentile(Metrics.REMOVAL_PROPAGATION, 99, MILLISECOND));
    double cpuSeconds = storm.sumServerCpuSeconds();
    long wireBytes = tally.getCount(Metrics.DOWNLOAD_BYTES) + tally.getCount(Metrics.UPLOAD_BYTES);
    root.put("stormSeconds", roundFigure(storm.seconds()))
        .put("serverCpuSeconds", roundFigure(cpuSeconds))
        .put("deliveredChanges", tally.getCount(Metrics.STORM_CHANGES))
        .put("wireBytes", wireBytes)
        .put("wireBytesPerTablet", computeRate(wireBytes, tally.getCount(Metrics.CATCH_UPS)))
        .put(
            "catchUpsPerServerCpuSecond",
            computeRate(tally.getCount(Metrics.CATCH_UPS), cpuSeconds))
        .put(
            "deliveredChangesPerServerCpuSecond",
            computeRate(tally.getCount(Metrics.STORM_CHANGES), cpuSeconds))
        .put(
            "queuedWritesPerSecond",
            computeRate(
                tally.getCount(Metrics.QUEUED_WRITES),
                tally.getHistogram(Metrics.QUEUE_DRAIN).getMaxValue() / SECOND));
  }

  private void addDistributions() {
    ObjectNode catchUp = root.putObject("catchUpSeconds");
    addDistribution(catchUp, "all", Metrics.CATCH_UP, SECOND);
    for (TabletPlan.Category category :
        EnumSet.complementOf(EnumSet.of(TabletPlan.Category.LIVE))) {
      addDistribution(
          catchUp, category.name().toLowerCase(Locale.ROOT), Metrics.CATCH_UP + category, SECOND);
    }
    ObjectNode steps = root.putObject("catchUpStepSeconds");
    addDistribution(steps, "list", Metrics.LIST_STEP, SECOND);
    if (tally.getCount(Metrics.CURRENT_PRIORITY_PATIENTS) > 0) {
      addDistribution(steps, "priority", Metrics.PRIORITY_STEP, SECOND);
      ObjectNode priority =
          root.putObject("priorityPatients")
              .put("current", tally.getCount(Metrics.CURRENT_PRIORITY_PATIENTS))
              .put("states", tally.getCount(Metrics.PRIORITY_STATES));
      addDistribution(priority, "seconds", Metrics.PRIORITY_CATCH_UP, SECOND);
    }
    addDistribution(steps, "push", Metrics.PUSH_STEP, SECOND);
    addDistribution(steps, "pull", Metrics.PULL_STEP, SECOND);
    addLatencies("stormLatencyMillis", Metrics.STORM_LATENCY);
    addLatencies("afterStormLatencyMillis", Metrics.AFTER_STORM_LATENCY);
    addLatencies("runLatencyMillis", Metrics.RUN_LATENCY);
    ObjectNode propagation = root.putObject("propagationMillis");
    addDistribution(propagation, "change", Metrics.CHANGE_PROPAGATION, MILLISECOND);
    addDistribution(propagation, "removal", Metrics.REMOVAL_PROPAGATION, MILLISECOND);
  }

  private void addLatencies(String key, String metricPrefix) {
    ObjectNode latencies = root.putObject(key);
    Stream.concat(
            Stream.of(Metrics.LIVE_WRITE, Metrics.LIVE_POLL),
            Arrays.stream(Workload.AccessAction.values()).map(Enum::name))
        .forEach(
            operation ->
                addDistribution(
                    latencies,
                    operation.toLowerCase(Locale.ROOT),
                    metricPrefix + operation,
                    MILLISECOND));
  }

  private void addTimeline(String key, String operation) {
    ObjectNode timeline = root.putObject(key);
    String prefix = Metrics.TIMELINE + operation + ".";
    tally.listHistograms(prefix).stream()
        .sorted(Comparator.comparingLong(Long::parseLong))
        .forEach(second -> addDistribution(timeline, second, prefix + second, MILLISECOND));
  }

  private void addErasure() {
    ObjectNode erasure =
        root.putObject("erasure").put("seconds", findPercentile(Metrics.ERASURE, 100, SECOND));
    addDistribution(
        erasure, "liveWriteMillisBefore", Metrics.LIVE_WRITE_BEFORE_ERASURE, MILLISECOND);
    addDistribution(
        erasure, "liveWriteMillisDuring", Metrics.LIVE_WRITE_DURING_ERASURE, MILLISECOND);
  }

  private void addCounts() {
    for (String counter :
        List.of(
            Metrics.IMPORTED_RECORDS,
            Metrics.BACKLOG_WRITES,
            Metrics.QUEUED_WRITES,
            Metrics.LIVE_WRITES,
            Metrics.DUPLICATE_PUSHES,
            Metrics.DOWNLOAD_BYTES,
            Metrics.UPLOAD_BYTES)) {
      root.put(counter, tally.getCount(counter));
    }
    root.set("resyncsByReason", mapper.valueToTree(tally.getCounts(Metrics.RESYNCS)));
    root.set("resyncRecordsByReason", mapper.valueToTree(tally.getCounts(Metrics.RESYNC_RECORDS)));
    root.set("writesByResult", mapper.valueToTree(tally.getCounts(Metrics.WRITE_RESULTS)));
    root.set("retriesByCause", mapper.valueToTree(tally.getCounts(Metrics.RETRIES)));
    root.putObject("checked")
        .put("changes", tally.getCount(Metrics.CHECKED_CHANGES))
        .put("states", tally.getCount(Metrics.CHECKED_STATES))
        .put("statesWithoutDigest", tally.getCount(Metrics.INEXACT_STATES))
        .put("pages", tally.getCount(Metrics.CHECKED_PAGES))
        .put("distinctFrames", tally.getCount(Metrics.DISTINCT_FRAMES));
  }

  private void addUsage(Usage usage) {
    ArrayNode servers = root.putArray("servers");
    for (int node = 0; node < usage.run.nodes().size(); node++) {
      NodeUsage run = usage.run.nodes().get(node);
      servers
          .addObject()
          .put("stormCpuSeconds", roundFigure(usage.storm.nodes().get(node).cpuSeconds()))
          .put("runCpuSeconds", roundFigure(run.cpuSeconds()))
          .put("peakResidentBytes", run.residentBytes())
          .put("peakDiskBytes", run.diskBytes());
    }
    ObjectNode generator =
        root.putObject("generator")
            .put("cores", tally.getCount(Metrics.GENERATOR_CORES))
            .put("cpuSeconds", tally.getCount(Metrics.GENERATOR_CPU_MILLIS) / 1e3)
            .put("busyPercent", tally.getHistogram(Metrics.GENERATOR_BUSY_PERCENT).getMaxValue());
    addDistribution(generator, "schedulerLagMillis", Metrics.SCHEDULER_LAG, MILLISECOND);
    addDistribution(generator, "bulkLoopLagMillis", Metrics.BULK_LOOP_LAG, MILLISECOND);
    addDistribution(generator, "liveLoopLagMillis", Metrics.LIVE_LOOP_LAG, MILLISECOND);
    generator.set("processes", mapper.valueToTree(GeneratorFigures.listFigures(tally)));
  }

  /** Returns the profile's tables. Without storm tablets, the whole storm stands for the p99. */
  private String addProfile(Workload workload, Usage usage) {
    double stormSeconds = usage.storm.seconds();
    StormProfile profile =
        StormProfile.create(
            usage.servers,
            workload.warmupSeconds(),
            root.path("catchUpP99Seconds").asDouble(stormSeconds),
            stormSeconds);
    root.put("serverCpuSecondsUntilP99", profile.getCpuSecondsUntilP99())
        .set("profile", mapper.valueToTree(profile));
    return profile.formatTables();
  }

  private void addDistribution(ObjectNode parent, String key, String histogram, double unitMicros) {
    parent
        .putObject(key)
        .put("count", tally.getHistogram(histogram).getTotalCount())
        .put("p50", findPercentile(histogram, 50, unitMicros))
        .put("p99", findPercentile(histogram, 99, unitMicros))
        .put("max", findPercentile(histogram, 100, unitMicros));
  }

  private @Nullable Double findPercentile(String name, double percentile, double unitMicros) {
    Histogram histogram = tally.getHistogram(name);
    return histogram.getTotalCount() == 0
        ? null
        : roundFigure(histogram.getValueAtPercentile(percentile) / unitMicros);
  }

  private static @Nullable Long computeRate(long count, double divisor) {
    return divisor > 0 ? Math.round(count / divisor) : null;
  }

  static double roundFigure(double value) {
    return Math.round(value * 1000) / 1e3;
  }
}

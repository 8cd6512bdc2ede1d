package io.epochsync.bench.run;

import static java.util.Objects.requireNonNull;

import com.sun.management.UnixOperatingSystemMXBean;
import io.epochsync.bench.check.CheckContext;
import io.epochsync.bench.check.HistoryChecker;
import io.epochsync.bench.evidence.Evidence;
import io.epochsync.bench.evidence.EvidenceRecorder;
import io.epochsync.bench.evidence.FrameCatalog;
import io.epochsync.bench.load.BacklogLoader;
import io.epochsync.bench.load.CursorFile;
import io.epochsync.bench.load.LoadContext;
import io.epochsync.bench.load.MeasuredLoad;
import io.epochsync.bench.load.Populator;
import io.epochsync.bench.load.TokenIssuer;
import io.epochsync.bench.load.ViolationException;
import io.epochsync.bench.net.Connector;
import io.epochsync.bench.net.GeneratorMesh;
import io.epochsync.bench.net.RunClock;
import io.epochsync.bench.plan.Fleet;
import io.epochsync.bench.plan.Plan;
import io.epochsync.bench.plan.Shard;
import io.epochsync.bench.report.CoreTimes;
import io.epochsync.bench.report.GeneratorFigures;
import io.epochsync.bench.report.Metrics;
import io.epochsync.bench.report.Report;
import io.epochsync.bench.report.Tally;
import io.epochsync.bench.report.UsageSample;
import io.epochsync.bench.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One generator process's run of a workload, from an empty cluster to the checked report. The
 * phases run on their own thread, while the caller's thread prints progress and monitors the nodes.
 */
public final class BenchmarkRun {
  private static final long SAMPLES_PER_STATUS = 2;
  private static final long START_DELAY_MICROS = 500_000;

  private final Plan plan;
  private final Workload workload;
  private final TargetCluster cluster;
  private final GeneratorMesh mesh;
  private final Progress progress;
  private final RunClock clock = new RunClock();
  private final Tally tally = new Tally();
  private final UsageMonitor usage;
  private final FrameCatalog catalog;
  private final EvidenceRecorder recorder;
  private final LoadContext context;
  private final @Nullable CursorFile cursorFile;

  private BenchmarkRun(
      Workload workload,
      TargetCluster cluster,
      TokenIssuer tokens,
      GeneratorMesh mesh,
      @Nullable Path cursorPath,
      PrintWriter progressOutput)
      throws IOException {
    this.workload = workload;
    this.cluster = cluster;
    this.mesh = mesh;
    progress = new Progress(progressOutput);
    plan = new Plan(workload, mesh.getShard());
    requireFileDescriptors(plan, cluster.getUrls().size());
    cursorFile = cursorPath == null ? null : new CursorFile(cursorPath, plan);
    usage = new UsageMonitor(cluster);
    catalog =
        new FrameCatalog(plan.getFleet().getTeamCount(), Runtime.getRuntime().maxMemory() / 5);
    recorder = new EvidenceRecorder(plan, catalog);
    context = new LoadContext(plan, clock, tally, recorder, cluster.getUrls(), tokens);
  }

  /**
   * Runs this process's share of {@code workload}. The report covers all processes, but only that
   * of process 0 has the servers' usage.
   *
   * @param cursorPath if this file exists, loading is skipped; otherwise the run ends after
   *     loading, writes the file and returns no report
   * @throws IOException if loading fails, or a node or another generator process exits
   */
  public static Optional<Report> runWorkload(
      Workload workload,
      TargetCluster cluster,
      TokenIssuer tokens,
      GeneratorMesh mesh,
      @Nullable Path cursorPath,
      PrintWriter progressOutput)
      throws IOException, InterruptedException {
    BenchmarkRun run =
        new BenchmarkRun(workload, cluster, tokens, mesh, cursorPath, progressOutput);
    int coreCount = cluster.getGeneratorCoreCount();
    try (Connector bulk =
            new Connector("bench-bulk", coreCount, cluster.getAuthorityFile(), run.clock);
        Connector live =
            new Connector(
                "bench-live", Math.ceilDiv(coreCount, 4), cluster.getAuthorityFile(), run.clock);
        FrameCatalog _ = run.catalog) {
      FutureTask<Optional<Report>> phases = new FutureTask<>(() -> run.runPhases(bulk, live));
      Thread.ofPlatform().daemon().name("bench-phases").start(phases);
      try {
        return run.monitorPhases(phases);
      } catch (ExecutionException | CompletionException error) {
        throw unwrapFailure(error);
      } finally {
        phases.cancel(true);
      }
    }
  }

  private static IOException unwrapFailure(Throwable failure) {
    return switch (failure) {
      case ExecutionException _, CompletionException _, UncheckedIOException _ ->
          unwrapFailure(requireNonNull(failure.getCause()));
      case IOException error -> error;
      case ViolationException violation ->
          new IOException("loading failed: " + violation.getMessage(), violation);
      case RuntimeException error -> throw error;
      default -> throw new IllegalStateException(failure);
    };
  }

  private static void requireFileDescriptors(Plan plan, int nodeCount) {
    Fleet fleet = plan.getFleet();
    IntStream followers =
        plan.getWorkload().livePollSeconds() == 0
            ? fleet.streamTablets(Fleet.Role.LIVE)
            : IntStream.empty();
    long connectionCount =
        MeasuredLoad.countSharedConnections(nodeCount)
            + IntStream.concat(fleet.streamTablets(Fleet.Role.STORM), followers)
                .filter(tablet -> plan.getShard().ownsKey(fleet.getHomeTeam(tablet)))
                .mapToLong(tablet -> fleet.getTabletTeams(tablet).length)
                .sum();
    if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        && connectionCount * 1.05 > system.getMaxFileDescriptorCount()) {
      throw new IllegalArgumentException(
          "this process needs "
              + connectionCount
              + " connections and a margin of 5%, but may open "
              + system.getMaxFileDescriptorCount()
              + " files; raise that limit, lower the scale or use more generator processes");
    }
  }

  private <T> T monitorPhases(Future<T> phases) throws InterruptedException, ExecutionException {
    UsageSample previous = takeSample();
    while (true) {
      try {
        return phases.get(
            SAMPLES_PER_STATUS * ServerSampler.computeIntervalSeconds(cluster.getUrls().size()),
            TimeUnit.SECONDS);
      } catch (TimeoutException _) {
        UsageSample sample = takeSample();
        UsageSample interval = sample.subtract(previous);
        String retryCause = context.takeRetryCause();
        progress.printStatus(
            String.format(
                    Locale.ROOT,
                    "; busy cores: generator %.1f",
                    interval.generatorCpuSeconds() / interval.seconds())
                + (interval.nodes().isEmpty()
                    ? ""
                    : String.format(
                        Locale.ROOT,
                        ", servers %.1f",
                        interval.sumServerCpuSeconds() / interval.seconds()))
                + (retryCause == null ? "" : "; retried " + retryCause));
        previous = sample;
      }
    }
  }

  private UsageSample takeSample() {
    return new UsageSample(
        progress.getElapsedSeconds(),
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3,
        CoreTimes.readCurrent(),
        mesh.getShard().index() == 0 ? usage.readTotals() : List.of());
  }

  private Optional<Report> runPhases(Connector bulk, Connector live)
      throws IOException, InterruptedException, ExecutionException {
    if (cursorFile == null || !cursorFile.isRestored()) {
      awaitNodeWarmUp();
    }
    MeasuredLoad load = loadCluster(bulk, live);
    if (cursorFile != null && !cursorFile.isRestored()) {
      cursorFile.writeCursors();
      progress.printLine("the cluster is loaded and the cursors are saved");
      return Optional.empty();
    }
    if (cursorFile != null) {
      awaitNodeWarmUp();
    }
    return Optional.of(measureAndCheck(load));
  }

  private void awaitNodeWarmUp() throws IOException, InterruptedException {
    progress.startPhase("nodeWarmUp", () -> "the nodes compile their code");
    if (mesh.getShard().index() == 0) {
      WarmUpWait.awaitNodes(cluster);
    }
    mesh.awaitBarrier();
  }

  private MeasuredLoad loadCluster(Connector bulk, Connector live) {
    progress.startPhase(
        "populate",
        () ->
            describeCount(
                Metrics.IMPORTED_RECORDS, workload.scaleCount(workload.recordCount()), "records"));
    if (cursorFile == null || !cursorFile.isRestored()) {
      Populator.populateCluster(context, bulk, mesh);
    }
    progress.startPhase(
        "backlog",
        () ->
            describeCount(
                Metrics.BACKLOG_WRITES,
                plan.countBacklogWrites(plan.getTimeline().sliceCount()),
                "writes"));
    return BacklogLoader.loadBacklog(context, bulk, live, mesh, cursorFile);
  }

  private Report measureAndCheck(MeasuredLoad load)
      throws IOException, InterruptedException, ExecutionException {
    load.openConnections();
    // Collects the garbage of loading now, so that it causes no pause in a measured phase.
    System.gc();
    cluster.pinProcesses();
    GeneratorMesh.ClockOffset initialOffset = mesh.measureClockOffset(clock);
    clock.addOffset(initialOffset.offsetMicros());
    long stormStartMicros =
        mesh.findMaximum(clock.getMicros())
            + START_DELAY_MICROS
            + RunClock.toMicros(workload.warmupSeconds());
    FaultSchedule faults = new FaultSchedule(cluster, clock, progress);
    Report.Usage measuredUsage;
    long loadEndMicros;
    try (ServerSampler sampler =
        new ServerSampler(
            mesh.getShard().index() == 0 ? cluster.getUrls() : List.of(),
            cluster.getAuthorityFile(),
            clock,
            stormStartMicros)) {
      workload.faults().forEach(fault -> faults.scheduleFault(fault, stormStartMicros));
      measuredUsage = measureLoad(load, stormStartMicros, sampler);
      loadEndMicros = clock.getMicros();
    } finally {
      load.stopLoad();
      faults.endFaults();
    }
    progress.startPhase("verify", () -> "every tablet pulls once more");
    load.awaitAnswers();
    GeneratorMesh.ClockOffset drift = mesh.measureClockOffset(clock);
    long toleranceMicros =
        2
            * mesh.findMaximum(
                Math.max(
                    initialOffset.errorMicros(),
                    Math.abs(drift.offsetMicros()) + drift.errorMicros()));
    GeneratorFigures.recordFigures(tally, mesh.getShard().index(), measuredUsage.storm());
    load.synchronizeTablets();
    checkEvidence(new CheckContext(plan, tally, toleranceMicros, stormStartMicros, loadEndMicros));
    return new Report(
        workload,
        describeSettings(toleranceMicros),
        tally,
        measuredUsage,
        progress.getPhaseSeconds());
  }

  private Report.Usage measureLoad(MeasuredLoad load, long stormStartMicros, ServerSampler sampler)
      throws InterruptedException {
    Supplier<String> liveStatus =
        () ->
            String.format(
                Locale.ROOT,
                "time %+.0f s, %,d live writes",
                (clock.getMicros() - stormStartMicros) / 1e6,
                tally.getCount(Metrics.LIVE_WRITES));
    progress.printLine(
        String.format(Locale.ROOT, "the storm starts at Unix time %.3f", stormStartMicros / 1e6));
    progress.startPhase("warmUp", liveStatus);
    load.startLoad(stormStartMicros);
    clock.sleepUntil(stormStartMicros);
    catalog.setDeferring(true);
    UsageSample start = takeSample();
    progress.startPhase(
        "storm",
        () ->
            String.format(
                Locale.ROOT,
                "%s, %,d queued writes, %s",
                liveStatus.get(),
                tally.getCount(Metrics.QUEUED_WRITES),
                describeCount(
                    Metrics.CATCH_UPS,
                    plan.getFleet().streamTablets(Fleet.Role.STORM).count(),
                    "tablets current")));
    load.awaitStorm(mesh);
    UsageSample storm = takeSample().subtract(start);
    catalog.setDeferring(false);
    tally.addCount(Metrics.GENERATOR_CPU_MILLIS, Math.round(storm.generatorCpuSeconds() * 1000));
    tally.addCount(Metrics.GENERATOR_CORES, cluster.getGeneratorCoreCount());
    tally.recordValue(
        Metrics.GENERATOR_BUSY_PERCENT,
        Math.round(
            100
                * storm.generatorCpuSeconds()
                / Math.max(1, storm.seconds())
                / cluster.getGeneratorCoreCount()));
    progress.startPhase("afterStorm", liveStatus);
    if (workload.awaitErasure()) {
      load.awaitErasure(mesh);
    }
    clock.sleepUntil(stormStartMicros + RunClock.toMicros(workload.durationSeconds()));
    return new Report.Usage(storm, takeSample().subtract(start), sampler.getTimelines());
  }

  /** Sends each team's evidence to the process that checks it, and then merges all tallies. */
  private void checkEvidence(CheckContext check) {
    progress.startPhase(
        "check",
        () ->
            String.format(
                Locale.ROOT,
                "%,d delivered changes checked",
                tally.getCount(Metrics.CHECKED_CHANGES)));
    catalog.close();
    List<Evidence> parts = new ArrayList<>(List.of(recorder.selectEvidence(mesh.getShard())));
    mesh.exchangeMessages(
            index -> recorder.selectEvidence(new Shard(index, mesh.getShard().count())).encode())
        .forEach(message -> parts.add(Evidence.decode(message)));
    HistoryChecker.checkEvidence(check, Evidence.merge(parts));
    byte[] encodedTally = tally.encode();
    mesh.exchangeMessages(_ -> encodedTally).forEach(tally::mergeEncoded);
  }

  private Map<String, Object> describeSettings(long toleranceMicros) {
    Map<String, Object> settings = new TreeMap<>(cluster.describeSettings());
    settings.put("nodes", cluster.getUrls().size());
    settings.put("tls", cluster.getUrls().stream().allMatch(url -> url.startsWith("https:")));
    settings.put("generatorProcesses", mesh.getShard().count());
    settings.put("clockToleranceMillis", toleranceMicros / 1e3);
    return settings;
  }

  private String describeCount(String counter, long total, String unit) {
    int processCount = mesh.getShard().count();
    return String.format(
        Locale.ROOT,
        "%,d of %s%,d %s",
        tally.getCount(counter),
        processCount > 1 ? "about " : "",
        total / processCount,
        unit);
  }
}

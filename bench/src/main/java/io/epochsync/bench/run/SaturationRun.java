package io.epochsync.bench.run;

import io.epochsync.bench.check.CheckContext;
import io.epochsync.bench.check.HistoryChecker;
import io.epochsync.bench.evidence.Evidence;
import io.epochsync.bench.evidence.EvidenceRecorder;
import io.epochsync.bench.evidence.FrameCatalog;
import io.epochsync.bench.load.LoadContext;
import io.epochsync.bench.load.Populator;
import io.epochsync.bench.load.SaturationLoad;
import io.epochsync.bench.load.TokenIssuer;
import io.epochsync.bench.net.Connector;
import io.epochsync.bench.net.GeneratorMesh;
import io.epochsync.bench.net.RunClock;
import io.epochsync.bench.plan.Plan;
import io.epochsync.bench.plan.Shard;
import io.epochsync.bench.report.Metrics;
import io.epochsync.bench.report.NodeUsage;
import io.epochsync.bench.report.Tally;
import io.epochsync.bench.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Measures the servers' CPU time for each kind of request, which is epochsync's side of the
 * comparison in docs/reference/performance.md. Every answer is checked. Runs on the caller's
 * thread.
 */
public final class SaturationRun {
  private static final int ROUND_COUNT = 8;
  private static final int WARM_UP_ROUND_COUNT = 4;

  /** The warm-up rounds alone have too few pulls for the JVM to compile their code. */
  private static final int WARM_UP_CATCH_UP_COUNT = 30;

  private static final int SINGLE_WRITES_PER_TEAM = 4_000;
  private static final int QUEUED_WRITES_PER_TEAM = 8_000;
  private static final int QUEUED_PUSH_SIZE = 100;

  /** Longer than the interval at which a server looks for blocks to filter in the background. */
  private static final double IDLE_INTERVAL_SECONDS = 1.1;

  private static final double IDLE_CORES_PER_NODE = 0.1;
  private static final int MAX_IDLE_INTERVAL_COUNT = 30;

  private final TargetCluster cluster;
  private final SaturationLoad load;
  private final RunClock clock;
  private final Progress progress;
  private final CheckContext check;
  private final EvidenceRecorder history;
  private final Figure waveChanges = new Figure("wave_changes");
  private final Figure warmBytes = new Figure("warm_bytes");
  private final Figure singleWrites = new Figure("single_writes");
  private final Figure queuedWrites = new Figure("queued_writes");

  private record CatchUp(long changeCount, long byteCount, double endCpuSeconds) {}

  /** The sums of the rounds after the warm-up. */
  private static final class Figure {
    final String name;
    long count;
    double cpuSeconds;

    Figure(String name) {
      this.name = name;
    }

    String formatRow() {
      return String.format(Locale.ROOT, "%s\t%d\t%.2f", name, count, cpuSeconds);
    }
  }

  private SaturationRun(
      TargetCluster cluster,
      SaturationLoad load,
      RunClock clock,
      Progress progress,
      CheckContext check,
      EvidenceRecorder history) {
    this.check = check;
    this.history = history;
    this.cluster = cluster;
    this.load = load;
    this.clock = clock;
    this.progress = progress;
  }

  /**
   * Writes the peers' data and {@code figures.tsv}, whose columns are a name, a count and CPU
   * seconds, to {@code outputDirectory}. Returns the number of violations.
   */
  public static long runWorkload(
      Workload workload,
      TargetCluster cluster,
      TokenIssuer tokens,
      Path outputDirectory,
      PrintWriter progressOutput)
      throws IOException, InterruptedException {
    Progress progress = new Progress(progressOutput);
    Plan plan = new Plan(workload, Shard.WHOLE);
    RunClock clock = new RunClock();
    Tally tally = new Tally();
    try (Connector connector =
            new Connector(
                "bench-bulk", cluster.getGeneratorCoreCount(), cluster.getAuthorityFile(), clock);
        FrameCatalog catalog = createCatalog(plan)) {
      EvidenceRecorder recorder = new EvidenceRecorder(plan, catalog);
      LoadContext context =
          new LoadContext(plan, clock, tally, recorder, cluster.getUrls(), tokens);
      progress.printLine("waiting for the nodes' warm-up");
      WarmUpWait.awaitNodes(cluster);
      progress.printLine("loading the records and the backlog");
      Populator.populateCluster(context, connector, GeneratorMesh.createSingle());
      try (SaturationLoad load = new SaturationLoad(context, connector)) {
        cluster.pinProcesses();
        CheckContext check = new CheckContext(plan, tally, 0, clock.getMicros(), Long.MAX_VALUE);
        SaturationRun run = new SaturationRun(cluster, load, clock, progress, check, recorder);
        run.measurePulls();
        PeerDataExport.writeResponses(load.fetchResponseBodies(), outputDirectory);
        run.measurePushes(plan.getFleet().getTeamCount());
        progress.printLine("checking the writes with one more catch-up");
        run.runCatchUp(false);
        run.writeFigures(outputDirectory.resolve("figures.tsv"));
      }
    }
    PeerDataExport.writeTables(workload, outputDirectory);
    long violationCount =
        tally.getViolationCounts().values().stream().mapToLong(Long::longValue).sum();
    progress.printLine(
        violationCount
            + " violations in "
            + tally.getCount(Metrics.CHECKED_CHANGES)
            + " changes; retries "
            + tally.getCounts(Metrics.RETRIES));
    tally.getViolationExamples().forEach(progress::printLine);
    return violationCount;
  }

  private void measurePulls() throws IOException {
    waitUntilIdle();
    for (int round = 0; round < ROUND_COUNT; round++) {
      double startCpuSeconds = readCpuSeconds();
      load.sendWave(round, ROUND_COUNT);
      CatchUp afterWave = runCatchUp(true);
      recordRound(
          waveChanges, round, afterWave.changeCount, afterWave.endCpuSeconds - startCpuSeconds);

      startCpuSeconds = readCpuSeconds();
      CatchUp warm = runCatchUp(false);
      recordRound(warmBytes, round, warm.byteCount, warm.endCpuSeconds - startCpuSeconds);
      if (round == 0) {
        for (int count = 0; count < WARM_UP_CATCH_UP_COUNT; count++) {
          runCatchUp(false);
        }
      }
    }
  }

  private void measurePushes(int teamCount) throws IOException {
    measurePushRounds(singleWrites, teamCount * SINGLE_WRITES_PER_TEAM, 1);
    measurePushRounds(queuedWrites, teamCount * QUEUED_WRITES_PER_TEAM, QUEUED_PUSH_SIZE);
  }

  private void measurePushRounds(Figure figure, int writeCount, int pushSize) throws IOException {
    for (int round = 0; round < ROUND_COUNT; round++) {
      LongSupplier sender = load.preparePushes(writeCount, pushSize);
      double startCpuSeconds = readCpuSeconds();
      long startMicros = clock.getMicros();
      long appliedCount = sender.getAsLong();
      progress.printLine(
          figure.name
              + ": "
              + appliedCount * 1_000_000 / (clock.getMicros() - startMicros)
              + " per second");
      waitUntilIdle();
      recordRound(figure, round, appliedCount, readCpuSeconds() - startCpuSeconds);
    }
  }

  private void recordRound(Figure figure, int round, long count, double cpuSeconds) {
    boolean isWarmUp = round < WARM_UP_ROUND_COUNT;
    progress.printLine(
        String.format(
            Locale.ROOT,
            "%s, round %d%s: %.2f server CPU s",
            figure.name,
            round + 1,
            isWarmUp ? " (warm-up)" : "",
            cpuSeconds));
    if (!isWarmUp) {
      figure.count += count;
      figure.cpuSeconds += cpuSeconds;
    }
  }

  /** Lets every storm tablet catch up, reads the servers' CPU time, and then checks the answers. */
  private CatchUp runCatchUp(boolean waitsUntilIdle) throws IOException {
    FrameCatalog catalog = createCatalog(check.plan());
    EvidenceRecorder pulls = new EvidenceRecorder(check.plan(), catalog);
    long startBytes = load.getDownloadBytes();
    double endCpuSeconds;
    try (catalog) {
      catalog.setDeferring(true);
      load.catchUpTablets(pulls);
      if (waitsUntilIdle) {
        waitUntilIdle();
      }
      endCpuSeconds = readCpuSeconds();
    }
    Evidence recorded = history.selectEvidence(Shard.WHOLE);
    Evidence outcomes =
        new Evidence(recorded.accessOutcomes(), List.of(), recorded.writes(), List.of());
    long previousCount = check.tally().getCount(Metrics.CHECKED_CHANGES);
    HistoryChecker.checkEvidence(
        check, Evidence.merge(List.of(outcomes, pulls.selectEvidence(Shard.WHOLE))));
    return new CatchUp(
        check.tally().getCount(Metrics.CHECKED_CHANGES) - previousCount,
        load.getDownloadBytes() - startBytes,
        endCpuSeconds);
  }

  private static FrameCatalog createCatalog(Plan plan) {
    return new FrameCatalog(plan.getFleet().getTeamCount(), Runtime.getRuntime().maxMemory() / 5);
  }

  private void writeFigures(Path file) throws IOException {
    Files.write(
        file,
        Stream.of(waveChanges, warmBytes, singleWrites, queuedWrites)
            .map(Figure::formatRow)
            .toList());
  }

  /** Waits for background filtering, checkpoints and compactions, so that their CPU time counts. */
  private void waitUntilIdle() throws IOException {
    double idleCpuSeconds = IDLE_INTERVAL_SECONDS * IDLE_CORES_PER_NODE * cluster.getUrls().size();
    for (int interval = 0; interval < MAX_IDLE_INTERVAL_COUNT; interval++) {
      double startCpuSeconds = readCpuSeconds();
      clock.sleepMicros(RunClock.toMicros(IDLE_INTERVAL_SECONDS));
      if (readCpuSeconds() - startCpuSeconds < idleCpuSeconds) {
        return;
      }
    }
    progress.printLine(
        "warning: the servers are still busy; the next round counts the remaining work");
  }

  private double readCpuSeconds() throws IOException {
    double cpuSeconds = 0;
    for (int node = 0; node < cluster.getUrls().size(); node++) {
      NodeUsage usage = cluster.readUsage(node);
      if (usage == null) {
        throw new IOException("cannot read the CPU time of node " + node);
      }
      cpuSeconds += usage.cpuSeconds();
    }
    return cpuSeconds;
  }
}

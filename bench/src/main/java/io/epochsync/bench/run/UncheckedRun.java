package io.epochsync.bench.run;

import io.epochsync.bench.evidence.EvidenceRecorder;
import io.epochsync.bench.evidence.FrameCatalog;
import io.epochsync.bench.load.BacklogLoader;
import io.epochsync.bench.load.LoadContext;
import io.epochsync.bench.load.MeasuredLoad;
import io.epochsync.bench.load.Populator;
import io.epochsync.bench.load.TokenIssuer;
import io.epochsync.bench.net.Connector;
import io.epochsync.bench.net.GeneratorMesh;
import io.epochsync.bench.net.RunClock;
import io.epochsync.bench.plan.Plan;
import io.epochsync.bench.report.Tally;
import io.epochsync.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends a workload's requests to an empty cluster, without a final pull, a check or a report. The
 * live load ends after {@code duration_seconds}, so a slow machine gets no more work than a fast
 * one.
 */
public final class UncheckedRun {
  private UncheckedRun() {}

  /** Returns the counts of the requests, once all are answered. */
  public static Tally runWorkload(
      Workload workload, List<String> urls, @Nullable Path authorityFile, TokenIssuer tokens)
      throws IOException, InterruptedException {
    GeneratorMesh mesh = GeneratorMesh.createSingle();
    Plan plan = new Plan(workload, mesh.getShard());
    RunClock clock = new RunClock();
    Tally tally = new Tally();
    try (FrameCatalog catalog =
            new FrameCatalog(plan.getFleet().getTeamCount(), Runtime.getRuntime().maxMemory() / 5);
        Connector connector = new Connector("load", 1, authorityFile, clock)) {
      LoadContext context =
          new LoadContext(plan, clock, tally, new EvidenceRecorder(plan, catalog), urls, tokens);
      Populator.populateCluster(context, connector, mesh);
      MeasuredLoad load = BacklogLoader.loadBacklog(context, connector, connector, mesh, null);
      load.openConnections();
      long stormStartMicros = clock.getMicros() + RunClock.toMicros(workload.warmupSeconds());
      load.startLoad(stormStartMicros);
      clock.sleepUntil(stormStartMicros + RunClock.toMicros(workload.durationSeconds()));
      load.stopLoad();
      load.awaitAnswers();
    }
    return tally;
  }
}

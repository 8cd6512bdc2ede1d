package io.epochsync.bench.load;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.bench.net.ConnectionPool;
import io.epochsync.bench.net.Connector;
import io.epochsync.bench.net.GeneratorMesh;
import io.epochsync.bench.plan.AccessOperation;
import io.epochsync.bench.plan.Names;
import io.epochsync.bench.plan.Plan;
import io.epochsync.bench.plan.TabletPlan;
import io.epochsync.bench.report.Metrics;
import io.epochsync.bench.report.Violation;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Replays a shard's backlog, one slice at a time. Cursors are taken between two barriers, while no
 * process writes, so the model knows each tablet's content. The next slices are planned and encoded
 * while the current one is sent.
 */
public final class BacklogLoader {
  private static final int CONNECTION_COUNT = 384;
  private static final int ROUTE_REFRESH_SLICES = 32;

  /**
   * The largest difference between a generator's and a server's clock that truncation tolerates.
   */
  private static final int CLOCK_MARGIN_MICROS = 500_000;

  private final LoadContext context;
  private final ConnectionPool pool;
  private final GeneratorMesh mesh;
  private final @Nullable CursorFile cursorFile;
  private final Administrator administrator;
  private final Queue<Tablet> tablets = new ConcurrentLinkedQueue<>();
  private @Nullable Instant horizonTime;

  private record EncodedSlice(Plan.Slice slice, List<List<Push>> batches) {}

  private BacklogLoader(
      LoadContext context,
      ConnectionPool pool,
      GeneratorMesh mesh,
      @Nullable CursorFile cursorFile) {
    this.context = context;
    this.pool = pool;
    this.mesh = mesh;
    this.cursorFile = cursorFile;
    administrator = new Administrator(context, pool);
  }

  /**
   * Loads the backlog, releases the expired history, and returns the measured load, not yet
   * started. With a restored {@code cursorFile}, nothing is sent.
   */
  public static MeasuredLoad loadBacklog(
      LoadContext context,
      Connector bulkConnector,
      Connector liveConnector,
      GeneratorMesh mesh,
      @Nullable CursorFile cursorFile) {
    return new MeasuredLoad(
        context,
        loadTablets(context, bulkConnector, mesh, cursorFile),
        bulkConnector,
        liveConnector);
  }

  /** Loads the backlog and returns the tablets that took their cursors during it. */
  static List<Tablet> loadTablets(
      LoadContext context,
      Connector connector,
      GeneratorMesh mesh,
      @Nullable CursorFile cursorFile) {
    try (ConnectionPool pool = context.createSharedPool(connector, CONNECTION_COUNT)) {
      BacklogLoader loader = new BacklogLoader(context, pool, mesh, cursorFile);
      if (cursorFile != null && cursorFile.isRestored()) {
        cursorFile.getTablets().forEach(loader::addTablet);
      } else {
        loader.loadSlices();
      }
      if (loader.horizonTime != null) {
        loader.administrator.truncateHistory(loader.horizonTime);
      }
      mesh.awaitBarrier();
      return List.copyOf(loader.tablets);
    }
  }

  private void addTablet(TabletPlan plan) {
    tablets.add(new Tablet(context, plan, team -> getCursor(plan, team)));
  }

  private String getCursor(TabletPlan plan, int team) {
    Supplier<String> source = () -> TeamPull.fetchHeadCursor(context, pool, plan, team);
    return cursorFile == null ? source.get() : cursorFile.getCursor(plan.tablet(), team, source);
  }

  private void loadSlices() {
    Executor executor = task -> Thread.ofPlatform().daemon().name("bench-planner").start(task);
    int lastSlice = context.plan.getTimeline().sliceCount();
    CompletableFuture<?> previousPlan = completedFuture(true);
    Queue<CompletableFuture<EncodedSlice>> prepared = new ArrayDeque<>();
    for (int slice = 0; slice <= lastSlice; slice++) {
      CompletableFuture<Plan.Slice> planned =
          previousPlan.thenApplyAsync(_ -> context.plan.planNextSlice(), executor);
      prepared.add(planned.thenApplyAsync(this::encodeSlice, executor));
      previousPlan = planned;
      while (prepared.size() > (slice < lastSlice ? 2 : 0)) {
        sendSlice(prepared.remove().join());
      }
    }
  }

  private EncodedSlice encodeSlice(Plan.Slice slice) {
    return new EncodedSlice(
        slice,
        slice.batches().parallelStream()
            .map(writes -> Push.encodeWrites(context, writes))
            .toList());
  }

  private void sendSlice(EncodedSlice encoded) {
    Plan.Slice slice = encoded.slice;
    if (slice.index() % ROUTE_REFRESH_SLICES == 0) {
      context.refreshRoutes(pool, context.plan.getShard()::ownsKey);
    }
    if (slice.index() > 0
        && slice.index() == context.plan.getTimeline().horizonSlice()
        && mesh.getShard().index() == 0) {
      context.clock.sleepMicros(CLOCK_MARGIN_MICROS);
      horizonTime = Instant.ofEpochMilli(System.currentTimeMillis());
      context.clock.sleepMicros(CLOCK_MARGIN_MICROS);
    }
    if (cursorFile != null) {
      cursorFile.addTablets(slice.tablets());
    }
    Tasks.runAll(slice.tablets(), CONNECTION_COUNT, this::addTablet);
    mesh.awaitBarrier();
    List<Runnable> jobs = new ArrayList<>();
    AccessOperation.groupByTarget(slice.operations().stream())
        .forEach(operations -> jobs.add(() -> operations.forEach(administrator::sendOperation)));
    encoded.batches.forEach(pushes -> jobs.add(() -> pushes.forEach(this::sendPush)));
    Tasks.runAll(jobs, Runnable::run);
    mesh.awaitBarrier();
  }

  private void sendPush(Push push) {
    PushCall.sendPush(
        context,
        pool,
        push,
        (planned, outcome) -> {
          if (outcome.reason() != null || outcome.version() != planned.baseVersion() + 1) {
            throw new ViolationException(
                Violation.WRONG_RESULT,
                "a backlog write of "
                    + Names.formatUser(planned.author())
                    + " to "
                    + Names.formatPatient(planned.write().patient())
                    + " got "
                    + (outcome.reason() == null
                        ? "version " + outcome.version()
                        : outcome.reason().getWireName())
                    + ", expected version "
                    + (planned.baseVersion() + 1));
          }
        });
    context.tally.addCount(Metrics.BACKLOG_WRITES, push.writes().size());
  }
}

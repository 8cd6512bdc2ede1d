package io.epochsync.bench.load;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.bench.evidence.AccessOutcome;
import io.epochsync.bench.evidence.SyncClaim;
import io.epochsync.bench.net.ConnectionPool;
import io.epochsync.bench.net.Connector;
import io.epochsync.bench.net.GeneratorMesh;
import io.epochsync.bench.net.Link;
import io.epochsync.bench.net.RunClock;
import io.epochsync.bench.plan.AccessOperation;
import io.epochsync.bench.plan.Fleet;
import io.epochsync.bench.plan.Names;
import io.epochsync.bench.plan.Plan;
import io.epochsync.bench.plan.Seeds;
import io.epochsync.bench.report.Metrics;
import io.epochsync.bench.report.Tally;
import io.epochsync.bench.report.Violation;
import io.epochsync.bench.workload.Workload;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * A shard's warm-up, storm and final pull. The load is open-loop: every operation starts at its
 * planned time, whatever earlier ones are doing, and its latency counts from that time.
 *
 * <p>Live writes and access operations have their own event loops, and so have polls, so that their
 * latency does not include waiting behind another tablet's download inside the generator. One
 * thread calls the public methods, in the order of their declaration.
 */
public final class MeasuredLoad {
  /**
   * The most connections that live tablets share for their pushes, and as many for their polls. In
   * one pool, a push would wait for the polls of other tablets, which no real client does.
   */
  private static final int LIVE_CONNECTION_COUNT = 1536;

  private static final int ADMIN_CONNECTION_COUNT = 192;

  /** The connections that a process opens besides those of storm tablets and of streams. */
  private static final int SHARED_CONNECTION_COUNT =
      2 * LIVE_CONNECTION_COUNT + ADMIN_CONNECTION_COUNT;

  /**
   * Live writes and polls wait for no handshake as long as their latency is below this. It exceeds
   * a generator's pauses at the start of a storm, because the handshakes that follow such a pause
   * block the loop of all live writes. See journal/write-latency.md.
   */
  private static final double PRECONNECTED_SECONDS = 1.25;

  private static final Set<String> TIMELINE_OPERATIONS =
      Set.of(Metrics.LIVE_WRITE, Metrics.LIVE_POLL, Metrics.LIVE_LISTING);

  /** OkHttp, browsers and the servers keep an idle connection for at least this long. */
  private static final int KEEP_ALIVE_SECONDS = 110;

  private static final int CONCURRENT_NODE_COUNT = 64;
  private static final int VERIFY_CONCURRENCY = 256;
  private static final long TEAM_LIST_INTERVAL_MICROS = 60_000_000;
  private static final int MAX_DOWNLOADED_RECORDS = 1_000_000;

  /** How long streams stay open after the load. Later changes arrive with the final pull. */
  private static final long STREAM_DRAIN_MICROS = 3_000_000;

  private static final long LAG_PROBE_INTERVAL_MICROS = 20_000;

  private final LoadContext context;
  private final Workload workload;
  private final Tasks tasks;
  private final Tally tally;
  private final List<Tablet> tablets;
  private final Connector bulkConnector;
  private final Connector liveConnector;
  private final Connector pollConnector;
  private final ConnectionPool livePool;
  private final ConnectionPool pollPool;
  private final ConnectionPool adminPool;
  private final ConnectionPool streamPool;
  private final Administrator administrator;
  private final ErasurePeriod erasure;
  private final List<StormTablet> stormTablets;
  private final Semaphore finishedCatchUps = new Semaphore(0);
  private final LongAccumulator lastCatchUpMicros = new LongAccumulator(Math::max, 0);
  private final Queue<Latency> latencies = new ConcurrentLinkedQueue<>();
  private CompletableFuture<?> liveWriter = completedFuture(true);
  private long stormStartMicros;
  private volatile long stormEndMicros = Long.MAX_VALUE;

  private record StormTablet(
      Tablet tablet, Link link, ConnectionPool pool, List<List<Push>> queue) {}

  private record Latency(String operation, long dueMicros, long answeredMicros) {}

  MeasuredLoad(
      LoadContext context, List<Tablet> tablets, Connector bulkConnector, Connector liveConnector) {
    this.context = context;
    this.workload = context.workload;
    this.tasks = context.tasks;
    this.tally = context.tally;
    this.tablets = tablets;
    this.bulkConnector = bulkConnector;
    this.liveConnector = liveConnector;
    stormTablets =
        tablets.parallelStream()
            .filter(tablet -> !tablet.isLive())
            .map(
                tablet -> {
                  Link link =
                      new Link(
                          tablet.plan.link(),
                          Seeds.createRandom(
                              context.workload.seed(), Seeds.Purpose.LINK, tablet.plan.tablet()));
                  return new StormTablet(
                      tablet, link, new ConnectionPool(bulkConnector, link), tablet.encodeQueue());
                })
            .toList();
    int liveConnectionCount =
        Math.min(
            LIVE_CONNECTION_COUNT,
            context.plan.getFleet().getTabletCount() / context.plan.getShard().count());
    livePool = context.createSharedPool(liveConnector, liveConnectionCount);
    pollConnector = liveConnector.createSibling("bench-poll");
    pollPool = context.createSharedPool(pollConnector, liveConnectionCount);
    adminPool = context.createSharedPool(liveConnector, ADMIN_CONNECTION_COUNT);
    streamPool = context.createSharedPool(bulkConnector, Integer.MAX_VALUE);
    administrator = new Administrator(context, adminPool);
    erasure = new ErasurePeriod(context, administrator);
  }

  /**
   * Opens the connections that online clients would already have, and lists every team's replicas.
   */
  public void openConnections() {
    int poolCount = context.urls.size() * context.plan.getShard().count();
    double liveCount = workload.liveWritesPerSecond() * workload.scale() * PRECONNECTED_SECONDS;
    double pollCount =
        workload.livePollSeconds() == 0 || workload.livePollSeconds() > KEEP_ALIVE_SECONDS
            ? 0
            : workload.liveTabletCount()
                * workload.scale()
                / workload.livePollSeconds()
                * PRECONNECTED_SECONDS;
    Tasks.runAll(
        context.urls,
        CONCURRENT_NODE_COUNT,
        url -> {
          livePool.openConnections(url, (int) Math.ceil(liveCount / poolCount));
          pollPool.openConnections(url, (int) Math.ceil(pollCount / poolCount));
          adminPool.openConnections(url, Math.ceilDiv(ADMIN_CONNECTION_COUNT, poolCount));
        });
    context.refreshRoutes(adminPool, _ -> true);
  }

  /** Schedules the warm-up and the storm around time 0, which is {@code startMicros}. */
  public void startLoad(long startMicros) {
    stormStartMicros = startMicros;
    liveWriter =
        CompletableFuture.runAsync(
            this::sendLiveWrites,
            task -> Thread.ofPlatform().daemon().name("bench-live-writer").start(task));
    tablets.stream().filter(Tablet::isLive).forEach(this::startLiveTablet);
    AccessOperation.groupByTarget(
            context.plan.getOperations().stream()
                .filter(
                    operation ->
                        operation.slice() == AccessOperation.MEASURED
                            && context.plan.getShard().ownsKey(operation.target())))
        .forEach(
            operations -> {
              operations.forEach(
                  operation -> erasure.addOperation(operation, toRunMicros(operation.atSeconds())));
              scheduleOperation(operations, 0, new HashMap<>());
            });
    for (StormTablet storm : stormTablets) {
      long dueMicros = toRunMicros(storm.tablet.plan.delaySeconds());
      tasks.scheduleTask(dueMicros, () -> catchUp(storm, dueMicros));
    }
    scheduleRepeatedly(
        startMicros,
        LAG_PROBE_INTERVAL_MICROS,
        _ -> {
          if (context.clock.getMicros() < stormEndMicros) {
            bulkConnector.measureLag(micros -> tally.recordValue(Metrics.BULK_LOOP_LAG, micros));
            liveConnector.measureLag(micros -> tally.recordValue(Metrics.LIVE_LOOP_LAG, micros));
          }
        });
  }

  /**
   * Waits until every storm tablet of every process is current or has failed. Without storm
   * tablets, the whole duration counts as the storm.
   */
  public void awaitStorm(GeneratorMesh mesh) throws InterruptedException {
    finishedCatchUps.acquire(stormTablets.size());
    stormEndMicros =
        workload.stormTabletCount() == 0
            ? toRunMicros(workload.durationSeconds())
            : mesh.findMaximum(lastCatchUpMicros.get());
    context.clock.sleepUntil(stormEndMicros);
  }

  /** Starts a sweep after the last purge of any process, and waits until all are erased. */
  public void awaitErasure(GeneratorMesh mesh) throws InterruptedException {
    erasure.awaitErasure(mesh);
  }

  /** Starts no further operation. */
  public void stopLoad() {
    tasks.cancelSchedule();
  }

  /** Waits for the answers to all started operations, and records their latencies. */
  public void awaitAnswers() {
    liveWriter.join();
    if (workload.livePollSeconds() == 0) {
      context.clock.sleepMicros(STREAM_DRAIN_MICROS);
    }
    streamPool.close();
    tasks.awaitTasks();
    stormTablets.forEach(storm -> storm.pool.close());
    livePool.close();
    pollPool.close();
    pollConnector.close();
    adminPool.close();
    for (Latency latency : latencies) {
      long interval =
          Math.floorDiv(
              latency.dueMicros - stormStartMicros,
              RunClock.toMicros(Metrics.TIMELINE_INTERVAL_SECONDS));
      if (TIMELINE_OPERATIONS.contains(latency.operation)) {
        tally.recordValue(
            Metrics.TIMELINE
                + latency.operation
                + "."
                + interval * Metrics.TIMELINE_INTERVAL_SECONDS,
            latency.answeredMicros - latency.dueMicros);
      }
      if (latency.dueMicros >= stormStartMicros) {
        if (latency.operation.equals(Metrics.LIVE_WRITE)) {
          erasure.recordLiveWrite(latency.dueMicros, latency.answeredMicros);
        }
        tally.recordValue(
            Metrics.RUN_LATENCY + latency.operation, latency.answeredMicros - latency.dueMicros);
        tally.recordValue(
            (latency.dueMicros <= stormEndMicros
                    ? Metrics.STORM_LATENCY
                    : Metrics.AFTER_STORM_LATENCY)
                + latency.operation,
            latency.answeredMicros - latency.dueMicros);
      }
    }
  }

  /** Lets every tablet pull once more, so that the checker can compare its final content. */
  public void synchronizeTablets() {
    try (ConnectionPool pool = context.createSharedPool(bulkConnector, SHARED_CONNECTION_COUNT)) {
      Tasks.runAll(
          tablets.stream().sorted(Comparator.comparingInt(tablet -> tablet.plan.tablet())).toList(),
          VERIFY_CONCURRENCY,
          tablet -> tasks.runTask(() -> tablet.synchronize(pool, List.of(), false)));
      downloadTeams(pool);
    }
    tasks.awaitTasks();
  }

  /**
   * Pulls a sample of teams without a cursor, so that the server's final records are checked too.
   */
  private void downloadTeams(ConnectionPool pool) {
    Fleet fleet = context.plan.getFleet();
    Map<Integer, Integer> tabletsByTeam = new TreeMap<>();
    fleet
        .streamTablets(Fleet.Role.AUTHOR_ONLY)
        .forEach(tablet -> tabletsByTeam.put(fleet.getHomeTeam(tablet), tablet));
    long teamCount =
        Math.ceilDiv(
            (long) MAX_DOWNLOADED_RECORDS * fleet.getTeamCount(),
            workload.scaleCount(workload.recordCount()));
    Tasks.runAll(
        tabletsByTeam.entrySet().stream()
            .filter(entry -> context.plan.getShard().ownsKey(entry.getKey()))
            .limit(teamCount)
            .toList(),
        context.urls.size(),
        entry ->
            tasks.runTask(
                () ->
                    TeamPull.startWithoutCursor(context, entry.getValue(), entry.getKey())
                        .pullTeam(pool)));
  }

  /** Returns the most connections that the shared pools open to {@code nodeCount} nodes. */
  public static int countSharedConnections(int nodeCount) {
    return nodeCount
        * IntStream.of(LIVE_CONNECTION_COUNT, LIVE_CONNECTION_COUNT, ADMIN_CONNECTION_COUNT)
            .map(count -> LoadContext.divideConnections(count, nodeCount))
            .sum();
  }

  private long toRunMicros(double seconds) {
    return stormStartMicros + RunClock.toMicros(seconds);
  }

  private void sendLiveWrites() {
    while (!tasks.isCancelled()) {
      double horizonSeconds = (context.clock.getMicros() - stormStartMicros) / 1e6 + 1;
      Plan.LiveWrite write = context.plan.planNextLiveWrite(horizonSeconds);
      long dueMicros = toRunMicros(write == null ? horizonSeconds - 0.5 : write.atSeconds());
      while (!tasks.isCancelled() && context.clock.getMicros() < dueMicros) {
        context.clock.sleepUntil(
            Math.min(dueMicros, context.clock.getMicros() + RunClock.toMicros(1)));
      }
      if (write != null && !tasks.isCancelled()) {
        tasks.startDueTask(
            dueMicros,
            () -> {
              Push push = Push.encodeWrites(context, List.of(write.planned())).getFirst();
              latencies.add(
                  new Latency(
                      Metrics.LIVE_WRITE,
                      dueMicros,
                      PushCall.sendMeasuredPush(context, livePool, push)));
              tally.addCount(Metrics.LIVE_WRITES, 1);
            });
      }
    }
  }

  private void startLiveTablet(Tablet tablet) {
    long firstMicros = toRunMicros(tablet.plan.delaySeconds() - workload.warmupSeconds());
    if (workload.livePollSeconds() == 0) {
      scheduleRepeatedly(
          firstMicros, TEAM_LIST_INTERVAL_MICROS, _ -> tablet.followTeams(pollPool, streamPool));
    } else {
      scheduleRepeatedly(
          firstMicros,
          RunClock.toMicros(workload.livePollSeconds()),
          dueMicros -> {
            SyncClaim claim = tablet.synchronize(pollPool, List.of(), false);
            latencies.add(new Latency(Metrics.LIVE_LISTING, dueMicros, claim.pushedMicros()));
            latencies.add(new Latency(Metrics.LIVE_POLL, dueMicros, claim.endMicros()));
          });
    }
  }

  /**
   * Runs {@code task} at a fixed rate, with its due time. A run that is late delays the next, so
   * that none overlap.
   */
  private void scheduleRepeatedly(long dueMicros, long intervalMicros, LongConsumer task) {
    tasks.scheduleTask(
        dueMicros,
        () -> {
          task.accept(dueMicros);
          scheduleRepeatedly(dueMicros + intervalMicros, intervalMicros, task);
        });
  }

  /**
   * Schedules element {@code index} of one target's operations, and the next after its
   * acknowledgement.
   *
   * @param delaysById how long after its planned time each earlier operation was acknowledged
   */
  private void scheduleOperation(
      List<AccessOperation> operations, int index, Map<Integer, Long> delaysById) {
    AccessOperation operation = operations.get(index);
    long plannedMicros = toRunMicros(operation.atSeconds());
    long dueMicros = plannedMicros + delaysById.getOrDefault(operation.undoneId(), 0L);
    tasks.scheduleTask(
        dueMicros,
        () -> {
          long sentMicros = context.clock.getMicros();
          long acknowledgedMicros = AccessOutcome.NEVER;
          try {
            acknowledgedMicros = administrator.sendOperation(operation);
          } finally {
            context.recorder.recordAccess(
                new AccessOutcome(operation.id(), sentMicros, acknowledgedMicros));
            erasure.finishOperation(operation);
          }
          latencies.add(new Latency(operation.action().name(), dueMicros, acknowledgedMicros));
          delaysById.put(operation.id(), acknowledgedMicros - plannedMicros);
          if (index + 1 < operations.size()) {
            scheduleOperation(operations, index + 1, delaysById);
          }
        });
  }

  private void catchUp(StormTablet storm, long dueMicros) {
    try {
      SyncClaim claim = storm.tablet.synchronize(storm.pool, storm.queue, true);
      long elapsedMicros = claim.endMicros() - dueMicros;
      tally.recordValue(Metrics.CATCH_UP, elapsedMicros);
      tally.recordValue(Metrics.CATCH_UP + storm.tablet.plan.category(), elapsedMicros);
      tally.recordValue(Metrics.QUEUE_DRAIN, claim.pushedMicros() - stormStartMicros);
      tally.addCount(Metrics.CATCH_UPS, 1);
      tally.addCount(Metrics.DOWNLOAD_BYTES, storm.link.getDownloadBytes());
      tally.addCount(Metrics.UPLOAD_BYTES, storm.link.getUploadBytes());
      if (elapsedMicros > RunClock.toMicros(workload.timeoutSeconds())) {
        tally.recordViolation(
            Violation.TIMEOUT,
            Names.formatUser(claim.tablet())
                + " was current only after "
                + elapsedMicros / 1e6
                + " s");
      }
    } finally {
      lastCatchUpMicros.accumulate(context.clock.getMicros());
      finishedCatchUps.release();
    }
  }
}

package io.epochsync.bench.load;

import static java.util.Objects.requireNonNull;

import io.epochsync.bench.evidence.AccessOutcome;
import io.epochsync.bench.evidence.EvidenceRecorder;
import io.epochsync.bench.evidence.WriteOutcome;
import io.epochsync.bench.net.ConnectionPool;
import io.epochsync.bench.net.Connector;
import io.epochsync.bench.net.GeneratorMesh;
import io.epochsync.bench.net.Link;
import io.epochsync.bench.plan.AccessOperation;
import io.epochsync.bench.plan.PlannedWrite;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/**
 * Closed-loop load with one kind of request at a time, on persistent connections. Every catch-up
 * starts from the cursors that the tablets took during the backlog, so it can be repeated; each has
 * its own evidence. One thread calls the methods, and sends every wave before the first write.
 */
public final class SaturationLoad implements AutoCloseable {
  private static final int TABLET_CONCURRENCY = 400;
  private static final int SINGLE_WRITE_CONCURRENCY = 1024;

  private final LoadContext context;
  private final List<Tablet> tablets;
  private final Link link = Link.createUnconstrained();
  private final ConnectionPool pool;

  /** Loads the backlog into a populated cluster. */
  public SaturationLoad(LoadContext context, Connector connector) {
    this.context = context;
    tablets =
        BacklogLoader.loadTablets(context, connector, GeneratorMesh.createSingle(), null).stream()
            .filter(tablet -> !tablet.isLive())
            .toList();
    pool = new ConnectionPool(connector, link, SINGLE_WRITE_CONCURRENCY);
    context.refreshRoutes(pool, _ -> true);
  }

  /** Returns the TCP payload that has been received so far. */
  public long getDownloadBytes() {
    return link.getDownloadBytes();
  }

  /** Sends part {@code waveIndex} of {@code waveCount} equal parts of the access events. */
  public void sendWave(int waveIndex, int waveCount) {
    List<AccessOperation> operations =
        context.plan.getOperations().stream()
            .filter(operation -> operation.slice() == AccessOperation.MEASURED)
            .toList();
    List<AccessOperation> wave =
        operations.subList(
            operations.size() * waveIndex / waveCount,
            operations.size() * (waveIndex + 1) / waveCount);
    Administrator administrator = new Administrator(context, pool);
    Tasks.runAll(
        AccessOperation.groupByTarget(wave.stream()),
        TABLET_CONCURRENCY,
        sequence -> {
          for (AccessOperation operation : sequence) {
            long sentMicros = context.clock.getMicros();
            context.recorder.recordAccess(
                new AccessOutcome(
                    operation.id(), sentMicros, administrator.sendOperation(operation)));
          }
        });
  }

  /** Lets every storm tablet catch up, and records the answers in {@code recorder}. */
  public void catchUpTablets(EvidenceRecorder recorder) {
    LoadContext round = new LoadContext(context, recorder);
    Tasks.runAll(
        tablets,
        TABLET_CONCURRENCY,
        tablet ->
            new Tablet(round, tablet.plan, tablet::getCursor).synchronize(pool, List.of(), false));
  }

  /** Returns, for each team with a storm tablet, the response to one tablet's catch-up. */
  public Collection<byte[]> fetchResponseBodies() {
    Map<Integer, byte[]> bodies = new TreeMap<>();
    for (Tablet tablet : tablets) {
      for (int team : tablet.plan.cursorTeams()) {
        bodies.computeIfAbsent(
            team,
            _ ->
                TeamPull.fetchResponseBody(
                    context, pool, tablet.plan.tablet(), team, tablet.getCursor(team)));
      }
    }
    return bodies.values();
  }

  /**
   * Encodes the plan's next {@code writeCount} live writes as pushes of at most {@code pushSize}.
   * The result sends them, and returns how many writes were applied.
   */
  public LongSupplier preparePushes(int writeCount, int pushSize) {
    List<List<PlannedWrite>> batches = new ArrayList<>();
    Map<Integer, List<PlannedWrite>> lastBatchByTeam = new HashMap<>();
    for (int count = 0; count < writeCount; count++) {
      PlannedWrite planned =
          requireNonNull(
                  context.plan.planNextLiveWrite(Double.MAX_VALUE), "live_writes_per_second is 0")
              .planned();
      List<PlannedWrite> batch = lastBatchByTeam.get(planned.team());
      if (batch == null || batch.size() == pushSize) {
        batch = new ArrayList<>(pushSize);
        batches.add(batch);
        lastBatchByTeam.put(planned.team(), batch);
      }
      batch.add(planned);
    }
    List<Push> pushes =
        batches.parallelStream().flatMap(batch -> encodeWithFirstAuthor(batch).stream()).toList();
    return () -> sendPushes(pushes, pushSize == 1 ? SINGLE_WRITE_CONCURRENCY : TABLET_CONCURRENCY);
  }

  @Override
  public void close() {
    pool.close();
  }

  private long sendPushes(List<Push> pushes, int concurrency) {
    AtomicLong appliedCount = new AtomicLong();
    BiConsumer<PlannedWrite, WriteOutcome> recordOutcome =
        (_, outcome) -> {
          context.recorder.recordWrite(outcome);
          appliedCount.addAndGet(outcome.reason() == null ? 1 : 0);
        };
    Tasks.runAll(
        pushes, concurrency, push -> PushCall.sendPush(context, pool, push, recordOutcome));
    return appliedCount.get();
  }

  private List<Push> encodeWithFirstAuthor(List<PlannedWrite> writes) {
    int author = writes.getFirst().author();
    return Push.encodeWrites(
        context,
        writes.stream()
            .map(
                planned ->
                    new PlannedWrite(
                        planned.write(), author, planned.team(), planned.baseVersion(), 0))
            .toList());
  }
}

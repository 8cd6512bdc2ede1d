package io.epochsync.cluster.data.maintenance;

import io.epochsync.cluster.data.admission.BulkLoad;
import io.epochsync.cluster.data.admission.DataPlaneConfig;
import io.epochsync.cluster.data.admission.DecisionCounter;
import io.epochsync.cluster.data.replica.CheckpointBacklog;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.replica.PartitionStateMachine;
import io.epochsync.cluster.runtime.SchedulingDecision;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.core.patient.TeamSegments;
import io.epochsync.core.store.Cache;
import io.epochsync.core.store.StateCaches;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Keeps the segments and buffered changes of all partitions within their budget by flushing the
 * largest segments, and pauses bulk writes while checkpoints fall behind. A third of the budget is
 * kept free for bursts, which then need no checkpoint, and segments may exceed the budget by
 * another third before their flushes run concurrently or in a storm. Owned by the event loop.
 *
 * <p>It also bounds the log that a restart replays, by checkpointing and syncing while the shard
 * has no bulk load. Under bulk load, the budget and the size of the log are the bounds.
 */
public final class CheckpointScheduler {
  private static final long INTERVAL_MILLIS = 200;
  private static final int MAX_RUNNING_CHECKPOINTS = 4;

  /** Bounds the time for which capturing a checkpoint occupies the event loop. */
  private static final long MAX_FLUSH_BYTES = 4 << 20;

  /** About 100,000 single writes or 500,000 queued ones, which are a few seconds of replay. */
  private static final long MAX_REPLAY_COST = 48 << 20;

  private final EventLoop loop;
  private final RaftHost host;
  private final DataPlaneConfig config;
  private final PartitionTable<PartitionReplica> replicas;
  private final StateCaches caches;
  private final CheckpointBacklog backlog;
  private final BulkLoad bulkLoad;
  private final DecisionCounter decisions;
  private int runningCount;
  private boolean isSaving;

  enum Action {
    NONE,
    /** Stores the buffered changes of one partition. */
    CHECKPOINT,
    /** Also flushes its largest segments. */
    FLUSH
  }

  public CheckpointScheduler(
      EventLoop loop,
      RaftHost host,
      DataPlaneConfig config,
      PartitionTable<PartitionReplica> replicas,
      StateCaches caches,
      CheckpointBacklog backlog,
      BulkLoad bulkLoad,
      DecisionCounter decisions) {
    this.loop = loop;
    this.host = host;
    this.config = config;
    this.replicas = replicas;
    this.caches = caches;
    this.backlog = backlog;
    this.bulkLoad = bulkLoad;
    this.decisions = decisions;
    backlog.setPauseListener(this::startCheckpoint);
  }

  public void schedule() {
    loop.schedule(
        INTERVAL_MILLIS,
        () -> {
          caches.trimAll();
          startCheckpoint();
          boundReplay();
          schedule();
        });
  }

  /** Starts at most one, because capturing a checkpoint occupies the event loop. */
  private void startCheckpoint() {
    backlog.updatePause();
    long budgetBytes = config.checkpointBytes();
    List<PartitionStateMachine> machines = listMachines();
    long usedBytes = sumValues(machines, PartitionStateMachine::getReleasableBytes);
    // Changed pages cannot leave their cache before a flush.
    Cache pages = caches.pages();
    boolean lacksPages =
        pages.getUsedBytes() > pages.getBudgetBytes() * 15 / 16
            && sumValues(machines, CheckpointScheduler::getChangedPageBytes)
                > pages.getBudgetBytes() * 2 / 3;
    bulkLoad.bulkWrites.setPaused(
        usedBytes + sumValues(machines, PartitionStateMachine::getCheckpointingBytes)
                > budgetBytes * 3 / 2
            || (lacksPages && pages.getUsedBytes() > pages.getBudgetBytes() * 5 / 4));
    long bufferedBytes = sumValues(machines, CheckpointScheduler::getBufferedBytes);
    Action action =
        selectAction(
            usedBytes - bufferedBytes, bufferedBytes, budgetBytes, bulkLoad.storms.isInBurst());
    boolean lacksMemory = usedBytes > (action == Action.FLUSH ? budgetBytes * 4 / 3 : budgetBytes);
    // On a full disk a checkpoint blocks its thread, which long reads also need.
    boolean isUrgent = (lacksMemory || lacksPages) && !host.getLogStatus().isDiskFull();
    if (runningCount >= (isUrgent ? MAX_RUNNING_CHECKPOINTS : 1)) {
      return;
    }
    if (lacksPages && !lacksMemory) {
      findLargest(machines, CheckpointScheduler::getChangedPageBytes).ifPresent(this::releasePages);
      return;
    }
    switch (bulkLoad.storms.isInStorm() && !lacksMemory ? Action.NONE : action) {
      case CHECKPOINT ->
          findLargest(machines, CheckpointScheduler::getBufferedBytes)
              .ifPresent(this::runCheckpoint);
      case FLUSH ->
          findLargest(machines, PartitionStateMachine::getReleasableBytes)
              .ifPresent(this::releaseSegments);
      case NONE -> {
        if (selectAction(usedBytes - bufferedBytes, bufferedBytes, budgetBytes, false)
            != Action.NONE) {
          decisions.countDecision(SchedulingDecision.POSTPONE_CHECKPOINT);
        }
      }
    }
  }

  /**
   * Buffered changes, such as the patients of a reassignment wave, displace no segment from the
   * first two thirds of the budget: the next checkpoint must write them anyway.
   */
  static Action selectAction(
      long segmentBytes, long bufferedBytes, long budgetBytes, boolean isUnderBulkLoad) {
    long usedBytes = segmentBytes + bufferedBytes;
    long calmBytes = budgetBytes * 2 / 3;
    if (usedBytes > budgetBytes) {
      return bufferedBytes > usedBytes / 4 ? Action.CHECKPOINT : Action.FLUSH;
    }
    if (usedBytes <= calmBytes || isUnderBulkLoad) {
      return Action.NONE;
    }
    if (segmentBytes > calmBytes) {
      return Action.FLUSH;
    }
    return bufferedBytes > budgetBytes / 16 ? Action.CHECKPOINT : Action.NONE;
  }

  private void releasePages(PartitionStateMachine machine) {
    machine.getState().getSegments().requestFlush();
    decisions.countDecision(SchedulingDecision.FLUSH);
    runCheckpoint(machine);
  }

  private void releaseSegments(PartitionStateMachine machine) {
    TeamSegments segments = machine.getState().getSegments();
    segments.releaseMemory(Math.min(MAX_FLUSH_BYTES, segments.getMemoryBytes() / 2));
    decisions.countDecision(SchedulingDecision.FLUSH);
    runCheckpoint(machine);
  }

  private void runCheckpoint(PartitionStateMachine machine) {
    decisions.countDecision(SchedulingDecision.CHECKPOINT);
    runningCount++;
    Futures.onComplete(
        loop,
        machine.checkpoint(),
        _ -> {
          runningCount--;
          startCheckpoint();
        },
        _ -> runningCount--);
  }

  /**
   * Checkpoints every partition, one at a time, and then syncs them. They share a database, in
   * which each sync adds a file that compaction must merge, so the first sync does the work of all.
   */
  private void boundReplay() {
    long maxCost = Math.min(MAX_REPLAY_COST, config.checkpointBytes());
    List<PartitionStateMachine> machines = listMachines();
    if (isSaving
        || bulkLoad.storms.isInBurst()
        || host.getLogStatus().isReplaying()
        || sumValues(machines, PartitionStateMachine::getReplayCost) < maxCost * 7 / 8) {
      return;
    }
    decisions.countDecision(SchedulingDecision.CHECKPOINT);
    isSaving = true;
    List<PartitionStateMachine> changed =
        machines.stream().filter(machine -> machine.getReplayCost() > 0).toList();
    runInSequence(changed, PartitionStateMachine::checkpoint)
        .thenCompose(_ -> runInSequence(changed, PartitionStateMachine::syncCheckpoints))
        .thenRun(() -> isSaving = false);
  }

  /** Ignores failures, which mean that a replica has stopped. */
  private static CompletableFuture<?> runInSequence(
      List<PartitionStateMachine> machines,
      Function<PartitionStateMachine, CompletableFuture<?>> operation) {
    CompletableFuture<?> last = CompletableFuture.completedFuture(true);
    for (PartitionStateMachine machine : machines) {
      last = last.thenCompose(_ -> operation.apply(machine)).handle((_, _) -> true);
    }
    return last;
  }

  private List<PartitionStateMachine> listMachines() {
    return replicas.values().stream().map(PartitionReplica::getStateMachine).toList();
  }

  /** Returns the idle machine with the largest positive {@code measure}. */
  private static Optional<PartitionStateMachine> findLargest(
      List<PartitionStateMachine> machines, ToLongFunction<PartitionStateMachine> measure) {
    return machines.stream()
        .filter(machine -> machine.isIdle() && measure.applyAsLong(machine) > 0)
        .max(Comparator.comparingLong(measure));
  }

  private static long sumValues(
      List<PartitionStateMachine> machines, ToLongFunction<PartitionStateMachine> measure) {
    return machines.stream().mapToLong(measure).sum();
  }

  private static long getChangedPageBytes(PartitionStateMachine machine) {
    return machine.getState().store.getChangedPageBytes();
  }

  private static long getBufferedBytes(PartitionStateMachine machine) {
    return machine.getState().getBufferedBytes();
  }
}

package io.epochsync.cluster.data.maintenance;

import io.epochsync.cluster.data.DataContext;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.replica.PartitionStateMachine;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.store.Cache;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the buffered changes of all partitions within their budget by checkpointing the largest
 * buffers, and pauses bulk writes while checkpoints fall behind. Half of the budget is kept free
 * for bursts, which then need no checkpoint. Owned by the event loop.
 *
 * <p>It also bounds the log that a restart replays, by checkpointing and syncing while the node has
 * no bulk load. Under bulk load, the budget and the size of the log are the bounds.
 */
public final class CheckpointScheduler {
  private static final long INTERVAL_MILLIS = 200;
  private static final int MAX_RUNNING_CHECKPOINTS = 4;

  /** About 100,000 single writes or 500,000 queued ones, which are a few seconds of replay. */
  private static final long MAX_REPLAY_COST = 48 << 20;

  private final DataContext context;
  private int runningCount;
  private boolean isSyncing;

  public CheckpointScheduler(DataContext context) {
    this.context = context;
  }

  public void schedule() {
    context.loop.schedule(
        INTERVAL_MILLIS,
        () -> {
          context.caches.trimAll();
          startCheckpoint();
          boundReplay();
          schedule();
        });
  }

  private static int countDirtyPages(@Nullable PartitionStateMachine machine) {
    return machine == null ? 0 : machine.getState().store.getDirtyPageCount();
  }

  /** Starts at most one, because capturing a checkpoint occupies the event loop. */
  private void startCheckpoint() {
    long budgetBytes = context.config.checkpointBytes();
    long bufferedBytes = 0;
    long checkpointingBytes = 0;
    long dirtyPageCount = 0;
    PartitionStateMachine largest = null;
    PartitionStateMachine dirtiest = null;
    for (PartitionReplica replica : context.replicas.values()) {
      PartitionStateMachine machine = replica.getStateMachine();
      long byteCount = machine.getState().getBufferedBytes();
      bufferedBytes += byteCount;
      checkpointingBytes += machine.getCheckpointingBytes();
      if (machine.isIdle()
          && byteCount > (largest == null ? 0 : largest.getState().getBufferedBytes())) {
        largest = machine;
      }
      dirtyPageCount += countDirtyPages(machine);
      if (machine.isIdle() && countDirtyPages(machine) > countDirtyPages(dirtiest)) {
        dirtiest = machine;
      }
    }
    // Changed pages cannot leave their cache before a checkpoint.
    Cache pages = context.caches.pages();
    boolean lacksPages =
        pages.getUsedBytes() > pages.getBudgetBytes() * 15 / 16
            && dirtyPageCount > pages.getItemCount() * 2L / 3;
    largest = lacksPages && bufferedBytes <= budgetBytes ? dirtiest : largest;
    context.bulkWrites.setPaused(
        bufferedBytes + checkpointingBytes > budgetBytes * 3 / 2
            || (lacksPages && pages.getUsedBytes() > pages.getBudgetBytes() * 5 / 4));
    int maxRunningCount =
        bufferedBytes > budgetBytes || lacksPages
            ? MAX_RUNNING_CHECKPOINTS
            : bufferedBytes > budgetBytes / 2 && !context.isUnderBulkLoad() ? 1 : 0;
    // On a full disk a checkpoint blocks its thread, which long reads also need.
    if (context.host.getLogStatus().isDiskFull()) {
      maxRunningCount = Math.min(1, maxRunningCount);
    }
    if (largest != null && runningCount < maxRunningCount) {
      runCheckpoint(largest);
    }
  }

  private void runCheckpoint(PartitionStateMachine machine) {
    runningCount++;
    Futures.onComplete(
        context.loop,
        machine.checkpoint(),
        _ -> {
          runningCount--;
          startCheckpoint();
          boundReplay();
        },
        _ -> runningCount--);
  }

  private void boundReplay() {
    if (isSyncing || context.isUnderBulkLoad() || context.host.getLogStatus().isReplaying()) {
      return;
    }
    long maxCost = Math.min(MAX_REPLAY_COST, context.config.checkpointBytes());
    List<PartitionStateMachine> machines =
        context.replicas.values().stream().map(PartitionReplica::getStateMachine).toList();
    if (machines.stream().mapToLong(PartitionStateMachine::getUnsyncedCost).sum() > maxCost / 3) {
      syncCheckpoints(machines);
    } else if (runningCount == 0
        && machines.stream().mapToLong(PartitionStateMachine::getUncheckpointedCost).sum()
            > maxCost * 2 / 3) {
      machines.stream()
          .filter(PartitionStateMachine::isIdle)
          .max(Comparator.comparingLong(PartitionStateMachine::getUncheckpointedCost))
          .filter(machine -> machine.getUncheckpointedCost() > maxCost / 2 / machines.size())
          .ifPresent(this::runCheckpoint);
    }
  }

  /** Uses one thread. The partitions share a database, so the first sync does the work of all. */
  private void syncCheckpoints(List<PartitionStateMachine> machines) {
    isSyncing = true;
    CompletableFuture<?> syncs = CompletableFuture.completedFuture(true);
    for (PartitionStateMachine machine : machines) {
      if (machine.getUnsyncedCost() > 0) {
        syncs = syncs.thenCompose(_ -> machine.syncCheckpoints()).handle((_, _) -> true);
      }
    }
    syncs.thenRun(() -> isSyncing = false);
  }
}

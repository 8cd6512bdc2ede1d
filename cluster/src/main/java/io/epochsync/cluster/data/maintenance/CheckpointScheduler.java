package io.epochsync.cluster.data.maintenance;

import io.epochsync.cluster.data.DataContext;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.replica.PartitionStateMachine;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.store.Cache;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the buffered changes of all partitions within their budget by checkpointing the largest
 * buffers, and pauses bulk writes while checkpoints fall behind. Half of the budget is kept free
 * for bursts, which then need no checkpoint. Owned by the event loop.
 */
public final class CheckpointScheduler {
  private static final long INTERVAL_MILLIS = 200;
  private static final int MAX_RUNNING_CHECKPOINTS = 4;

  private final DataContext context;
  private int runningCount;

  public CheckpointScheduler(DataContext context) {
    this.context = context;
  }

  public void schedule() {
    context.loop.schedule(
        INTERVAL_MILLIS,
        () -> {
          context.caches.trimAll();
          startCheckpoint();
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
    if (largest != null && runningCount < maxRunningCount) {
      runningCount++;
      Futures.onComplete(
          context.loop,
          largest.checkpoint(),
          _ -> {
            runningCount--;
            startCheckpoint();
          },
          _ -> runningCount--);
    }
  }
}

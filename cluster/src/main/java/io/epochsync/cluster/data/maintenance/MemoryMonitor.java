package io.epochsync.cluster.data.maintenance;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.epochsync.cluster.MemoryGrant;
import io.epochsync.cluster.MemoryPool;
import io.epochsync.cluster.data.DataContext;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.patient.WriteView;
import java.lang.management.ManagementFactory;

/**
 * Samples the usage of the node's memory pool, and resizes the block cache's heap to what the other
 * consumers leave. Owned by the event loop.
 */
public final class MemoryMonitor {
  private static final long INTERVAL_MILLIS = 200;

  private final DataContext context;
  private final MemoryPool pool;

  public MemoryMonitor(DataContext context) {
    this.context = context;
    pool = context.config.memory();
    pool.trackUsage(MemoryGrant.BLOCKS, context.builds::getHeapBytes);
    pool.trackUsage(MemoryGrant.CACHE, context.caches.memory()::getUsedBytes);
    pool.trackUsage(MemoryGrant.ROSTERS, context.caches.pages()::getUsedBytes);
    pool.trackUsage(
        MemoryGrant.INDEXES,
        () -> (long) WriteView.HEAP_BYTES * context.caches.indexes().getItemCount());
    pool.trackUsage(MemoryGrant.IMAGES, context.caches.images()::getUsedBytes);
    pool.trackUsage(MemoryGrant.CHECKPOINTS, this::sumBufferedBytes);

    pool.trackUsage(MemoryGrant.TRANSFERS, context.smallExports::getRunningWeight);
    pool.trackUsage(MemoryGrant.TRANSFERS, context.largeExports::getRunningWeight);
    pool.trackUsage(MemoryGrant.LOG, () -> context.host.getLogStatus().cachedBytes());
    pool.trackUsage(MemoryGrant.PAGES, context.pageMemory::getUsedBytes);
    if (isHeapPreTouched()) {
      context.loop.runInBackground(
          EventLoop.Priority.BULK_READ,
          () -> {
            context.caches.memory().preTouch();
            return true;
          },
          _ -> {});
    }
  }

  public void schedule() {
    context.loop.schedule(
        INTERVAL_MILLIS,
        () -> {
          pool.sampleUsage();
          context.builds.setHeapBudgetBytes(
              Math.max(pool.getGrantedBytes(MemoryGrant.BLOCKS), pool.getSpareBytes()));
          schedule();
        });
  }

  private static boolean isHeapPreTouched() {
    return Boolean.parseBoolean(
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
            .getVMOption("AlwaysPreTouch")
            .getValue());
  }

  private long sumBufferedBytes() {
    return context.replicas.values().stream()
        .map(PartitionReplica::getStateMachine)
        .mapToLong(machine -> machine.getReleasableBytes() + machine.getCheckpointingBytes())
        .sum();
  }
}

package io.epochsync.cluster.data.maintenance;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.epochsync.cluster.data.admission.AdmissionQueue;
import io.epochsync.cluster.data.admission.DataPlaneConfig;
import io.epochsync.cluster.data.admission.WorkMemory;
import io.epochsync.cluster.data.fence.PageMemory;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.replica.SharedBuilds;
import io.epochsync.cluster.runtime.MemoryGrant;
import io.epochsync.cluster.runtime.MemoryPool;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.WarmUpThreads;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.core.patient.WriteView;
import io.epochsync.core.store.StateCaches;
import java.lang.management.ManagementFactory;

/**
 * Samples the usage of the shard's memory pool, and resizes the block cache's heap to what the
 * other consumers leave. Owned by the event loop.
 */
public final class MemoryMonitor {
  private static final long INTERVAL_MILLIS = 200;

  private final EventLoop loop;
  private final PartitionTable<PartitionReplica> replicas;
  private final SharedBuilds builds;
  private final MemoryPool pool;

  public MemoryMonitor(
      EventLoop loop,
      RaftHost host,
      DataPlaneConfig config,
      PartitionTable<PartitionReplica> replicas,
      SharedBuilds builds,
      StateCaches caches,
      PageMemory pageMemory,
      WorkMemory workMemory,
      AdmissionQueue smallHandoffs) {
    this.loop = loop;
    this.replicas = replicas;
    this.builds = builds;
    pool = config.memory();
    pool.trackUsage(MemoryGrant.BLOCKS, builds::getHeapBytes);
    pool.trackUsage(MemoryGrant.CACHE, caches.memory()::getUsedBytes);
    pool.trackUsage(MemoryGrant.ROSTERS, caches.pages()::getUsedBytes);
    pool.trackUsage(
        MemoryGrant.INDEXES, () -> (long) WriteView.HEAP_BYTES * caches.indexes().getItemCount());
    pool.trackUsage(MemoryGrant.IMAGES, caches.images()::getUsedBytes);
    pool.trackUsage(MemoryGrant.CHECKPOINTS, this::sumBufferedBytes);

    pool.trackUsage(MemoryGrant.TRANSFERS, smallHandoffs::getRunningWeight);
    pool.trackUsage(MemoryGrant.WORK, workMemory::getUsedBytes);
    pool.trackUsage(MemoryGrant.LOG, () -> host.getLogStatus().cachedBytes());
    pool.trackUsage(MemoryGrant.PAGES, pageMemory::getUsedBytes);
    if (isHeapPreTouched() && !WarmUpThreads.containsCurrentThread()) {
      loop.runInBackground(
          EventLoop.Priority.MAINTENANCE,
          () -> {
            caches.memory().preTouch();
            return true;
          },
          _ -> {});
    }
  }

  public void schedule() {
    loop.schedule(
        INTERVAL_MILLIS,
        () -> {
          pool.sampleUsage();
          long excessBytes =
              Math.max(
                  0, pool.getUsedBytes(MemoryGrant.WORK) - pool.getGrantedBytes(MemoryGrant.WORK));
          builds.setHeapBudgetBytes(
              Math.max(
                  pool.getGrantedBytes(MemoryGrant.BLOCKS), pool.getSpareBytes() - excessBytes));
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
    return replicas.values().stream()
        .map(PartitionReplica::getStateMachine)
        .mapToLong(machine -> machine.getReleasableBytes() + machine.getCheckpointingBytes())
        .sum();
  }
}

package io.epochsync.cluster.data.admission;

import io.epochsync.cluster.runtime.MemoryGrant;
import io.epochsync.cluster.runtime.MemoryPool;
import io.epochsync.core.patient.ContentSizes;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The timing and limits of one node's or shard's data plane.
 *
 * @param leaseMillis the length of a serving lease, which must be the same on every node
 * @param requestTimeoutMillis how long a request is retried inside the cluster
 * @param shortage returns the resource that the node lacks, if any; it must not block
 */
public record DataPlaneConfig(
    long leaseMillis,
    long requestTimeoutMillis,
    Maintenance maintenance,
    MemoryPool memory,
    ContentSizes contentSizes,
    Quotas quotas,
    Supplier<Optional<Shortage>> shortage,
    DiskPool disk) {
  /** The limits of the {@link DeviceQuota}s. */
  public record Quotas(int createdPatientCount, int heldWriteCount) {
    public static final Quotas DEFAULT = new Quotas(10_000, 50_000);
  }

  /**
   * When background work runs.
   *
   * @param retention how long feeds keep their changes
   * @param sweepDelay purges within this time share one automatic sweep
   * @param storesBundles whether replicas store their teams' states for resyncs
   */
  public record Maintenance(Duration retention, Duration sweepDelay, boolean storesBundles) {
    static final Maintenance DEFAULT =
        new Maintenance(Duration.ofDays(14), Duration.ofMinutes(15), true);
  }

  /** Returns the settings for production. */
  public static DataPlaneConfig createDefault(MemoryPool memory) {
    return new DataPlaneConfig(
        1_500,
        8_000,
        Maintenance.DEFAULT,
        memory,
        ContentSizes.DEFAULT,
        Quotas.DEFAULT,
        Optional::empty,
        new DiskPool(Optional::empty));
  }

  /** Returns the settings of one of {@code shardCount} shards. */
  public DataPlaneConfig createShardConfig(int shardCount) {
    return new DataPlaneConfig(
        leaseMillis,
        requestTimeoutMillis,
        maintenance,
        memory.createSlice(shardCount),
        contentSizes,
        quotas,
        shortage,
        disk);
  }

  public DataPlaneConfig withMaintenance(Maintenance newMaintenance) {
    return new DataPlaneConfig(
        leaseMillis,
        requestTimeoutMillis,
        newMaintenance,
        memory,
        contentSizes,
        quotas,
        shortage,
        disk);
  }

  public DataPlaneConfig withContentSizes(ContentSizes sizes) {
    return new DataPlaneConfig(
        leaseMillis, requestTimeoutMillis, maintenance, memory, sizes, quotas, shortage, disk);
  }

  public DataPlaneConfig withLimits(
      Quotas newQuotas,
      Supplier<Optional<Shortage>> newShortage,
      Supplier<Optional<DiskSpace>> diskSpace) {
    return new DataPlaneConfig(
        leaseMillis,
        requestTimeoutMillis,
        maintenance,
        memory,
        contentSizes,
        newQuotas,
        newShortage,
        new DiskPool(diskSpace));
  }

  /**
   * Returns the segments and buffered changes of all partitions above which checkpoints start. The
   * rest of the grant receives changes while they run.
   */
  public long checkpointBytes() {
    return memory.getGrantedBytes(MemoryGrant.CHECKPOINTS) * 2 / 3;
  }
}

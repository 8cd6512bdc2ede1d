package io.epochsync.cluster.data.admission;

import io.epochsync.cluster.runtime.MemoryGrant;
import io.epochsync.cluster.runtime.MemoryPool;
import io.epochsync.core.partition.PartitionConfig;
import io.epochsync.core.patient.ContentSizes;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The timing and limits of one node's or shard's data plane.
 *
 * @param leaseMillis the length of a serving lease, which must be the same on every node
 * @param requestTimeoutMillis how long a request is retried inside the cluster
 * @param retentionMillis how long feeds keep their changes
 * @param foldsWhenIdle whether spare CPU time keeps images recent enough for resyncs
 * @param shortage returns the resource that the node lacks, if any; it must not block
 */
public record DataPlaneConfig(
    long leaseMillis,
    long requestTimeoutMillis,
    long retentionMillis,
    boolean foldsWhenIdle,
    MemoryPool memory,
    ContentSizes contentSizes,
    Quotas quotas,
    Supplier<Optional<Shortage>> shortage,
    DiskPool disk) {
  /** The limits of the {@link DeviceQuota}s. */
  public record Quotas(int createdPatientCount, int heldWriteCount) {
    public static final Quotas DEFAULT = new Quotas(10_000, 50_000);
  }

  /** Returns the settings for production. */
  public static DataPlaneConfig createDefault(MemoryPool memory) {
    return new DataPlaneConfig(
        1_500,
        8_000,
        Duration.ofDays(14).toMillis(),
        /* foldsWhenIdle= */ true,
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
        retentionMillis,
        foldsWhenIdle,
        memory.createSlice(shardCount),
        contentSizes,
        quotas,
        shortage,
        disk);
  }

  public DataPlaneConfig withRetentionMillis(long millis) {
    return new DataPlaneConfig(
        leaseMillis,
        requestTimeoutMillis,
        millis,
        foldsWhenIdle,
        memory,
        contentSizes,
        quotas,
        shortage,
        disk);
  }

  public DataPlaneConfig withIdleFolds(boolean isEnabled) {
    return new DataPlaneConfig(
        leaseMillis,
        requestTimeoutMillis,
        retentionMillis,
        isEnabled,
        memory,
        contentSizes,
        quotas,
        shortage,
        disk);
  }

  public DataPlaneConfig withContentSizes(ContentSizes sizes) {
    return new DataPlaneConfig(
        leaseMillis,
        requestTimeoutMillis,
        retentionMillis,
        foldsWhenIdle,
        memory,
        sizes,
        quotas,
        shortage,
        disk);
  }

  public DataPlaneConfig withLimits(
      Quotas newQuotas,
      Supplier<Optional<Shortage>> newShortage,
      Supplier<Optional<DiskSpace>> diskSpace) {
    return new DataPlaneConfig(
        leaseMillis,
        requestTimeoutMillis,
        retentionMillis,
        foldsWhenIdle,
        memory,
        contentSizes,
        newQuotas,
        newShortage,
        new DiskPool(diskSpace));
  }

  /**
   * Returns the size of the writes and records that one review or release may load. It holds
   * several copies of them.
   */
  public long getMaxReviewBytes() {
    return computeMaxReviewBytes(memory);
  }

  static long computeMaxReviewBytes(MemoryPool shardMemory) {
    return Math.max(shardMemory.getTotalBytes() / 9, PartitionConfig.MIN_REVIEW_BYTES);
  }

  /**
   * Returns the segments and buffered changes of all partitions above which checkpoints start. The
   * rest of the grant receives changes while they run.
   */
  public long checkpointBytes() {
    return memory.getGrantedBytes(MemoryGrant.CHECKPOINTS) * 2 / 3;
  }
}

package io.epochsync.cluster.data;

import io.epochsync.cluster.MemoryGrant;
import io.epochsync.cluster.MemoryPool;
import java.time.Duration;

/**
 * The timing and memory of one node's data plane.
 *
 * @param leaseMillis the length of a serving lease, which must be the same on every node
 * @param requestTimeoutMillis how long a request is retried inside the cluster
 * @param retentionMillis how long feeds keep their changes
 */
public record DataPlaneConfig(
    long leaseMillis, long requestTimeoutMillis, long retentionMillis, MemoryPool memory) {
  /** Returns the settings for production. */
  public static DataPlaneConfig createDefault(MemoryPool memory) {
    return new DataPlaneConfig(1_500, 8_000, Duration.ofDays(14).toMillis(), memory);
  }

  public DataPlaneConfig withRetentionMillis(long millis) {
    return new DataPlaneConfig(leaseMillis, requestTimeoutMillis, millis, memory);
  }

  /**
   * Returns the buffered changes of all partitions above which checkpoints start. The rest of the
   * grant receives changes while they run.
   */
  public long checkpointBytes() {
    return memory.getGrantedBytes(MemoryGrant.CHECKPOINTS) * 2 / 3;
  }
}

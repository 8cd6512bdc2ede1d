package io.epochsync.simulation.cluster;

import io.epochsync.cluster.data.admission.DataPlaneConfig;
import io.epochsync.cluster.runtime.ClusterNodeConfig;
import io.epochsync.cluster.runtime.ControlConfig;
import io.epochsync.cluster.runtime.MemoryGrant;
import io.epochsync.cluster.runtime.MemoryPool;
import io.epochsync.consensus.ConsensusConfig;
import io.epochsync.core.patient.ContentSizes;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The size and settings of a simulated cluster. Small budgets force compaction and eviction.
 *
 * @param stateCacheBytes limits the budgets for rosters, patient indexes and decoded patients
 */
public record ClusterShape(
    int nodeCount,
    int partitionCount,
    int replicationFactor,
    int segmentBytes,
    long heapBytes,
    long stateCacheBytes,
    long replacementTimeoutMillis,
    ContentSizes contentSizes,
    int shardCount) {
  private static final int DEFAULT_SHARD_COUNT = 2;

  public ClusterShape(
      int nodeCount,
      int partitionCount,
      int replicationFactor,
      int segmentBytes,
      long heapBytes,
      long stateCacheBytes,
      long replacementTimeoutMillis) {
    this(
        nodeCount,
        partitionCount,
        replicationFactor,
        segmentBytes,
        heapBytes,
        stateCacheBytes,
        replacementTimeoutMillis,
        ContentSizes.DEFAULT,
        Math.min(partitionCount, DEFAULT_SHARD_COUNT));
  }

  /** Returns three nodes whose budgets a short test does not reach. */
  public static ClusterShape createDefault(int partitionCount) {
    return new ClusterShape(3, partitionCount, 3, 1 << 20, 1L << 30, Long.MAX_VALUE, 300_000);
  }

  public static ClusterShape createRandom(RandomGenerator random) {
    int replicationFactor = random.nextInt(3) == 0 ? 5 : 3;
    return new ClusterShape(
        replicationFactor + random.nextInt(3),
        random.nextInt(1, 4),
        replicationFactor,
        2048 << random.nextInt(4),
        1L << random.nextInt(18, 24),
        random.nextInt(3) == 0 ? 1L << random.nextInt(9, 14) : Long.MAX_VALUE,
        random.nextBoolean() ? 5_000 : 300_000,
        random.nextInt(4) == 0
            ? ContentSizes.DEFAULT
            : new ContentSizes(1 << random.nextInt(8, 12)),
        random.nextInt(1, 4));
  }

  ClusterNodeConfig createNodeConfig(int node, long restoreDataId) {
    return new ClusterNodeConfig(
        node,
        getPeerAddress(node),
        "https://node" + node + ".invalid",
        "zone",
        false,
        IntStream.range(0, nodeCount).mapToObj(ClusterShape::getPeerAddress).toList(),
        partitionCount,
        replicationFactor,
        restoreDataId,
        /* restoreName= */ null,
        ControlConfig.DEFAULT.withReplacementTimeoutMillis(replacementTimeoutMillis),
        new ConsensusConfig(
            ConsensusConfig.DEFAULT.heartbeatMillis(),
            ConsensusConfig.DEFAULT.electionTimeoutMillis(),
            segmentBytes,
            4L * segmentBytes,
            /* maxLogEntries= */ 100_000,
            /* retentionFactor= */ 3,
            /* snapshotInterval= */ 16,
            /* minFreeDiskBytes= */ 2_048,
            /* snapshotBytesPerSecond= */ 256 << 10,
            /* entryCacheBytes= */ createMemoryPool().getGrantedBytes(MemoryGrant.LOG) / 2));
  }

  DataPlaneConfig createDataPlaneConfig() {
    return DataPlaneConfig.createDefault(createMemoryPool()).withContentSizes(contentSizes);
  }

  private MemoryPool createMemoryPool() {
    MemoryPool defaults = new MemoryPool(heapBytes, Map.of());
    return new MemoryPool(
        heapBytes,
        Stream.of(MemoryGrant.ROSTERS, MemoryGrant.INDEXES, MemoryGrant.IMAGES)
            .collect(
                Collectors.toMap(
                    grant -> grant,
                    grant -> Math.min(stateCacheBytes, defaults.getGrantedBytes(grant)))));
  }

  private static String getPeerAddress(int node) {
    return "node" + node + ".invalid:1";
  }
}

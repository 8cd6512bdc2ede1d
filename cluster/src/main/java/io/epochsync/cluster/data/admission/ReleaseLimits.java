package io.epochsync.cluster.data.admission;

import io.epochsync.cluster.runtime.MemoryPool;
import io.epochsync.cluster.spi.ClusterView;
import java.util.HashMap;
import java.util.Map;

/**
 * The size of the releases that the heap of each node permits. Every replica applies a release in
 * one step, so a leader accepts none that exceeds the limit of a replica. Owned by the event loop.
 */
public final class ReleaseLimits {
  /** The limit of a node that has announced none since this process started. */
  private static final long SMALLEST_HEAP_LIMIT_BYTES =
      DataPlaneConfig.computeMaxReviewBytes(
          new MemoryPool((long) MemoryPool.MIN_HEAP_MEGABYTES << 20, Map.of()));

  final long localLimitBytes;

  private final ClusterView view;
  private final Map<Integer, Long> limitsByNode = new HashMap<>();

  ReleaseLimits(ClusterView view, long localLimitBytes) {
    this.view = view;
    this.localLimitBytes = localLimitBytes;
  }

  /** Returns the lowest limit among the other nodes that have a replica of {@code partition}. */
  public long getFollowerLimitBytes(int partition) {
    return view.getReplicaNodes(partition).stream()
        .filter(node -> node != view.getLocalNode())
        .mapToLong(node -> limitsByNode.getOrDefault(node, SMALLEST_HEAP_LIMIT_BYTES))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  void recordLimit(int node, long limitBytes) {
    limitsByNode.put(node, limitBytes);
  }
}

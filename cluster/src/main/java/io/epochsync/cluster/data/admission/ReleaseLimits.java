package io.epochsync.cluster.data.admission;

import io.epochsync.cluster.runtime.MemoryPool;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.cluster.spi.NodeCapacity;
import java.util.Map;

/**
 * The size of the releases that the heap of each node permits. Every replica applies a release in
 * one step, so a leader accepts none that exceeds the limit of a replica. Owned by the event loop.
 */
public final class ReleaseLimits {
  /** The limit of a node that has reported none since this process started. */
  private static final long SMALLEST_HEAP_LIMIT_BYTES =
      DataPlaneConfig.computeMaxReviewBytes(
          new MemoryPool((long) MemoryPool.MIN_HEAP_MEGABYTES << 20, Map.of()));

  private final ClusterView view;
  private final CapacityCache capacities;

  ReleaseLimits(ClusterView view, CapacityCache capacities) {
    this.view = view;
    this.capacities = capacities;
  }

  /** Returns the lowest limit among the other nodes that have a replica of {@code partition}. */
  public long getFollowerLimitBytes(int partition) {
    return view.getReplicaNodes(partition).stream()
        .filter(node -> node != view.getLocalNode())
        .mapToLong(this::getLimitBytes)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Keeps the limits of the replicas of {@code partition} current without the controller. */
  void watchReplicas(int partition) {
    view.getReplicaNodes(partition).forEach(capacities::checkStatus);
  }

  private long getLimitBytes(int node) {
    NodeCapacity capacity = capacities.findCapacity(node);
    return capacity == null ? SMALLEST_HEAP_LIMIT_BYTES : capacity.releaseLimitBytes();
  }
}

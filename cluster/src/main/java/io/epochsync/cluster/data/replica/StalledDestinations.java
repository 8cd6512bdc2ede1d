package io.epochsync.cluster.data.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The partitions that have stopped committing this shard's handoff chunks. Their handoffs wait
 * here, without memory, and not in the export queues that all destinations share. Owned by the
 * event loop.
 */
public final class StalledDestinations {
  private final Set<Integer> partitions = new HashSet<>();
  private final Map<Integer, CompletableFuture<?>> probes = new HashMap<>();

  void addPartition(int partition) {
    partitions.add(partition);
  }

  boolean contains(int partition) {
    return partitions.contains(partition);
  }

  /**
   * Completes at once unless {@code partition} is stalled, and otherwise with the one {@code probe}
   * that its waiters share. A probe that succeeds ends the stall.
   */
  CompletableFuture<?> awaitRecovery(int partition, Supplier<CompletableFuture<?>> probe) {
    if (!contains(partition)) {
      return completedFuture(partition);
    }
    CompletableFuture<?> result = probes.get(partition);
    if (result == null || result.isDone()) {
      result = probe.get().thenRun(() -> partitions.remove(partition));
      probes.put(partition, result);
    }
    return result;
  }
}

package io.epochsync.core.message;

import io.epochsync.core.model.FeatureLevel;
import java.util.Collection;
import java.util.function.Supplier;

/**
 * Decides when writes to shared patients must wait for a partition's outboxes. All replicas must
 * agree, so the budget is the partition's share of a constant, and not of a node's heap.
 */
public record OutboxBudget(int partitionCount) {
  private static final long CLUSTER_BYTES = 192 << 20;
  private static final long MIN_PARTITION_BYTES = 1 << 20;
  private static final long INITIAL_OUTBOX_BYTES = 128 << 20;

  public long getPartitionBytes() {
    return Math.max(MIN_PARTITION_BYTES, CLUSTER_BYTES / partitionCount);
  }

  /** An outbox within its share is never full, so a destination that lags blocks no other. */
  public boolean isFull(Outbox outbox, Supplier<Collection<Outbox>> outboxes, int featureLevel) {
    if (featureLevel == FeatureLevel.INITIAL) {
      return outbox.getByteCount() > INITIAL_OUTBOX_BYTES;
    }
    long budgetBytes = getPartitionBytes();
    return outbox.getByteCount() * partitionCount > budgetBytes
        && outboxes.get().stream().mapToLong(Outbox::getByteCount).sum() > budgetBytes;
  }
}

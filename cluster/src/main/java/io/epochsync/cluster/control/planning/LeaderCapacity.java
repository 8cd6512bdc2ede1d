package io.epochsync.cluster.control.planning;

/** What the measured speed of each node means for the partitions that it leads. */
public interface LeaderCapacity {
  /** Returns how many partitions fewer than its peers {@code node} should lead. */
  int getCountOffset(int node);

  /** Returns how many leaders {@code node} can receive in one round of transfers. */
  int getIntakeLimit(int node);

  default boolean hasSpareCapacity(int node) {
    return getCountOffset(node) == 0 && getIntakeLimit(node) > 0;
  }
}

package io.epochsync.cluster.control.planning;

/** What the measured speed of each node means for the partitions that it leads. */
public interface LeaderCapacity {
  /** Returns the speed of {@code node}, from 0 if it must lead nothing to 1 for the usual one. */
  double getSpeed(int node);

  /** Returns how many leaders {@code node} can receive in one round of transfers. */
  int getIntakeLimit(int node);

  /** Returns whether more pushes wait on {@code node} than on most, so that it can take no more. */
  boolean isBehind(int node);

  default boolean hasSpareCapacity(int node) {
    return getSpeed(node) == 1 && getIntakeLimit(node) > 0;
  }
}

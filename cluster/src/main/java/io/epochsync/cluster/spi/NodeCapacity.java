package io.epochsync.cluster.spi;

import org.jspecify.annotations.Nullable;

/**
 * What a node can take from the leaders on other nodes.
 *
 * @param freeBytes a lower bound of its disk's free space, or {@link Long#MAX_VALUE} if unmeasured
 * @param reserveBytes the part of the free space that no new data may use
 */
public record NodeCapacity(long freeBytes, long reserveBytes) {
  /** The space above the reserve keeps this many bits, so it is at most 1/64 too low. */
  private static final int SIGNIFICANT_BIT_COUNT = 7;

  /** {@code capacity} is null while {@code node} sends the controller no heartbeats. */
  public record Report(int node, @Nullable NodeCapacity capacity) {}

  /** Returns a lower bound that rarely changes unless the disk is almost full. */
  public NodeCapacity roundDown() {
    long spareBytes = Math.max(0, freeBytes - reserveBytes);
    long stepBytes = Math.max(1, Long.highestOneBit(spareBytes) >> (SIGNIFICANT_BIT_COUNT - 1));
    return new NodeCapacity(freeBytes - spareBytes % stepBytes, reserveBytes);
  }
}

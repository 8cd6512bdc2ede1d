package io.epochsync.cluster.data;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** A node's own disk space, and what its shards have reserved on all nodes. Thread-safe. */
public final class DiskPool {
  private final Supplier<Optional<DiskSpace>> space;
  private final Map<Integer, Long> reservedBytesByNode = new ConcurrentHashMap<>();

  /** {@code space} returns the latest measurement, if any. It must not block. */
  public DiskPool(Supplier<Optional<DiskSpace>> space) {
    this.space = space;
  }

  Optional<DiskSpace> findSpace() {
    return space.get();
  }

  /** Adds {@code byteCount}, which can be negative, and returns the previous sum. */
  long addReservedBytes(int node, long byteCount) {
    return reservedBytesByNode.merge(node, byteCount, Long::sum) - byteCount;
  }
}

package io.epochsync.cluster.data.admission;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** A node's own disk space, and what its shards have reserved on all nodes. Thread-safe. */
public final class DiskPool {
  private final Supplier<Optional<DiskSpace>> space;

  /** By node, the space of admitted writes. */
  final Map<Integer, Long> writeBytesByNode = new ConcurrentHashMap<>();

  /** The same for running handoffs. The handoff of an import must not wait for that import. */
  final Map<Integer, Long> handoffBytesByNode = new ConcurrentHashMap<>();

  /** {@code space} returns the latest measurement, if any. It must not block. */
  public DiskPool(Supplier<Optional<DiskSpace>> space) {
    this.space = space;
  }

  Optional<DiskSpace> findSpace() {
    return space.get();
  }
}

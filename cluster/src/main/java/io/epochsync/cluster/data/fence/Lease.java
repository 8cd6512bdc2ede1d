package io.epochsync.cluster.data.fence;

import io.epochsync.consensus.runtime.EventLoop;

/** Permission to write record data to sockets until either clock reaches its expiry. */
public record Lease(long monotonicExpiry, long wallExpiry) {
  static final Lease NONE = new Lease(Long.MIN_VALUE / 2, Long.MIN_VALUE / 2);

  static Lease startNow(EventLoop loop, long durationMillis) {
    return new Lease(
        loop.getMonotonicMillis() + durationMillis, loop.getWallMillis() + durationMillis);
  }

  /** Any thread may call this method. */
  long getRemainingMillis(EventLoop loop) {
    return Math.min(monotonicExpiry - loop.getMonotonicMillis(), wallExpiry - loop.getWallMillis());
  }
}

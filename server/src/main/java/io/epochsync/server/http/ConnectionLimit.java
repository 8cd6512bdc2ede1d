package io.epochsync.server.http;

import io.epochsync.protocol.ApiException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts the node's connections, and keeps a part of them from requests that would wait for long. A
 * new connection can replace only an idle one, so without that part, streams and catch-ups would
 * lock out removals and live requests. Thread-safe.
 */
final class ConnectionLimit {
  private static final int LONG_REQUEST_PERCENT = 90;

  /** The most connections that are accepted ahead of the evictions that make room for them. */
  private static final int MAX_EXCESS_COUNT = 256;

  /** Evictions and closed connections keep the count of a full node within this part of it. */
  private static final int FULL_MARGIN_DIVISOR = 16;

  /**
   * A full node accepts nothing while more than this part of its connections wait in a {@link
   * HandshakeQueue}. Those cannot be evicted, so they would replace the connections in use, whose
   * clients would then need handshakes too.
   */
  private static final int HANDSHAKE_BACKLOG_DIVISOR = 8;

  /** A shortage has ended if no request was refused for this long. */
  private static final long SHORTAGE_GAP_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final long maxCount;
  private final LongSupplier clockNanos;
  private final AtomicLong openCount = new AtomicLong();
  private final AtomicLong busyCount = new AtomicLong();
  private final AtomicLong queuedHandshakeCount = new AtomicLong();
  private long shortageStartNanos;
  private long lastRefusalNanos;

  ConnectionLimit(long maxCount, LongSupplier clockNanos) {
    this.maxCount = maxCount;
    this.clockNanos = clockNanos;
    lastRefusalNanos = clockNanos.getAsLong() - SHORTAGE_GAP_NANOS;
  }

  void addOpenConnections(int difference) {
    openCount.addAndGet(difference);
  }

  boolean isExceeded() {
    return openCount.get() > maxCount;
  }

  boolean isFull() {
    return openCount.get() > maxCount - maxCount / FULL_MARGIN_DIVISOR;
  }

  void addQueuedHandshakes(int difference) {
    queuedHandshakeCount.addAndGet(difference);
  }

  /** Returns whether the node may accept a connection, for which it may have to evict another. */
  boolean mayAccept() {
    return openCount.get() <= maxCount + Math.min(MAX_EXCESS_COUNT, maxCount / 8)
        && !(isFull() && queuedHandshakeCount.get() > maxCount / HANDSHAKE_BACKLOG_DIVISOR);
  }

  /** Changes the number of connections that have an admitted request. */
  void addBusyConnections(int difference) {
    busyCount.addAndGet(difference);
  }

  /** Returns the refusal of a bulk push, a catch-up or a pull that waits for events, or null. */
  @Nullable ApiException findLongRequestRefusal() {
    // The count includes the connection of the request itself.
    long otherCount = busyCount.get() - 1;
    return otherCount * 100 < maxCount * LONG_REQUEST_PERCENT ? null : createRefusal(otherCount);
  }

  /** A repeat can cost a handshake, so the delay grows with the duration of the shortage. */
  private synchronized ApiException createRefusal(long otherCount) {
    long nowNanos = clockNanos.getAsLong();
    if (nowNanos - lastRefusalNanos >= SHORTAGE_GAP_NANOS) {
      shortageStartNanos = nowNanos;
    }
    lastRefusalNanos = nowNanos;
    return ApiException.createOverload(
        "the node has requests in progress on "
            + otherCount
            + " of its "
            + maxCount
            + " connections (limits.maxConnections)",
        TimeUnit.NANOSECONDS.toMillis(nowNanos - shortageStartNanos) / 4);
  }
}

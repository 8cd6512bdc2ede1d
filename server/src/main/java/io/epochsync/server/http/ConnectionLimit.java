package io.epochsync.server.http;

import io.epochsync.protocol.ApiException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a part of the node's connections from requests that would wait for long. A new connection
 * can replace only an idle one, so without that part, a backlog of tablets would lock out removals
 * and live requests. Thread-safe.
 */
public final class ConnectionLimit {
  /** Lower than that of pulls, so that a tablet whose push was accepted can finish. */
  private static final int BULK_PUSH_PERCENT = 75;

  private static final int LONG_PULL_PERCENT = 90;

  /** A shortage has ended if no request was refused for this long. */
  private static final long SHORTAGE_GAP_NANOS = TimeUnit.SECONDS.toNanos(2);

  final long maxCount;

  private final LongSupplier clockNanos;
  private final AtomicLong busyCount = new AtomicLong();
  private long shortageStartNanos;
  private long lastRefusalNanos;

  public ConnectionLimit(long maxCount, LongSupplier clockNanos) {
    this.maxCount = maxCount;
    this.clockNanos = clockNanos;
    lastRefusalNanos = clockNanos.getAsLong() - SHORTAGE_GAP_NANOS;
  }

  /** Returns the refusal of a new bulk push, or null if it may wait for admission. */
  public @Nullable ApiException findBulkPushRefusal() {
    return findRefusal(BULK_PUSH_PERCENT);
  }

  /** As {@link #findBulkPushRefusal}, for a catch-up, a resync or a pull that waits for events. */
  @Nullable ApiException findLongPullRefusal() {
    return findRefusal(LONG_PULL_PERCENT);
  }

  /** Changes the number of connections that have an admitted request. */
  void addBusyConnections(int difference) {
    busyCount.addAndGet(difference);
  }

  private @Nullable ApiException findRefusal(int percent) {
    // The count includes the connection of the request itself.
    long otherCount = busyCount.get() - 1;
    return otherCount * 100 < maxCount * percent ? null : createRefusal(otherCount);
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

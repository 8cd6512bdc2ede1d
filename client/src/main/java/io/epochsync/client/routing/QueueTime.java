package io.epochsync.client.routing;

import io.epochsync.client.wire.Problem;
import io.epochsync.client.wire.RequestEncoder;
import io.epochsync.protocol.ErrorCode;
import java.util.function.LongSupplier;

/**
 * Remembers since when nodes have queued a client, so that it keeps its position at another team's
 * node, or after a failover. Thread-safe.
 */
public final class QueueTime {
  /** The catch-up has ended this long after its last {@code queued}. */
  private static final long EXPIRY_MILLIS = 120_000;

  private final LongSupplier monotonicMillis;
  private long startMillis;
  private long endMillis = Long.MIN_VALUE;

  public QueueTime(LongSupplier monotonicMillis) {
    this.monotonicMillis = monotonicMillis;
  }

  public synchronized void recordProblem(Problem problem) {
    if (problem.hasCode(ErrorCode.QUEUED)) {
      long nowMillis = monotonicMillis.getAsLong();
      startMillis = nowMillis < endMillis ? startMillis : nowMillis;
      endMillis = nowMillis + EXPIRY_MILLIS;
    }
  }

  /** Returns {@code path}, with {@code queuedSeconds} for a push or pull of a queued client. */
  public synchronized String addQuery(String path) {
    long nowMillis = monotonicMillis.getAsLong();
    return nowMillis < endMillis && RequestEncoder.isPushOrPullPath(path)
        ? path + "?queuedSeconds=" + (nowMillis - startMillis) / 1000
        : path;
  }
}

package io.epochsync.server.http;

import io.epochsync.consensus.runtime.StarvationMeter;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * An I/O loop that, on a busy machine, lets requests and responses accumulate between its polls. A
 * thread that wakes for each one finds its code and data evicted from the CPU caches. See
 * journal/http-server.md.
 */
final class PacedEventLoop extends SingleThreadIoEventLoop {
  /** A larger batch saves little more. */
  private static final int TARGET_EVENT_COUNT = 16;

  final IoThread thread;
  private final LongSupplier maxIntervalMillis;
  private long lastPollNanos = System.nanoTime();
  private long intervalNanos;

  /** {@code maxIntervalMillis} returns 0 unless the machine is busy. */
  PacedEventLoop(
      IoEventLoopGroup group,
      Executor executor,
      IoHandlerFactory handlers,
      long responseBudgetBytes,
      ConnectionLimit connectionLimit,
      LongSupplier maxIntervalMillis,
      StarvationMeter starvation) {
    super(group, executor, handlers);
    this.maxIntervalMillis = maxIntervalMillis;
    thread = new IoThread(this, responseBudgetBytes, connectionLimit, starvation);
  }

  /** Returns the time in which a batch fills, if the last one took {@code elapsedNanos}. */
  static long computeIntervalNanos(long elapsedNanos, int eventCount, long maxIntervalMillis) {
    return Math.min(
        TimeUnit.MILLISECONDS.toNanos(maxIntervalMillis),
        elapsedNanos * TARGET_EVENT_COUNT / Math.max(1, eventCount));
  }

  @Override
  protected int runIo() {
    if (intervalNanos > 0 && !thread.hasBulkWork()) {
      LockSupport.parkNanos(lastPollNanos + intervalNanos - System.nanoTime());
    }
    long pollNanos = System.nanoTime();
    int eventCount = super.runIo();
    intervalNanos =
        computeIntervalNanos(pollNanos - lastPollNanos, eventCount, maxIntervalMillis.getAsLong());
    lastPollNanos = pollNanos;
    return eventCount;
  }
}

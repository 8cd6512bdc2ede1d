package io.epochsync.consensus.runtime;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Detects that an event loop has a backlog and lacks a core. Such a loop never sleeps, so it has
 * waited for a core whenever it has not run. Owned by the loop's thread.
 */
public final class StarvationMeter {
  static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(15);
  private static final double MIN_RUNNING_FRACTION = 0.8;

  private final LongSupplier threadCpuNanos;
  private final Runnable listener;
  private boolean isWindowOpen;
  private long startNanos;
  private long startCpuNanos;

  /** {@code listener} runs after each window in which the loop was starved. */
  public StarvationMeter(LongSupplier threadCpuNanos, Runnable listener) {
    this.threadCpuNanos = threadCpuNanos;
    this.listener = listener;
  }

  /** Call it after each time slice, with whether requests still wait for the loop. */
  public void recordSlice(long nowNanos, boolean hasBacklog) {
    if (!hasBacklog) {
      isWindowOpen = false;
    } else if (!isWindowOpen || nowNanos - startNanos >= WINDOW_NANOS) {
      long cpuNanos = threadCpuNanos.getAsLong();
      if (isWindowOpen
          && cpuNanos - startCpuNanos < MIN_RUNNING_FRACTION * (nowNanos - startNanos)) {
        listener.run();
      }
      isWindowOpen = true;
      startNanos = nowNanos;
      startCpuNanos = cpuNanos;
    }
  }
}

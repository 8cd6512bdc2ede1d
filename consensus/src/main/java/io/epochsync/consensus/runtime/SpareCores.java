package io.epochsync.consensus.runtime;

import java.util.concurrent.TimeUnit;

/**
 * How many workers may build pages or do background work beyond their guaranteed shares. The number
 * halves while an event loop has a backlog and waits for a core, and otherwise grows. It thus
 * follows what the kernel, the hypervisor and other programs leave. Not thread-safe.
 */
final class SpareCores {
  static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  private final int maxCount;
  private int countAtShortage;
  private long shortageNanos;

  SpareCores(int maxCount, long nowNanos) {
    this.maxCount = maxCount;
    countAtShortage = maxCount;
    shortageNanos = nowNanos;
  }

  int getCount(long nowNanos) {
    return (int) Math.min(maxCount, countAtShortage + (nowNanos - shortageNanos) / STEP_NANOS);
  }

  /** Records that a loop has waited for a core while {@code runningCount} such workers ran. */
  void recordShortage(long nowNanos, int runningCount) {
    countAtShortage = Math.min(getCount(nowNanos), runningCount) / 2;
    shortageNanos = nowNanos;
  }
}

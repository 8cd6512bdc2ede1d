package io.epochsync.protocol;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the large buffers that threads keep between uses, because the number of threads does not
 * depend on the heap. A thread that gets no share allocates a buffer for each use. Thread-safe.
 */
public final class ScratchBudget {
  static final ScratchBudget PROCESS =
      new ScratchBudget(computeBytes(Runtime.getRuntime().maxMemory()));

  private final AtomicLong freeBytes;

  ScratchBudget(long byteCount) {
    freeBytes = new AtomicLong(byteCount);
  }

  /** Returns the budget of a process whose heap has {@code heapBytes}. */
  public static long computeBytes(long heapBytes) {
    return heapBytes / 32;
  }

  /** Returns whether a share of {@code oldBytes} has become one of {@code newBytes}. */
  boolean tryResize(long oldBytes, long newBytes) {
    long growth = newBytes - oldBytes;
    if (freeBytes.addAndGet(-growth) >= 0 || growth <= 0) {
      return true;
    }
    freeBytes.addAndGet(growth);
    return false;
  }
}

package io.epochsync.protocol;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the large buffers that are kept between uses, because the number of threads does not
 * depend on the heap. A user that gets no share allocates a buffer for each use. Thread-safe.
 */
public final class ScratchBudget {
  static final ScratchBudget PROCESS =
      new ScratchBudget(computeBytes(Runtime.getRuntime().maxMemory()));

  private final AtomicLong freeBytes;
  private final ThreadResources<AtomicLong> threadShares;

  ScratchBudget(long byteCount) {
    freeBytes = new AtomicLong(byteCount);
    threadShares = new ThreadResources<>(AtomicLong::new, share -> release(share.get()));
  }

  /** Returns the budget of a process whose heap has {@code heapBytes}. */
  public static long computeBytes(long heapBytes) {
    return heapBytes / 32;
  }

  /** Returns whether the caller now has {@code byteCount} bytes, which it must {@link #release}. */
  boolean tryReserve(long byteCount) {
    if (subtractIfFree(byteCount)) {
      return true;
    }
    threadShares.releaseEndedThreads();
    return subtractIfFree(byteCount);
  }

  /** As {@link #tryReserve}, but the bytes are released when the calling thread has ended. */
  boolean tryReserveForThread(long byteCount) {
    if (!tryReserve(byteCount)) {
      return false;
    }
    threadShares.getResource().addAndGet(byteCount);
    return true;
  }

  void release(long byteCount) {
    freeBytes.addAndGet(byteCount);
  }

  private boolean subtractIfFree(long byteCount) {
    if (freeBytes.addAndGet(-byteCount) >= 0) {
      return true;
    }
    release(byteCount);
    return false;
  }
}

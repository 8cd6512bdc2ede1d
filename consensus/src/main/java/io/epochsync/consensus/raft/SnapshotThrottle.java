package io.epochsync.consensus.raft;

/** Limits the number and the total rate of the snapshots that a node sends. Thread-safe. */
final class SnapshotThrottle {
  private static final int MAX_TRANSFERS = 4;

  private final long bytesPerSecond;
  private int transferCount;
  private double nextSendMillis = Double.NEGATIVE_INFINITY;

  SnapshotThrottle(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  synchronized boolean tryAcquireSlot() {
    if (transferCount == MAX_TRANSFERS) {
      return false;
    }
    transferCount++;
    return true;
  }

  synchronized void releaseSlot() {
    transferCount--;
  }

  /** Reserves {@code bytes} of the rate, and returns the milliseconds to wait before sending. */
  synchronized long reserveBytes(int bytes, long nowMillis) {
    double startMillis = Math.max(nextSendMillis, nowMillis);
    nextSendMillis = startMillis + 1_000.0 * bytes / bytesPerSecond;
    return (long) (startMillis - nowMillis);
  }
}

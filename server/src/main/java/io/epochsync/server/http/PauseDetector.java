package io.epochsync.server.http;

import java.util.function.LongSupplier;

/**
 * Detects that the whole process did not run, as after SIGSTOP, a long garbage collection or the
 * suspension of its machine. Thread-safe.
 */
final class PauseDetector {
  /** How often {@link #readClocks} must be called. */
  static final long INTERVAL_MILLIS = 50;

  static final long MIN_PAUSE_MILLIS = 500;

  /** For this long after a pause, a request may have waited in a socket or in the network. */
  static final long DRAIN_MILLIS = 1_000;

  private final LongSupplier monotonicClock;
  private final LongSupplier wallClock;
  private long lastMonotonicMillis;
  private long lastWallMillis;
  private long drainEndMillis = Long.MIN_VALUE;

  PauseDetector(LongSupplier monotonicClock, LongSupplier wallClock) {
    this.monotonicClock = monotonicClock;
    this.wallClock = wallClock;
    lastMonotonicMillis = monotonicClock.getAsLong();
    lastWallMillis = wallClock.getAsLong();
  }

  /** Returns the monotonic time. That clock can stop during a suspension, so both are compared. */
  synchronized long readClocks() {
    long monotonicMillis = monotonicClock.getAsLong();
    long wallMillis = wallClock.getAsLong();
    if (Math.max(monotonicMillis - lastMonotonicMillis, wallMillis - lastWallMillis)
        >= MIN_PAUSE_MILLIS) {
      drainEndMillis = monotonicMillis + DRAIN_MILLIS;
    }
    lastMonotonicMillis = monotonicMillis;
    lastWallMillis = wallMillis;
    return monotonicMillis;
  }

  /**
   * Returns whether a pause may have delayed what arrived at the monotonic {@code arrivalMillis}.
   */
  synchronized boolean mayHaveDelayed(long arrivalMillis) {
    // After a pause, the calling thread can run before the periodic one.
    readClocks();
    return arrivalMillis < drainEndMillis;
  }
}

package io.epochsync.client;

import io.epochsync.client.runtime.Scheduler;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Measures the retention of applied writes by the wall clock and the server's clock. It starts at
 * the later time and ends by the earlier one, so an error of one clock cannot shorten it. Until a
 * response has given the server's time, the wall clock alone decides.
 */
final class RetentionClock {
  private static final long RETENTION_MILLIS = TimeUnit.HOURS.toMillis(72);
  private static final long MAX_CLOCK_SKEW_MILLIS = TimeUnit.HOURS.toMillis(1);

  private final Scheduler scheduler;
  private final OfflineClock offlineClock;

  /** The server's time minus the elapsed time of {@link #offlineClock}. */
  private @Nullable Long serverOffsetMillis;

  RetentionClock(Scheduler scheduler, OfflineClock offlineClock) {
    this.scheduler = scheduler;
    this.offlineClock = offlineClock;
  }

  void recordServerTime(long serverMillis) {
    serverOffsetMillis = serverMillis - offlineClock.getElapsedMillis();
  }

  /** Returns the start time of a retention that begins now. */
  long getStartMillis() {
    return Math.max(scheduler.getWallClockMillis(), getServerMillis());
  }

  boolean hasExpired(long startMillis) {
    return Math.min(scheduler.getWallClockMillis(), getServerMillis()) - startMillis
        > RETENTION_MILLIS;
  }

  /** Returns whether {@code startMillis} is from a clock that was ahead, and has been corrected. */
  boolean isInFuture(long startMillis) {
    return serverOffsetMillis != null && startMillis - getStartMillis() > MAX_CLOCK_SKEW_MILLIS;
  }

  private long getServerMillis() {
    return serverOffsetMillis == null
        ? scheduler.getWallClockMillis()
        : serverOffsetMillis + offlineClock.getElapsedMillis();
  }
}

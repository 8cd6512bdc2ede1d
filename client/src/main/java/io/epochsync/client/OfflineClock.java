package io.epochsync.client;

import io.epochsync.client.runtime.BootTime;
import io.epochsync.client.runtime.Scheduler;
import io.epochsync.client.store.LocalStore;
import io.epochsync.client.store.Storage.ClockRow;
import io.epochsync.client.store.StorageException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Measures how long a team has not synced. It is the wall clock, which runs during sleep, plus an
 * offset that grows when that clock falls behind the time that has certainly passed. The uptime
 * measures that across sleep and restarts of the client, and the monotonic clock while it runs.
 */
final class OfflineClock {
  /** Smaller differences between the two clocks are left to add up. */
  private static final long TOLERANCE_MILLIS = 1000;

  /** A clock that is set back further can have hidden any time that the uptime has not measured. */
  private static final long MAX_CORRECTION_MILLIS = TimeUnit.HOURS.toMillis(2);

  /** Keeps the offset from overflowing if {@code maxOfflineDuration} is unlimited. */
  private static final long MAX_FORCED_AGE_MILLIS = TimeUnit.DAYS.toMillis(3650);

  private static final long MAX_SAVE_INTERVAL_MILLIS = TimeUnit.MINUTES.toMillis(10);
  private static final long MAX_STREAM_AGE_MILLIS = TimeUnit.MINUTES.toMillis(15);
  private static final long HEARTBEAT_INTERVAL_MILLIS = 15_000;

  private final Scheduler scheduler;
  private final LocalStore store;
  private final long maxOfflineMillis;
  private long offsetMillis;

  /** The highest difference so far between this clock and {@link #getElapsedMillis}. */
  private long maxLeadMillis;

  /** The latest reading of the uptime, or null if there was none. */
  private @Nullable BootTime bootTime;

  /** The first difference between the uptime and the monotonic clock. */
  private @Nullable Long uptimeLeadMillis;

  /** By how much that difference has grown. */
  private long sleepMillis;

  /** Whether the time since the saved reading includes some that the uptime has not measured. */
  private boolean hasUnmeasuredTime;

  OfflineClock(Scheduler scheduler, LocalStore store, long maxOfflineMillis) {
    this.scheduler = scheduler;
    this.store = store;
    this.maxOfflineMillis = maxOfflineMillis;
    ClockRow saved = store.getMetadata().clock();
    offsetMillis = saved.offsetMillis();
    long minTimeMillis =
        store.listTeams().stream()
            .mapToLong(store::getLastSyncMillis)
            .reduce(saved.timeMillis(), Math::max);
    long elapsedMillis = getElapsedMillis();
    BootTime savedBootTime = saved.bootTime();
    hasUnmeasuredTime = true;
    if (bootTime != null && savedBootTime != null) {
      hasUnmeasuredTime = !bootTime.canFollow(savedBootTime);
      minTimeMillis =
          hasUnmeasuredTime
              ? minTimeMillis + bootTime.uptimeMillis()
              : Math.max(
                  minTimeMillis,
                  saved.timeMillis() + bootTime.uptimeMillis() - savedBootTime.uptimeMillis());
    }
    maxLeadMillis = minTimeMillis - elapsedMillis;
  }

  long getTimeMillis() {
    // In this order, a pause between the two readings cannot look like a clock that was set back.
    long elapsedMillis = getElapsedMillis();
    long wallMillis = scheduler.getWallClockMillis();
    long lagMillis = maxLeadMillis + elapsedMillis - (wallMillis + offsetMillis);
    if (lagMillis > TOLERANCE_MILLIS) {
      boolean isAgeUnknown =
          lagMillis > maxOfflineMillis
              || (lagMillis > MAX_CORRECTION_MILLIS && (hasUnmeasuredTime || bootTime == null));
      offsetMillis +=
          lagMillis + (isAgeUnknown ? Math.min(maxOfflineMillis, MAX_FORCED_AGE_MILLIS) + 1 : 0);
    }
    hasUnmeasuredTime = false;
    long timeMillis = wallMillis + offsetMillis;
    maxLeadMillis = Math.max(maxLeadMillis, timeMillis - getElapsedMillis());
    return timeMillis;
  }

  /** Returns the monotonic time plus the sleep that the uptime has shown. */
  long getElapsedMillis() {
    long startMillis = scheduler.getMonotonicMillis();
    bootTime = scheduler.readBootTime();
    long monotonicMillis = scheduler.getMonotonicMillis();
    if (bootTime != null) {
      // With these two monotonic times, a pause between the readings cannot look like sleep.
      uptimeLeadMillis =
          uptimeLeadMillis != null ? uptimeLeadMillis : bootTime.uptimeMillis() - startMillis;
      sleepMillis =
          Math.max(sleepMillis, bootTime.uptimeMillis() - monotonicMillis - uptimeLeadMillis);
    }
    return monotonicMillis + sleepMillis;
  }

  boolean hasExpired(long lastSyncMillis) {
    return getTimeMillis() - lastSyncMillis > maxOfflineMillis;
  }

  /**
   * Returns whether a stream must be requested again, because only its request counts as a sync.
   */
  boolean isStreamRenewalDue(long requestMillis) {
    long maxAgeMillis =
        Math.min(MAX_STREAM_AGE_MILLIS, maxOfflineMillis / 2 - HEARTBEAT_INTERVAL_MILLIS);
    return getTimeMillis() - requestMillis > Math.max(TOLERANCE_MILLIS, maxAgeMillis);
  }

  /** Adds the time and the offset to the current transaction, unless the saved ones suffice. */
  void saveIfDue() {
    if (isSaveDue()) {
      long timeMillis = getTimeMillis();
      store.setClock(new ClockRow(timeMillis, offsetMillis, bootTime));
    }
  }

  /** Runs {@link #saveIfDue} in a transaction of its own. */
  void trySaveIfDue() {
    try {
      if (isSaveDue()) {
        store.runUpdate(this::saveIfDue);
      }
    } catch (StorageException e) {
      // The clock in memory stays right, and the next periodic check tries again.
    }
  }

  private boolean isSaveDue() {
    ClockRow saved = store.getMetadata().clock();
    long intervalMillis = Math.min(MAX_SAVE_INTERVAL_MILLIS, maxOfflineMillis / 20);
    return (getTimeMillis() - saved.timeMillis() > intervalMillis
            || offsetMillis != saved.offsetMillis()
            || !isSameBoot(saved.bootTime()))
        && store.listTeams().stream().anyMatch(team -> store.getLastSyncMillis(team) != 0);
  }

  private boolean isSameBoot(@Nullable BootTime savedBootTime) {
    return bootTime == null || (savedBootTime != null && bootTime.canFollow(savedBootTime));
  }
}

package io.epochsync.client;

import io.epochsync.client.runtime.Scheduler;
import io.epochsync.client.store.LocalStore;
import io.epochsync.client.store.Storage.ClockRow;
import io.epochsync.client.store.StorageException;
import java.util.concurrent.TimeUnit;

/**
 * Measures how long a team has not synced. It is the wall clock, which runs during sleep, plus an
 * offset that grows when that clock falls behind the monotonic one or behind the saved time.
 */
final class OfflineClock {
  /** Smaller differences between the two clocks are left to add up. */
  private static final long TOLERANCE_MILLIS = 1000;

  private static final long MAX_SAVE_INTERVAL_MILLIS = TimeUnit.MINUTES.toMillis(10);
  private static final long MAX_STREAM_AGE_MILLIS = TimeUnit.MINUTES.toMillis(15);
  private static final long HEARTBEAT_INTERVAL_MILLIS = 15_000;

  private final Scheduler scheduler;
  private final LocalStore store;
  private final long maxOfflineMillis;
  private long offsetMillis;

  /** The highest difference so far between this clock and the monotonic one. */
  private long maxLeadMillis;

  OfflineClock(Scheduler scheduler, LocalStore store, long maxOfflineMillis) {
    this.scheduler = scheduler;
    this.store = store;
    this.maxOfflineMillis = maxOfflineMillis;
    ClockRow saved = store.getMetadata().clock();
    offsetMillis = saved.offsetMillis();
    maxLeadMillis =
        store.listTeams().stream()
                .mapToLong(store::getLastSyncMillis)
                .reduce(saved.timeMillis(), Math::max)
            - scheduler.getMonotonicMillis();
  }

  long getTimeMillis() {
    // In this order, a pause between the two readings cannot look like a clock that was set back.
    long monotonicMillis = scheduler.getMonotonicMillis();
    long wallMillis = scheduler.getWallClockMillis();
    long lagMillis = maxLeadMillis + monotonicMillis - (wallMillis + offsetMillis);
    if (lagMillis > TOLERANCE_MILLIS) {
      // A wall clock that is this far off says nothing about the time asleep or closed.
      offsetMillis += lagMillis > maxOfflineMillis ? 2 * lagMillis : lagMillis;
    }
    long timeMillis = wallMillis + offsetMillis;
    maxLeadMillis = Math.max(maxLeadMillis, timeMillis - scheduler.getMonotonicMillis());
    return timeMillis;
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
      store.setClock(new ClockRow(timeMillis, offsetMillis));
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
            || offsetMillis != saved.offsetMillis())
        && store.listTeams().stream().anyMatch(team -> store.getLastSyncMillis(team) != 0);
  }
}

package io.epochsync.cluster.data.admission;

import io.epochsync.core.model.Author;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * Limits what each device can use on this node in the 24 hours after its first use. Administrators
 * have no limit. Thread-safe.
 */
public final class DeviceQuota {
  private static final long PERIOD_MILLIS = Duration.ofDays(1).toMillis();

  /** Above this count, the periods that started first end early. */
  private static final int MAX_DEVICE_COUNT = 20_000;

  private final LongSupplier clock;
  private final long limit;

  /** In the order in which the periods started. */
  private final SequencedMap<Author, Period> periods = new LinkedHashMap<>();

  private record Period(long startMillis, long usedCount) {}

  /** {@code clock} returns monotonic milliseconds. */
  public DeviceQuota(LongSupplier clock, long limit) {
    this.clock = clock;
    this.limit = limit;
  }

  /** Adds {@code count} to the usage of {@code author}, unless that has reached the limit. */
  public synchronized boolean tryAcquire(Author author, long count) {
    if (author.isAdministrator()) {
      return true;
    }
    long nowMillis = clock.getAsLong();
    while (periods.size() > MAX_DEVICE_COUNT
        || (!periods.isEmpty()
            && nowMillis - periods.firstEntry().getValue().startMillis >= PERIOD_MILLIS)) {
      periods.pollFirstEntry();
    }
    Period period = periods.getOrDefault(author, new Period(nowMillis, 0));
    if (period.usedCount >= limit) {
      return false;
    }
    periods.put(author, new Period(period.startMillis, period.usedCount + count));
    return true;
  }

  /** Reverts the acquisition of {@code count}. */
  public synchronized void release(Author author, long count) {
    periods.computeIfPresent(
        author,
        (_, period) -> new Period(period.startMillis, Math.max(0, period.usedCount - count)));
  }
}

package io.epochsync.server;

import io.epochsync.server.SchedulerStatistics.CoreMode;
import io.epochsync.server.SchedulerStatistics.ThreadTimes;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.io.IOException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The meters that show where the time of a node's threads and cores goes. They are read when
 * metrics are scraped, and stay 0 without Linux's scheduler statistics. Thread-safe.
 */
final class SchedulerMetrics implements MeterBinder {
  private static final Logger LOGGER = LoggerFactory.getLogger(SchedulerMetrics.class);

  /** All meters of one scrape share a reading, and frequent scrapes do too. */
  private static final long MAX_READING_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Linux reports ticks of this length on every architecture. */
  private static final double TICK_SECONDS = 0.01;

  private static final ThreadTimes NEW_THREAD = new ThreadTimes(0, 0);

  private final SchedulerStatistics statistics;
  private final LongSupplier clockNanos;
  private final long[] runNanos = new long[ThreadPool.values().length];
  private final long[] waitNanos = new long[ThreadPool.values().length];
  private final long[] coreTicks = new long[CoreMode.values().length];
  private Map<String, ThreadTimes> timesByThread = Map.of();
  private Map<String, long[]> ticksByCore = Map.of();
  private long nextReadingNanos;

  SchedulerMetrics(SchedulerStatistics statistics, LongSupplier clockNanos) {
    this.statistics = statistics;
    this.clockNanos = clockNanos;
    nextReadingNanos = clockNanos.getAsLong();
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    // A meter keeps only a weak reference to its object, so each function captures this one.
    for (ThreadPool pool : ThreadPool.values()) {
      FunctionCounter.builder(
              "epochsync.thread.run.seconds", pool, _ -> readTotal(runNanos, pool) / 1e9)
          .tag("pool", pool.getLabel())
          .register(registry);
      FunctionCounter.builder(
              "epochsync.thread.wait.seconds", pool, _ -> readTotal(waitNanos, pool) / 1e9)
          .tag("pool", pool.getLabel())
          .register(registry);
    }
    for (CoreMode mode : CoreMode.values()) {
      FunctionCounter.builder(
              "epochsync.core.seconds", mode, _ -> readTotal(coreTicks, mode) * TICK_SECONDS)
          .tag("mode", mode.name().toLowerCase(Locale.ROOT))
          .register(registry);
    }
  }

  private synchronized long readTotal(long[] totals, Enum<?> key) {
    if (clockNanos.getAsLong() - nextReadingNanos >= 0) {
      addThreadTimes();
      addCoreTicks();
      nextReadingNanos = clockNanos.getAsLong() + MAX_READING_AGE_NANOS;
    }
    return totals[getIndex(key)];
  }

  /** Adds differences, so that a total does not fall when a thread ends. */
  private void addThreadTimes() {
    Map<String, ThreadTimes> current = new HashMap<>();
    for (String threadId : statistics.listThreadIds()) {
      try {
        int index = getIndex(statistics.readPool(threadId));
        ThreadTimes times = statistics.readTimes(threadId);
        ThreadTimes previous = timesByThread.getOrDefault(threadId, NEW_THREAD);
        runNanos[index] += Math.max(0, times.runNanos() - previous.runNanos());
        waitNanos[index] += Math.max(0, times.waitNanos() - previous.waitNanos());
        current.put(threadId, times);
      } catch (IOException error) {
        LOGGER.trace("thread {} has ended", threadId, error);
      }
    }
    timesByThread = current;
  }

  /** Adds differences, so that a total does not jump when the affinity mask changes. */
  private void addCoreTicks() {
    try {
      Map<String, long[]> current = statistics.readCoreTicks();
      long[] ticks = statistics.sumAllowedTicks(ticksByCore, current);
      for (int mode = 0; mode < ticks.length; mode++) {
        coreTicks[mode] += ticks[mode];
      }
      ticksByCore = current;
    } catch (IOException error) {
      LOGGER.debug("cannot read the cores' times in {}", statistics.procDirectory(), error);
    }
  }

  @SuppressWarnings("EnumOrdinal")
  private static int getIndex(Enum<?> key) {
    return key.ordinal();
  }
}

package io.epochsync.storage;

import org.rocksdb.RateLimiter;
import org.rocksdb.RateLimiterMode;

/**
 * Limits the rate at which compactions read, so that they leave the CPU and the disk to live
 * writes. The callers' reads are not limited. RocksDB charges a flush for reading the index and the
 * filter of its new file, so the rate is high while a caller waits for one. The rate doubles with
 * each level-0 file beyond those that start a compaction, so the limit is gone long before a write
 * waits. Thread-safe.
 */
final class CompactionThrottle implements AutoCloseable {
  static final long SATURATED_BYTES_PER_SECOND = 2L << 20;
  static final long BACKGROUND_BYTES_PER_SECOND = 16L << 20;
  static final long IDLE_BYTES_PER_SECOND = 128L << 20;
  static final long MIN_ERASURE_BYTES_PER_SECOND = 48L << 20;

  /** An erasure can read all files in this time, so that no sweep is delayed by much more. */
  static final long MAX_FULL_READ_SECONDS = 300;

  private static final double MAX_IDLE_CPU_LOAD = 0.4;
  private static final double MIN_SATURATED_CPU_LOAD = 0.85;
  private static final int MAX_DOUBLING_COUNT = 10;
  private static final long REFILL_PERIOD_MICROS = 10_000;

  private final RateLimiter limiter =
      new RateLimiter(
          BACKGROUND_BYTES_PER_SECOND,
          REFILL_PERIOD_MICROS,
          RateLimiter.DEFAULT_FAIRNESS,
          RateLimiterMode.READS_ONLY);
  private final int[] demandCounts = new int[Urgency.values().length];
  private int levelZeroFileCount;
  private long tableBytes;
  private boolean isIdle;
  private boolean isSaturated;

  /** The most urgent job that runs or waits sets the rate. */
  enum Urgency {
    BACKGROUND,
    ERASURE,
    FLUSH,
    UNLIMITED
  }

  RateLimiter getLimiter() {
    return limiter;
  }

  synchronized void setDatabaseSize(int levelZeroFileCount, long tableBytes) {
    this.levelZeroFileCount = levelZeroFileCount;
    this.tableBytes = tableBytes;
    updateRate();
  }

  /**
   * An idle machine finishes its compactions, so that the next burst finds none. A saturated one
   * postpones them.
   */
  synchronized void setCpuLoad(double cpuLoad) {
    isIdle = cpuLoad >= 0 && cpuLoad < MAX_IDLE_CPU_LOAD;
    isSaturated = cpuLoad >= MIN_SATURATED_CPU_LOAD;
    updateRate();
  }

  /** Adds {@code count}, which can be negative, to the jobs that have {@code urgency}. */
  synchronized void addDemand(Urgency urgency, int count) {
    demandCounts[urgency.ordinal()] += count;
    updateRate();
  }

  @Override
  public void close() {
    limiter.close();
  }

  private void updateRate() {
    long backgroundBytesPerSecond =
        isSaturated ? SATURATED_BYTES_PER_SECOND : BACKGROUND_BYTES_PER_SECOND;
    long bytesPerSecond =
        hasDemand(Urgency.ERASURE)
            ? Math.max(MIN_ERASURE_BYTES_PER_SECOND, tableBytes / MAX_FULL_READ_SECONDS)
            : backgroundBytesPerSecond;
    int doublingCount =
        hasDemand(Urgency.UNLIMITED)
            ? MAX_DOUBLING_COUNT
            : Math.clamp(
                levelZeroFileCount - (long) CompactionPlanner.SPLIT_FILE_COUNT,
                0,
                MAX_DOUBLING_COUNT);
    long minBytesPerSecond = isIdle || hasDemand(Urgency.FLUSH) ? IDLE_BYTES_PER_SECOND : 0;
    limiter.setBytesPerSecond(Math.max(bytesPerSecond << doublingCount, minBytesPerSecond));
  }

  private boolean hasDemand(Urgency urgency) {
    return demandCounts[urgency.ordinal()] > 0;
  }
}

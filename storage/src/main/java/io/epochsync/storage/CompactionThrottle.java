package io.epochsync.storage;

import org.rocksdb.RateLimiter;
import org.rocksdb.RateLimiterMode;

/**
 * Limits the rate at which compactions read, so that they leave the CPU and the disk to live
 * writes. Flushes and the callers' reads are not limited. The rate doubles with each level-0 file
 * beyond those that start a compaction, so the limit is gone long before RocksDB delays a write.
 * Thread-safe.
 */
final class CompactionThrottle implements AutoCloseable {
  static final long MIN_BYTES_PER_SECOND = 48L << 20;

  /** The rate allows reading all files in this time, so that no sweep is delayed by much more. */
  static final long MAX_FULL_READ_SECONDS = 300;

  private static final int MAX_DOUBLING_COUNT = 10;
  private static final long REFILL_PERIOD_MICROS = 10_000;

  private final RateLimiter limiter =
      new RateLimiter(
          MIN_BYTES_PER_SECOND,
          REFILL_PERIOD_MICROS,
          RateLimiter.DEFAULT_FAIRNESS,
          RateLimiterMode.READS_ONLY);
  private int levelZeroFileCount;
  private long tableBytes;
  private boolean isSuspended;

  RateLimiter getLimiter() {
    return limiter;
  }

  synchronized void setDatabaseSize(int levelZeroFileCount, long tableBytes) {
    this.levelZeroFileCount = levelZeroFileCount;
    this.tableBytes = tableBytes;
    updateRate();
  }

  synchronized void setSuspended(boolean suspended) {
    isSuspended = suspended;
    updateRate();
  }

  @Override
  public void close() {
    limiter.close();
  }

  private void updateRate() {
    int doublingCount =
        isSuspended
            ? MAX_DOUBLING_COUNT
            : Math.clamp(
                levelZeroFileCount - (long) Tuning.COMPACTION_TRIGGER_FILE_COUNT,
                0,
                MAX_DOUBLING_COUNT);
    limiter.setBytesPerSecond(
        Math.max(MIN_BYTES_PER_SECOND, tableBytes / MAX_FULL_READ_SECONDS) << doublingCount);
  }
}

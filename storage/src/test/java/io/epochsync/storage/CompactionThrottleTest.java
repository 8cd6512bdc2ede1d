package io.epochsync.storage;

import static io.epochsync.storage.CompactionThrottle.MIN_BYTES_PER_SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rocksdb.RateLimiter;

class CompactionThrottleTest {
  private static final long UNREACHABLE_BYTES_PER_SECOND = 10L << 30;

  @Test
  void limitGrowsWithALargeDatabase() {
    NativeLibrary.load();
    try (CompactionThrottle throttle = new CompactionThrottle()) {
      throttle.setDatabaseSize(0, CompactionThrottle.MAX_FULL_READ_SECONDS << 30);

      assertThat(throttle.getLimiter().getBytesPerSecond()).isEqualTo(1 << 30);
    }
  }

  @Test
  void limitEndsWithABacklogOrASuspensionAndThenReturns() {
    NativeLibrary.load();
    try (Tuning tuning = new Tuning()) {
      CompactionThrottle throttle = tuning.getThrottle();
      RateLimiter limiter = throttle.getLimiter();

      throttle.setDatabaseSize(tuning.getOptions().level0SlowdownWritesTrigger() / 2, 0);
      assertThat(limiter.getBytesPerSecond()).isGreaterThan(UNREACHABLE_BYTES_PER_SECOND);

      throttle.setSuspended(true);
      throttle.setDatabaseSize(Tuning.COMPACTION_TRIGGER_FILE_COUNT, 0);
      assertThat(limiter.getBytesPerSecond()).isGreaterThan(UNREACHABLE_BYTES_PER_SECOND);

      throttle.setSuspended(false);
      assertThat(limiter.getBytesPerSecond()).isEqualTo(MIN_BYTES_PER_SECOND);
    }
  }
}

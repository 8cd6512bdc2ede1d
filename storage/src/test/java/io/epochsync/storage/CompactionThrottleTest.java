package io.epochsync.storage;

import static io.epochsync.storage.CompactionThrottle.BACKGROUND_BYTES_PER_SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.storage.CompactionThrottle.Urgency;
import org.junit.jupiter.api.Test;
import org.rocksdb.RateLimiter;

class CompactionThrottleTest {
  private static final long UNREACHABLE_BYTES_PER_SECOND = 10L << 30;

  @Test
  void limitIsHigherOnlyWhileTheMachineIsKnownToBeIdle() {
    NativeLibrary.load();
    try (CompactionThrottle throttle = new CompactionThrottle()) {
      for (double cpuLoad : new double[] {0.1, 0.7, 0, -1}) {
        throttle.setCpuLoad(cpuLoad);
        assertThat(throttle.getLimiter().getBytesPerSecond() > BACKGROUND_BYTES_PER_SECOND)
            .as("the limit is higher at the load %s", cpuLoad)
            .isEqualTo(cpuLoad == 0.1 || cpuLoad == 0);
      }
    }
  }

  @Test
  void saturationLowersTheLimitUntilLevelZeroGrowsOrAnErasureWaits() {
    NativeLibrary.load();
    try (CompactionThrottle throttle = new CompactionThrottle()) {
      throttle.setCpuLoad(0.95);
      assertThat(throttle.getLimiter().getBytesPerSecond()).isLessThan(BACKGROUND_BYTES_PER_SECOND);

      throttle.setDatabaseSize(2 * CompactionPlanner.SPLIT_FILE_COUNT, 0);
      assertThat(throttle.getLimiter().getBytesPerSecond())
          .isGreaterThan(CompactionThrottle.IDLE_BYTES_PER_SECOND);

      throttle.setDatabaseSize(0, 0);
      throttle.addDemand(Urgency.ERASURE, 1);
      assertThat(throttle.getLimiter().getBytesPerSecond())
          .isEqualTo(CompactionThrottle.MIN_ERASURE_BYTES_PER_SECOND);
    }
  }

  @Test
  void limitOfAnErasureGrowsWithALargeDatabase() {
    NativeLibrary.load();
    try (CompactionThrottle throttle = new CompactionThrottle()) {
      throttle.setDatabaseSize(0, CompactionThrottle.MAX_FULL_READ_SECONDS << 30);
      throttle.addDemand(Urgency.ERASURE, 1);

      assertThat(throttle.getLimiter().getBytesPerSecond()).isEqualTo(1 << 30);
    }
  }

  @Test
  void limitEndsWithABacklogOrAnUnlimitedCompactionAndThenReturns() {
    NativeLibrary.load();
    try (CompactionThrottle throttle = new CompactionThrottle()) {
      RateLimiter limiter = throttle.getLimiter();

      throttle.setDatabaseSize(Compactor.MAX_LEVEL_ZERO_FILE_COUNT / 2, 0);
      assertThat(limiter.getBytesPerSecond()).isGreaterThan(UNREACHABLE_BYTES_PER_SECOND);

      throttle.addDemand(Urgency.UNLIMITED, 1);
      throttle.setDatabaseSize(CompactionPlanner.SPLIT_FILE_COUNT, 0);
      assertThat(limiter.getBytesPerSecond()).isGreaterThan(UNREACHABLE_BYTES_PER_SECOND);

      throttle.addDemand(Urgency.UNLIMITED, -1);
      assertThat(limiter.getBytesPerSecond()).isEqualTo(BACKGROUND_BYTES_PER_SECOND);
    }
  }
}

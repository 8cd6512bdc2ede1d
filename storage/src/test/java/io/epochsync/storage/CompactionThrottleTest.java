package io.epochsync.storage;

import static io.epochsync.storage.CompactionThrottle.BACKGROUND_BYTES_PER_SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.testing.Conditions;
import io.epochsync.storage.CompactionThrottle.Urgency;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;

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
  void limitIsHighDuringAFlushOnASaturatedMachine(@TempDir Path directory) throws Exception {
    NativeDatabase handles = NativeDatabase.open(directory);
    try (Database database = new Database(handles, directory)) {
      database.setCpuLoad(0.95);
      long sequence = database.write(batch -> batch.put(new byte[] {1}, new byte[] {2}));
      RateLimiter limiter = handles.getThrottle().getLimiter();
      handles.runUntilSpaceIsAvailable(RocksDB::pauseBackgroundWork);

      var flush = CompletableFuture.runAsync(() -> database.flush(sequence));
      Conditions.waitUntil(
          "the limit is raised",
          () -> limiter.getBytesPerSecond() == CompactionThrottle.IDLE_BYTES_PER_SECOND);
      handles.runUntilSpaceIsAvailable(RocksDB::continueBackgroundWork);
      flush.get();

      assertThat(limiter.getBytesPerSecond())
          .isEqualTo(CompactionThrottle.SATURATED_BYTES_PER_SECOND);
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

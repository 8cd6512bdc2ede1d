package io.epochsync.cluster.data.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.data.maintenance.CheckpointScheduler.Action;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CheckpointSchedulerTest {
  private static final long BUDGET_BYTES = 900;

  @ParameterizedTest
  @CsvSource({
    "500, 100, false, NONE",
    "600, 50, false, NONE",
    "600, 60, false, CHECKPOINT",
    "601, 0, false, FLUSH",
    "800, 100, true, NONE",
    "800, 101, true, FLUSH",
    "600, 301, true, CHECKPOINT"
  })
  void flushesOnlyForSegmentsAndUnderBulkLoadOnlyAboveTheBudget(
      long segmentBytes, long bufferedBytes, boolean isUnderBulkLoad, Action expected) {
    assertThat(
            CheckpointScheduler.selectAction(
                segmentBytes, bufferedBytes, BUDGET_BYTES, isUnderBulkLoad))
        .isEqualTo(expected);
  }
}

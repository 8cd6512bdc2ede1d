package io.epochsync.cluster.data.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class StormDetectorTest {
  private static final long INTERVAL_MILLIS = 200;

  private final StormDetector detector = new StormDetector();

  @Test
  void shortStormEndsAfterAPauseOfTwiceItsLength() {
    assertThat(countStormMillis(1_000, true)).isEqualTo(1_000);
    assertThat(countStormMillis(60_000, false)).isEqualTo(2_000 - INTERVAL_MILLIS);
  }

  @Test
  void longBurstIsAStormOnlyAtItsStartAndEndsAfterABoundedPause() {
    assertThat(countStormMillis(600_000, true))
        .isEqualTo(StormDetector.MAX_STORM_MILLIS - INTERVAL_MILLIS);
    assertThat(detector.isInBurst()).isTrue();

    assertThat(countStormMillis(StormDetector.MAX_PAUSE_MILLIS, false)).isZero();
    assertThat(detector.isInBurst()).isFalse();
  }

  @Test
  void stormShortlyAfterAnImportHasItsFullLength() {
    countStormMillis(600_000, true);
    countStormMillis(25_000, false);

    assertThat(countStormMillis(59_000, true)).isEqualTo(59_000);
  }

  @Test
  void repeatedBurstsLeaveAQuarterOfTheTime() {
    long stormMillis = 0;
    for (int count = 0; count < 100; count++) {
      stormMillis += countStormMillis(30_000, true) + countStormMillis(6_000, false);
    }

    assertThat(stormMillis).isLessThan(100 * 36_000 * 3 / 4);
  }

  private long countStormMillis(long durationMillis, boolean hasBacklog) {
    long stormMillis = 0;
    for (long millis = 0; millis < durationMillis; millis += INTERVAL_MILLIS) {
      detector.recordInterval(INTERVAL_MILLIS, hasBacklog);
      stormMillis += detector.isInStorm() ? INTERVAL_MILLIS : 0;
    }
    return stormMillis;
  }
}

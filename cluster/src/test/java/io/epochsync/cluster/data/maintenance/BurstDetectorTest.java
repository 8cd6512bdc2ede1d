package io.epochsync.cluster.data.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class BurstDetectorTest {
  private final BurstDetector detector = new BurstDetector();

  @Test
  void burstOnABusyMachineEndsAfterAPauseOfTwiceItsLength() {
    detector.recordInterval(5_000, true, true);
    detector.recordInterval(9_000, false, true);
    assertThat(detector.isInBurst()).isTrue();

    detector.recordInterval(1_000, false, true);
    assertThat(detector.isInBurst()).isFalse();
  }

  @Test
  void longBurstEndsAfterABoundedPause() {
    detector.recordInterval(1_000_000, true, true);
    detector.recordInterval(BurstDetector.MAX_PAUSE_MILLIS, false, true);

    assertThat(detector.isInBurst()).isFalse();
  }

  @Test
  void burstEndsAtOnceWhenTheMachineIsNotBusy() {
    detector.recordInterval(5_000, true, false);
    assertThat(detector.isInBurst()).isTrue();

    detector.recordInterval(1, false, false);
    assertThat(detector.isInBurst()).isFalse();
  }
}

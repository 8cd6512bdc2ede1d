package io.epochsync.cluster.control.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.control.state.ReplicaReport.Load;
import org.junit.jupiter.api.Test;

final class LoadMeterTest {
  private static final long WINDOW_MILLIS = 1_800_000;
  private static final long INTERVAL_MILLIS = 6_000;

  @Test
  void longWindowDelaysTheSustainedRateButNotTheRecentRate() {
    LoadMeter meter = new LoadMeter(WINDOW_MILLIS, 0);

    for (long millis = INTERVAL_MILLIS; millis < WINDOW_MILLIS; millis += INTERVAL_MILLIS) {
      assertThat(meter.measureLoad(millis, false, millis)).isEqualTo(new Load(1_000, Load.UNKNOWN));
    }

    assertThat(meter.measureLoad(WINDOW_MILLIS + INTERVAL_MILLIS, false, WINDOW_MILLIS))
        .isEqualTo(new Load(2_000, 1_000));
  }
}

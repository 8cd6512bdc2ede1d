package io.epochsync.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class EgressLimitTest {
  private static final long ROUND_TRIP_NANOS = 5_000_000;

  private final EgressLimit limit = new EgressLimit(0);
  private long nowNanos;

  @ParameterizedTest
  @ValueSource(longs = {1_000_000, 125_000_000, 400_000_000, 12_500_000_000L})
  void followsTheRateOfTheLinkInBothDirections(long bytesPerSecond) {
    long expectedBytes =
        Math.clamp(
            bytesPerSecond / 1_000 * EgressLimit.TARGET_DELAY_NANOS / 1_000_000,
            EgressLimit.MIN_BYTES,
            EgressLimit.MAX_BYTES);
    saturateLink(bytesPerSecond);
    assertThat(limit.getBytes()).isEqualTo(expectedBytes);

    saturateLink(50_000_000_000L);
    assertThat(limit.getBytes()).isEqualTo(EgressLimit.MAX_BYTES);
    saturateLink(bytesPerSecond);
    assertThat(limit.getBytes()).isEqualTo(expectedBytes);
  }

  /** For two seconds, each round trip passes one window, or what the link can carry. */
  private void saturateLink(long bytesPerSecond) {
    for (int round = 0; round < 400; round++) {
      nowNanos += ROUND_TRIP_NANOS;
      limit.recordBytes(Math.min(limit.getBytes(), bytesPerSecond / 200), nowNanos);
    }
  }
}

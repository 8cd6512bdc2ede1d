package io.epochsync.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PacedEventLoopTest {
  @ParameterizedTest
  @CsvSource({
    "1000000, 1, 0, 0",
    "1000000, 0, 10, 10000000",
    "1000000, 4, 10, 4000000",
    "10000000, 160, 10, 1000000"
  })
  void waitsForABatchButNotPastTheLimit(
      long elapsedNanos, int eventCount, long maxIntervalMillis, long expectedNanos) {
    assertThat(PacedEventLoop.computeIntervalNanos(elapsedNanos, eventCount, maxIntervalMillis))
        .isEqualTo(expectedNanos);
  }
}

package io.epochsync.consensus.peer;

import static io.epochsync.consensus.peer.ExpediteLimit.MAX_REQUESTS_PER_WINDOW;
import static io.epochsync.consensus.peer.ExpediteLimit.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ExpediteLimitTest {
  private final ExpediteLimit limit = new ExpediteLimit();

  @Test
  void requestsWithinTheLimitAreGrantedInEveryWindow() {
    assertThat(IntStream.range(0, 3).map(window -> countGrants(window, MAX_REQUESTS_PER_WINDOW)))
        .containsOnly(MAX_REQUESTS_PER_WINDOW);
  }

  @Test
  void frequentRequestsGetNoGrantUntilAWindowHasFew() {
    assertThat(countGrants(0, 1_000)).isEqualTo(MAX_REQUESTS_PER_WINDOW);
    assertThat(countGrants(1, 1_000)).isZero();
    assertThat(countGrants(2, 5)).isZero();
    assertThat(countGrants(3, 5)).isEqualTo(5);
  }

  @Test
  void idleWindowEndsTheRefusals() {
    countGrants(0, 1_000);

    assertThat(countGrants(2, 5)).isEqualTo(5);
  }

  private int countGrants(int window, int requestCount) {
    return IntStream.range(0, requestCount)
        .map(_ -> limit.tryAcquire(window * WINDOW_MILLIS) ? 1 : 0)
        .sum();
  }
}

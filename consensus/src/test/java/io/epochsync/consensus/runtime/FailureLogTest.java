package io.epochsync.consensus.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class FailureLogTest {
  private final List<String> messages = new ArrayList<>();
  private long nowMillis;
  private final FailureLog log = new FailureLog(() -> nowMillis, messages::add, "A task");

  @Test
  void lastingFailureIsLoggedAfter30SecondsAndThenOnceAMinute() {
    recordFailures(100);

    assertThat(messages)
        .containsExactly(
            "A task has failed repeatedly for 30 s, and is retried: java.lang.Exception: cause",
            "A task has failed repeatedly for 90 s, and is retried: java.lang.Exception: cause");
  }

  @Test
  void separateShortOutagesAreNotLogged() {
    recordFailures(20);
    nowMillis += 21_000;
    recordFailures(20);

    assertThat(messages).isEmpty();
  }

  private void recordFailures(int secondCount) {
    for (int second = 0; second < secondCount; second++, nowMillis += 1_000) {
      log.recordFailure(new Exception("cause"));
    }
  }
}

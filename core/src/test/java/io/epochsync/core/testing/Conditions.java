package io.epochsync.core.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;

/** Waits for what other threads and processes do. */
public final class Conditions {
  public static final Duration TIMEOUT = Duration.ofSeconds(150);

  private Conditions() {}

  public static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    Instant deadline = Instant.now().plus(TIMEOUT);
    while (!condition.call()) {
      assertThat(Instant.now()).as("waiting until " + description).isBefore(deadline);
      Thread.sleep(10);
    }
  }
}

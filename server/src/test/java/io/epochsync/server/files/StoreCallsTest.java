package io.epochsync.server.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.core.testing.Conditions;
import io.epochsync.protocol.ApiException;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class StoreCallsTest {
  @Test
  void hungCallTimesOutButKeepsItsPermitUntilItEnds() throws Exception {
    CompletableFuture<String> store = new CompletableFuture<>();
    try (StoreCalls calls = new StoreCalls(1, Duration.ofMillis(50), new SimpleMeterRegistry())) {
      assertThatThrownBy(calls.runCall(store::join)::join)
          .hasMessageContaining("the file store has failed");
      assertThatThrownBy(() -> calls.runCall(() -> "refused"))
          .hasMessageContaining("1 calls of the file store");

      store.complete("late");

      Conditions.waitUntil("the permit is free", () -> hasPermit(calls));
    }
  }

  @Test
  void callKeepsItsPermitWhileItsResultIsInUse() throws Exception {
    CompletableFuture<String> received = new CompletableFuture<>();
    CompletableFuture<String> use = new CompletableFuture<>();
    try (StoreCalls calls = new StoreCalls(1, Duration.ofDays(1), new SimpleMeterRegistry())) {
      calls.runCall(
          () -> Thread.currentThread().getName(),
          name -> {
            received.complete(name);
            return use;
          });
      assertThat(received.join()).startsWith("files");
      assertThat(hasPermit(calls)).isFalse();

      use.complete("sent");

      Conditions.waitUntil("the permit is free", () -> hasPermit(calls));
    }
  }

  private static boolean hasPermit(StoreCalls calls) {
    try {
      calls.runCall(() -> "");
      return true;
    } catch (ApiException _) {
      return false;
    }
  }
}

package io.epochsync.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.runtime.ThreadScheduler;
import io.epochsync.client.store.MemoryStorage;
import io.epochsync.protocol.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Application code that waits for the client's futures, on real threads and without responses. */
final class BlockingCallbackTest {
  private static final Duration CALL_TIMEOUT = Duration.ofMillis(20);
  private static final Duration TEST_TIMEOUT = Duration.ofMinutes(1);

  private final SyncClient client =
      SyncClient.open(
          ClientConfig.of(List.of("seed"), () -> ScriptedClientTest.createToken("nurse", "tablet")),
          new MemoryStorage(),
          new ClientRuntime(new ManualTransport(), new ThreadScheduler(), new Random(1)));

  @AfterEach
  void closeClient() {
    client.close();
  }

  @Test
  void timesOutCallsForWhichListenerWaits() {
    CompletableFuture<List<Throwable>> failures = new CompletableFuture<>();
    client.addListener(
        new SyncListener() {
          @Override
          public void onPatientsChanged(Set<String> patients) {
            failures.complete(awaitFailures());
          }
        });
    client.write(Edit.of("p1", Operation.create("chart")).createPatientIn("north"));
    assertTimedOut(failures);
  }

  @Test
  void timesOutCallsForWhichDependentActionWaits() {
    assertTimedOut(
        CompletableFuture.supplyAsync(() -> client.sync(CALL_TIMEOUT))
            .thenCompose(sync -> sync.handle((result, failure) -> awaitFailures())));
  }

  private List<Throwable> awaitFailures() {
    return List.of(
        awaitFailure(() -> client.fetchAwaitingWrites("p1", CALL_TIMEOUT)),
        awaitFailure(() -> client.sync(CALL_TIMEOUT)));
  }

  private static Throwable awaitFailure(Supplier<CompletableFuture<?>> call) {
    return call.get().handle((result, failure) -> failure).join();
  }

  private static void assertTimedOut(CompletableFuture<List<Throwable>> failures) {
    assertThat(failures).succeedsWithin(TEST_TIMEOUT);
    assertThat(failures.join())
        .allSatisfy(failure -> assertThat(failure).hasMessageContaining("within 20 ms"));
  }
}

package io.epochsync.consensus.runtime;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.consensus.simulated.SimulatedMachine;
import io.epochsync.consensus.simulated.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

final class RetrierTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final EventLoop loop = startLoop();
  private final List<String> warnings = new ArrayList<>();
  private final List<Long> attemptMillis = new ArrayList<>();

  @Test
  void delayDoublesUpToItsMaximum() {
    assertThat(List.of(0, 1, 2, 3, 4, 65, Integer.MAX_VALUE))
        .map(Backoff.DELIVERY::getDelayMillis)
        .containsExactly(0L, 50L, 100L, 200L, 200L, 200L, 200L);
  }

  @Test
  void lastingFailureIsRetriedWithBackoffAndLogged() {
    CompletableFuture<String> result =
        runTask(
            count ->
                count <= 40 ? Failures.createUnavailable("no leader") : completedFuture("done"));

    assertThat(result).isCompletedWithValue("done");
    assertThat(attemptMillis.get(1) - attemptMillis.get(0)).isBetween(200L, 210L);
    assertThat(attemptMillis.get(20) - attemptMillis.get(19)).isBetween(1_000L, 1_010L);
    assertThat(warnings).singleElement().asString().contains("The task", "no leader");
  }

  @Test
  void permanentFailureEndsTheTask() {
    IllegalStateException permanent = new IllegalStateException();

    CompletableFuture<String> result =
        runTask(
            count ->
                count == 1 ? Failures.createUnavailable("no leader") : failedFuture(permanent));

    assertThat(result.exceptionNow()).isSameAs(permanent);
    assertThat(attemptMillis).hasSize(2);
  }

  private EventLoop startLoop() {
    SimulatedMachine machine = new SimulatedNetwork(scheduler).addMachine("node:1");
    machine.startProcess();
    return machine.getLoop();
  }

  private CompletableFuture<String> runTask(
      IntFunction<CompletableFuture<String>> resultOfAttempt) {
    Retrier retrier =
        new Retrier(
            loop,
            Backoff.BACKGROUND,
            new FailureLog(loop::getMonotonicMillis, warnings::add, "The task"));
    CompletableFuture<String> result = new CompletableFuture<>();
    loop.execute(
        () ->
            Futures.forwardResult(
                loop,
                retrier.runUntilSuccess(
                    () -> {
                      attemptMillis.add(loop.getMonotonicMillis());
                      return resultOfAttempt.apply(attemptMillis.size());
                    },
                    IllegalStateException.class::isInstance),
                result));
    scheduler.runFor(120_000);
    return result;
  }
}

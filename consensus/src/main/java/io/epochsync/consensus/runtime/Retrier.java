package io.epochsync.consensus.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Repeats failed tasks of one kind with a {@link Backoff}, and reports lasting failures to a {@link
 * FailureLog}. Owned by the event loop.
 */
public final class Retrier {
  private final EventLoop loop;
  private final Backoff backoff;
  private final FailureLog log;

  /** {@code task} is the subject of the log message, such as "A handoff of partition 3". */
  public Retrier(EventLoop loop, Backoff backoff, String task) {
    this(loop, backoff, new FailureLog(loop, task));
  }

  Retrier(EventLoop loop, Backoff backoff, FailureLog log) {
    this.loop = loop;
    this.backoff = backoff;
    this.log = log;
  }

  /** Runs {@code attempt} until it succeeds, or until {@code isPermanent} accepts its failure. */
  public <T> CompletableFuture<T> runUntilSuccess(
      Supplier<CompletableFuture<T>> attempt, Predicate<Throwable> isPermanent) {
    CompletableFuture<T> result = new CompletableFuture<>();
    runAttempt(attempt, isPermanent, 0, result);
    return result;
  }

  /**
   * Schedules {@code retry} for a task that counts its consecutive failures itself. {@code
   * failureCount} includes {@code failure}.
   */
  public EventLoop.Timer scheduleRetry(Throwable failure, int failureCount, Runnable retry) {
    log.recordFailure(failure);
    return loop.schedule(backoff.getDelayMillis(failureCount), retry);
  }

  private <T> void runAttempt(
      Supplier<CompletableFuture<T>> attempt,
      Predicate<Throwable> isPermanent,
      int failureCount,
      CompletableFuture<T> result) {
    Futures.onComplete(
        loop,
        attempt.get(),
        result::complete,
        failure -> {
          if (isPermanent.test(failure)) {
            result.completeExceptionally(failure);
          } else {
            scheduleRetry(
                failure,
                failureCount + 1,
                () -> runAttempt(attempt, isPermanent, failureCount + 1, result));
          }
        });
  }
}

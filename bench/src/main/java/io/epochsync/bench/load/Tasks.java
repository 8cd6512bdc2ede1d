package io.epochsync.bench.load;

import io.epochsync.bench.net.RunClock;
import io.epochsync.bench.report.Metrics;
import io.epochsync.bench.report.Tally;
import java.util.Collection;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs blocking tasks on virtual threads, at once or at a given time. A task that ends with a
 * {@link ViolationException} is counted, and the run continues. Thread-safe.
 */
public final class Tasks {
  private static final int POLL_MICROS = 10_000;

  private final RunClock clock;
  private final Tally tally;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("bench-timer").factory());
  private final AtomicInteger runningCount = new AtomicInteger();
  private volatile @Nullable RuntimeException failure;

  Tasks(RunClock clock, Tally tally) {
    this.clock = clock;
    this.tally = tally;
  }

  /**
   * Applies {@code action} to all elements, {@code concurrency} at a time, and throws a failure of
   * any.
   */
  public static <T> void runAll(Collection<T> elements, int concurrency, Consumer<T> action) {
    if (elements.size() <= 1) {
      elements.forEach(action);
      return;
    }
    Queue<T> remaining = new ConcurrentLinkedQueue<>(elements);
    Runnable worker =
        () -> {
          try {
            for (T element = remaining.poll(); element != null; element = remaining.poll()) {
              action.accept(element);
            }
          } finally {
            remaining.clear();
          }
        };
    try {
      CompletableFuture.allOf(
              Stream.generate(() -> CompletableFuture.runAsync(worker, Thread::startVirtualThread))
                  .limit(Math.min(concurrency, elements.size()))
                  .toArray(CompletableFuture<?>[]::new))
          .join();
    } catch (CompletionException error) {
      throw error.getCause() instanceof RuntimeException cause ? cause : error;
    }
  }

  public static <T> void runAll(Collection<T> elements, Consumer<T> action) {
    runAll(elements, Integer.MAX_VALUE, action);
  }

  void startTask(Runnable task) {
    runningCount.incrementAndGet();
    Thread.startVirtualThread(
        () -> {
          try {
            runTask(task);
          } finally {
            runningCount.decrementAndGet();
          }
        });
  }

  /** Starts a task that was due at {@code dueMicros}, and records how late the generator was. */
  void startDueTask(long dueMicros, Runnable task) {
    startTask(
        () -> {
          tally.recordValue(Metrics.SCHEDULER_LAG, clock.getMicros() - dueMicros);
          task.run();
        });
  }

  /** Starts {@code task} at {@code atMicros}, unless the schedule is cancelled before then. */
  synchronized void scheduleTask(long atMicros, Runnable task) {
    if (!isCancelled()) {
      long nowMicros = clock.getMicros();
      timer.schedule(
          () -> startDueTask(Math.max(atMicros, nowMicros), task),
          atMicros - nowMicros,
          TimeUnit.MICROSECONDS);
    }
  }

  /** Runs {@code task} on the calling thread. */
  void runTask(Runnable task) {
    try {
      task.run();
    } catch (ViolationException violation) {
      tally.recordViolation(violation.getKind(), String.valueOf(violation.getMessage()));
    } catch (RuntimeException error) {
      failure = error;
    }
  }

  synchronized void cancelSchedule() {
    timer.shutdownNow();
  }

  boolean isCancelled() {
    return timer.isShutdown();
  }

  /**
   * Waits for the started tasks after {@link #cancelSchedule}, and throws any unexpected failure.
   */
  void awaitTasks() {
    while (!timer.isTerminated() || runningCount.get() > 0) {
      clock.sleepMicros(POLL_MICROS);
    }
    RuntimeException error = failure;
    if (error != null) {
      throw error;
    }
  }
}

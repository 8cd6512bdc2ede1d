package io.epochsync.consensus.simulated;

import static java.util.Objects.requireNonNull;

import io.epochsync.consensus.runtime.EventLoop;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * The virtual time and the randomness of one simulation. Events run on the calling thread, in order
 * of time and then of creation, so a seed determines the whole execution. Not thread-safe.
 */
public final class Scheduler {
  private record Event(long timeMicros, long sequence, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int order = Long.compare(timeMicros, other.timeMicros);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SplittableRandom random;
  private long timeMicros;
  private long nextSequence;
  private long traceHash;

  SimulatedEventLoop runningLoop;

  public Scheduler(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Returns a new generator whose use does not change the values that other generators return. */
  public SplittableRandom createRandom() {
    return random.split();
  }

  /** Returns whether the caller runs on the event loop of some process. */
  public boolean isRunningLoopTask() {
    return runningLoop != null;
  }

  /** Returns the loop on which the caller runs. */
  public EventLoop getRunningLoop() {
    return requireNonNull(runningLoop);
  }

  /** Runs {@code action} at once, as work that a real node does on a worker. */
  public void runAsWorker(Runnable action) {
    SimulatedEventLoop loop = runningLoop;
    runningLoop = null;
    try {
      action.run();
    } finally {
      runningLoop = loop;
    }
  }

  public long getTimeMicros() {
    return timeMicros;
  }

  public long getTimeMillis() {
    return timeMicros / 1000;
  }

  public void scheduleMicros(long delayMicros, Runnable action) {
    events.add(new Event(timeMicros + Math.max(0, delayMicros), nextSequence++, action));
  }

  public void scheduleMillis(long delayMillis, Runnable action) {
    scheduleMicros(delayMillis * 1000, action);
  }

  /** Runs the events of the next {@code durationMillis}. */
  public void runFor(long durationMillis) {
    tryRunUntil(durationMillis, () -> false);
  }

  /** Runs events until {@code condition} holds, and throws if {@code timeoutMillis} pass first. */
  public void runUntil(String description, long timeoutMillis, BooleanSupplier condition) {
    if (!tryRunUntil(timeoutMillis, condition)) {
      throw new AssertionError("timed out after " + timeoutMillis + " ms: " + description);
    }
  }

  /** Runs events until {@code condition} holds. Returns false after {@code timeoutMillis}. */
  public boolean tryRunUntil(long timeoutMillis, BooleanSupplier condition) {
    long deadlineMicros = timeMicros + timeoutMillis * 1000;
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.peek().timeMicros > deadlineMicros) {
        timeMicros = deadlineMicros;
        return false;
      }
      Event event = events.remove();
      timeMicros = event.timeMicros;
      addToTrace(timeMicros ^ (event.sequence << 32));
      event.action.run();
    }
    return true;
  }

  /** Runs events until {@code future} completes, and returns its result as {@code join} does. */
  public <T> T awaitResult(CompletableFuture<T> future, long timeoutMillis) {
    runUntil("the future completes", timeoutMillis, future::isDone);
    return future.join();
  }

  /** Throws {@code failure} from the running method, where simulated code cannot catch it. */
  public void reportFailure(AssertionError failure) {
    scheduleMicros(
        0,
        () -> {
          throw failure;
        });
  }

  public void addToTrace(long value) {
    traceHash = Long.rotateLeft(traceHash ^ value, 29) * 0x9E3779B97F4A7C15L;
  }

  /** Returns a hash of all events so far. Two executions of one seed must agree on it. */
  public long getTraceHash() {
    return traceHash;
  }

  public long getEventCount() {
    return nextSequence;
  }
}

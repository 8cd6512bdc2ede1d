package io.epochsync.cluster.data;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Starts tasks, oldest first, while the weight of the running ones is below a window, so that bulk
 * work waits here and not ahead of urgent work. A task that is slow, for example because its
 * partition has no quorum, stops counting after {@code maxHoldMillis}. Owned by the event loop.
 */
public final class AdmissionQueue {
  private static final long RECENT_MILLIS = 1_000;

  private final EventLoop loop;
  private final String name;
  private final LongSupplier window;
  private final long maxQueuedWeight;
  private final long maxHoldMillis;
  private final Queue<Waiter> queue =
      new PriorityQueue<>(
          Comparator.comparingLong(Waiter::sinceMillis).thenComparingLong(Waiter::sequence));
  private long lastSequence;
  private long runningWeight;
  private long queuedWeight;
  private long lastBusyMillis = Long.MIN_VALUE / 2;
  private boolean isPaused;
  private boolean isDrainScheduled;

  private record Waiter(long sinceMillis, long sequence, Runnable start) {}

  AdmissionQueue(
      EventLoop loop, String name, LongSupplier window, long maxQueuedWeight, long maxHoldMillis) {
    this.maxHoldMillis = maxHoldMillis;
    this.loop = loop;
    this.name = name;
    this.window = window;
    this.maxQueuedWeight = maxQueuedWeight;
  }

  /** Returns whether a new task would have to wait. */
  public boolean isBusy() {
    return isPaused || runningWeight >= window.getAsLong() || !queue.isEmpty();
  }

  public long getRunningWeight() {
    return runningWeight;
  }

  public long getQueuedWeight() {
    return queuedWeight;
  }

  boolean wasRecentlyBusy() {
    return isBusy() || loop.getMonotonicMillis() - lastBusyMillis < RECENT_MILLIS;
  }

  public boolean isPaused() {
    return isPaused;
  }

  public void setPaused(boolean paused) {
    isPaused = paused;
    scheduleDrain();
  }

  /** Returns the result of {@code task}, or fails with {@code OVERLOADED} if the queue is full. */
  public <T> CompletableFuture<T> submit(long weight, Supplier<CompletableFuture<T>> task) {
    return submit(weight, loop.getMonotonicMillis(), task);
  }

  /** Queues {@code task} as if it had waited since {@code sinceMillis} on the monotonic clock. */
  public <T> CompletableFuture<T> submit(
      long weight, long sinceMillis, Supplier<CompletableFuture<T>> task) {
    if (!isBusy()) {
      return start(weight, task);
    }
    if (queuedWeight > maxQueuedWeight) {
      return failedFuture(
          new ApiException(ErrorCode.OVERLOADED, "the node's queue of " + name + " is full"));
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    queuedWeight += weight;
    lastBusyMillis = loop.getMonotonicMillis();
    queue.add(
        new Waiter(
            sinceMillis,
            ++lastSequence,
            () -> {
              queuedWeight -= weight;
              Futures.forwardResult(loop, start(weight, task), result);
            }));
    return result;
  }

  private <T> CompletableFuture<T> start(long weight, Supplier<CompletableFuture<T>> task) {
    long[] heldWeight = {weight};
    Runnable release =
        () -> {
          runningWeight -= heldWeight[0];
          heldWeight[0] = 0;
          scheduleDrain();
        };
    runningWeight += weight;
    EventLoop.Timer timer = loop.schedule(maxHoldMillis, release);
    return task.get()
        .whenComplete(
            (_, _) -> {
              timer.cancel();
              release.run();
            });
  }

  private void scheduleDrain() {
    if (!isDrainScheduled && !queue.isEmpty()) {
      isDrainScheduled = true;
      loop.execute(
          () -> {
            isDrainScheduled = false;
            while (!isPaused && runningWeight < window.getAsLong() && !queue.isEmpty()) {
              queue.remove().start.run();
            }
          });
    }
  }
}

package io.epochsync.cluster.data.admission;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.epochsync.cluster.api.RequestDeadline;
import io.epochsync.cluster.runtime.QueueStatistics;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.consensus.runtime.WorkClass;
import io.epochsync.protocol.ApiException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Starts tasks, oldest first, while the weight of the running ones is below a window, so that bulk
 * work waits here and not ahead of urgent work. A task whose deadline passes never starts. A task
 * that is slow, for example because its partition has no quorum, stops counting after {@code
 * maxHoldMillis}. Owned by the event loop.
 */
public final class AdmissionQueue {
  /** The {@code maxHoldMillis} of a queue whose tasks count until they end. */
  static final long NO_HOLD_LIMIT = Long.MAX_VALUE;

  private static final long SLICE_MILLIS = 1;
  private static final long RECENT_MILLIS = 1_000;
  private static final long EXPIRY_INTERVAL_MILLIS = 500;

  /**
   * The rate at the start of a storm, when handshakes and cold caches dominate, predicts little.
   */
  private static final long MIN_BUSY_MILLIS_TO_REFUSE = 5_000;

  private final EventLoop loop;
  private final WorkClass workClass;
  private final String name;
  private final LongSupplier window;
  private final long maxQueuedWeight;
  private final LongSupplier maxHoldMillis;
  private final Queue<Waiter<?>> queue =
      new PriorityQueue<>(
          Comparator.<Waiter<?>>comparingLong(waiter -> waiter.deadline.arrivalMillis())
              .thenComparingLong(Waiter::sequence));
  private final DrainRate drainRate = new DrainRate(RECENT_MILLIS);

  /** Keeps a short stall, such as one for a checkpoint, from causing refusals. */
  private final DrainRate averageDrainRate = new DrainRate(MIN_BUSY_MILLIS_TO_REFUSE);

  private long lastSequence;
  private long runningWeight;
  private long queuedWeight;
  private long delayedCount;
  private long refusedCount;
  private long busySinceMillis;
  private long lastBusyMillis = Long.MIN_VALUE / 2;
  private boolean isPaused;
  private boolean isDrainScheduled;
  private boolean isExpiryScheduled;

  private record Waiter<T>(
      long weight,
      RequestDeadline deadline,
      long sequence,
      Supplier<CompletableFuture<T>> task,
      CompletableFuture<T> result) {}

  public AdmissionQueue(
      EventLoop loop, String name, LongSupplier window, long maxQueuedWeight, long maxHoldMillis) {
    this(loop, WorkClass.LIVE, name, window, maxQueuedWeight, () -> maxHoldMillis);
  }

  /** Waiting tasks start in {@code workClass}. */
  AdmissionQueue(
      EventLoop loop,
      WorkClass workClass,
      String name,
      LongSupplier window,
      long maxQueuedWeight,
      LongSupplier maxHoldMillis) {
    this.maxHoldMillis = maxHoldMillis;
    this.loop = loop;
    this.workClass = workClass;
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

  /** Returns the age of the first waiting task, or 0. */
  long getWaitMillis() {
    Waiter<?> first = queue.peek();
    return first == null
        ? 0
        : loop.getMonotonicMillis() - Math.max(busySinceMillis, first.deadline.arrivalMillis());
  }

  /** Returns how long the waiting tasks will take to start, at the recent rate. */
  long estimateDrainMillis() {
    return queue.isEmpty() ? 0 : drainRate.estimateMillis(loop.getMonotonicMillis(), queuedWeight);
  }

  QueueStatistics collectStatistics() {
    return new QueueStatistics(
        name,
        window.getAsLong(),
        runningWeight,
        queuedWeight,
        getWaitMillis(),
        delayedCount,
        refusedCount);
  }

  /** Returns the result of {@code task}, or fails with {@code OVERLOADED} if the queue is full. */
  public <T> CompletableFuture<T> submit(long weight, Supplier<CompletableFuture<T>> task) {
    return submit(weight, loop.getMonotonicMillis(), task);
  }

  /** Queues {@code task} as if it had waited since {@code sinceMillis} on the monotonic clock. */
  public <T> CompletableFuture<T> submit(
      long weight, long sinceMillis, Supplier<CompletableFuture<T>> task) {
    return submit(weight, RequestDeadline.createUnlimited(sinceMillis), task);
  }

  /**
   * Queues {@code task} by the arrival of its request. Fails with {@code OVERLOADED} if it does not
   * start before {@code deadline}, and does so at once if that is predictable.
   */
  public <T> CompletableFuture<T> submit(
      long weight, RequestDeadline deadline, Supplier<CompletableFuture<T>> task) {
    if (!isBusy()) {
      return start(weight, task);
    }
    long nowMillis = loop.getMonotonicMillis();
    if (queuedWeight > maxQueuedWeight) {
      return failedFuture(createRefusal("is full", 0));
    }
    if (queue.isEmpty()) {
      busySinceMillis = nowMillis;
      drainRate.restart(nowMillis);
      averageDrainRate.restart(nowMillis);
    } else if (nowMillis - busySinceMillis >= MIN_BUSY_MILLIS_TO_REFUSE && isLast(deadline)) {
      long drainMillis =
          Math.min(estimateDrainMillis(), averageDrainRate.estimateMillis(nowMillis, queuedWeight));
      if (nowMillis + drainMillis > deadline.expiryMillis()) {
        return failedFuture(
            createRefusal(
                "needs about " + drainMillis + " ms, which exceeds the request's deadline",
                nowMillis + drainMillis - deadline.expiryMillis()));
      }
    }
    Waiter<T> waiter =
        new Waiter<>(weight, deadline, ++lastSequence, task, new CompletableFuture<>());
    queuedWeight += weight;
    lastBusyMillis = nowMillis;
    delayedCount++;
    queue.add(waiter);
    if (deadline.expiryMillis() != Long.MAX_VALUE) {
      scheduleExpiry();
    }
    return waiter.result;
  }

  /** The next step of a request that has already waited goes ahead of most of the queue. */
  private boolean isLast(RequestDeadline deadline) {
    return loop.getMonotonicMillis() - deadline.arrivalMillis() < getWaitMillis() / 2;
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
    long holdMillis = maxHoldMillis.getAsLong();
    EventLoop.Timer timer =
        holdMillis == NO_HOLD_LIMIT ? () -> {} : loop.schedule(holdMillis, release);
    return task.get()
        .whenComplete(
            (_, _) -> {
              timer.cancel();
              release.run();
            });
  }

  /** Starts the tasks that fit. The owner of the window calls it when the window grows. */
  void scheduleDrain() {
    if (!isDrainScheduled && !queue.isEmpty()) {
      isDrainScheduled = true;
      loop.execute(workClass, this::startWaiters);
    }
  }

  /**
   * Starts tasks for one time slice. While the loop is the bottleneck, the backlog thus stays here,
   * and does not fill the window with work that urgent work would queue behind.
   */
  private void startWaiters() {
    long endMillis = loop.getMonotonicMillis() + SLICE_MILLIS;
    while (!isPaused && runningWeight < window.getAsLong() && !queue.isEmpty()) {
      if (loop.getMonotonicMillis() >= endMillis) {
        loop.execute(workClass, this::startWaiters);
        return;
      }
      startWaiter(queue.remove());
    }
    isDrainScheduled = false;
  }

  private <T> void startWaiter(Waiter<T> waiter) {
    long nowMillis = loop.getMonotonicMillis();
    if (waiter.deadline.hasPassed(nowMillis)) {
      cancelWaiter(waiter);
      return;
    }
    queuedWeight -= waiter.weight;
    drainRate.recordStart(nowMillis, waiter.weight);
    averageDrainRate.recordStart(nowMillis, waiter.weight);
    Futures.forwardResult(loop, start(waiter.weight, waiter.task), waiter.result);
  }

  /** Answers expired tasks and releases their memory, also while the queue does not move. */
  private void scheduleExpiry() {
    if (isExpiryScheduled || queue.isEmpty()) {
      return;
    }
    isExpiryScheduled = true;
    loop.schedule(
        EXPIRY_INTERVAL_MILLIS,
        () -> {
          isExpiryScheduled = false;
          long nowMillis = loop.getMonotonicMillis();
          List<Waiter<?>> expired = new ArrayList<>();
          queue.removeIf(waiter -> waiter.deadline.hasPassed(nowMillis) && expired.add(waiter));
          expired.forEach(this::cancelWaiter);
          scheduleExpiry();
        });
  }

  private void cancelWaiter(Waiter<?> waiter) {
    queuedWeight -= waiter.weight;
    waiter.result.completeExceptionally(
        createRefusal("did not start the request before its deadline", 0));
  }

  private ApiException createRefusal(String cause, long retryAfterMillis) {
    refusedCount++;
    return ApiException.createOverload(
        "the node's queue of " + name + " " + cause, retryAfterMillis);
  }
}

package io.epochsync.consensus.raft;

import io.epochsync.consensus.peer.Messenger;
import io.epochsync.consensus.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;

/** Shares the event loop among the replicas of a shard, and batches their work. */
final class ReplicaScheduler {
  private static final long APPLY_SLICE_MILLIS = 2;
  private static final long MAX_DEFERRAL_MILLIS = 60;
  private static final long LAZY_APPLY_MILLIS = 60;
  private static final int FOLLOWERS_PER_LEADER = 2;

  private final EventLoop loop;
  private final Messenger messenger;
  private final Deque<Runnable> flushTasks = new ArrayDeque<>();
  private final List<Runnable> deferredTasks = new ArrayList<>();
  private final Deque<Runnable> applyTasks = new ArrayDeque<>();
  private final Deque<Runnable> overdueApplyTasks = new ArrayDeque<>();
  private final List<Runnable> lazyApplyTasks = new ArrayList<>();
  private final Runnable applySlice = this::runApplySlice;
  private boolean isApplyScheduled;
  private long activeMillis;
  private long lastTickMillis;

  ReplicaScheduler(EventLoop loop, Messenger messenger) {
    this.loop = loop;
    this.messenger = messenger;
    this.lastTickMillis = loop.getMonotonicMillis();
  }

  /**
   * Returns a clock that stops while the loop is stalled. A node that could not read its sockets
   * has no evidence that a peer was silent.
   */
  long getActiveMillis() {
    return activeMillis;
  }

  void advanceClock(long maxStepMillis) {
    long nowMillis = loop.getMonotonicMillis();
    activeMillis += Math.min(nowMillis - lastTickMillis, maxStepMillis);
    lastTickMillis = nowMillis;
  }

  /** Runs {@code task} just before the frames of this loop iteration are sent. */
  void scheduleBeforeFlush(Runnable task) {
    flushTasks.add(task);
    messenger.scheduleFlush();
  }

  /** Runs {@code task} after a short delay, together with those of the other replicas. */
  void scheduleDeferred(Runnable task) {
    addToBatch(deferredTasks, task, MAX_DEFERRAL_MILLIS, this::scheduleBeforeFlush);
  }

  void runFlushTasks() {
    while (!flushTasks.isEmpty()) {
      flushTasks.remove().run();
    }
  }

  /** Runs {@code task} ahead of the loop's backlog, in time slices that leave room for I/O. */
  void scheduleApply(Runnable task, boolean isAwaited) {
    (isAwaited ? applyTasks : overdueApplyTasks).add(task);
    if (!isApplyScheduled) {
      isApplyScheduled = true;
      loop.executeAfterBatch(applySlice);
    }
  }

  /** Runs {@code task} as a bulk task after a delay, together with those of the other replicas. */
  void scheduleLazyApply(Runnable task) {
    addToBatch(lazyApplyTasks, task, LAZY_APPLY_MILLIS, loop::executeBulk);
  }

  /** Passes {@code batch} to {@code executor} {@code delayMillis} after its first task. */
  private void addToBatch(
      List<Runnable> batch, Runnable task, long delayMillis, Executor executor) {
    if (batch.isEmpty()) {
      loop.schedule(
          delayMillis,
          () -> {
            batch.forEach(executor::execute);
            batch.clear();
          });
    }
    batch.add(task);
  }

  private void runTasksUntil(Deque<Runnable> tasks, long deadlineMillis) {
    while (!tasks.isEmpty() && loop.getMonotonicMillis() < deadlineMillis) {
      tasks.remove().run();
    }
  }

  private void runApplySlice() {
    long startMillis = loop.getMonotonicMillis();
    runTasksUntil(applyTasks, startMillis + APPLY_SLICE_MILLIS);
    long nowMillis = loop.getMonotonicMillis();
    runTasksUntil(
        overdueApplyTasks,
        nowMillis
            + APPLY_SLICE_MILLIS
            + FOLLOWERS_PER_LEADER * Math.min(APPLY_SLICE_MILLIS, nowMillis - startMillis));
    isApplyScheduled = !applyTasks.isEmpty() || !overdueApplyTasks.isEmpty();
    if (isApplyScheduled) {
      loop.schedule(0, applySlice);
    }
  }
}

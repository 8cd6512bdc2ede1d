package io.epochsync.consensus.raft;

import io.epochsync.consensus.peer.Messenger;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.WorkClass;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;

/** Shares the event loop among the replicas of a shard, and batches their work. */
final class ReplicaScheduler {
  private static final long MAX_DEFERRAL_MILLIS = 60;
  private static final long LAZY_APPLY_MILLIS = 60;

  private final EventLoop loop;
  private final Messenger messenger;
  private final Deque<Runnable> flushTasks = new ArrayDeque<>();
  private final List<Runnable> deferredTasks = new ArrayList<>();
  private final ApplyQueue awaitedTurns = new ApplyQueue(WorkClass.CONSENSUS);

  /** They rank above bulk work, which would otherwise add entries faster than they are applied. */
  private final ApplyQueue overdueTurns = new ApplyQueue(WorkClass.LIVE);

  private final List<Runnable> lazyApplyTasks = new ArrayList<>();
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

  /** Runs {@code task} ahead of the loop's bulk work. */
  void scheduleApply(Runnable task, boolean isAwaited) {
    (isAwaited ? awaitedTurns : overdueTurns).addTurn(task);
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

  /** Has one task in the loop's queue, so that others of its class wait for one turn at most. */
  private final class ApplyQueue implements Runnable {
    private final WorkClass workClass;
    private final Deque<Runnable> turns = new ArrayDeque<>();

    ApplyQueue(WorkClass workClass) {
      this.workClass = workClass;
    }

    void addTurn(Runnable turn) {
      if (turns.isEmpty()) {
        loop.execute(workClass, this);
      }
      turns.add(turn);
    }

    @Override
    public void run() {
      turns.element().run();
      turns.remove();
      if (!turns.isEmpty()) {
        loop.execute(workClass, this);
      }
    }
  }
}

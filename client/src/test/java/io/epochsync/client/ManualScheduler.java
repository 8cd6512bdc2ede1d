package io.epochsync.client;

import io.epochsync.client.runtime.BootTime;
import io.epochsync.client.runtime.Cancellable;
import io.epochsync.client.runtime.Scheduler;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.RejectedExecutionException;

/** A scheduler whose time advances only in {@link #advance}, on the caller's thread. */
final class ManualScheduler implements Scheduler {
  private record Task(long dueMillis, long sequence, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(
          Comparator.comparingLong(Task::dueMillis).thenComparingLong(Task::sequence));
  private long nowMillis;
  private long wallClockOffsetMillis = 1_800_000_000_000L;
  private long nextSequence;

  /** If set, a blocking task never returns, and its timeout passes at once. */
  boolean blocksTasks;

  /** The latest task that was blocked, which a test can run late. */
  Runnable blockedTask;

  /** If set, a task after {@link #close} is rejected, as by an executor. */
  boolean rejectsTasksAfterClose;

  /** If not set, the platform has no uptime. */
  boolean hasUptime = true;

  /** If set, no listener task runs, as behind a listener that waits. */
  boolean blocksListeners;

  private int bootCount;
  private long uptimeOffsetMillis = 3_600_000;
  private boolean isClosed;

  @Override
  public long getWallClockMillis() {
    return nowMillis + wallClockOffsetMillis;
  }

  @Override
  public long getMonotonicMillis() {
    return nowMillis;
  }

  @Override
  public BootTime readBootTime() {
    return hasUptime ? new BootTime("boot-" + bootCount, nowMillis + uptimeOffsetMillis) : null;
  }

  @Override
  public Cancellable schedule(long delayMillis, Runnable action) {
    if (isClosed) {
      throw new RejectedExecutionException("the scheduler is closed");
    }
    Task task = new Task(nowMillis + delayMillis, nextSequence++, action);
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  @Override
  public void runBlockingTask(Runnable task) {
    if (blocksTasks) {
      blockedTask = task;
      nowMillis += TokenSource.TIMEOUT_MILLIS;
    } else {
      task.run();
    }
  }

  @Override
  public void runListenerTask(Runnable task) {
    if (!blocksListeners) {
      schedule(0, task);
    }
  }

  @Override
  public void close() {
    isClosed = rejectsTasksAfterClose;
  }

  void advance(long millis) {
    long endMillis = nowMillis + millis;
    while (!tasks.isEmpty() && tasks.peek().dueMillis() <= endMillis) {
      Task task = tasks.remove();
      nowMillis = task.dueMillis();
      task.action().run();
    }
    nowMillis = endMillis;
  }

  void shiftWallClock(long millis) {
    wallClockOffsetMillis += millis;
  }

  /** Advances the wall clock and the uptime, but not the monotonic clock. */
  void simulateSleep(long millis) {
    shiftWallClock(millis);
    uptimeOffsetMillis += millis;
  }

  void simulateReboot() {
    bootCount++;
    uptimeOffsetMillis = -nowMillis;
  }
}

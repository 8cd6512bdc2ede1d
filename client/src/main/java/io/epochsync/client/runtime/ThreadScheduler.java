package io.epochsync.client.runtime;

import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The system's clocks, timers that run on one daemon thread, and a daemon thread for each blocking
 * task. Thread-safe.
 */
public final class ThreadScheduler implements Scheduler {
  private final ScheduledThreadPoolExecutor executor =
      new ScheduledThreadPoolExecutor(1, new DaemonThreadFactory("epochsync-client"));

  public ThreadScheduler() {
    executor.setRemoveOnCancelPolicy(true);
    executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
  }

  @Override
  public long getWallClockMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public Cancellable schedule(long delayMillis, Runnable task) {
    Future<?> future =
        executor.schedule(() -> runAndReport(task), delayMillis, TimeUnit.MILLISECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public void runBlockingTask(Runnable task) {
    new DaemonThreadFactory("epochsync-token").newThread(task).start();
  }

  /** Lets the tasks that are due finish and drops the others. */
  @Override
  public void close() {
    executor.shutdown();
  }

  /**
   * Reports an exception, which the executor would otherwise keep in a future that nobody reads.
   */
  private static void runAndReport(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      Thread.currentThread()
          .getUncaughtExceptionHandler()
          .uncaughtException(Thread.currentThread(), e);
    }
  }
}

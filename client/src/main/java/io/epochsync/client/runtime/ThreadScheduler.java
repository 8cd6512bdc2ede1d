package io.epochsync.client.runtime;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The system's clocks, one daemon thread for timers, one for listeners, and one for each blocking
 * task or completion, so that application code never delays a timer. Thread-safe.
 */
public final class ThreadScheduler implements Scheduler {
  private final ScheduledThreadPoolExecutor executor =
      new ScheduledThreadPoolExecutor(1, new DaemonThreadFactory("epochsync-client"));
  private final ExecutorService listenerExecutor =
      Executors.newSingleThreadExecutor(new DaemonThreadFactory("epochsync-listener"));

  private final BootClock bootClock = new BootClock();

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
  public @Nullable BootTime readBootTime() {
    return bootClock.readBootTime();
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

  @Override
  public void runListenerTask(Runnable task) {
    listenerExecutor.execute(() -> runAndReport(task));
  }

  @Override
  public void runCompletionTask(Runnable task) {
    new DaemonThreadFactory("epochsync-completion").newThread(task).start();
  }

  /** Lets the tasks that are due finish and drops the others. */
  @Override
  public void close() {
    executor.shutdown();
    listenerExecutor.shutdown();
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

package io.epochsync.client.runtime;

import org.jspecify.annotations.Nullable;

/** The clocks and timers of a client. */
public interface Scheduler extends AutoCloseable {
  /** Returns the wall-clock time since the Unix epoch, which can jump. */
  long getWallClockMillis();

  /** Returns the time since an arbitrary origin, which never decreases. */
  long getMonotonicMillis();

  /**
   * Returns the operating system's uptime, or null if the platform has no clock that counts sleep.
   */
  default @Nullable BootTime readBootTime() {
    return null;
  }

  /**
   * Runs {@code task} later, never inside this call. Tasks run one at a time, and those with a
   * delay of 0 in the order in which they were scheduled.
   */
  Cancellable schedule(long delayMillis, Runnable task);

  /**
   * Starts {@code task}, which calls the application's token supplier and may block for ever. The
   * default runs it inside this call, which suits only a supplier that does not block.
   */
  default void runBlockingTask(Runnable task) {
    task.run();
  }

  /**
   * Runs {@code task}, which calls the application's listeners, later and in call order. The
   * default suits only listeners that do not block.
   */
  default void runListenerTask(Runnable task) {
    schedule(0, task);
  }

  /**
   * Runs {@code task} later. It completes a future, whose dependent actions can wait for another
   * one. The default suits only actions that do not block.
   */
  default void runCompletionTask(Runnable task) {
    schedule(0, task);
  }

  @Override
  default void close() {}
}

package io.epochsync.server.http;

import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A timeout that is cheap to move, because its timer is replaced only if it would fire too late.
 * Owned by the thread of its executor.
 */
final class Deadline {
  private final EventExecutor executor;
  private @Nullable Runnable action;
  private @Nullable Future<?> timer;
  private long deadlineNanos;
  private long timerNanos;

  Deadline(EventExecutor executor) {
    this.executor = executor;
  }

  /** Runs {@code timeoutAction} after {@code delayNanos}, instead of any earlier action. */
  void start(long delayNanos, Runnable timeoutAction) {
    action = timeoutAction;
    deadlineNanos = System.nanoTime() + delayNanos;
    if (timer == null || deadlineNanos - timerNanos < 0) {
      cancelTimer();
      scheduleTimer();
    }
  }

  void extend(long nanos) {
    deadlineNanos += nanos;
  }

  void clear() {
    action = null;
  }

  /** Also frees the timer, which would otherwise retain the connection until it fires. */
  void close() {
    clear();
    cancelTimer();
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
  }

  private void scheduleTimer() {
    timerNanos = deadlineNanos;
    timer =
        executor.schedule(
            this::checkDeadline, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  private void checkDeadline() {
    timer = null;
    Runnable dueAction = action;
    if (dueAction == null) {
      return;
    }
    if (System.nanoTime() - deadlineNanos < 0) {
      scheduleTimer();
    } else {
      action = null;
      dueAction.run();
    }
  }
}

package io.epochsync.filestore;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Waits for tasks on other threads, and reports their failures as those of the caller. */
public final class Tasks {
  private Tasks() {}

  public static <T> T awaitResult(Future<T> task) throws IOException {
    try {
      return task.get();
    } catch (InterruptedException e) {
      throw createInterruption();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException failure) {
        throw failure;
      }
      throw e.getCause() instanceof RuntimeException failure
          ? failure
          : new IllegalStateException(e);
    }
  }

  public static void sleepMillis(long millis) throws InterruptedIOException {
    try {
      Thread.sleep(Math.max(0, millis));
    } catch (InterruptedException e) {
      throw createInterruption();
    }
  }

  /** Restores the interrupt flag of the thread. */
  public static InterruptedIOException createInterruption() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("the command was interrupted");
  }
}

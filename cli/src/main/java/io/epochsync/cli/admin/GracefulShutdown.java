package io.epochsync.cli.admin;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Delays the exit after SIGTERM or SIGINT until it is closed, or until a timeout. Thread-safe. */
final class GracefulShutdown implements AutoCloseable {
  private static final long TIMEOUT_SECONDS = 30;

  private final CompletableFuture<Boolean> closure = new CompletableFuture<>();
  private final Thread hook;
  private volatile boolean isRequested;

  /** {@code listener} runs on another thread, once {@link #isRequested} is true. */
  GracefulShutdown(Runnable listener) {
    hook =
        new Thread(
            () -> {
              isRequested = true;
              listener.run();
              closure.completeOnTimeout(false, TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
            },
            "graceful-shutdown");
    Runtime.getRuntime().addShutdownHook(hook);
  }

  boolean isRequested() {
    return isRequested;
  }

  @Override
  public void close() {
    closure.complete(true);
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException _) {
      // The shutdown is in progress, and its signal determines the exit code.
    }
  }
}

package io.epochsync.consensus.runtime;

import io.epochsync.consensus.UnavailableException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** Error handling for futures that complete on the event loop. */
public final class Failures {
  private Failures() {}

  /** Returns the exception that a dependent stage has wrapped. */
  public static Throwable unwrap(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? cause : failure;
  }

  public static <T> CompletableFuture<T> createUnavailable(String message) {
    return CompletableFuture.failedFuture(new UnavailableException(message));
  }

  /**
   * Runs one of the callbacks as a new task when {@code future} completes, so that an exception in
   * it halts the node and is not swallowed by a dependent stage.
   */
  public static <T> void continueOnLoop(
      EventLoop loop,
      CompletableFuture<T> future,
      Consumer<T> onSuccess,
      Consumer<Throwable> onFailure) {
    future.whenComplete(
        (result, failure) ->
            loop.execute(
                () -> {
                  if (failure == null) {
                    onSuccess.accept(result);
                  } else {
                    onFailure.accept(unwrap(failure));
                  }
                }));
  }
}

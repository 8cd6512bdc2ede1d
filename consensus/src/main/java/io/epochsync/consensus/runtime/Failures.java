package io.epochsync.consensus.runtime;

import io.epochsync.consensus.UnavailableException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Creates and unwraps the exceptions with which futures fail. */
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
}

package io.epochsync.consensus.runtime;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Composition of futures that complete on the event loop. */
public final class Futures {

  private Futures() {}

  /** Runs one of the callbacks as soon as {@code future} completes. An exception halts the node. */
  public static <T> void onComplete(
      EventLoop loop,
      CompletableFuture<T> future,
      Consumer<T> onSuccess,
      Consumer<Throwable> onFailure) {
    future.whenComplete(
        (result, failure) -> {
          try {
            if (failure == null) {
              onSuccess.accept(result);
            } else {
              onFailure.accept(Failures.unwrap(failure));
            }
          } catch (RuntimeException | Error e) {
            loop.halt(e);
          }
        });
  }

  /** Completes {@code target} as {@code source} completes. */
  public static <T> void forwardResult(
      EventLoop loop, CompletableFuture<T> source, CompletableFuture<T> target) {
    onComplete(loop, source, target::complete, target::completeExceptionally);
  }

  /** Returns a future that {@code loop} completes with {@code value} after {@code delayMillis}. */
  public static <T> CompletableFuture<T> completeAfter(
      EventLoop loop, long delayMillis, @Nullable T value) {
    CompletableFuture<T> future = new CompletableFuture<>();
    loop.schedule(delayMillis, () -> future.complete(value));
    return future;
  }

  /** Starts {@code call} for each of {@code inputs}, and returns the results in order. */
  public static <T, R> CompletableFuture<List<R>> callAll(
      Collection<T> inputs, Function<T, CompletableFuture<R>> call) {
    if (inputs.size() == 1) {
      return call.apply(inputs.iterator().next()).thenApply(Collections::singletonList);
    }
    List<CompletableFuture<R>> futures = inputs.stream().map(call).toList();
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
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
                    onFailure.accept(Failures.unwrap(failure));
                  }
                }));
  }
}

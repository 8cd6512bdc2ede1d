package io.epochsync.cluster.data;

import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Composition of futures that complete on the event loop. */
public final class Futures {
  private static final Logger LOG = LoggerFactory.getLogger(Futures.class);

  private Futures() {}

  /** Runs one of the callbacks as soon as {@code future} completes. An exception halts the node. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback cannot throw.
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
  static <T> void forwardResult(
      EventLoop loop, CompletableFuture<T> source, CompletableFuture<T> target) {
    onComplete(loop, source, target::complete, target::completeExceptionally);
  }

  /** Starts {@code call} for each of {@code inputs}, and returns the results in order. */
  public static <T, R> CompletableFuture<List<R>> callAll(
      Collection<T> inputs, Function<T, CompletableFuture<R>> call) {
    List<CompletableFuture<R>> futures = inputs.stream().map(call).toList();
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }

  /** Runs a call of the public API on the loop. Any thread may call this method. */
  public static <T> CompletableFuture<T> runApiCall(
      EventLoop loop, Supplier<CompletableFuture<T>> call) {
    CompletableFuture<T> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          try {
            onComplete(
                loop,
                call.get(),
                result::complete,
                failure -> result.completeExceptionally(toApiException(failure)));
          } catch (ApiException e) {
            result.completeExceptionally(e);
          }
        });
    return result;
  }

  public static ApiException toApiException(Throwable failure) {
    if (failure instanceof ApiException refusal) {
      return refusal;
    }
    if (failure instanceof UnavailableException) {
      return new ApiException(ErrorCode.UNAVAILABLE, String.valueOf(failure.getMessage()));
    }
    LOG.error("a request failed with an internal error", failure);
    return new ApiException(ErrorCode.UNAVAILABLE, "internal error; see the node's log");
  }
}

package io.epochsync.cluster.api;

import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.consensus.runtime.WorkClass;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs calls of the public API on the event loop, and classifies their failures. */
public final class ApiCalls {
  private static final Logger LOG = LoggerFactory.getLogger(ApiCalls.class);

  private ApiCalls() {}

  /** Runs a call of the public API on the loop. Any thread may call this method. */
  public static <T> CompletableFuture<T> runOnLoop(
      EventLoop loop, Supplier<CompletableFuture<T>> call) {
    return runOnLoop(loop, WorkClass.LIVE, call);
  }

  /** As {@link #runOnLoop(EventLoop, Supplier)}, for a call that starts in {@code workClass}. */
  public static <T> CompletableFuture<T> runOnLoop(
      EventLoop loop, WorkClass workClass, Supplier<CompletableFuture<T>> call) {
    CompletableFuture<T> result = new CompletableFuture<>();
    loop.execute(
        workClass,
        () -> {
          try {
            Futures.onComplete(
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

  /** Returns what the caller is told about {@code failure}, and logs it if it is unexpected. */
  public static ApiException toApiException(Throwable failure) {
    return switch (Failures.unwrap(failure)) {
      case ApiException refusal -> refusal;
      case UnavailableException outage ->
          new ApiException(ErrorCode.UNAVAILABLE, String.valueOf(outage.getMessage()));
      default -> {
        LOG.error("a request failed with an internal error", failure);
        yield new ApiException(
            ErrorCode.UNAVAILABLE, "internal error; the node's log has the cause");
      }
    };
  }
}

package io.epochsync.client;

import io.epochsync.client.runtime.Cancellable;
import io.epochsync.client.wire.Problem;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One call of the application to the server. It is repeated until an answer, a refusal or its
 * timeout.
 */
final class SingleCall<T> extends RequestLoop {
  private final String path;
  private final byte @Nullable [] body;
  private final Function<byte[], T> decoder;
  private final CompletableFuture<T> future = new CompletableFuture<>();
  private @Nullable Cancellable timeoutTimer;
  private @Nullable Problem lastProblem;
  private boolean isFinished;

  SingleCall(
      SyncContext context,
      Observer observer,
      List<String> nodes,
      String path,
      byte @Nullable [] body,
      Function<byte[], T> decoder) {
    super(context, observer, nodes);
    this.path = path;
    this.body = body;
    this.decoder = decoder;
  }

  CompletableFuture<T> start(long timeoutMillis) {
    timeoutTimer =
        context.startTimer(
            timeoutMillis, () -> fail(path + " got no answer within " + timeoutMillis + " ms"));
    poll();
    return future;
  }

  boolean isFinished() {
    return isFinished;
  }

  void recordProblem(Problem problem, boolean isPermanent) {
    lastProblem = problem;
    if (isPermanent) {
      fail(path + " was refused");
    }
  }

  void fail(String message) {
    SyncException failure = new SyncException(message, lastProblem);
    finish(() -> future.completeExceptionally(failure));
  }

  @Override
  void sendIfNeeded() {
    if (!isFinished) {
      send(path, JSON_MEDIA_TYPE, body);
    }
  }

  @Override
  void handleSuccess(String baseUrl, byte[] response) {
    T result = decoder.apply(response);
    finish(() -> future.complete(result));
  }

  private void finish(Runnable completion) {
    isFinished = true;
    cancel();
    if (timeoutTimer != null) {
      timeoutTimer.cancel();
    }
    context.runtime.scheduler().runCompletionTask(completion);
  }
}

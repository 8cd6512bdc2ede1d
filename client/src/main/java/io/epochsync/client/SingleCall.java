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
abstract class SingleCall<T> extends RequestLoop {
  private final String name;
  private final CompletableFuture<T> future = new CompletableFuture<>();
  private @Nullable Cancellable timeoutTimer;
  private @Nullable Problem lastProblem;
  private boolean isFinished;

  /** {@code name} is the subject of error messages. */
  SingleCall(SyncContext context, Observer observer, List<String> nodes, String name) {
    super(context, observer, nodes);
    this.name = name;
  }

  /** Returns a call with one GET, or one POST of {@code body}. */
  static <T> SingleCall<T> createJsonCall(
      SyncContext context,
      Observer observer,
      List<String> nodes,
      String path,
      byte @Nullable [] body,
      Function<byte[], T> decoder) {
    return new SingleCall<>(context, observer, nodes, path) {
      @Override
      void sendRequest() {
        send(path, JSON_MEDIA_TYPE, body);
      }

      @Override
      void handleSuccess(String baseUrl, byte[] response) {
        complete(decoder.apply(response));
      }
    };
  }

  abstract void sendRequest();

  CompletableFuture<T> start(long timeoutMillis) {
    timeoutTimer =
        context.startTimer(
            timeoutMillis, () -> fail(name + " got no answer within " + timeoutMillis + " ms"));
    poll();
    return future;
  }

  boolean isFinished() {
    return isFinished;
  }

  void recordProblem(Problem problem, boolean isPermanent) {
    lastProblem = problem;
    if (isPermanent) {
      fail(name + " was refused");
    }
  }

  void fail(String message) {
    SyncException failure = new SyncException(message, lastProblem);
    finish(() -> future.completeExceptionally(failure));
  }

  @Override
  final void sendIfNeeded() {
    if (!isFinished) {
      sendRequest();
    }
  }

  final void complete(T result) {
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

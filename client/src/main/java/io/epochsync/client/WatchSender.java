package io.epochsync.client;

import io.epochsync.client.routing.PeerWatcher;
import io.epochsync.client.runtime.Cancellable;
import io.epochsync.client.runtime.Scheduler;
import io.epochsync.client.runtime.Transport;
import java.io.IOException;
import java.nio.BufferOverflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArraySet;
import org.jspecify.annotations.Nullable;

/** Sends the requests of a {@link PeerWatcher} on the client's transport. Thread-safe. */
final class WatchSender implements PeerWatcher.Sender {
  private static final int MAX_BODY_BYTES = 1_024;

  private final Transport transport;
  private final Scheduler scheduler;
  private final Set<BodyCollector> collectors = new CopyOnWriteArraySet<>();

  WatchSender(Transport transport, Scheduler scheduler) {
    this.transport = transport;
    this.scheduler = scheduler;
  }

  @Override
  public CompletableFuture<byte[]> sendGet(String baseUrl, String path) {
    BodyCollector collector = new BodyCollector();
    CompletableFuture<byte[]> result = collector.result;
    collectors.add(collector);
    Cancellable request =
        transport.send(
            new Transport.Request(baseUrl, path, RequestLoop.JSON_MEDIA_TYPE, null, () -> null),
            collector);
    Cancellable timer = scheduler.schedule(PeerWatcher.TIMEOUT_MILLIS, () -> result.cancel(false));
    return result.whenComplete(
        (body, failure) -> {
          collectors.remove(collector);
          timer.cancel();
          if (failure != null) {
            request.cancel();
          }
        });
  }

  void cancelRequests() {
    collectors.forEach(collector -> collector.result.cancel(false));
  }

  private static final class BodyCollector implements Transport.ResponseHandler {
    final CompletableFuture<byte[]> result = new CompletableFuture<>();
    private final ByteBuffer body = ByteBuffer.allocate(MAX_BODY_BYTES);

    @Override
    public void onHeaders(int status, @Nullable String retryAfter) {}

    @Override
    public void onData(ByteBuffer data) {
      try {
        body.put(data);
      } catch (BufferOverflowException e) {
        result.completeExceptionally(e);
      }
    }

    @Override
    public void onEnd() {
      result.complete(Arrays.copyOf(body.array(), body.position()));
    }

    @Override
    public void onFailure(String detail) {
      result.completeExceptionally(new IOException(detail));
    }
  }
}

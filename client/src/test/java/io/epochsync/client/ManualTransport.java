package io.epochsync.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.runtime.Cancellable;
import io.epochsync.client.runtime.Transport;
import io.epochsync.protocol.Page;
import io.epochsync.protocol.PushCodec;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** A transport whose requests stay open until the test answers them. */
final class ManualTransport implements Transport {
  /** One request and the means to answer it. */
  final class Exchange {
    final Request request;
    final ResponseHandler handler;

    private Exchange(Request request, ResponseHandler handler) {
      this.request = request;
      this.handler = handler;
    }

    /** Returns the body as JSON, also for a push. */
    String getBody() {
      if (isPush()) {
        return PushJson.formatPush(request.body());
      }
      return request.body() == null ? "" : new String(request.body(), StandardCharsets.UTF_8);
    }

    /** Answers with {@code json}, in which single quotes stand for double quotes. */
    void respond(int status, String json) {
      respond(status, null, json.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }

    void respond(Page page) {
      respond(200, null, Pages.encode(page));
    }

    void respond(int status, String retryAfter, byte[] body) {
      openExchanges.remove(this);
      sendHeaders(status, retryAfter);
      handler.onData(
          ByteBuffer.wrap(
              status == 200 && isPush() ? PushJson.encodeResults(request.body(), body) : body));
      handler.onEnd();
    }

    /** Sends {@code page} and leaves the response open. */
    void streamPage(Page page) {
      sendHeaders(200, null);
      handler.onData(ByteBuffer.wrap(Pages.encode(page)));
    }

    /** Returns the request's token, or fails the request and returns null. */
    String fetchToken() {
      try {
        return request.tokenSupplier().get();
      } catch (SyncException e) {
        openExchanges.remove(this);
        handler.onFailure(e.getMessage());
        return null;
      }
    }

    private void sendHeaders(int status, String retryAfter) {
      if (history != null) {
        handler.onHistory(history);
      }
      handler.onHeaders(status, retryAfter);
    }

    private boolean isPush() {
      return request.getContentType().equals(PushCodec.MEDIA_TYPE);
    }

    void resetConnection() {
      openExchanges.remove(this);
      handler.onFailure("connection reset");
    }
  }

  /** The header {@code Epochsync-History} of the responses, or null. */
  String history;

  private final List<Exchange> openExchanges = new ArrayList<>();

  @Override
  public Cancellable send(Request request, ResponseHandler handler) {
    Exchange exchange = new Exchange(request, handler);
    openExchanges.add(exchange);
    return () -> openExchanges.remove(exchange);
  }

  List<Exchange> listOpen(String pathSuffix) {
    return openExchanges.stream()
        .filter(exchange -> exchange.request.path().endsWith(pathSuffix))
        .toList();
  }

  Exchange getOpen(String pathSuffix) {
    assertThat(listOpen(pathSuffix)).as("open requests to %s", pathSuffix).hasSize(1);
    return listOpen(pathSuffix).get(0);
  }
}

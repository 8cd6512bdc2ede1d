package io.epochsync.consensus.netty;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.log.Encoding;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.consensus.runtime.Network;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Requests between nodes that may not have an identity yet. Each has its own connection, and the
 * response starts with a byte that tells a result from the description of a failure.
 */
final class DiscoveryTransport {
  private static final long SERVER_TIMEOUT_MILLIS = 60_000;

  private final EventLoop loop;
  private final Sockets sockets;
  private Network.DiscoveryHandler handler =
      _ -> Failures.createUnavailable("the node is starting");

  DiscoveryTransport(EventLoop loop, Sockets sockets) {
    this.loop = loop;
    this.sockets = sockets;
  }

  void setHandler(Network.DiscoveryHandler newHandler) {
    handler = newHandler;
  }

  CompletableFuture<byte[]> sendRequest(String address, byte[] request, long timeoutMillis) {
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    Consumer<String> fail =
        reason ->
            result.completeExceptionally(
                new UnavailableException("the request to " + address + " failed: " + reason));
    loop.schedule(timeoutMillis, () -> fail.accept("no response within " + timeoutMillis + " ms"));
    Futures.continueOnLoop(
        loop,
        sockets.connect(address),
        connection -> {
          connection.addCloseListener(
              failure ->
                  fail.accept(
                      failure.map(Throwable::getMessage).orElse("the peer closed the connection")));
          connection.setFrameHandler(
              Network.MAX_FRAME_BYTES + 1,
              frame -> {
                byte[] content = Arrays.copyOfRange(frame, 1, frame.length);
                if (frame[0] != 0) {
                  result.complete(content);
                } else {
                  fail.accept(new String(content, StandardCharsets.UTF_8));
                }
              });
          connection.send(Handshake.DISCOVERY.encode());
          connection.send(request);
          result.whenComplete((_, _) -> connection.close());
        },
        failure -> fail.accept(String.valueOf(failure.getMessage())));
    return result;
  }

  void serveConnection(Connection connection) {
    EventLoop.Timer timeout = loop.schedule(SERVER_TIMEOUT_MILLIS, connection::close);
    connection.addCloseListener(_ -> timeout.cancel());
    connection.setFrameHandler(
        Network.MAX_FRAME_BYTES,
        request -> {
          connection.setFrameHandler(0, _ -> connection.close());
          Futures.continueOnLoop(
              loop,
              completedFuture(request).thenCompose(handler::handleRequest),
              response -> sendResponse(connection, true, response),
              failure ->
                  sendResponse(
                      connection,
                      false,
                      String.valueOf(failure.getMessage()).getBytes(StandardCharsets.UTF_8)));
        });
  }

  private static void sendResponse(Connection connection, boolean isSuccess, byte[] content) {
    connection.send(Encoding.encode(output -> output.writeBoolean(isSuccess).writeBytes(content)));
  }
}

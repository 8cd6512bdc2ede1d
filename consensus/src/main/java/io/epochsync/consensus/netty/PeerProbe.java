package io.epochsync.consensus.netty;

import io.epochsync.consensus.LevelRange;
import io.epochsync.consensus.RestoreNames;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the handshakes of running nodes, without joining them. */
public final class PeerProbe {
  private static final long TIMEOUT_MILLIS = 3_000;

  private PeerProbe() {}

  /**
   * Returns the levels of each of {@code addresses} that responds within the timeout. It blocks.
   *
   * @param tls null disables TLS
   */
  public static Map<String, LevelRange> readLevels(
      Collection<String> addresses, @Nullable Supplier<PeerTls> tls) {
    Map<String, LevelRange> levels = new TreeMap<>();
    readHandshakes(addresses, tls)
        .forEach((address, remote) -> levels.put(address, remote.levels()));
    return levels;
  }

  /**
   * Returns whether {@code node} of that cluster and history responds at {@code address}. It
   * blocks.
   */
  public static boolean isNodeRunning(
      String address,
      long clusterId,
      int node,
      RestoreNames names,
      @Nullable Supplier<PeerTls> tls) {
    return readHandshakes(List.of(address), tls).values().stream()
        .anyMatch(remote -> remote.isFromNode(clusterId, node, names));
  }

  /**
   * Completes on {@code loop}, and is empty if {@code address} sends no handshake within the
   * timeout.
   */
  static CompletableFuture<Optional<Handshake>> requestHandshake(
      EventLoop loop, Sockets sockets, String address) {
    CompletableFuture<Optional<Handshake>> result =
        Futures.completeAfter(loop, TIMEOUT_MILLIS, Optional.empty());
    Futures.onComplete(
        loop,
        sockets.connect(address),
        connection -> {
          connection.addCloseListener(_ -> result.complete(Optional.empty()));
          connection.setFrameHandler(
              Handshake.MAX_BYTES, frame -> result.complete(Optional.of(Handshake.decode(frame))));
          connection.send(Handshake.PROBE.encode());
          result.thenRun(connection::close);
        },
        _ -> result.complete(Optional.empty()));
    return result;
  }

  private static Map<String, Handshake> readHandshakes(
      Collection<String> addresses, @Nullable Supplier<PeerTls> tls) {
    Map<String, Handshake> handshakes = new ConcurrentHashMap<>();
    CompletableFuture<Void> completion = new CompletableFuture<>();
    try (NettyEventLoop loop = new NettyEventLoop(1, completion::completeExceptionally)) {
      Sockets sockets = new Sockets(loop, tls);
      loop.execute(
          () ->
              Futures.callAll(
                      addresses,
                      address ->
                          requestHandshake(loop, sockets, address)
                              .thenAccept(
                                  reply ->
                                      reply.ifPresent(remote -> handshakes.put(address, remote))))
                  .whenComplete((_, _) -> completion.complete(null)));
      completion.join();
    }
    return handshakes;
  }
}

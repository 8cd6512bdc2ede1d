package io.epochsync.consensus.netty;

import io.epochsync.consensus.LevelRange;
import io.epochsync.consensus.runtime.Futures;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the feature levels of running nodes from their handshakes, without joining them. */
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
    Map<String, LevelRange> levels = new ConcurrentSkipListMap<>();
    CompletableFuture<Void> completion = new CompletableFuture<>();
    try (NettyEventLoop loop = new NettyEventLoop(1, completion::completeExceptionally)) {
      Sockets sockets = new Sockets(loop, tls);
      loop.execute(
          () -> {
            loop.schedule(TIMEOUT_MILLIS, () -> completion.complete(null));
            Futures.callAll(
                    addresses,
                    address ->
                        sockets
                            .connect(address)
                            .thenCompose(PeerProbe::requestHandshake)
                            .thenAccept(remote -> levels.put(address, remote.levels())))
                .whenComplete((_, _) -> completion.complete(null));
          });
      completion.join();
    }
    return levels;
  }

  private static CompletableFuture<Handshake> requestHandshake(Connection connection) {
    CompletableFuture<Handshake> result = new CompletableFuture<>();
    connection.addCloseListener(_ -> result.cancel(false));
    connection.setFrameHandler(
        Handshake.MAX_BYTES,
        frame -> {
          result.complete(Handshake.decode(frame));
          connection.close();
        });
    connection.send(Handshake.PROBE.encode());
    return result;
  }
}

package io.epochsync.client.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.client.wire.RequestEncoder;
import io.epochsync.client.wire.ResponseDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Asks another node whether a silent one has failed. A request to a failed node then ends in
 * seconds, while one to a busy node, or on a slow link, keeps its whole timeout. All requests to a
 * node share one watch. Thread-safe.
 */
public final class PeerWatcher {
  private static final long SHORT_REQUEST_SILENCE_MILLIS = 5_000;

  /** A busy node queues these, and each watch costs another node a TLS handshake. */
  private static final long BULK_REQUEST_SILENCE_MILLIS = 11_000;

  private static final int MIN_BULK_BODY_BYTES = 1_024;

  /** Administrators are few, so their watches cost little, and a revoke is urgent. */
  public static final long ADMIN_SILENCE_MILLIS = 1_000;

  /** A node responds to a watch within about 15 s. */
  public static final long TIMEOUT_MILLIS = 20_000;

  /** Sends the requests of watches. */
  public interface Sender {
    /** Returns the body of the response to a GET without a token. It must not block. */
    CompletableFuture<byte[]> sendGet(String baseUrl, String path);
  }

  private final Sender sender;
  private final Map<String, CompletableFuture<Boolean>> watchesByBaseUrl = new HashMap<>();

  public PeerWatcher(Sender sender) {
    this.sender = sender;
  }

  /** Returns the silence after each of which a tablet's request starts a watch. */
  public static long getTabletSilenceMillis(boolean isPull, int bodyBytes) {
    return isPull || bodyBytes >= MIN_BULK_BODY_BYTES
        ? BULK_REQUEST_SILENCE_MILLIS
        : SHORT_REQUEST_SILENCE_MILLIS;
  }

  /**
   * Returns whether the node that follows {@code baseUrl} in {@code nodes} reports it as
   * unreachable. The result is false after any failure of the watch itself.
   */
  public synchronized CompletableFuture<Boolean> watchNode(String baseUrl, List<String> nodes) {
    CompletableFuture<Boolean> watch = watchesByBaseUrl.get(baseUrl);
    if (watch != null && !watch.isDone()) {
      return watch;
    }
    String peerUrl = nodes.get((nodes.indexOf(baseUrl) + 1) % nodes.size());
    if (peerUrl.equals(baseUrl)) {
      return completedFuture(false);
    }
    watch =
        sender
            .sendGet(peerUrl, RequestEncoder.getPeerPath(baseUrl))
            .thenApply(ResponseDecoder::isPeerUnreachable)
            .exceptionally(failure -> false);
    watchesByBaseUrl.put(baseUrl, watch);
    return watch;
  }
}

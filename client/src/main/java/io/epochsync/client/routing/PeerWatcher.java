package io.epochsync.client.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.client.wire.RequestEncoder;
import io.epochsync.client.wire.ResponseDecoder;
import io.epochsync.protocol.DeferredResponse;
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
  /** A node that runs sends a keepalive in this time, so a waiting request starts no watch. */
  private static final long POST_SILENCE_MILLIS = DeferredResponse.INTERVAL_MILLIS + 1_000;

  /** The first request of a sync waits for its TLS handshake, which has no keepalives. */
  private static final long GET_SILENCE_MILLIS = 5_000;

  /** A stream that waits for its next page gets an empty one every 10 s. */
  public static final long BODY_SILENCE_MILLIS = 11_000;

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

  /**
   * Returns the silence after each of which a tablet's request starts a watch, until its response
   * begins.
   */
  public static long getTabletSilenceMillis(int bodyBytes) {
    return bodyBytes > 0 ? POST_SILENCE_MILLIS : GET_SILENCE_MILLIS;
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

package io.epochsync.cluster.control;

import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Tells clients whether a node that they are waiting for has failed or is slow. A client cannot
 * tell that from a busy node or a slow link. Another node is probed only while a client asks about
 * it, and all clients share the probes. No guarantee depends on the result. Owned by the event
 * loop.
 */
final class PeerMonitor {
  /** Twice the election timeout, so the node's partitions have new leaders by then. */
  static final long SILENCE_MILLIS = 2_000;

  /** Shorter than the read timeout of clients. */
  static final long WATCH_MILLIS = 15_000;

  private static final long PROBE_INTERVAL_MILLIS = 250;

  private final EventLoop loop;
  private final PeerRpc rpc;
  private final ClusterView view;
  private final LinkMonitor links;
  private final Map<String, Watch> watches = new HashMap<>();

  PeerMonitor(EventLoop loop, PeerRpc rpc, ClusterView view, LinkMonitor links) {
    this.links = links;
    this.loop = loop;
    this.rpc = rpc;
    this.view = view;
  }

  /** See {@link io.epochsync.cluster.api.ClusterService#watchPeer}. */
  CompletableFuture<Boolean> watchPeer(String clientUrl) {
    if (listNodes(clientUrl).isEmpty()) {
      throw new ApiException(ErrorCode.NOT_FOUND, "url is the advertisedUrl of no node");
    }
    Watch watch = watches.get(clientUrl);
    if (watch == null) {
      watch = new Watch(clientUrl);
      watches.put(clientUrl, watch);
      watch.sendProbe();
    }
    return watch.isUnreachable;
  }

  /** A new node can have the URL of one that is dead or lost. */
  private List<Integer> listNodes(String clientUrl) {
    return view.getNodes().stream()
        .filter(node -> view.getClientUrl(node).equals(clientUrl))
        .toList();
  }

  private final class Watch {
    final CompletableFuture<Boolean> isUnreachable = new CompletableFuture<>();
    private final String clientUrl;
    private final long startMillis = loop.getMonotonicMillis();
    private long lastResponseMillis;

    Watch(String clientUrl) {
      this.clientUrl = clientUrl;
      lastResponseMillis =
          startMillis
              - listNodes(clientUrl).stream().mapToLong(links::getUnansweredMillis).min().orElse(0);
    }

    void sendProbe() {
      if (listNodes(clientUrl).stream().anyMatch(view::isSlow)
          && !view.isSlow(view.getLocalNode())) {
        watches.remove(clientUrl);
        isUnreachable.complete(true);
        return;
      }
      long timeoutMillis =
          Math.max(
              PROBE_INTERVAL_MILLIS,
              lastResponseMillis + SILENCE_MILLIS - loop.getMonotonicMillis());
      CompletableFuture<Boolean> hasResponded = new CompletableFuture<>();
      Futures.callAll(
              listNodes(clientUrl),
              node ->
                  rpc.call(
                          node,
                          RaftHost.CONTROLLER_GROUP,
                          RpcTypes.CHECK_RUNNING,
                          new byte[0],
                          timeoutMillis)
                      .thenApply(_ -> hasResponded.complete(true)))
          .whenComplete((_, _) -> hasResponded.complete(false));
      hasResponded.thenAccept(this::finishProbe);
    }

    private void finishProbe(boolean hasResponded) {
      long nowMillis = loop.getMonotonicMillis();
      if (hasResponded) {
        lastResponseMillis = nowMillis;
      }
      if (nowMillis - startMillis >= WATCH_MILLIS || (hasResponded && isUnreachable.isDone())) {
        watches.remove(clientUrl);
        isUnreachable.complete(false);
      } else if (nowMillis - lastResponseMillis >= SILENCE_MILLIS && !isUnreachable.isDone()) {
        // A node that is cut off itself must not send clients away from the others.
        view.synchronize()
            .thenRun(() -> isUnreachable.complete(true))
            .whenComplete((_, _) -> loop.schedule(PROBE_INTERVAL_MILLIS, this::sendProbe));
      } else {
        loop.schedule(PROBE_INTERVAL_MILLIS, this::sendProbe);
      }
    }
  }
}

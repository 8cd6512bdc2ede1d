package io.epochsync.cluster.control;

import io.epochsync.cluster.control.state.StateCache;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes a majority of the nodes replace the marker by which they recognize copied files. After
 * that, the {@link CloneCheck} also detects a restore in place of any earlier copy. Runs on the
 * main shard's loop.
 */
final class MarkerRenewal {
  private static final long PEER_TIMEOUT_MILLIS = 1_000;

  /** Limits each node to about 1,000 requests per second, whatever the number of senders. */
  private static final long INTERVAL_MILLIS_PER_NODE = 1;

  private static final byte[] NO_BYTES = new byte[0];

  private final EventLoop loop;
  private final RaftHost host;
  private final StateCache cache;
  private final @Nullable RequestBatcher rounds;
  private long nextRoundMillis = Long.MIN_VALUE;

  /**
   * @param renewer replaces the local marker, or is null if the nodes have no markers
   */
  MarkerRenewal(
      EventLoop loop,
      RaftHost host,
      StateCache cache,
      CloneCheck cloneCheck,
      @Nullable Supplier<CompletableFuture<Void>> renewer) {
    this.loop = loop;
    this.host = host;
    this.cache = cache;
    rounds = renewer == null ? null : new RequestBatcher(loop, _ -> scheduleRound());
    if (renewer != null) {
      RequestBatcher localRenewals = new RequestBatcher(loop, _ -> renewer.get());
      // A copy must keep the marker that identifies it until it is adopted.
      host.getRpc()
          .registerHandler(
              RpcTypes.RENEW_CLONE_MARKER,
              (_, _) ->
                  (cloneCheck.isAdopted() ? localRenewals.addRequest() : CompletableFuture.allOf())
                      .thenApply(_ -> NO_BYTES));
    }
  }

  /** Also completes when every node has answered or timed out, so it blocks no revoke. */
  CompletableFuture<Void> renewMarkers() {
    return rounds == null ? CompletableFuture.allOf() : rounds.addRequest();
  }

  private CompletableFuture<Void> scheduleRound() {
    long nowMillis = loop.getMonotonicMillis();
    return nowMillis >= nextRoundMillis
        ? runRound()
        : Futures.completeAfter(loop, nextRoundMillis - nowMillis, true)
            .thenCompose(_ -> runRound());
  }

  private CompletableFuture<Void> runRound() {
    List<Integer> nodes = CloneCheck.listVoterNodes(cache.getState(), host);
    nextRoundMillis = loop.getMonotonicMillis() + INTERVAL_MILLIS_PER_NODE * nodes.size();
    CompletableFuture<Void> completion = new CompletableFuture<>();
    Set<Integer> renewedNodes = new HashSet<>();
    Runnable finishRound = () -> completion.complete(null);
    Futures.onComplete(
        loop,
        Futures.callAll(
            nodes,
            node ->
                host.getRpc()
                    .call(
                        node,
                        RaftHost.CONTROLLER_GROUP,
                        RpcTypes.RENEW_CLONE_MARKER,
                        NO_BYTES,
                        PEER_TIMEOUT_MILLIS)
                    .thenRun(
                        () -> {
                          renewedNodes.add(node);
                          if (renewedNodes.size() > nodes.size() / 2
                              && CloneCheck.isRestore(
                                  cache.getState(), nodes, renewedNodes::contains)) {
                            finishRound.run();
                          }
                        })),
        _ -> finishRound.run(),
        _ -> finishRound.run());
    return completion;
  }
}

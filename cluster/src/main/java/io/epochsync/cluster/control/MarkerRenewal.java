package io.epochsync.cluster.control;

import io.epochsync.cluster.control.state.StateCache;
import io.epochsync.cluster.runtime.RequestBatcher;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.consensus.Member;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Makes a majority of a partition's voters replace the marker by which they recognize copied files.
 * After that, the {@link CloneCheck} also detects a restore in place of any earlier copy of that
 * partition. The other nodes learn of the removal with their heartbeats, and renew their markers
 * then. Runs on the main shard's loop.
 */
final class MarkerRenewal {
  private static final long PEER_TIMEOUT_MILLIS = 1_000;

  /** Each renewal syncs a directory, so the removals of a wave share one in this interval. */
  private static final long MIN_INTERVAL_MILLIS = 20;

  private static final byte[] NO_BYTES = new byte[0];

  private final EventLoop loop;
  private final PeerRpc rpc;
  private final StateCache cache;
  private final CloneCheck cloneCheck;
  private final RequestBatcher localRenewals;
  private final Map<Integer, RequestBatcher> callsByNode = new HashMap<>();
  private long removalCount;

  /**
   * @param renewer replaces the local marker
   */
  MarkerRenewal(
      EventLoop loop,
      PeerRpc rpc,
      StateCache cache,
      CloneCheck cloneCheck,
      Supplier<CompletableFuture<Void>> renewer) {
    this.loop = loop;
    this.rpc = rpc;
    this.cache = cache;
    this.cloneCheck = cloneCheck;
    localRenewals = new RequestBatcher(loop, MIN_INTERVAL_MILLIS, _ -> renewer.get());
    rpc.registerHandler(
        RpcTypes.RENEW_CLONE_MARKER,
        (sourceNode, _) ->
            renewLocalMarker()
                .whenComplete((_, _) -> rpc.expediteFrame(sourceNode))
                .thenApply(_ -> NO_BYTES));
  }

  /** Also completes when every voter has answered or timed out, so it blocks no revoke. */
  CompletableFuture<Void> renewMarkers(int partition) {
    removalCount++;
    List<Member> voters = cache.getState().getPlacement(partition).voters();
    CompletableFuture<Void> completion = new CompletableFuture<>();
    Set<Member> renewedVoters = new HashSet<>();
    Futures.onComplete(
        loop,
        Futures.callAll(
            voters,
            voter ->
                requestRenewal(voter.node())
                    .thenRun(
                        () -> {
                          renewedVoters.add(voter);
                          if (2 * renewedVoters.size() > voters.size()) {
                            completion.complete(null);
                          }
                        })),
        _ -> completion.complete(null),
        _ -> completion.complete(null));
    return completion;
  }

  /** A copy must keep the marker that identifies it until it is adopted. */
  CompletableFuture<Void> renewLocalMarker() {
    return cloneCheck.isAdopted() ? localRenewals.addRequest() : CompletableFuture.allOf();
  }

  /** Returns the number of calls of {@link #renewMarkers}. */
  long getRemovalCount() {
    return removalCount;
  }

  private CompletableFuture<Void> requestRenewal(int node) {
    return node == cache.getLocalNode()
        ? renewLocalMarker()
        : callsByNode
            .computeIfAbsent(node, _ -> new RequestBatcher(loop, _ -> callNode(node)))
            .addRequest();
  }

  private CompletableFuture<Void> callNode(int node) {
    rpc.expediteFrame(node);
    return rpc.call(
            node,
            RaftHost.CONTROLLER_GROUP,
            RpcTypes.RENEW_CLONE_MARKER,
            NO_BYTES,
            PEER_TIMEOUT_MILLIS)
        .thenAccept(_ -> {});
  }
}

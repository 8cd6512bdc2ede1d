package io.epochsync.cluster.control;

import io.epochsync.cluster.api.ClusterStatus;
import io.epochsync.cluster.control.rpc.ControllerClient;
import io.epochsync.cluster.control.state.NodeRecord;
import io.epochsync.cluster.control.state.StateCache;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.consensus.runtime.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Makes every node store the controller's current state. Runs on the event loop. */
record CacheBroadcast(RaftHost host, StateCache cache, ControllerClient controller) {
  private static final long TIMEOUT_MILLIS = 6_000;
  private static final byte[] NO_BYTES = new byte[0];

  void registerHandler() {
    host.getRpc()
        .registerHandler(
            RpcTypes.SYNCHRONIZE_CACHE,
            (_, _) ->
                controller
                    .synchronizeCache()
                    .thenCompose(_ -> cache.saveFile())
                    // Each shard applies the change before it answers.
                    .thenCompose(_ -> host.getShard().queryAllShards(index -> index))
                    .thenApply(_ -> NO_BYTES));
  }

  /** Fails unless every node answers that was neither removed nor declared lost. */
  CompletableFuture<?> synchronizeNodes() {
    List<Integer> nodes =
        cache.getState().getNodes().stream()
            .filter(node -> node.mode() != ClusterStatus.NodeMode.REMOVED)
            .map(NodeRecord::getId)
            .filter(node -> !host.getLostNodes().contains(node))
            .toList();
    return Futures.callAll(
        nodes,
        node ->
            host.getRpc()
                .call(
                    node,
                    RaftHost.CONTROLLER_GROUP,
                    RpcTypes.SYNCHRONIZE_CACHE,
                    NO_BYTES,
                    TIMEOUT_MILLIS)
                .exceptionallyCompose(
                    _ ->
                        Failures.createUnavailable(
                            "node "
                                + node
                                + " has not confirmed the change; start it, or declare it lost")));
  }
}

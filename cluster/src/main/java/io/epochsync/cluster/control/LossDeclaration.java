package io.epochsync.cluster.control;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.LossAssessment;
import io.epochsync.cluster.control.planning.NodePlanner;
import io.epochsync.cluster.control.replica.ReplicaInventory;
import io.epochsync.cluster.control.state.StateCache;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * Declares {@code node} lost. It calls the other nodes directly, because the controller may be
 * among the groups that wait for {@code node}. Runs on the event loop.
 */
record LossDeclaration(EventLoop loop, RaftHost host, StateCache cache, int node) {
  private static final long INVENTORY_TIMEOUT_MILLIS = 2_000;

  CompletableFuture<LossAssessment> assessLoss() {
    return assessLoss(new TreeMap<>());
  }

  /** Adds the answer of each reachable node to {@code inventories}. */
  private CompletableFuture<LossAssessment> assessLoss(Map<Integer, ReplicaInventory> inventories) {
    NodePlanner.getKnownNode(cache.getState(), node);
    return callReachableNodes(
            peer ->
                host.getRpc()
                    .callAllShards(
                        peer, RpcTypes.LIST_REPLICAS, new byte[0], INVENTORY_TIMEOUT_MILLIS)
                    .thenAccept(
                        responses -> inventories.put(peer, ReplicaInventory.decodeAll(responses))))
        .thenApply(
            _ -> {
              if (inventories.containsKey(node)) {
                throw new ApiException(
                    ErrorCode.CONFLICT,
                    "node " + node + " is running; remove it instead of declaring it lost");
              }
              return new LossAssessor(cache.getState(), node, inventories).assessLoss();
            });
  }

  /** A node that is unreachable now fetches the declaration when one of its replicas starts. */
  CompletableFuture<Boolean> declareLost(
      AdminCall call, String confirmation, Supplier<CompletableFuture<Void>> callerCheck) {
    boolean isNew = !host.getLostNodes().contains(node);
    Map<Integer, ReplicaInventory> inventories = new TreeMap<>();
    return assessLoss(inventories)
        .thenCompose(assessment -> checkCaller(callerCheck, assessment))
        .thenCompose(
            assessment -> {
              // A declaration lowers the risks, so its retry has an outdated confirmation.
              if (isNew && !assessment.confirmation().equals(confirmation)) {
                throw new ApiException(
                    ErrorCode.CONFLICT,
                    "confirmation does not match the current loss assessment of node "
                        + node
                        + "; review that first");
              }
              if (isNew && inventories.size() < 2 && !assessment.groups().isEmpty()) {
                throw new UnavailableException(
                    "this node reaches no other, which may be healthy; start the others, or call one of them");
              }
              call.requireRemainingMillis(loop.getWallMillis());
              return host.declareLost(
                  Map.of(
                      node,
                      assessment.groups().stream().map(LossDeclaration::getRaftGroup).toList()));
            })
        .thenCompose(_ -> callReachableNodes(host::exchangeLostNodes))
        .thenApply(_ -> isNew);
  }

  /** Completes on the loop with {@code assessment}, unless {@code callerCheck} fails. */
  private CompletableFuture<LossAssessment> checkCaller(
      Supplier<CompletableFuture<Void>> callerCheck, LossAssessment assessment) {
    CompletableFuture<LossAssessment> result = new CompletableFuture<>();
    Futures.continueOnLoop(
        loop, callerCheck.get(), _ -> result.complete(assessment), result::completeExceptionally);
    return result;
  }

  private static int getRaftGroup(LossAssessment.Group group) {
    return group.id() < 0 ? RaftHost.CONTROLLER_GROUP : group.id();
  }

  /** Completes when {@code request} has succeeded or failed for every node. */
  private CompletableFuture<?> callReachableNodes(IntFunction<CompletableFuture<Void>> request) {
    return Futures.callAll(
        cache.getState().getNodes(), peer -> request.apply(peer.getId()).exceptionally(_ -> null));
  }
}

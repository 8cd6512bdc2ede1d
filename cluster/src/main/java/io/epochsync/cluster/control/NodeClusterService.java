package io.epochsync.cluster.control;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.ApiCalls;
import io.epochsync.cluster.api.ClusterService;
import io.epochsync.cluster.api.ClusterStatus;
import io.epochsync.cluster.api.ClusterStatus.NodeMode;
import io.epochsync.cluster.api.LossAssessment;
import io.epochsync.cluster.control.rpc.ControllerClient;
import io.epochsync.cluster.control.state.HistoryLoss;
import io.epochsync.cluster.control.state.NodeFaults;
import io.epochsync.cluster.control.state.Observation;
import io.epochsync.cluster.control.state.RecentCalls;
import io.epochsync.cluster.control.state.ReplicaReport;
import io.epochsync.cluster.control.state.StateCache;
import io.epochsync.cluster.runtime.NodeRuntime;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.recovery.ClusterManifest;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Carries operators' calls from any thread to the event loop, and from there to the controller. */
record NodeClusterService(
    EventLoop loop,
    RaftHost host,
    StateCache cache,
    ControllerClient controller,
    JoinedShards shards,
    PeerMonitor peers)
    implements ClusterService {
  @Override
  public CompletableFuture<ClusterStatus> getStatus() {
    return ApiCalls.runOnLoop(
        loop,
        () ->
            controller
                .getStatus()
                .thenApply(
                    status ->
                        new StatusBuilder(
                                cache.getState(),
                                status.observation(),
                                status.performances(),
                                host.getLostNodes())
                            .buildStatus(cache, true, status.hasConverged()))
                .exceptionallyCompose(
                    _ -> shards.createReports().thenApply(this::buildLocalStatus)));
  }

  @Override
  public CompletableFuture<Boolean> watchPeer(String clientUrl) {
    return ApiCalls.runOnLoop(loop, () -> peers.watchPeer(clientUrl));
  }

  @Override
  public CompletableFuture<AdminService.Listing<TeamRef>> listTeams(
      @Nullable String after, int limit) {
    if (limit < 1) {
      return failedFuture(
          new ApiException(ErrorCode.INVALID_REQUEST, "limit must be at least 1, but is " + limit));
    }
    return ApiCalls.runOnLoop(
        loop,
        () ->
            controller
                .synchronizeCache()
                .thenApply(
                    _ -> {
                      List<TeamRef> teams =
                          cache.getState().listTeams(after == null ? "" : after, limit + 1L);
                      return AdminService.Listing.createPage(teams, limit, TeamRef::name);
                    }));
  }

  @Override
  public CompletableFuture<Boolean> addNodes(AdminCall call, int... nodes) {
    return changeModes(call, assignMode(nodes, NodeMode.ACTIVE));
  }

  @Override
  public CompletableFuture<Boolean> drainNodes(AdminCall call, int... nodes) {
    return changeModes(call, assignMode(nodes, NodeMode.DRAINING));
  }

  @Override
  public CompletableFuture<Boolean> removeNodes(AdminCall call, int... nodes) {
    return changeModes(call, assignMode(nodes, NodeMode.REMOVING));
  }

  @Override
  public CompletableFuture<Boolean> replaceNode(AdminCall call, int node, int replacementNode) {
    if (node == replacementNode) {
      return failedFuture(
          new ApiException(ErrorCode.INVALID_REQUEST, "node " + node + " cannot replace itself"));
    }
    return changeModes(call, Map.of(node, NodeMode.REMOVING, replacementNode, NodeMode.ACTIVE));
  }

  @Override
  public CompletableFuture<LossAssessment> assessLoss(int node) {
    return ApiCalls.runOnLoop(loop, new LossDeclaration(loop, host, cache, node)::assessLoss);
  }

  @Override
  public CompletableFuture<Boolean> declareLost(
      AdminCall call,
      int node,
      String confirmation,
      Supplier<CompletableFuture<Void>> callerCheck) {
    return ApiCalls.runOnLoop(
        loop,
        () ->
            new LossDeclaration(loop, host, cache, node)
                .declareLost(call, confirmation, callerCheck)
                .thenCompose(isNew -> recordDeclaration(call, isNew)));
  }

  @Override
  public CompletableFuture<KeyRotation> rotateCursorKey(AdminCall call) {
    return ApiCalls.runOnLoop(
        loop,
        () ->
            controller
                .rotateCursorKey(call)
                .thenApply(result -> new KeyRotation(result.isChanged(), result.newestKeyId())));
  }

  @Override
  public CompletableFuture<Boolean> commitFeatureLevel(AdminCall call, int level) {
    return ApiCalls.runOnLoop(
        loop,
        () -> controller.commitFeatureLevel(call, level).thenApply(RecentCalls.Call::isChanged));
  }

  @Override
  public CompletableFuture<Boolean> declareRestore(AdminCall call, String name) {
    return ApiCalls.runOnLoop(
        loop,
        () ->
            controller
                .declareRestore(call, name)
                .thenCompose(
                    result ->
                        new CacheBroadcast(host, cache, controller)
                            .synchronizeNodes()
                            .thenApply(_ -> result.isChanged())));
  }

  @Override
  public CompletableFuture<ClusterManifest> readManifest() {
    return ApiCalls.runOnLoop(
        loop,
        () ->
            controller
                .synchronizeCache()
                .thenApply(
                    _ ->
                        cache
                            .getState()
                            .createManifest()
                            .withLostNodeCount(host.getLostNodes().size())));
  }

  @Override
  public CompletableFuture<ClusterManifest> advanceRestore(ClusterManifest.Step step) {
    return ApiCalls.runOnLoop(
        loop,
        () -> controller.advanceRestore(step).thenApply(_ -> cache.getState().createManifest()));
  }

  @Override
  public CompletableFuture<Boolean> openCluster(AdminCall call) {
    // A node that missed the opening only refuses tablets until its next heartbeat.
    return ApiCalls.runOnLoop(
        loop,
        () ->
            declareDetectedLoss()
                .thenCompose(_ -> controller.openCluster(call))
                .thenApply(RecentCalls.Call::isChanged));
  }

  /** The status reports a loss before it is committed, and it must not follow the opening. */
  private CompletableFuture<Void> declareDetectedLoss() {
    HistoryLoss loss = cache.getLosses().findLoss(cache.getState().getHistory());
    return loss == null ? CompletableFuture.allOf() : controller.declareLoss(loss);
  }

  /** A declaration must succeed also while the controller waits for another lost node. */
  private CompletableFuture<Boolean> recordDeclaration(AdminCall call, boolean isNew) {
    if (call.key() == null) {
      return CompletableFuture.completedFuture(isNew);
    }
    return controller
        .recordCall(call, isNew)
        .handle((result, failure) -> failure == null ? result.isChanged() : isNew);
  }

  private static Map<Integer, NodeMode> assignMode(int[] nodes, NodeMode mode) {
    return IntStream.of(nodes)
        .boxed()
        .distinct()
        .collect(Collectors.toMap(node -> node, _ -> mode));
  }

  private CompletableFuture<Boolean> changeModes(AdminCall call, Map<Integer, NodeMode> modes) {
    int lowestNode = Collections.min(modes.keySet());
    if (lowestNode < 0) {
      return failedFuture(
          new ApiException(
              ErrorCode.INVALID_REQUEST, "node must not be negative, but is " + lowestNode));
    }
    return ApiCalls.runOnLoop(
        loop,
        () -> {
          for (int node : host.getLostNodes()) {
            if (modes.get(node) == NodeMode.ACTIVE) {
              throw new ApiException(
                  ErrorCode.CONFLICT,
                  "node " + node + " was declared lost; start a node with a new nodeId");
            }
          }
          return controller.changeModes(call, modes).thenApply(RecentCalls.Call::isChanged);
        });
  }

  private ClusterStatus buildLocalStatus(List<ReplicaReport> replicas) {
    Observation.Node localNode =
        new Observation.Node(
            cache.getLocalNode(),
            ClusterStatus.NodeHealth.UP,
            0,
            cache.getSupportedLevels(),
            NodeRuntime.RELEASE_VERSION,
            NodeFaults.NONE,
            replicas);
    return new StatusBuilder(
            cache.getState(), new Observation(List.of(localNode)), List.of(), host.getLostNodes())
        .buildStatus(cache, false, false);
  }
}

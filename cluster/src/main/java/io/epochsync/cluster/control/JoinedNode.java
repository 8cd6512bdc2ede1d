package io.epochsync.cluster.control;

import io.epochsync.cluster.api.ClusterService;
import io.epochsync.cluster.api.ClusterStatus;
import io.epochsync.cluster.control.controller.ControllerHost;
import io.epochsync.cluster.control.discovery.Discovery;
import io.epochsync.cluster.control.replica.ReplicaManager;
import io.epochsync.cluster.control.rpc.ControllerClient;
import io.epochsync.cluster.control.state.ClusterState;
import io.epochsync.cluster.control.state.Placement;
import io.epochsync.cluster.control.state.ShardStateCache;
import io.epochsync.cluster.control.state.StateCache;
import io.epochsync.cluster.runtime.ClusterNodeConfig;
import io.epochsync.cluster.runtime.NodeRuntime;
import io.epochsync.cluster.runtime.NodeStatistics;
import io.epochsync.cluster.spi.DataPlane;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.raft.RaftHosts;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.consensus.runtime.Shard;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Connects the components of a node that belongs to a cluster. Runs on the main shard's loop. */
public final class JoinedNode {
  private static final int TICKS_PER_HEARTBEAT = 5;

  private final ClusterNodeConfig config;
  private final EventLoop loop;
  private final StateCache cache;
  private final ReadinessMonitor readiness;
  private final CloneCheck cloneCheck;
  private final ControllerHost controllerHost;
  private final JoinedShards shards;
  private final HeartbeatSender heartbeats;
  private final ClusterService clusterService;
  private boolean isStopping;

  /** What a node has built before it joined. */
  public record Context(
      ClusterNodeConfig config,
      NodeRuntime runtime,
      StateCache cache,
      Discovery discovery,
      ReadinessMonitor readiness,
      CloneCheck cloneCheck,
      Supplier<CompletableFuture<Void>> markerRenewer,
      DataPlane.Factory dataPlaneFactory) {}

  private JoinedNode(
      Context context,
      RaftHost mainHost,
      ControllerClient controller,
      ControllerHost controllerHost,
      MarkerRenewal markers,
      JoinedShards shards) {
    this.controllerHost = controllerHost;
    this.shards = shards;
    config = context.config();
    loop = context.runtime().getMainLoop();
    cache = context.cache();
    readiness = context.readiness();
    cloneCheck = context.cloneCheck();
    LinkMonitor links =
        new LinkMonitor(loop, mainHost.getRpc(), context.runtime().network(), cache, shards);
    clusterService =
        new NodeClusterService(
            loop,
            mainHost,
            cache,
            controller,
            shards,
            new PeerMonitor(loop, mainHost.getRpc(), shards.getMainShard().getView(), links));
    heartbeats =
        new HeartbeatSender(
            config,
            loop,
            new HeartbeatSender.Components(
                cache,
                controller,
                context.discovery(),
                shards,
                new PressureMeter(
                    context.runtime().cpuUsage(),
                    mainHost::getLogStatus,
                    loop.getMonotonicMillis()),
                links,
                markers));
  }

  /**
   * Recovers the write-ahead log and creates the shards. The future fails if the log is unusable.
   */
  public static CompletableFuture<JoinedNode> open(Context context) {
    NodeRuntime runtime = context.runtime();
    ClusterState state = context.cache().getState();
    int localNode = context.config().nodeId();
    Shard main = Shard.createMain(runtime.loops(), sortPartitionsByRole(state, localNode));
    long clusterId = state.getSettings().clusterId();
    return context
        .cache()
        .getClusterIdFile()
        .saveId(clusterId)
        .thenCompose(
            _ ->
                RaftHosts.open(
                    main,
                    runtime.disk(),
                    runtime.network(),
                    context.config().consensus(),
                    clusterId,
                    localNode,
                    context.cloneCheck().hasCopiedFiles()))
        .thenCompose(
            hosts ->
                listStoredPartitions(runtime)
                    .thenCompose(partitions -> createShards(context, main, hosts, partitions)));
  }

  /** Opens the node's replicas and starts its heartbeats. */
  public void start() {
    runTick();
    heartbeats.start();
  }

  /** Returns that of the main shard. Any thread may call this method. */
  public DataPlane getDataPlane() {
    return shards.getMainShard().getDataPlane();
  }

  /** Any thread may call this method. */
  public ClusterService getClusterService() {
    return clusterService;
  }

  public CompletableFuture<NodeStatistics> collectStatistics() {
    return shards.queryAll(JoinedShard::collectStatistics, NodeStatistics::combineWith);
  }

  /** Hands over leadership, and closes the replicas and the log. Call it once. */
  public CompletableFuture<Void> stop() {
    isStopping = true;
    heartbeats.stop();
    return shards
        .callAll(shard -> shard.stop(config.control().handoverTimeoutMillis()))
        .thenCompose(_ -> CompletableFuture.allOf(cache.close(), controllerHost.close()));
  }

  /**
   * The shards take these in turn, so that each gets an equal part of the node's first leaders, of
   * its replicas, and of the replicas that it may receive later.
   */
  private static List<Integer> sortPartitionsByRole(ClusterState state, int node) {
    return state.getPartitionPlacements().stream()
        .sorted(
            Comparator.comparing((Placement placement) -> placement.findMember(node) == null)
                .thenComparing(placement -> placement.voters().getFirst().node() != node))
        .map(Placement::group)
        .toList();
  }

  private static CompletableFuture<Set<Integer>> listStoredPartitions(NodeRuntime runtime) {
    CompletableFuture<Set<Integer>> result = new CompletableFuture<>();
    runtime
        .getMainLoop()
        .runInBackground(
            EventLoop.Priority.AWAITED_MAINTENANCE, runtime.stores()::listGroups, result::complete);
    return result;
  }

  private static CompletableFuture<JoinedNode> createShards(
      Context context, Shard main, List<RaftHost> hosts, Set<Integer> storedPartitions) {
    EventLoop loop = main.getLoop();
    StateCache cache = context.cache();
    PeerRpc rpc = hosts.getFirst().getRpc();
    ControllerClient controller = new ControllerClient(loop, rpc, cache);
    context.discovery().startServing(controller);
    new CacheBroadcast(hosts.getFirst(), cache, controller).registerHandler();
    LossReporter lossReporter = new LossReporter(loop, rpc, cache, controller);
    lossReporter.registerHandler();
    context.cloneCheck().start(hosts.getFirst(), lossReporter);
    MarkerRenewal markers =
        new MarkerRenewal(loop, rpc, cache, context.cloneCheck(), context.markerRenewer());
    ControllerHost controllerHost =
        new ControllerHost(loop, context.runtime().disk(), rpc, cache, context.config().control());
    List<ShardStateCache> copies =
        IntStream.range(0, hosts.size())
            .mapToObj(index -> cache.createShardCopy(main, index))
            .toList();
    return main.queryAllShards(
            index ->
                new JoinedShard(
                    context,
                    hosts.get(index),
                    copies.get(index),
                    controller,
                    controllerHost,
                    lossReporter,
                    markers,
                    storedPartitions))
        .thenApply(
            shards ->
                new JoinedNode(
                    context,
                    hosts.getFirst(),
                    controller,
                    controllerHost,
                    markers,
                    new JoinedShards(main, shards)));
  }

  private void runTick() {
    if (!isStopping) {
      Futures.onComplete(
          loop,
          shards.queryAll(JoinedShard::reconcileReplicas, ReplicaManager.VoterSummary::combineWith),
          this::finishTick,
          loop::halt);
    }
  }

  private void finishTick(ReplicaManager.VoterSummary voters) {
    if (isStopping) {
      return;
    }
    if (voters.waitReasons().isEmpty()) {
      cloneCheck.recordCatchUp();
    }
    // Only a founder still needs its disk ID for a replica that is no voter of a partition.
    boolean isWaiting =
        cache.getState().getSettings().founderDiskIds().contains(cache.getDiskId())
            ? voters.hasWaitingReplica()
            : !voters.waitReasons().isEmpty();
    if (cache.getDiskId() != StateCache.NO_DISK_ID && !isWaiting) {
      cache.finishBootstrap();
    }
    readiness.setIsolated(
        voters.voterCount() == 0
            ? !heartbeats.hasPeerContact() && heartbeats.isCutOff()
            : voters.waitReasons().size() == voters.voterCount() && heartbeats.isCutOff());
    if (cache.getState().getNode(config.nodeId()).mode() == ClusterStatus.NodeMode.REMOVED) {
      readiness.reportWaiting(
          "node " + config.nodeId() + " was removed from the cluster; stop it, or add it again");
    } else if (voters.voterCount() == 0 && !heartbeats.hasPeerContact()) {
      readiness.reportWaiting("the node has no replica, and no other node responds");
    } else {
      readiness.reportVoters(voters);
    }
    loop.schedule(config.control().heartbeatMillis() / TICKS_PER_HEARTBEAT, this::runTick);
  }
}

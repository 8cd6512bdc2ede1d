package io.epochsync.cluster.control;

import io.epochsync.cluster.ClusterNodeConfig;
import io.epochsync.cluster.DataPlane;
import io.epochsync.cluster.NodeRuntime;
import io.epochsync.cluster.NodeStatistics;
import io.epochsync.cluster.api.ClusterService;
import io.epochsync.cluster.api.ClusterStatus;
import io.epochsync.cluster.control.controller.ControllerHost;
import io.epochsync.cluster.control.discovery.Discovery;
import io.epochsync.cluster.control.replica.LeadershipHandover;
import io.epochsync.cluster.control.replica.PartitionStorage;
import io.epochsync.cluster.control.replica.ReplicaManager;
import io.epochsync.cluster.control.replica.ReplicaStorage;
import io.epochsync.cluster.control.rpc.ControllerClient;
import io.epochsync.cluster.control.state.StateCache;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;

/** Connects the components of a node that belongs to a cluster. Runs on the event loop. */
public final class JoinedNode {
  private static final int TICKS_PER_HEARTBEAT = 5;

  private final ClusterNodeConfig config;
  private final NodeRuntime runtime;
  private final StateCache cache;
  private final RaftHost host;
  private final ReadinessMonitor readiness;
  private final ControllerHost controllerHost;
  private final ReplicaManager replicas;
  private final LeadershipHandover handover;
  private final HeartbeatSender heartbeats;
  private final DataPlane dataPlane;
  private final ClusterService clusterService;
  private boolean isStopping;

  /** What a node has built before it joined. */
  public record Context(
      ClusterNodeConfig config,
      NodeRuntime runtime,
      StateCache cache,
      Discovery discovery,
      ReadinessMonitor readiness) {}

  public JoinedNode(Context context, RaftHost host, DataPlane.Factory dataPlaneFactory) {
    this.host = host;
    config = context.config();
    runtime = context.runtime();
    cache = context.cache();
    readiness = context.readiness();
    EventLoop loop = runtime.loop();
    PeerRpc rpc = host.getRpc();
    ControllerClient controller = new ControllerClient(loop, rpc, cache);
    context.discovery().startServing(controller);
    new CacheBroadcast(host, cache, controller).registerHandler();
    controllerHost = new ControllerHost(loop, runtime.disk(), rpc, cache, config.control());
    replicas = new ReplicaManager(loop, host, cache, config.control(), this::getStorage);
    handover = new LeadershipHandover(loop, rpc, replicas);
    CachedClusterView view = new CachedClusterView(loop, cache, controller, replicas);
    dataPlane = dataPlaneFactory.createDataPlane(host, view);
    clusterService =
        new NodeClusterService(
            loop, host, cache, controller, replicas, new PeerMonitor(loop, rpc, view));
    heartbeats =
        new HeartbeatSender(
            config,
            loop,
            new HeartbeatSender.Components(cache, controller, context.discovery(), replicas, view));
  }

  /** Opens the node's replicas and starts its heartbeats. */
  public void start() {
    runTick();
    heartbeats.start();
  }

  /** Any thread may call this method. */
  public DataPlane getDataPlane() {
    return dataPlane;
  }

  /** Any thread may call this method. */
  public ClusterService getClusterService() {
    return clusterService;
  }

  public NodeStatistics collectStatistics() {
    ReplicaManager.VoterSummary voters = replicas.summarizeVoters();
    return new NodeStatistics(
        voters.voterCount(),
        voters.waitReasons().size(),
        replicas.countStoppedReplicas(),
        replicas.countDigestMismatches(),
        dataPlane.getOldestUnerasedPurgeAgeMillis(),
        dataPlane.getMovedReaderCount(),
        dataPlane.collectQueueStatistics());
  }

  /** Hands over leadership, and closes the replicas and the log. Call it once. */
  public CompletableFuture<Void> stop() {
    isStopping = true;
    heartbeats.stop();
    long timeoutMillis = config.control().handoverTimeoutMillis();
    long deadlineMillis = runtime.loop().getMonotonicMillis() + timeoutMillis;
    return handover
        .transferLeaders(timeoutMillis)
        .thenCompose(
            _ ->
                replicas.saveCheckpoints(
                    Math.max(0, deadlineMillis - runtime.loop().getMonotonicMillis())))
        .thenCompose(_ -> replicas.close())
        .thenCompose(_ -> host.close())
        .thenCompose(_ -> CompletableFuture.allOf(cache.close(), controllerHost.close()));
  }

  private ReplicaStorage getStorage(int group) {
    return group == RaftHost.CONTROLLER_GROUP
        ? controllerHost
        : new PartitionStorage(runtime.loop(), runtime.stores(), dataPlane, group);
  }

  private void runTick() {
    if (isStopping) {
      return;
    }
    replicas.reconcileReplicas();
    if (cache.getState().getNode(config.nodeId()).mode() == ClusterStatus.NodeMode.REMOVED) {
      readiness.reportWaiting(
          "node " + config.nodeId() + " was removed from the cluster; stop it, or add it again");
    } else {
      readiness.reportVoters(replicas.summarizeVoters());
    }
    runtime
        .loop()
        .schedule(config.control().heartbeatMillis() / TICKS_PER_HEARTBEAT, this::runTick);
  }
}

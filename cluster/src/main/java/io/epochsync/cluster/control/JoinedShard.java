package io.epochsync.cluster.control;

import io.epochsync.cluster.control.controller.ControllerHost;
import io.epochsync.cluster.control.replica.LeadershipHandover;
import io.epochsync.cluster.control.replica.PartitionStorage;
import io.epochsync.cluster.control.replica.ReplicaManager;
import io.epochsync.cluster.control.rpc.ControllerClient;
import io.epochsync.cluster.control.rpc.HeartbeatResponse;
import io.epochsync.cluster.control.state.DiskHealth;
import io.epochsync.cluster.control.state.NodeReport;
import io.epochsync.cluster.control.state.ReplicaReport;
import io.epochsync.cluster.control.state.ShardStateCache;
import io.epochsync.cluster.runtime.BulkActivity;
import io.epochsync.cluster.runtime.NodeStatistics;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.cluster.spi.DataPlane;
import io.epochsync.consensus.RaftGroup;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.store.StoreProvider;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The replicas and the data plane of one shard. Owned by the shard's loop. */
final class JoinedShard {
  /** A leader that misses the release of a lease waits for its end. */
  private static final long RELEASE_TIMEOUT_MILLIS = 300;

  private final EventLoop loop;
  private final RaftHost host;
  private final StoreProvider stores;
  private final ReplicaManager replicas;
  private final LeadershipHandover handover;
  private final CachedClusterView view;
  private final DataPlane dataPlane;

  record ShardLoad(
      long counter,
      int waitingPushCount,
      List<Long> requestLatencies,
      BulkActivity bulkActivity,
      DiskHealth diskHealth) {
    ShardLoad combineWith(ShardLoad other) {
      return new ShardLoad(
          counter + other.counter,
          waitingPushCount + other.waitingPushCount,
          Stream.concat(requestLatencies.stream(), other.requestLatencies.stream()).toList(),
          bulkActivity.combineWith(other.bulkActivity),
          diskHealth.combineWith(other.diskHealth));
    }
  }

  /**
   * {@code controller}, {@code controllerHost}, {@code lossReporter} and {@code markers} belong to
   * the main shard.
   */
  JoinedShard(
      JoinedNode.Context context,
      RaftHost host,
      ShardStateCache cache,
      ControllerClient controller,
      ControllerHost controllerHost,
      LossReporter lossReporter,
      MarkerRenewal markers,
      Set<Integer> storedPartitions) {
    this.host = host;
    stores = context.runtime().stores();
    loop = host.getShard().getLoop();
    replicas =
        new ReplicaManager(
            loop,
            host,
            cache,
            context.config().control(),
            storedPartitions,
            context.cloneCheck()::mayOpenPartition,
            group ->
                group == RaftHost.CONTROLLER_GROUP
                    ? controllerHost
                    : new PartitionStorage(
                        loop, context.runtime().stores(), getDataPlane(), group));
    handover = new LeadershipHandover(loop, host.getRpc(), replicas);
    view =
        new CachedClusterView(
            host.getShard(),
            context.config().control(),
            cache,
            controller,
            replicas,
            context.runtime().stores(),
            context.cache().getErasureRecord(),
            lossReporter,
            markers,
            context.readiness());
    dataPlane = context.dataPlaneFactory().createDataPlane(host, view);
  }

  /** Any thread may call this method. */
  DataPlane getDataPlane() {
    return dataPlane;
  }

  ClusterView getView() {
    return view;
  }

  ReplicaManager.VoterSummary reconcileReplicas() {
    replicas.reconcileReplicas();
    return replicas.summarizeVoters(measureDiskHealth());
  }

  List<ReplicaReport> createReports() {
    DiskHealth diskHealth = measureDiskHealth();
    List<ReplicaReport> reports = replicas.createReports(diskHealth);
    return diskHealth.hasShortage()
        ? reports.stream().map(ReplicaReport::withDiskShortage).toList()
        : reports;
  }

  ShardLoad takeLoad() {
    if (host.getShard().getIndex() == 0) {
      stores.setInStorm(dataPlane.isInStorm());
    }
    return new ShardLoad(
        replicas.sumLoadCounters(),
        dataPlane.countWaitingPushes(),
        dataPlane.takeRequestLatencies(),
        dataPlane.getBulkActivity(),
        measureDiskHealth());
  }

  private DiskHealth measureDiskHealth() {
    return new DiskHealth(
        dataPlane.hasDiskShortage(),
        host.getLogStatus().isDiskFull(),
        host.isMissingEntries(),
        host.isLogHung(),
        stores.isHung());
  }

  /**
   * Applies the controller's {@code response} to {@code report}, as far as it concerns this shard.
   */
  void applyHeartbeatResponse(NodeReport report, HeartbeatResponse response) {
    view.applyHints(response.hints());
    view.setLocalPerformance(response.speed(), report.pressure().cpu().isSaturated());
    dataPlane.updateCapacities(response.hints().capacities());
    if (response.hasClusterBacklog()) {
      dataPlane.recordClusterBacklog();
    }
    replicas.acknowledgeReports(report.replicas());
    response.transfers().forEach(replicas::transferLeadership);
  }

  void setDegradedPeers(List<Integer> peers) {
    view.setDegradedPeers(peers);
  }

  NodeStatistics collectStatistics() {
    ReplicaManager.VoterSummary voters = replicas.summarizeVoters(measureDiskHealth());
    return new NodeStatistics(
        voters.voterCount(),
        voters.waitReasons().size(),
        replicas.countStoppedReplicas(),
        replicas.countDigestMismatches(),
        dataPlane.getOldestUnerasedPurgeAgeMillis(),
        dataPlane.getBackupLagMillis(),
        dataPlane.getMovedReaderCount(),
        dataPlane.leadsPartition(0),
        dataPlane.getDecisionCounts(),
        dataPlane.getViolationCounts(),
        dataPlane.collectQueueStatistics());
  }

  /** Hands over leadership, and then closes the replicas and the host. */
  CompletableFuture<Void> stop(long timeoutMillis) {
    long deadlineMillis = loop.getMonotonicMillis() + timeoutMillis;
    return handover
        .transferLeaders(timeoutMillis)
        .thenCompose(
            _ -> replicas.saveCheckpoints(Math.max(0, deadlineMillis - loop.getMonotonicMillis())))
        .thenCompose(_ -> closeReplicas())
        .thenCompose(_ -> host.close());
  }

  private CompletableFuture<?> closeReplicas() {
    List<Integer> partitions =
        createReports().stream()
            .map(ReplicaReport::group)
            .filter(group -> group != RaftHost.CONTROLLER_GROUP)
            .filter(
                group ->
                    !List.of(RaftGroup.NO_LEADER, view.getLocalNode())
                        .contains(replicas.getLeaderNode(group)))
            .toList();
    return replicas
        .close()
        .thenCompose(
            _ ->
                CompletableFuture.anyOf(
                    CompletableFuture.allOf(
                            partitions.stream()
                                .map(dataPlane::releaseLease)
                                .toArray(CompletableFuture<?>[]::new))
                        .exceptionally(_ -> null),
                    Futures.completeAfter(loop, RELEASE_TIMEOUT_MILLIS, true)));
  }
}

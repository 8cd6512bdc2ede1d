package io.epochsync.cluster.control;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.ClusterStatus;
import io.epochsync.cluster.control.replica.ReplicaManager;
import io.epochsync.cluster.control.rpc.ControllerClient;
import io.epochsync.cluster.control.rpc.HintUpdate;
import io.epochsync.cluster.control.state.ClusterState;
import io.epochsync.cluster.control.state.DetectedLosses;
import io.epochsync.cluster.control.state.ErasureRecord;
import io.epochsync.cluster.control.state.HistoryLoss;
import io.epochsync.cluster.control.state.HistoryRecord;
import io.epochsync.cluster.control.state.InconsistencyRecord;
import io.epochsync.cluster.control.state.NodeRecord;
import io.epochsync.cluster.control.state.NodeSpeed;
import io.epochsync.cluster.control.state.Placement;
import io.epochsync.cluster.control.state.ShardStateCache;
import io.epochsync.cluster.runtime.ControlConfig;
import io.epochsync.cluster.runtime.RequestBatcher;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.Member;
import io.epochsync.consensus.RaftGroup;
import io.epochsync.consensus.Succession;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Shard;
import io.epochsync.core.cursor.CursorKey;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.store.StoreProvider;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers from the {@link ShardStateCache}, and asks the controller only about uncached teams. */
final class CachedClusterView implements ClusterView {
  /** The result of {@link #getReplicaNodes}, and the inputs for which it is valid. */
  private record Route(long topologyVersion, int leaderNode, List<Integer> nodes) {}

  private final Shard shard;
  private final ControlConfig config;
  private final ErasureRecord erasureRecord;
  private final LossReporter lossReporter;
  private final MarkerRenewal markers;
  private final ReadinessMonitor readiness;
  private final DetectedLosses losses;
  private final int localNode;
  private final ClusterState state;
  private final ReplicaManager replicas;
  private final StoreProvider stores;
  private final Supplier<CompletableFuture<Void>> synchronizer;
  private final RequestBatcher lookups;
  private final RequestBatcher creations;
  private final int[] leaderHints;
  private final @Nullable Route[] routes;
  private List<Integer> nodes = List.of();
  private List<Integer> slowNodes = List.of();
  private List<Integer> degradedPeers = List.of();
  private NodeSpeed speed = NodeSpeed.FULL;
  private boolean isCpuSaturated;
  private long nodesTopologyVersion = -1;

  CachedClusterView(
      Shard shard,
      ControlConfig config,
      ShardStateCache cache,
      ControllerClient controller,
      ReplicaManager replicas,
      StoreProvider stores,
      ErasureRecord erasureRecord,
      LossReporter lossReporter,
      MarkerRenewal markers,
      ReadinessMonitor readiness) {
    this.readiness = readiness;
    this.markers = markers;
    this.lossReporter = lossReporter;
    losses = lossReporter.cache().getLosses();
    this.shard = shard;
    this.config = config;
    this.erasureRecord = erasureRecord;
    this.replicas = replicas;
    this.stores = stores;
    synchronizer = () -> shard.callShard(Shard.MAIN_INDEX, controller::synchronizeCache);
    localNode = cache.getLocalNode();
    state = cache.getState();
    lookups = new RequestBatcher(shard.getLoop(), _ -> synchronizer.get());
    creations =
        new RequestBatcher(
            shard.getLoop(),
            teams -> shard.callShard(Shard.MAIN_INDEX, () -> controller.createTeams(teams)));
    leaderHints = new int[state.getSettings().partitionCount()];
    Arrays.fill(leaderHints, RaftGroup.NO_LEADER);
    routes = new Route[leaderHints.length];
  }

  void applyHints(HintUpdate hints) {
    hints.leaders().forEach(leader -> leaderHints[leader.partition()] = leader.node());
    if (!slowNodes.equals(hints.slowNodes())) {
      slowNodes = hints.slowNodes();
      Arrays.fill(routes, null);
    }
  }

  @Override
  public int getLocalNode() {
    return localNode;
  }

  void setDegradedPeers(List<Integer> peers) {
    degradedPeers = peers;
  }

  @Override
  public List<Integer> getDegradedPeers() {
    return degradedPeers;
  }

  @Override
  public boolean isSlow(int node) {
    return slowNodes.contains(node);
  }

  void setLocalPerformance(NodeSpeed speed, boolean isCpuSaturated) {
    this.speed = speed;
    this.isCpuSaturated = isCpuSaturated;
  }

  @Override
  public double getLocalSpeed() {
    return speed.permille() / 1e3;
  }

  @Override
  public boolean isCpuSaturated() {
    return isCpuSaturated;
  }

  @Override
  public boolean isIsolated() {
    return readiness.isIsolated();
  }

  @Override
  public CompletableFuture<Boolean> advanceErasedCounts(
      List<Long> baseCounts, List<Long> newCounts) {
    // The cache of a new node that was cut off can lack its removal.
    return shard
        .callShard(Shard.MAIN_INDEX, () -> completedFuture(erasureRecord.isNewDirectory()))
        .thenCompose(isNew -> isNew ? synchronize() : completedFuture(null))
        .thenCompose(
            _ ->
                shard.callShard(
                    Shard.MAIN_INDEX, () -> erasureRecord.advanceCounts(baseCounts, newCounts)));
  }

  @Override
  public List<TeamRef> listCachedTeams() {
    return state.listTeams("", Long.MAX_VALUE);
  }

  @Override
  public long getDataId() {
    return state.getDataId();
  }

  @Override
  public boolean isAwaitingRestore() {
    return state.isAwaitingRestore();
  }

  @Override
  public int getPartitionCount() {
    return leaderHints.length;
  }

  @Override
  public long getHeartbeatMillis() {
    return state.scaleConfig(config).heartbeatMillis();
  }

  @Override
  public List<Integer> listHosts(int partition) {
    return Objects.requireNonNullElseGet(state.findHosts(partition), this::getNodes);
  }

  @Override
  public int getFeatureLevel() {
    return state.getFeatureLevel();
  }

  @Override
  public HistoryRecord getHistory() {
    return losses.getHistory(state);
  }

  @Override
  public @Nullable InconsistencyRecord findInconsistency() {
    return losses.findInconsistency(state);
  }

  @Override
  public CompletableFuture<Void> reportLoss(HistoryLoss loss) {
    return shard.callShard(Shard.MAIN_INDEX, () -> lossReporter.reportLoss(loss));
  }

  @Override
  public CompletableFuture<Void> renewCloneMarkers(int partition) {
    return shard.callShard(Shard.MAIN_INDEX, () -> markers.renewMarkers(partition));
  }

  @Override
  public List<CursorKey> getCursorKeys() {
    return state.getCursorKeys().keys();
  }

  @Override
  public boolean hasLocalStore(int partition) {
    return replicas.hasStore(partition);
  }

  @Override
  public CompletableFuture<Void> deleteReplacedStore() {
    CompletableFuture<Void> deletion = new CompletableFuture<>();
    shard
        .getLoop()
        .runInBackground(
            EventLoop.Priority.MAINTENANCE,
            () -> {
              stores.deleteReplacedFiles();
              return true;
            },
            _ -> deletion.complete(null));
    return deletion;
  }

  @Override
  public List<Integer> getReplicaNodes(int partition) {
    int knownLeader = replicas.getLeaderNode(partition);
    int leader = knownLeader == RaftGroup.NO_LEADER ? leaderHints[partition] : knownLeader;
    Route route = routes[partition];
    if (route == null
        || route.leaderNode() != leader
        || route.topologyVersion() != state.getTopologyVersion()) {
      Placement placement = state.getPlacement(partition);
      route =
          new Route(
              state.getTopologyVersion(),
              leader,
              placement.getHostedNodes().stream()
                  .sorted(
                      Comparator.comparing((Integer node) -> node != leader)
                          .thenComparing(this::isSlow)
                          .thenComparingInt(
                              node -> Succession.getRank(partition, placement.voters(), node)))
                  .toList());
      routes[partition] = route;
    }
    return route.nodes();
  }

  @Override
  public List<Integer> getVoterNodes(int partition) {
    return state.getPlacement(partition).voters().stream().map(Member::node).toList();
  }

  @Override
  public List<Integer> getNodes() {
    if (nodesTopologyVersion != state.getTopologyVersion()) {
      nodesTopologyVersion = state.getTopologyVersion();
      nodes =
          state.getNodes().stream()
              .filter(node -> node.mode() != ClusterStatus.NodeMode.REMOVED)
              .map(NodeRecord::getId)
              .toList();
    }
    return nodes;
  }

  @Override
  public CompletableFuture<Void> synchronize() {
    return synchronizer.get();
  }

  @Override
  public String getClientUrl(int node) {
    return state.getNode(node).descriptor().clientUrl();
  }

  @Override
  public @Nullable TeamRef findCachedTeam(String team) {
    return state.findTeam(team);
  }

  @Override
  public CompletableFuture<Optional<TeamRef>> resolveTeam(String team) {
    TeamRef cached = state.findTeam(team);
    return cached != null
        ? completedFuture(Optional.of(cached))
        : lookups.addTeam(team).thenApply(_ -> Optional.ofNullable(state.findTeam(team)));
  }

  @Override
  public CompletableFuture<TeamRef> createTeam(String team) {
    TeamRef cached = state.findTeam(team);
    return cached != null
        ? completedFuture(cached)
        : creations.addTeam(team).thenApply(_ -> requireNonNull(state.findTeam(team)));
  }
}

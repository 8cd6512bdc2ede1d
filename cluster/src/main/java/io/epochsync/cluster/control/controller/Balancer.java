package io.epochsync.cluster.control.controller;

import io.epochsync.cluster.api.ClusterStatus.NodeHealth;
import io.epochsync.cluster.api.ClusterStatus.NodeMode;
import io.epochsync.cluster.control.planning.BacklogPlanner;
import io.epochsync.cluster.control.planning.CopysetPlanner;
import io.epochsync.cluster.control.planning.FeatureLevelPlanner;
import io.epochsync.cluster.control.planning.LeaderPlanner;
import io.epochsync.cluster.control.planning.LeaderTransfer;
import io.epochsync.cluster.control.planning.LoadPlanner;
import io.epochsync.cluster.control.planning.NodePlanner;
import io.epochsync.cluster.control.planning.ReplicaPlanner;
import io.epochsync.cluster.control.planning.ShardLeaderPlanner;
import io.epochsync.cluster.control.state.ClusterSettings;
import io.epochsync.cluster.control.state.ClusterState;
import io.epochsync.cluster.control.state.CursorKeyRing;
import io.epochsync.cluster.control.state.FeatureLevelRecord;
import io.epochsync.cluster.control.state.HistoryRecord;
import io.epochsync.cluster.control.state.HostsRecord;
import io.epochsync.cluster.control.state.InconsistencyRecord;
import io.epochsync.cluster.control.state.NodeRecord;
import io.epochsync.cluster.control.state.NodeReport;
import io.epochsync.cluster.control.state.NodeSpeed;
import io.epochsync.cluster.control.state.Observation;
import io.epochsync.cluster.control.state.OriginRecord;
import io.epochsync.cluster.control.state.Placement;
import io.epochsync.cluster.control.state.RecentCalls;
import io.epochsync.cluster.control.state.StateRecord;
import io.epochsync.cluster.control.state.SupportedLevelsRecord;
import io.epochsync.cluster.control.state.TeamRecord;
import io.epochsync.cluster.runtime.ControlConfig;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the planners in order of priority, once per heartbeat interval, for one leader of the
 * controller: node records, replica moves, waiting pushes, the leaders of nodes, copysets, the
 * leader counts of shards, and load only when nothing else is due. Runs on the event loop.
 */
final class Balancer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Balancer.class);

  /** The rounds until transfers have been delivered, carried out and reported by both nodes. */
  private static final int TRANSFER_ROUNDS = 4;

  /** Under load, the finer planners wait this long for the leader counts to stop changing. */
  private static final int STABLE_COUNT_ROUNDS = 120;

  /** In a bulk period they wait longer than any storm, but an endless import does not stop them. */
  private static final int BULK_STABLE_COUNT_ROUNDS = 600;

  private record Rebalancing(
      String balancedQuantity, List<LeaderTransfer> transfers, List<StateRecord> swaps) {}

  private final ClusterState state;
  private final ControlConfig config;
  private final FailureDetector detector;
  private final HintTable hints;
  private final NodeSpeeds speeds = new NodeSpeeds();
  private final BacklogPlanner backlogs = new BacklogPlanner();
  private final BulkPeriod bulkPeriod = new BulkPeriod();
  private final Map<Integer, List<LeaderTransfer>> transfersBySource = new HashMap<>();
  private Observation observation = new Observation(List.of());

  /**
   * The topology version at which no move was due, or -1 if a node's health or faults have changed
   * since.
   */
  private long convergedTopologyVersion = -1;

  /** As {@link #convergedTopologyVersion}, for the swaps that restore copysets. */
  private long consolidatedTopologyVersion = -1;

  private long round;
  private long lastCountTransferRound;
  private long nextTransferRound = TRANSFER_ROUNDS;

  Balancer(ClusterState state, ControlConfig config, FailureDetector detector, HintTable hints) {
    this.hints = hints;
    this.state = state;
    this.config = config;
    this.detector = detector;
  }

  NodeSpeed updateSpeed(NodeReport report) {
    return speeds.updateSpeed(report);
  }

  boolean hasClusterBacklog() {
    return bulkPeriod.hasClusterBacklog();
  }

  /** Returns the transfers that {@code node} has not received yet. */
  List<LeaderTransfer> takeTransfers(int node) {
    return Objects.requireNonNullElse(transfersBySource.remove(node), List.of());
  }

  /** Returns whether every group is healthy, and no node or replica is due to change. */
  boolean hasConverged(Observation current) {
    return state.findInconsistency() == null
        && state.getPlacements().stream().allMatch(current::isHealthy)
        && NodePlanner.planModes(state, current).isEmpty()
        && ReplicaPlanner.planMoves(state, current, config).hasConverged();
  }

  /** Returns the records to commit. */
  List<StateRecord> planRound(long nowMillis) {
    round++;
    updateObservation(nowMillis);
    List<NodeReport> reports =
        state.getNodes().stream()
            .filter(NodeRecord::isActive)
            .map(NodeRecord::getId)
            .filter(observation::isUp)
            .map(detector::getReport)
            .toList();
    bulkPeriod.recordReports(reports);
    backlogs.recordReports(reports, nowMillis);
    if (speeds.recordReports(reports, bulkPeriod.hasClusterBacklog())) {
      nextTransferRound = round;
    }
    hints.setSlowNodes(speeds.listSlowNodes());
    List<StateRecord> records = NodePlanner.registerNodes(state, detector.getDescriptors());
    if (records.isEmpty()) {
      records = NodePlanner.planModes(state, observation);
    }
    if (records.isEmpty()) {
      records = FeatureLevelPlanner.recordSupportedLevels(state, observation);
    }
    if (records.isEmpty()) {
      records = planSigningKey();
    }
    if (records.isEmpty()) {
      records = planGroups();
    }
    records.forEach(Balancer::logRecord);
    return records;
  }

  private void updateObservation(long nowMillis) {
    long maxSilenceMillis = 3 * state.scaleConfig(config).heartbeatMillis();
    Observation previous = observation;
    observation = detector.observeNodes(state.getNodes(), nowMillis);
    for (NodeRecord node : state.getNodes()) {
      if (observation.getNode(node.getId()).silenceMillis() > maxSilenceMillis) {
        hints.withdrawCapacity(node.getId());
      }
      NodeHealth oldHealth = previous.getHealth(node.getId());
      NodeHealth health = observation.getHealth(node.getId());
      if (health != oldHealth
          || !observation
              .getNode(node.getId())
              .faults()
              .equals(previous.getNode(node.getId()).faults())) {
        convergedTopologyVersion = -1;
        consolidatedTopologyVersion = -1;
      }
      boolean isFirstHeartbeat = oldHealth == NodeHealth.UNKNOWN && health == NodeHealth.UP;
      if (health != oldHealth && !isFirstHeartbeat && node.mode() != NodeMode.REMOVED) {
        LOGGER.info("Node {} is {}", node.getId(), health);
      }
    }
    hints.recordLeaders(observation, state.getSettings().partitionCount());
  }

  private List<StateRecord> planSigningKey() {
    CursorKeyRing ring = state.getCursorKeys();
    boolean isDue =
        ring.getSigningKeyId() != ring.getNewestKeyId()
            && state.getNodes().stream()
                .allMatch(
                    node ->
                        node.mode() == NodeMode.REMOVED
                            || observation.getHealth(node.getId()) == NodeHealth.DEAD
                            || detector.getDurableVersion(node.getId())
                                >= state.getVersionOf(ring));
    return isDue ? List.of(ring.withNewestKeySigning()) : List.of();
  }

  private ReplicaPlanner.Plan planMoves() {
    if (convergedTopologyVersion == state.getTopologyVersion()) {
      return new ReplicaPlanner.Plan(List.of(), true);
    }
    ReplicaPlanner.Plan moves = ReplicaPlanner.planMoves(state, observation, config);
    convergedTopologyVersion = moves.hasConverged() ? state.getTopologyVersion() : -1;
    return moves;
  }

  private List<StateRecord> planGroups() {
    ReplicaPlanner.Plan moves = planMoves();
    if (round >= lastCountTransferRound + TRANSFER_ROUNDS) {
      addTransfers(backlogs.planTransfers(state, observation, speeds), "waiting pushes");
    }
    if (round < nextTransferRound || (backlogs.hasRecentTransfers() && !hasSlowLeader())) {
      return moves.placements();
    }
    nextTransferRound = round + TRANSFER_ROUNDS;
    transfersBySource.clear();
    List<LeaderTransfer> transfers =
        LeaderPlanner.planTransfers(state, observation, speeds, bulkPeriod.isActive());
    if (!transfers.isEmpty()) {
      lastCountTransferRound = round;
      addTransfers(transfers, "leader counts");
      return moves.placements();
    }
    Rebalancing plan = planRebalancing(moves.hasConverged());
    addTransfers(plan.transfers(), plan.balancedQuantity());
    return plan.swaps().isEmpty() ? moves.placements() : plan.swaps();
  }

  private boolean hasSlowLeader() {
    return speeds.listSlowNodes().stream()
        .anyMatch(node -> detector.getReport(node).countPartitionLeaders() > 0);
  }

  private void addTransfers(List<LeaderTransfer> transfers, String balancedQuantity) {
    for (LeaderTransfer transfer : transfers) {
      transfersBySource
          .computeIfAbsent(transfer.sourceNode(), _ -> new ArrayList<>())
          .add(transfer);
    }
    if (!transfers.isEmpty()) {
      LOGGER.info("Transferring {} leaders to balance {}", transfers.size(), balancedQuantity);
    }
  }

  private Rebalancing planRebalancing(boolean haveReplicasConverged) {
    long stableRounds = round - lastCountTransferRound;
    boolean areCountsStable =
        bulkPeriod.isActive()
            ? stableRounds >= BULK_STABLE_COUNT_ROUNDS
            : speeds.isClusterIdle() || stableRounds >= STABLE_COUNT_ROUNDS;
    if (!areCountsStable
        || !haveReplicasConverged
        || !state.getPlacements().stream().allMatch(observation::isHealthy)) {
      return new Rebalancing("nothing", List.of(), List.of());
    }
    List<StateRecord> copysetSwaps = planCopysetSwaps();
    if (!copysetSwaps.isEmpty()) {
      return new Rebalancing("copysets", List.of(), copysetSwaps);
    }
    List<LeaderTransfer> transfers = ShardLeaderPlanner.planTransfers(state, observation, speeds);
    if (!transfers.isEmpty()) {
      return new Rebalancing("the leader counts of shards", transfers, List.of());
    }
    LoadPlanner.Plan swaps = LoadPlanner.planSwaps(state, observation, speeds);
    return new Rebalancing("load", swaps.transfers(), swaps.placements());
  }

  private List<StateRecord> planCopysetSwaps() {
    if (consolidatedTopologyVersion == state.getTopologyVersion()) {
      return List.of();
    }
    List<StateRecord> swaps = CopysetPlanner.planSwaps(state, observation);
    consolidatedTopologyVersion = swaps.isEmpty() ? state.getTopologyVersion() : -1;
    return swaps;
  }

  private static void logRecord(StateRecord record) {
    switch (record) {
      case NodeRecord node ->
          LOGGER.info(
              "Node {} at {} has mode {}",
              node.getId(),
              node.descriptor().peerAddress(),
              node.mode());
      case Placement placement ->
          LOGGER.info(
              "Placement of {}: voters {}, joining {}, leaving {}",
              Placement.describeGroup(placement.group()),
              placement.voters(),
              Objects.toString(placement.joining(), "none"),
              Objects.toString(placement.leaving(), "none"));
      case CursorKeyRing ring ->
          LOGGER.info("Cursor key {} signs new cursors", ring.getSigningKeyId());
      case SupportedLevelsRecord supported ->
          LOGGER.info("Node {} supports {}", supported.node(), supported.levels());
      case ClusterSettings _,
          RecentCalls _,
          TeamRecord _,
          HostsRecord _,
          FeatureLevelRecord _,
          HistoryRecord _,
          InconsistencyRecord _,
          OriginRecord _ -> {}
    }
  }
}

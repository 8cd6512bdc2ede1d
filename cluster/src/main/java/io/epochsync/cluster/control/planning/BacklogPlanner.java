package io.epochsync.cluster.control.planning;

import static java.util.Objects.requireNonNull;

import io.epochsync.cluster.control.state.ClusterState;
import io.epochsync.cluster.control.state.NodeReport;
import io.epochsync.cluster.control.state.Observation;
import io.epochsync.cluster.control.state.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves leaders from a node whose waiting pushes would end a storm to peers that finish theirs much
 * sooner. The pushes follow their leader, and their pulls can then move to any replica.
 *
 * <p>The estimates are coarse, so a peer takes one leader at a time, both nodes then settle, and a
 * partition moves once in a storm. See journal/push-backlogs.md. Not thread-safe.
 */
public final class BacklogPlanner {
  private static final Logger LOGGER = LoggerFactory.getLogger(BacklogPlanner.class);

  /** A node that ends less than this after its peer keeps its leaders: pulls fill that time. */
  private static final double MIN_LAG_SECONDS = 4.5;

  /** The error of an estimate grows with it. */
  private static final double MIN_LAG_RATIO = 1.2;

  /** A push that moves needs a new connection. */
  private static final double MOVED_PUSH_COST = 1.3;

  private static final int MAX_TRANSFERS_PER_NODE = 3;

  /** The time for the rest of a storm, in which even leader counts would undo the transfers. */
  private static final long RETENTION_MILLIS = 30_000;

  private final Map<Integer, PushBacklog> backlogsByNode = new TreeMap<>();
  private final Set<Integer> transferredGroups = new HashSet<>();
  private long retentionEndMillis;
  private long nowMillis;

  /** Call it once per round, with the latest reports of the active nodes that are up. */
  public void recordReports(List<NodeReport> reports, long timeMillis) {
    nowMillis = timeMillis;
    Set<Integer> nodes = new HashSet<>();
    for (NodeReport report : reports) {
      nodes.add(report.descriptor().id());
      backlogsByNode
          .computeIfAbsent(report.descriptor().id(), _ -> new PushBacklog(report))
          .recordReport(report, nowMillis);
    }
    // The leaders of a lost node must spread before its tablets arrive.
    if (backlogsByNode.keySet().retainAll(nodes) || nowMillis >= retentionEndMillis) {
      transferredGroups.clear();
    }
  }

  /** Returns whether leader counts are uneven on purpose. */
  public boolean hasRecentTransfers() {
    return !transferredGroups.isEmpty();
  }

  public List<LeaderTransfer> planTransfers(
      ClusterState state, Observation observation, LeaderCapacity capacity) {
    List<Integer> sources =
        backlogsByNode.keySet().stream()
            .filter(node -> getBacklog(node).estimateSeconds(0) > MIN_LAG_SECONDS)
            .sorted(Comparator.comparingDouble(node -> -getBacklog(node).estimateSeconds(0)))
            .toList();
    if (sources.isEmpty()) {
      return List.of();
    }
    Map<Integer, List<LeaderTransfer>> optionsBySource = listOptions(state, observation, capacity);
    ShardLeaderCounts shardCounts = new ShardLeaderCounts(state, observation);
    List<LeaderTransfer> transfers = new ArrayList<>();
    for (int source : sources) {
      if (getBacklog(source).isSettled()) {
        transfers.addAll(
            relieveNode(source, optionsBySource.getOrDefault(source, List.of()), shardCounts));
      }
    }
    return transfers;
  }

  private Map<Integer, List<LeaderTransfer>> listOptions(
      ClusterState state, Observation observation, LeaderCapacity capacity) {
    Map<Integer, List<LeaderTransfer>> optionsBySource = new TreeMap<>();
    for (Placement placement : state.getPartitionPlacements()) {
      int group = placement.group();
      int leader = observation.getLeaderNode(group);
      for (int node :
          placement.isMoving() ? List.<Integer>of() : observation.getSuccessorNodes(group)) {
        if (backlogsByNode.containsKey(node) && capacity.getIntakeLimit(node) > 0) {
          optionsBySource
              .computeIfAbsent(leader, _ -> new ArrayList<>())
              .add(new LeaderTransfer(group, leader, node));
        }
      }
    }
    return optionsBySource;
  }

  private List<LeaderTransfer> relieveNode(
      int source, List<LeaderTransfer> options, ShardLeaderCounts shardCounts) {
    PushBacklog backlog = getBacklog(source);
    double pushCount = backlog.getPartitionPushCount();
    List<LeaderTransfer> transfers = new ArrayList<>();
    while (transfers.size() < MAX_TRANSFERS_PER_NODE) {
      double remainingSeconds = backlog.estimateSeconds(-transfers.size() * pushCount);
      double maxSeconds =
          (remainingSeconds - (transfers.isEmpty() ? MIN_LAG_SECONDS : 0)) / MIN_LAG_RATIO;
      LeaderTransfer transfer =
          options.stream()
              .filter(option -> !transferredGroups.contains(option.group()))
              .filter(option -> getBacklog(option.destinationNode()).isSettled())
              .filter(option -> estimateDestinationSeconds(option, pushCount) < maxSeconds)
              .min(
                  Comparator.comparingDouble(
                          (LeaderTransfer option) -> estimateDestinationSeconds(option, pushCount))
                      .thenComparingInt(option -> -shardCounts.computeSurplus(option)))
              .orElse(null);
      if (transfer == null) {
        break;
      }
      LOGGER.info(
          "Node {} needs {} s for its waiting pushes, and node {} needs {} s with partition {}",
          source,
          Math.round(remainingSeconds),
          transfer.destinationNode(),
          Math.round(estimateDestinationSeconds(transfer, pushCount)),
          transfer.group());
      transfers.add(transfer);
      shardCounts.recordTransfer(transfer);
      transferredGroups.add(transfer.group());
      retentionEndMillis = nowMillis + RETENTION_MILLIS;
      backlog.recordTransfer(nowMillis);
      getBacklog(transfer.destinationNode()).recordTransfer(nowMillis);
    }
    return transfers;
  }

  private double estimateDestinationSeconds(LeaderTransfer transfer, double pushCount) {
    return getBacklog(transfer.destinationNode()).estimateSeconds(MOVED_PUSH_COST * pushCount);
  }

  private PushBacklog getBacklog(int node) {
    return requireNonNull(backlogsByNode.get(node));
  }
}

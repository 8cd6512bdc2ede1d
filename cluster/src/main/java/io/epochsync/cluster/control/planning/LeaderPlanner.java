package io.epochsync.cluster.control.planning;

import io.epochsync.cluster.control.state.ClusterState;
import io.epochsync.cluster.control.state.NodeRecord;
import io.epochsync.cluster.control.state.Observation;
import io.epochsync.cluster.control.state.Placement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;

/**
 * Plans one round of transfers that even out the number of partitions that each node leads.
 *
 * <p>Leadership moves only between a group's voters, so a node with too many may share no group
 * with one that has too few. A breadth-first search finds a chain of transfers between the two.
 */
public final class LeaderPlanner {
  /** A transfer pauses the writes of its partition, so a node gives up few leaders per round. */
  private static final int MAX_TRANSFERS_PER_NODE = 8;

  private final Map<Integer, Integer> leaderCounts = new TreeMap<>();
  private final Map<Integer, List<LeaderTransfer>> optionsBySource = new HashMap<>();
  private final Map<Integer, Integer> transferCounts = new HashMap<>();
  private final Set<Integer> transferredGroups = new HashSet<>();
  private final List<LeaderTransfer> transfers = new ArrayList<>();
  private final Map<Integer, Integer> intakeCounts = new HashMap<>();
  private final LeaderCapacity capacity;
  private final int tolerance;

  private LeaderPlanner(ClusterState state, Observation observation, LeaderCapacity capacity) {
    this.capacity = capacity;
    List<Integer> activeNodes =
        state.getNodes().stream().filter(NodeRecord::isActive).map(NodeRecord::getId).toList();
    activeNodes.stream()
        .filter(observation::isUp)
        .forEach(node -> leaderCounts.put(node, capacity.getCountOffset(node)));
    for (Placement placement : state.getPartitionPlacements()) {
      int group = placement.group();
      int leader = observation.getLeaderNode(group);
      if (leaderCounts.computeIfPresent(leader, (_, count) -> count + 1) != null
          && !placement.isMoving()) {
        observation.getSuccessorNodes(group).stream()
            .filter(leaderCounts::containsKey)
            .forEach(
                node ->
                    optionsBySource
                        .computeIfAbsent(leader, _ -> new ArrayList<>())
                        .add(new LeaderTransfer(group, leader, node)));
      }
    }
    // Idle partitions move first: their pause costs least, and load balancing is not undone.
    optionsBySource
        .values()
        .forEach(
            options ->
                options.sort(
                    Comparator.comparingLong(
                        option ->
                            observation.getLoad(option.group(), option.sourceNode()).recent())));
    // While a node is missing, the others have less slack, and exact counts would not last.
    boolean isDegraded = leaderCounts.size() < activeNodes.size();
    tolerance =
        isDegraded ? Math.max(1, state.getSettings().partitionCount() / activeNodes.size() / 4) : 1;
  }

  public static List<LeaderTransfer> planTransfers(
      ClusterState state, Observation observation, LeaderCapacity capacity) {
    LeaderPlanner planner = new LeaderPlanner(state, observation, capacity);
    planner.planRound();
    return planner.transfers;
  }

  private void planRound() {
    if (leaderCounts.isEmpty()) {
      return;
    }
    int count = Collections.max(leaderCounts.values());
    int lowestCount = Collections.min(leaderCounts.values());
    while (count > lowestCount + tolerance) {
      if (!addChain(count)) {
        count--;
      }
    }
  }

  /** Adds a chain from a node that leads {@code sourceCount} partitions, if there is one. */
  private boolean addChain(int sourceCount) {
    Queue<Integer> frontier =
        new ArrayDeque<>(
            leaderCounts.keySet().stream()
                .filter(node -> getLeaderCount(node) == sourceCount)
                .toList());
    Set<Integer> visited = new HashSet<>(frontier);
    Map<Integer, LeaderTransfer> arrivals = new HashMap<>();
    while (!frontier.isEmpty()) {
      int source = frontier.remove();
      if (transferCounts.getOrDefault(source, 0) >= MAX_TRANSFERS_PER_NODE) {
        continue;
      }
      for (LeaderTransfer option : optionsBySource.getOrDefault(source, List.of())) {
        int destination = option.destinationNode();
        if (transferredGroups.contains(option.group())
            || getLeaderCount(destination) > sourceCount
            || intakeCounts.getOrDefault(destination, 0) >= capacity.getIntakeLimit(destination)
            || !visited.add(destination)) {
          continue;
        }
        arrivals.put(destination, option);
        if (getLeaderCount(destination) < sourceCount - tolerance) {
          for (LeaderTransfer step = option; step != null; step = arrivals.get(step.sourceNode())) {
            addTransfer(step);
          }
          return true;
        }
        frontier.add(destination);
      }
    }
    return false;
  }

  private void addTransfer(LeaderTransfer transfer) {
    transfers.add(transfer);
    transferredGroups.add(transfer.group());
    transferCounts.merge(transfer.sourceNode(), 1, Integer::sum);
    intakeCounts.merge(transfer.destinationNode(), 1, Integer::sum);
    leaderCounts.merge(transfer.sourceNode(), -1, Integer::sum);
    leaderCounts.merge(transfer.destinationNode(), 1, Integer::sum);
  }

  private int getLeaderCount(int node) {
    return leaderCounts.getOrDefault(node, 0);
  }
}

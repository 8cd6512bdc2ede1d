package io.epochsync.cluster.control.planning;

import io.epochsync.cluster.control.state.ClusterState;
import io.epochsync.cluster.control.state.NodeRecord;
import io.epochsync.cluster.control.state.Observation;
import io.epochsync.cluster.control.state.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Plans one round of transfers that give each node leaders in proportion to its speed.
 *
 * <p>A node's <i>cost</i> is its work divided by its speed. The planner lowers the highest cost, so
 * that the nodes finish a storm together. Leadership moves only between a group's voters, so a node
 * with too many leaders may share no group with one that has too few. A breadth-first search finds
 * a chain of transfers between the two.
 */
public final class LeaderPlanner {
  /** A transfer pauses the writes of its partition, so a node gives up few leaders per round. */
  private static final int MAX_TRANSFERS_PER_NODE = 8;

  /** A node's work as a follower, relative to that of the mean number of leaders. */
  private static final double FOLLOWER_WORK_RATIO = 1.0 / 3;

  /** The factor by which each transfer of a chain must lower the cost, if transfers are costly. */
  private static final double MIN_COSTLY_GAIN = 1.05;

  /** Exceeds 1, so that rounding moves no leader and the shorter of two chains wins. */
  private static final double MIN_GAIN = 1.000_001;

  private final Map<Integer, Integer> leaderCounts = new TreeMap<>();
  private final Map<Integer, List<LeaderTransfer>> optionsBySource = new HashMap<>();
  private final Map<Integer, Integer> transferCounts = new HashMap<>();
  private final Set<Integer> transferredGroups = new HashSet<>();
  private final List<LeaderTransfer> transfers = new ArrayList<>();
  private final Map<Integer, Integer> intakeCounts = new HashMap<>();
  private final Map<Integer, Double> speeds = new HashMap<>();
  private final Set<Integer> destinations = new HashSet<>();
  private final LeaderCapacity capacity;
  private final ShardLeaderCounts shardCounts;
  private final double followerWork;
  private final double minGain;

  private LeaderPlanner(
      ClusterState state, Observation observation, LeaderCapacity capacity, boolean hasBulkLoad) {
    this.capacity = capacity;
    shardCounts = new ShardLeaderCounts(state, observation);
    List<Integer> activeNodes =
        state.getNodes().stream().filter(NodeRecord::isActive).map(NodeRecord::getId).toList();
    for (int node : activeNodes) {
      if (observation.isUp(node)) {
        leaderCounts.put(node, 0);
        speeds.put(node, capacity.getSpeed(node));
      }
    }
    for (Placement placement : state.getPartitionPlacements()) {
      int group = placement.group();
      int leader = observation.getLeaderNode(group);
      if (leaderCounts.computeIfPresent(leader, (_, count) -> count + 1) != null
          && (!placement.isMoving() || isSlow(leader))) {
        observation.getSuccessorNodes(group).stream()
            .filter(node -> !isSlow(node) && (isSlow(leader) || !capacity.isBehind(node)))
            .forEach(
                node ->
                    optionsBySource
                        .computeIfAbsent(leader, _ -> new ArrayList<>())
                        .add(new LeaderTransfer(group, leader, node)));
      }
    }
    optionsBySource
        .values()
        .forEach(options -> options.forEach(option -> destinations.add(option.destinationNode())));
    // Idle partitions move first: their pause costs least, and load balancing is not undone.
    optionsBySource
        .values()
        .forEach(
            options ->
                options.sort(
                    Comparator.comparingLong(
                        option ->
                            observation.getLoad(option.group(), option.sourceNode()).recent())));
    followerWork =
        FOLLOWER_WORK_RATIO * state.getSettings().partitionCount() / Math.max(1, speeds.size());
    // While a node is missing or has a reduced speed, exact counts would not last.
    boolean hasImpairedNode =
        activeNodes.stream().anyMatch(node -> speeds.getOrDefault(node, 0.0) < 1);
    minGain = hasBulkLoad || hasImpairedNode ? MIN_COSTLY_GAIN : MIN_GAIN;
  }

  /** With {@code hasBulkLoad}, a new leader must build its blocks again when that costs most. */
  public static List<LeaderTransfer> planTransfers(
      ClusterState state, Observation observation, LeaderCapacity capacity, boolean hasBulkLoad) {
    LeaderPlanner planner = new LeaderPlanner(state, observation, capacity, hasBulkLoad);
    planner.planRound();
    return planner.transfers;
  }

  private void planRound() {
    Queue<Integer> origins =
        new PriorityQueue<>(
            Comparator.comparingDouble((Integer node) -> -computeCost(node, 0))
                .thenComparing(Comparator.naturalOrder()));
    origins.addAll(leaderCounts.keySet());
    double lowestCost = computeLowestIntakeCost();
    while (!origins.isEmpty()) {
      int origin = origins.remove();
      List<LeaderTransfer> chain = findChain(origin, lowestCost);
      if (!chain.isEmpty()) {
        int destination = chain.getFirst().destinationNode();
        origins.remove(destination);
        chain.forEach(this::addTransfer);
        origins.addAll(List.of(origin, destination));
        lowestCost = computeLowestIntakeCost();
      }
    }
  }

  private double computeLowestIntakeCost() {
    return destinations.stream()
        .filter(node -> intakeCounts.getOrDefault(node, 0) < capacity.getIntakeLimit(node))
        .mapToDouble(node -> computeCost(node, 1))
        .min()
        .orElse(0);
  }

  /**
   * Returns the chain from {@code origin} with the highest gain, from its last transfer to its
   * first, or an empty list. No node can take a leader for less than {@code lowestCost}.
   */
  private List<LeaderTransfer> findChain(int origin, double lowestCost) {
    Map<Integer, LeaderTransfer> arrivals = new HashMap<>();
    LeaderTransfer bestArrival = null;
    double bestCost = computeCost(origin, 0);
    List<Integer> frontier = List.of(origin);
    for (double factor = minGain;
        !frontier.isEmpty() && factor * lowestCost < bestCost;
        factor *= minGain) {
      List<Integer> reachedNodes = new ArrayList<>();
      for (int source : frontier) {
        for (LeaderTransfer option : listOptions(source)) {
          int destination = option.destinationNode();
          if (destination == origin
              || !isPermitted(option)
              || arrivals.putIfAbsent(destination, option) != null) {
            continue;
          }
          reachedNodes.add(destination);
          if (factor * computeCost(destination, 1) < bestCost) {
            bestCost = factor * computeCost(destination, 1);
            bestArrival = option;
          }
        }
      }
      frontier = reachedNodes;
    }
    return Stream.iterate(bestArrival, Objects::nonNull, step -> arrivals.get(step.sourceNode()))
        .toList();
  }

  /** The busiest shard ends a node's pushes, and no other planner evens the shards in a storm. */
  private List<LeaderTransfer> listOptions(int source) {
    return optionsBySource.getOrDefault(source, List.of()).stream()
        .sorted(Comparator.comparingInt(option -> -shardCounts.computeSurplus(option)))
        .toList();
  }

  /** A node with a reduced speed gives up its surplus at once. */
  private boolean isPermitted(LeaderTransfer option) {
    int destination = option.destinationNode();
    return !transferredGroups.contains(option.group())
        && (capacity.getSpeed(option.sourceNode()) < 1
            || (transferCounts.getOrDefault(option.sourceNode(), 0) < MAX_TRANSFERS_PER_NODE
                && intakeCounts.getOrDefault(destination, 0)
                    < capacity.getIntakeLimit(destination)));
  }

  private void addTransfer(LeaderTransfer transfer) {
    transfers.add(transfer);
    shardCounts.recordTransfer(transfer);
    transferredGroups.add(transfer.group());
    transferCounts.merge(transfer.sourceNode(), 1, Integer::sum);
    intakeCounts.merge(transfer.destinationNode(), 1, Integer::sum);
    leaderCounts.merge(transfer.sourceNode(), -1, Integer::sum);
    leaderCounts.merge(transfer.destinationNode(), 1, Integer::sum);
  }

  /** Returns the cost of {@code node} with {@code extraCount} more leaders; infinite if slow. */
  private double computeCost(int node, int extraCount) {
    return (leaderCounts.getOrDefault(node, 0) + extraCount + followerWork)
        / speeds.getOrDefault(node, 0.0);
  }

  /** A node that is not active and up counts as slow. */
  private boolean isSlow(int node) {
    return speeds.getOrDefault(node, 0.0) == 0;
  }
}

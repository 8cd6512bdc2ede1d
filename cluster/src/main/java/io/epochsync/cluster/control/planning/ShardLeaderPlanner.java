package io.epochsync.cluster.control.planning;

import static java.util.Objects.requireNonNull;

import io.epochsync.cluster.control.planning.ShardLeaderCounts.ShardId;
import io.epochsync.cluster.control.state.ClusterState;
import io.epochsync.cluster.control.state.Observation;
import io.epochsync.cluster.control.state.Placement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * Plans one round of transfers that even out the number of partitions that each shard leads.
 *
 * <p>A replica stays on its shard, so a leader reaches another shard of its node only through other
 * nodes. A breadth-first search finds a chain of transfers in which each shard on the way gains one
 * leader and loses one. The chain ends on its first node, or on one that leads fewer partitions, so
 * {@link LeaderPlanner} never undoes it.
 */
public final class ShardLeaderPlanner {
  /** A transfer pauses the writes of its partition. */
  private static final int MAX_TRANSFERS_PER_ROUND = 16;

  private final ShardLeaderCounts counts;
  private final LeaderCapacity capacity;
  private final Map<ShardId, List<LeaderTransfer>> optionsBySource = new HashMap<>();
  private final List<LeaderTransfer> transfers = new ArrayList<>();

  private ShardLeaderPlanner(ClusterState state, Observation observation, LeaderCapacity capacity) {
    this.capacity = capacity;
    counts = new ShardLeaderCounts(state, observation);
    for (Placement placement : state.getPartitionPlacements()) {
      int group = placement.group();
      int leader = observation.getLeaderNode(group);
      List<LeaderTransfer> options =
          optionsBySource.computeIfAbsent(counts.getShard(group, leader), _ -> new ArrayList<>());
      observation.getSuccessorNodes(group).stream()
          .filter(node -> capacity.getIntakeLimit(node) > 0)
          .forEach(node -> options.add(new LeaderTransfer(group, leader, node)));
    }
  }

  /** Call it only while every group is healthy and {@link LeaderPlanner} has nothing to do. */
  public static List<LeaderTransfer> planTransfers(
      ClusterState state, Observation observation, LeaderCapacity capacity) {
    ShardLeaderPlanner planner = new ShardLeaderPlanner(state, observation, capacity);
    planner.planRound();
    return planner.transfers;
  }

  /** A search that finds no chain visits all shards, so it starts only if a destination exists. */
  private void planRound() {
    Map<Integer, Integer> lowestCountsByNode = new HashMap<>();
    optionsBySource.values().stream()
        .flatMap(List::stream)
        .forEach(
            option ->
                lowestCountsByNode.merge(
                    option.destinationNode(),
                    counts.getCount(counts.getShard(option.group(), option.destinationNode())),
                    Math::min));
    int lowestCount =
        lowestCountsByNode.entrySet().stream()
            .filter(entry -> capacity.hasSpareCapacity(entry.getKey()))
            .mapToInt(Map.Entry::getValue)
            .min()
            .orElse(Integer.MAX_VALUE);
    for (ShardId shard : counts.listShards()) {
      if (transfers.size() < MAX_TRANSFERS_PER_ROUND
          && counts.getCount(shard) - 1
              > Math.min(
                  lowestCount, lowestCountsByNode.getOrDefault(shard.node(), Integer.MAX_VALUE))) {
        addChain(shard);
      }
    }
  }

  /** Adds a chain that takes a leader from {@code origin}, if there is one. */
  private void addChain(ShardId origin) {
    Queue<ShardId> frontier = new ArrayDeque<>(List.of(origin));
    Map<ShardId, LeaderTransfer> arrivals = new HashMap<>();
    while (!frontier.isEmpty()) {
      for (LeaderTransfer option : optionsBySource.getOrDefault(frontier.remove(), List.of())) {
        ShardId destination = counts.getShard(option.group(), option.destinationNode());
        if (destination.equals(origin) || arrivals.putIfAbsent(destination, option) != null) {
          continue;
        }
        if (isImprovement(origin, destination)) {
          for (LeaderTransfer step = option; step != null; step = arrivals.get(getSource(step))) {
            addTransfer(step);
          }
          return;
        }
        frontier.add(destination);
      }
    }
  }

  private boolean isImprovement(ShardId origin, ShardId destination) {
    return counts.getCount(destination) < counts.getCount(origin) - 1
        && (destination.node() == origin.node()
            || (capacity.hasSpareCapacity(destination.node())
                && counts.getNodeCount(destination.node()) < counts.getNodeCount(origin.node())));
  }

  private void addTransfer(LeaderTransfer transfer) {
    transfers.add(transfer);
    counts.recordTransfer(transfer);
    requireNonNull(optionsBySource.get(getSource(transfer)))
        .removeIf(option -> option.group() == transfer.group());
  }

  private ShardId getSource(LeaderTransfer transfer) {
    return counts.getShard(transfer.group(), transfer.sourceNode());
  }
}

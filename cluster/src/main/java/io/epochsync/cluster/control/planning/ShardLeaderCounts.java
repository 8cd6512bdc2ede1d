package io.epochsync.cluster.control.planning;

import static java.util.Objects.requireNonNull;

import io.epochsync.cluster.control.state.ClusterState;
import io.epochsync.cluster.control.state.Observation;
import io.epochsync.cluster.control.state.Placement;
import io.epochsync.consensus.RaftGroup;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The number of partitions that each shard leads. */
final class ShardLeaderCounts {
  private final Observation observation;
  private final Map<ShardId, Integer> counts = new LinkedHashMap<>();

  record ShardId(int node, int index) {}

  ShardLeaderCounts(ClusterState state, Observation observation) {
    this.observation = observation;
    for (Placement placement : state.getPartitionPlacements()) {
      int leader = observation.getLeaderNode(placement.group());
      if (leader != RaftGroup.NO_LEADER) {
        counts.merge(getShard(placement.group(), leader), 1, Integer::sum);
      }
    }
  }

  /** Returns the shard of {@code node} that has the replica of {@code group}. */
  ShardId getShard(int group, int node) {
    return new ShardId(node, requireNonNull(observation.findReplica(group, node)).shard());
  }

  /** Returns the shards that lead a partition, the one with most first. */
  List<ShardId> listShards() {
    return counts.keySet().stream()
        .sorted(Comparator.comparingInt(this::getCount).reversed())
        .toList();
  }

  int getCount(ShardId shard) {
    return counts.getOrDefault(shard, 0);
  }

  int getNodeCount(int node) {
    return counts.keySet().stream()
        .filter(shard -> shard.node == node)
        .mapToInt(this::getCount)
        .sum();
  }

  /**
   * Returns whether the shards of {@code node} stay as even if it leads the second group instead of
   * the first.
   */
  boolean permitsSwap(int node, int leavingGroup, int arrivingGroup) {
    ShardId leaving = getShard(leavingGroup, node);
    ShardId arriving = getShard(arrivingGroup, node);
    return leaving.equals(arriving) || getCount(arriving) < getCount(leaving);
  }

  /** Returns how many more partitions the source's shard leads than the destination's. */
  int computeSurplus(LeaderTransfer transfer) {
    return getCount(getShard(transfer.group(), transfer.sourceNode()))
        - getCount(getShard(transfer.group(), transfer.destinationNode()));
  }

  void recordTransfer(LeaderTransfer transfer) {
    counts.merge(getShard(transfer.group(), transfer.sourceNode()), -1, Integer::sum);
    counts.merge(getShard(transfer.group(), transfer.destinationNode()), 1, Integer::sum);
  }
}

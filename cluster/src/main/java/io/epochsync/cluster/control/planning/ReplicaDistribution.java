package io.epochsync.cluster.control.planning;

import io.epochsync.cluster.control.state.NodeDescriptor;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The zone and replica count of each node while a plan is made, and the rule that chooses a node
 * for a replica: first the fewest replicas of the group in the node's zone, then the fewest
 * replicas on the node. Not thread-safe.
 */
final class ReplicaDistribution {
  /** The cost of sharing a zone, which exceeds any replica count by far. */
  static final long ZONE_COST = 1L << 32;

  private final Map<Integer, String> zones = new HashMap<>();
  private final Map<Integer, Integer> replicaCounts = new HashMap<>();

  ReplicaDistribution(Collection<NodeDescriptor> nodes) {
    nodes.forEach(node -> zones.put(node.id(), node.zone()));
  }

  String getZone(int node) {
    return Objects.requireNonNull(zones.get(node));
  }

  int getReplicaCount(int node) {
    return replicaCounts.getOrDefault(node, 0);
  }

  void addReplicas(int node, int count) {
    replicaCounts.merge(node, count, Integer::sum);
  }

  /** Returns how many of {@code otherNodes} are in the zone of {@code node}. */
  int countInSameZone(int node, List<Integer> otherNodes) {
    String zone = getZone(node);
    int count = 0;
    for (int other : otherNodes) {
      count += zone.equals(getZone(other)) ? 1 : 0;
    }
    return count;
  }

  /** Returns whether {@link #computeCost} equals {@code cost}, comparing the cheaper part first. */
  boolean hasCost(int node, List<Integer> otherNodes, long cost) {
    return getReplicaCount(node) == cost % ZONE_COST && computeCost(node, otherNodes) == cost;
  }

  /** Returns the cost of a replica on {@code node} in a group that also has {@code otherNodes}. */
  long computeCost(int node, List<Integer> otherNodes) {
    return countInSameZone(node, otherNodes) * ZONE_COST + getReplicaCount(node);
  }
}

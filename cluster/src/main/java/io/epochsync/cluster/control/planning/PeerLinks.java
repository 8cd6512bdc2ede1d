package io.epochsync.cluster.control.planning;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The number of partitions that each pair of nodes shares while a plan is made. A pair that shares
 * any is a link, and each link costs frames. Not thread-safe.
 *
 * <p>A node's cost is the square of the sum of the square roots of those numbers. The roots reward
 * each step from a weak link to a strong one, and the square relieves the node with the most links.
 */
final class PeerLinks {
  private final Map<Integer, NodeLinks> linksByNode = new HashMap<>();

  private static final class NodeLinks {
    final Map<Integer, Integer> sharedCounts = new HashMap<>();
    double rootSum;

    /** Returns the decrease of the node's cost. */
    double addSharedCount(int peer, int delta) {
      int count = sharedCounts.merge(peer, delta, Integer::sum);
      sharedCounts.remove(peer, 0);
      double previousSum = rootSum;
      rootSum += Math.sqrt(count) - Math.sqrt(count - delta);
      return previousSum * previousSum - rootSum * rootSum;
    }
  }

  /** Adds one partition on {@code nodes}. */
  void addGroup(List<Integer> nodes) {
    for (int index = 1; index < nodes.size(); index++) {
      addReplica(nodes.get(index), nodes.subList(0, index), 1);
    }
  }

  /**
   * Moves a replica of a partition that is also on {@code otherNodes}, and returns the decrease of
   * the total cost.
   */
  double moveReplica(int source, int destination, List<Integer> otherNodes) {
    return addReplica(source, otherNodes, -1) + addReplica(destination, otherNodes, 1);
  }

  /** Returns the peers of {@code node}, those that share the fewest partitions with it first. */
  List<Integer> listPeers(int node) {
    return getLinks(node).sharedCounts.entrySet().stream()
        .sorted(
            Map.Entry.<Integer, Integer>comparingByValue()
                .thenComparing(Map.Entry.comparingByKey()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the partitions that each ordered pair of {@code nodes} shares, in total. */
  long sumSharedCounts(List<Integer> nodes) {
    long total = 0;
    for (int node : nodes) {
      for (int peer : nodes) {
        total += getLinks(node).sharedCounts.getOrDefault(peer, 0);
      }
    }
    return total;
  }

  private double addReplica(int node, List<Integer> otherNodes, int delta) {
    double gain = 0;
    for (int other : otherNodes) {
      gain += getLinks(node).addSharedCount(other, delta);
      gain += getLinks(other).addSharedCount(node, delta);
    }
    return gain;
  }

  private NodeLinks getLinks(int node) {
    return linksByNode.computeIfAbsent(node, _ -> new NodeLinks());
  }
}

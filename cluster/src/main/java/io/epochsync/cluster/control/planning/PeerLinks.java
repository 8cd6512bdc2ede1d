package io.epochsync.cluster.control.planning;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The number of partitions that each pair of nodes shares while a plan is made. A pair that shares
 * any is a link, and each link costs frames. Not thread-safe.
 */
final class PeerLinks {
  private final Map<Integer, Map<Integer, Integer>> sharedCountsByNode = new HashMap<>();

  /** Adds {@code count} partitions on {@code nodes}, or removes them if it is negative. */
  void addGroup(List<Integer> nodes, int count) {
    for (int node : nodes) {
      Map<Integer, Integer> sharedCounts =
          sharedCountsByNode.computeIfAbsent(node, _ -> new HashMap<>());
      for (int peer : nodes) {
        if (peer != node && sharedCounts.merge(peer, count, Integer::sum) == 0) {
          sharedCounts.remove(peer);
        }
      }
    }
  }

  /** Returns the number of partitions that {@code node} shares with each of its peers. */
  Map<Integer, Integer> getSharedCounts(int node) {
    return sharedCountsByNode.getOrDefault(node, Map.of());
  }

  /** Returns the partitions that each ordered pair of {@code nodes} shares, in total. */
  long sumSharedCounts(List<Integer> nodes) {
    long total = 0;
    for (int node : nodes) {
      for (int peer : nodes) {
        total += getSharedCounts(node).getOrDefault(peer, 0);
      }
    }
    return total;
  }
}

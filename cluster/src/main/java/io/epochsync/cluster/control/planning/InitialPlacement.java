package io.epochsync.cluster.control.planning;

import io.epochsync.cluster.control.state.NodeDescriptor;
import io.epochsync.cluster.control.state.Placement;
import io.epochsync.consensus.RaftHost;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Places the groups of a new cluster. Ties are broken at random, so that a node shares partitions
 * with many others and its failure spreads load and recovery over all of them.
 */
public final class InitialPlacement {
  private InitialPlacement() {}

  /**
   * Returns the placement of the controller and of each partition. A group's first voter is the one
   * that should lead it.
   */
  public static List<Placement> placeGroups(
      List<NodeDescriptor> nodes,
      int partitionCount,
      int replicationFactor,
      RandomGenerator random) {
    ReplicaDistribution distribution = new ReplicaDistribution(nodes);
    List<Integer> candidates =
        new ArrayList<>(nodes.stream().map(NodeDescriptor::id).sorted().toList());
    List<Placement> placements = new ArrayList<>();
    placements.add(
        Placement.createInitial(
            RaftHost.CONTROLLER_GROUP, chooseNodes(distribution, candidates, replicationFactor)));
    Map<Integer, Integer> leaderCounts = new HashMap<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      Collections.shuffle(candidates, random);
      List<Integer> chosen = chooseNodes(distribution, candidates, replicationFactor);
      chosen.forEach(node -> distribution.addReplicas(node, 1));
      chosen.sort(Comparator.comparingInt(node -> leaderCounts.getOrDefault(node, 0)));
      leaderCounts.merge(chosen.getFirst(), 1, Integer::sum);
      placements.add(Placement.createInitial(partition, chosen));
    }
    return placements;
  }

  private static List<Integer> chooseNodes(
      ReplicaDistribution distribution, List<Integer> candidates, int count) {
    List<Integer> chosen = new ArrayList<>();
    while (chosen.size() < count) {
      chosen.add(
          candidates.stream()
              .filter(node -> !chosen.contains(node))
              .min(Comparator.comparingLong(node -> distribution.computeCost(node, chosen)))
              .orElseThrow());
    }
    return chosen;
  }
}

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
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Places the groups of a new cluster in copysets: many partitions have the same nodes, so that
 * their entries share frames. The partitions are divided into two stripes, each with its own random
 * order of the nodes. With three replicas a node then has four peers, or up to about eight if the
 * counts do not divide evenly, in a cluster of any size. See journal/copysets.md.
 */
public final class InitialPlacement {
  /** With one stripe, two peers would take all leaders of a failed node, and pass none on. */
  private static final int STRIPE_COUNT = 2;

  /** For a cluster so small that two stripes must repeat a pair, which would take more leaders. */
  private static final int SMALL_CLUSTER_STRIPE_COUNT = 8;

  /** In a small cluster, most random orders repeat a pair of the earlier stripe. */
  private static final int ORDER_ATTEMPT_COUNT = 100;

  private final ReplicaDistribution distribution;
  private final List<Integer> nodes;
  private final int replicationFactor;
  private final RandomGenerator random;
  private final PeerLinks links = new PeerLinks();

  private InitialPlacement(
      List<NodeDescriptor> descriptors, int replicationFactor, RandomGenerator random) {
    distribution = new ReplicaDistribution(descriptors);
    nodes = new ArrayList<>(descriptors.stream().map(NodeDescriptor::id).sorted().toList());
    this.replicationFactor = replicationFactor;
    this.random = random;
  }

  /**
   * Returns the placement of the controller and of each partition. A group's first voter is the one
   * that should lead it.
   */
  public static List<Placement> placeGroups(
      List<NodeDescriptor> nodes,
      int partitionCount,
      int replicationFactor,
      RandomGenerator random) {
    InitialPlacement planner = new InitialPlacement(nodes, replicationFactor, random);
    List<Placement> placements = new ArrayList<>();
    placements.add(Placement.createInitial(RaftHost.CONTROLLER_GROUP, planner.chooseNodes()));
    Map<Integer, Integer> leaderCounts = new HashMap<>();
    int stripeCount =
        nodes.size() <= CopysetPlanner.getMaxPeerCount(replicationFactor)
            ? SMALL_CLUSTER_STRIPE_COUNT
            : STRIPE_COUNT;
    int partition = 0;
    for (int stripe = 1; stripe <= stripeCount; stripe++) {
      for (List<Integer> copyset :
          planner.placeStripe(partitionCount * stripe / stripeCount - partition)) {
        List<Integer> voters = new ArrayList<>(copyset);
        voters.sort(Comparator.comparingInt(node -> leaderCounts.getOrDefault(node, 0)));
        leaderCounts.merge(voters.getFirst(), 1, Integer::sum);
        placements.add(Placement.createInitial(partition++, voters));
      }
    }
    return placements;
  }

  /** Returns the nodes of each of the next {@code partitionCount} partitions. */
  private List<List<Integer>> placeStripe(int partitionCount) {
    Collections.shuffle(nodes, random);
    Map<Integer, Integer> replicaCounts = new TreeMap<>();
    for (int index = 0; index < partitionCount; index++) {
      for (int node : chooseNodes()) {
        distribution.addReplicas(node, 1);
        replicaCounts.merge(node, 1, Integer::sum);
      }
    }
    List<List<Integer>> bestStripe = List.of();
    long fewestRepeats = Long.MAX_VALUE;
    for (int attempt = 0; attempt < ORDER_ATTEMPT_COUNT && fewestRepeats > 0; attempt++) {
      List<List<Integer>> stripe = assignRanges(replicaCounts, partitionCount);
      long repeatCount = stripe.stream().mapToLong(links::sumSharedCounts).sum();
      if (repeatCount < fewestRepeats) {
        fewestRepeats = repeatCount;
        bestStripe = stripe;
      }
    }
    bestStripe.forEach(links::addGroup);
    return bestStripe;
  }

  /**
   * Gives each node, zone after zone, the next range of partitions, and starts again at the first
   * partition after the last. The ranges of a zone therefore overlap as little as they can. Nodes
   * with equal counts are adjacent, so that the ranges of different zones have the same ends.
   */
  private List<List<Integer>> assignRanges(
      Map<Integer, Integer> replicaCounts, int partitionCount) {
    List<Integer> order = new ArrayList<>(replicaCounts.keySet());
    Collections.shuffle(order, random);
    order.sort(
        Comparator.comparing(distribution::getZone)
            .thenComparing(node -> replicaCounts.getOrDefault(node, 0)));
    List<Integer> slots =
        order.stream()
            .flatMap(
                node -> Collections.nCopies(replicaCounts.getOrDefault(node, 0), node).stream())
            .toList();
    return IntStream.range(0, partitionCount)
        .mapToObj(
            index ->
                IntStream.range(0, replicationFactor)
                    .mapToObj(replica -> slots.get(replica * partitionCount + index))
                    .toList())
        .toList();
  }

  /** Returns the cheapest nodes for one group. */
  private List<Integer> chooseNodes() {
    List<Integer> chosen = new ArrayList<>();
    while (chosen.size() < replicationFactor) {
      chosen.add(
          nodes.stream()
              .filter(node -> !chosen.contains(node))
              .min(Comparator.comparingLong(node -> distribution.computeCost(node, chosen)))
              .orElseThrow());
    }
    return chosen;
  }
}

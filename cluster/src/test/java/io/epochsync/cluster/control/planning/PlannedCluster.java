package io.epochsync.cluster.control.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.ClusterStatus.NodeHealth;
import io.epochsync.cluster.api.ClusterStatus.NodeMode;
import io.epochsync.cluster.control.state.ClusterSettings;
import io.epochsync.cluster.control.state.ClusterState;
import io.epochsync.cluster.control.state.NodeDescriptor;
import io.epochsync.cluster.control.state.NodeFaults;
import io.epochsync.cluster.control.state.NodeRecord;
import io.epochsync.cluster.control.state.Observation;
import io.epochsync.cluster.control.state.Placement;
import io.epochsync.cluster.control.state.ReplicaReport;
import io.epochsync.cluster.control.state.StateRecord;
import io.epochsync.cluster.runtime.ControlConfig;
import io.epochsync.consensus.LevelRange;
import io.epochsync.consensus.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A controller's state whose groups reach each placement within one round. */
final class PlannedCluster {
  private static final int MAX_ROUND_COUNT = 5_000;

  final ClusterState state = new ClusterState();
  private final int zoneCount;

  /** Node N is in zone N modulo {@code zoneCount}. */
  PlannedCluster(int nodeCount, int zoneCount, int partitionCount, int replicationFactor) {
    this.zoneCount = zoneCount;
    state.appendRecords(
        List.of(new ClusterSettings(1, partitionCount, replicationFactor, List.of())));
    IntStream.range(0, nodeCount).forEach(_ -> addNode());
    state.appendRecords(
        List.copyOf(
            InitialPlacement.placeGroups(
                state.getNodes().stream().map(NodeRecord::descriptor).toList(),
                partitionCount,
                replicationFactor,
                new SplittableRandom(1))));
  }

  /**
   * Places each partition at random, as release 0.4.0 did. The nodes must be in three equal zones.
   */
  void scatterPartitions() {
    Random random = new Random(1);
    int nodesPerZone = state.getNodes().size() / 3;
    List<List<Integer>> zones = new ArrayList<>();
    for (int zone = 0; zone < 3; zone++) {
      List<Integer> nodes = new ArrayList<>();
      for (int index = 0; index < state.getSettings().partitionCount(); index++) {
        nodes.add(index % nodesPerZone * 3 + zone);
      }
      Collections.shuffle(nodes, random);
      zones.add(nodes);
    }
    for (Placement placement : List.copyOf(state.getPartitionPlacements())) {
      int group = placement.group();
      state.appendRecords(
          List.of(
              Placement.createInitial(
                  group, zones.stream().map(nodes -> nodes.get(group)).toList())));
    }
  }

  void addNode() {
    addNode(state.getNodes().size() % zoneCount);
  }

  void addNode(int zone) {
    int node = state.getNodes().size();
    state.appendRecords(
        List.of(NodeRecord.createJoined(new NodeDescriptor(node, "", "", "zone-" + zone, false))));
  }

  void removeNode(int node) {
    state.appendRecords(List.of(state.getNode(node).withMode(NodeMode.REMOVING)));
  }

  /** Plans until no move is due, and returns the number of moved replicas of partitions. */
  int finishMoves() {
    int moveCount = 0;
    for (int round = 0; ; round++) {
      assertThat(round).isLessThan(MAX_ROUND_COUNT);
      Observation observation = observe();
      ReplicaPlanner.Plan plan =
          ReplicaPlanner.planMoves(state, observation, ControlConfig.DEFAULT);
      List<StateRecord> records =
          plan.hasConverged() ? CopysetPlanner.planSwaps(state, observation) : plan.placements();
      if (plan.hasConverged() && records.isEmpty()) {
        return moveCount;
      }
      for (StateRecord record : records) {
        Placement placement = (Placement) record;
        moveCount += placement.joining() != null && !placement.isController() ? 1 : 0;
      }
      state.appendRecords(records);
    }
  }

  /** Returns the numbers of other nodes with which each node shares a partition. */
  IntSummaryStatistics countPeers() {
    Map<Integer, Set<Integer>> peersByNode = new HashMap<>();
    for (Placement placement : state.getPartitionPlacements()) {
      List<Integer> nodes = placement.getHostedNodes();
      nodes.forEach(node -> peersByNode.computeIfAbsent(node, _ -> new HashSet<>()).addAll(nodes));
    }
    return peersByNode.values().stream().mapToInt(peers -> peers.size() - 1).summaryStatistics();
  }

  /** Returns the largest difference between the replica counts of two active nodes of a zone. */
  int getReplicaImbalance() {
    Map<Integer, Integer> counts = new HashMap<>();
    state.getPartitionPlacements().stream()
        .flatMap(placement -> placement.getHostedNodes().stream())
        .forEach(node -> counts.merge(node, 1, Integer::sum));
    return state.getNodes().stream()
        .filter(NodeRecord::isActive)
        .collect(
            Collectors.groupingBy(
                node -> node.descriptor().zone(),
                Collectors.summarizingInt(node -> counts.getOrDefault(node.getId(), 0))))
        .values()
        .stream()
        .mapToInt(zone -> zone.getMax() - zone.getMin())
        .max()
        .orElseThrow();
  }

  private Observation observe() {
    Map<Integer, List<ReplicaReport>> reportsByNode = new HashMap<>();
    for (Placement placement : state.getPlacements()) {
      for (Member member : placement.getHostedMembers()) {
        reportsByNode
            .computeIfAbsent(member.node(), _ -> new ArrayList<>())
            .add(
                new ReplicaReport(
                    placement.group(),
                    0,
                    0,
                    null,
                    ReplicaReport.Load.NONE,
                    member.equals(placement.voters().getFirst())
                        ? new ReplicaReport.Leadership(1, placement.revision(), List.of())
                        : null,
                    false));
      }
    }
    return new Observation(
        state.getNodes().stream()
            .map(
                node ->
                    new Observation.Node(
                        node.getId(),
                        NodeHealth.UP,
                        0,
                        LevelRange.UNKNOWN,
                        "",
                        NodeFaults.NONE,
                        reportsByNode.getOrDefault(node.getId(), List.of())))
            .toList());
  }
}

package io.epochsync.cluster.control.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.ClusterStatus.NodeHealth;
import io.epochsync.cluster.api.ClusterStatus.NodeMode;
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
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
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
    IntStream.range(0, nodeCount).forEach(_ -> addNode());
    state.appendRecords(
        List.copyOf(
            InitialPlacement.placeGroups(
                state.getNodes().stream().map(NodeRecord::descriptor).toList(),
                partitionCount,
                replicationFactor,
                new SplittableRandom(1))));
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
      ReplicaPlanner.Plan plan = ReplicaPlanner.planMoves(state, observe(), ControlConfig.DEFAULT);
      if (plan.hasConverged()) {
        return moveCount;
      }
      for (StateRecord record : plan.placements()) {
        Placement placement = (Placement) record;
        moveCount += placement.joining() != null && !placement.isController() ? 1 : 0;
      }
      state.appendRecords(plan.placements());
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

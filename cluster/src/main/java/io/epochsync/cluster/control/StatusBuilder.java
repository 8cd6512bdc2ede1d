package io.epochsync.cluster.control;

import io.epochsync.cluster.api.ClusterStatus;
import io.epochsync.cluster.api.ClusterStatus.ReplicaRole;
import io.epochsync.cluster.control.state.ClusterSettings;
import io.epochsync.cluster.control.state.ClusterState;
import io.epochsync.cluster.control.state.NodeDescriptor;
import io.epochsync.cluster.control.state.NodeRecord;
import io.epochsync.cluster.control.state.Observation;
import io.epochsync.cluster.control.state.Placement;
import io.epochsync.cluster.control.state.ReplicaReport;
import io.epochsync.consensus.LevelRange;
import io.epochsync.consensus.Member;
import io.epochsync.consensus.RaftHost;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/** Combines the cluster state and an {@link Observation} into a {@link ClusterStatus}. */
record StatusBuilder(ClusterState state, Observation observation, List<Integer> lostNodes) {
  private static final int CONTROLLER_ID = -1;

  static int getPublicId(Placement placement) {
    return placement.isController() ? CONTROLLER_ID : placement.group();
  }

  ClusterStatus buildStatus(int reportingNode, boolean isCurrent, boolean isSettled) {
    List<ClusterStatus.Group> partitions =
        state.getPartitionPlacements().stream().map(this::buildGroup).toList();
    ClusterSettings settings = state.getSettings();
    return new ClusterStatus(
        HexFormat.of().toHexDigits(settings.clusterId()),
        isCurrent,
        reportingNode,
        isSettled,
        settings.replicationFactor(),
        state.getTeamCount(),
        state.getCursorKeys().getSigningKeyId(),
        state.getFeatureLevel(),
        state.getHistory().formatId(),
        state.getHistory().isClosed(),
        buildNodes(partitions),
        buildGroup(state.getPlacement(RaftHost.CONTROLLER_GROUP)),
        partitions);
  }

  private List<ClusterStatus.Node> buildNodes(List<ClusterStatus.Group> partitions) {
    Map<Integer, Integer> replicaCounts = new HashMap<>();
    Map<Integer, Integer> leaderCounts = new HashMap<>();
    for (ClusterStatus.Group partition : partitions) {
      leaderCounts.merge(partition.leader(), 1, Integer::sum);
      partition.replicas().forEach(replica -> replicaCounts.merge(replica.node(), 1, Integer::sum));
    }
    List<ClusterStatus.Node> nodes = new ArrayList<>();
    for (NodeRecord record : state.getNodes()) {
      NodeDescriptor node = record.descriptor();
      LevelRange levels = observation.getNode(node.id()).supportedLevels();
      long load =
          observation.getNode(node.id()).replicas().stream()
              .mapToLong(replica -> replica.load().recent())
              .sum();
      nodes.add(
          new ClusterStatus.Node(
              node.id(),
              node.peerAddress(),
              node.clientUrl(),
              node.zone(),
              record.mode(),
              lostNodes.contains(node.id())
                  ? ClusterStatus.NodeHealth.LOST
                  : observation.getHealth(node.id()),
              replicaCounts.getOrDefault(node.id(), 0),
              leaderCounts.getOrDefault(node.id(), 0),
              load,
              levels.minimum(),
              levels.maximum()));
    }
    return nodes;
  }

  private ClusterStatus.Group buildGroup(Placement placement) {
    int group = placement.group();
    int leader = observation.getLeaderNode(group);
    long highestIndex =
        placement.getHostedNodes().stream()
            .mapToLong(node -> getReport(group, node).appliedIndex())
            .max()
            .orElse(0);
    List<ClusterStatus.Replica> replicas = new ArrayList<>();
    for (Member member : placement.getHostedMembers()) {
      ReplicaReport report = getReport(group, member.node());
      ReplicaRole role =
          member.equals(placement.joining()) ? ReplicaRole.LEARNER : ReplicaRole.FOLLOWER;
      replicas.add(
          new ClusterStatus.Replica(
              member.node(),
              member.node() == leader ? ReplicaRole.LEADER : role,
              report.appliedIndex(),
              highestIndex - report.appliedIndex(),
              report.waitingFor()));
    }
    return new ClusterStatus.Group(
        getPublicId(placement), leader, state.getTeamCount(group), replicas);
  }

  private ReplicaReport getReport(int group, int node) {
    ReplicaReport report = observation.findReplica(group, node);
    return report != null
        ? report
        : ReplicaReport.createWaiting(group, "node " + node + " has not reported this replica");
  }
}

package io.epochsync.cluster.control;

import io.epochsync.cluster.api.ClusterStatus;
import io.epochsync.cluster.api.ClusterStatus.ReplicaRole;
import io.epochsync.cluster.control.rpc.NodePerformance;
import io.epochsync.cluster.control.state.ClusterSettings;
import io.epochsync.cluster.control.state.ClusterState;
import io.epochsync.cluster.control.state.NodeDescriptor;
import io.epochsync.cluster.control.state.NodeRecord;
import io.epochsync.cluster.control.state.Observation;
import io.epochsync.cluster.control.state.Placement;
import io.epochsync.cluster.control.state.ReplicaReport;
import io.epochsync.cluster.control.state.StateCache;
import io.epochsync.consensus.LevelRange;
import io.epochsync.consensus.Member;
import io.epochsync.consensus.RaftHost;
import io.epochsync.core.model.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Combines the cluster state and an {@link Observation} into a {@link ClusterStatus}. */
record StatusBuilder(
    ClusterState state,
    Observation observation,
    List<NodePerformance> performances,
    List<Integer> lostNodes) {
  private static final int CONTROLLER_ID = -1;

  static int getPublicId(Placement placement) {
    return placement.isController() ? CONTROLLER_ID : placement.group();
  }

  ClusterStatus buildStatus(StateCache reporter, boolean isCurrent, boolean hasConverged) {
    List<ClusterStatus.Group> partitions =
        state.getPartitionPlacements().stream().map(this::buildGroup).toList();
    ClusterSettings settings = state.getSettings();
    return new ClusterStatus(
        HexFormat.of().toHexDigits(settings.clusterId()),
        isCurrent,
        reporter.getLocalNode(),
        hasConverged,
        settings.replicationFactor(),
        state.getTeamCount(),
        state.getCursorKeys().getSigningKeyId(),
        state.getFeatureLevel(),
        state.getHistory().formatId(),
        reporter.getLosses().getHistory(state).isClosed(),
        Lists.union(listUrlWarnings(), listZoneWarnings()),
        buildNodes(partitions),
        buildGroup(state.getPlacement(RaftHost.CONTROLLER_GROUP)),
        partitions);
  }

  /** Reports the running nodes that share a URL. A node may take over that of a stopped one. */
  private List<String> listUrlWarnings() {
    Map<String, List<Integer>> nodesByUrl = new TreeMap<>();
    for (NodeRecord node : state.getNodes()) {
      if (observation.isUp(node.getId())) {
        nodesByUrl
            .computeIfAbsent(normalizeUrl(node.descriptor().clientUrl()), _ -> new ArrayList<>())
            .add(node.getId());
      }
    }
    return nodesByUrl.entrySet().stream()
        .filter(entry -> entry.getValue().size() > 1)
        .map(
            entry ->
                "nodes "
                    + entry.getValue()
                    + " have the same client.advertisedUrl "
                    + entry.getKey()
                    + ", so tablets cannot choose a replica; give each a URL that reaches only it")
        .toList();
  }

  private static String normalizeUrl(String url) {
    return url.toLowerCase(Locale.ROOT).replaceFirst("^(http://.*):80$|^(https://.*):443$", "$1$2");
  }

  /** Reports the partitions whose replicas are in fewer zones than the nodes permit. */
  private List<String> listZoneWarnings() {
    Map<Integer, String> zonesByNode = new HashMap<>();
    for (NodeRecord node : state.getNodes()) {
      if (node.mode() != ClusterStatus.NodeMode.REMOVED) {
        zonesByNode.put(node.getId(), node.descriptor().zone());
      }
    }
    int zoneCount =
        Math.min(Set.copyOf(zonesByNode.values()).size(), state.getSettings().replicationFactor());
    Map<String, Integer> partitionCounts = new TreeMap<>();
    for (Placement placement : state.getPartitionPlacements()) {
      List<String> zones =
          placement.voters().stream()
              .map(voter -> zonesByNode.getOrDefault(voter.node(), ""))
              .toList();
      Set<String> distinctZones = Set.copyOf(zones);
      if (distinctZones.size() < zoneCount) {
        distinctZones.stream()
            .filter(zone -> Collections.frequency(zones, zone) > 1)
            .forEach(zone -> partitionCounts.merge(zone, 1, Integer::sum));
      }
    }
    return partitionCounts.entrySet().stream()
        .map(
            entry ->
                entry.getValue()
                    + " partitions have more than one replica in zone "
                    + entry.getKey())
        .toList();
  }

  private List<ClusterStatus.Node> buildNodes(List<ClusterStatus.Group> partitions) {
    Map<Integer, Integer> replicaCounts = new HashMap<>();
    Map<Integer, Integer> leaderCounts = new HashMap<>();
    for (ClusterStatus.Group partition : partitions) {
      leaderCounts.merge(partition.leader(), 1, Integer::sum);
      partition.replicas().forEach(replica -> replicaCounts.merge(replica.node(), 1, Integer::sum));
    }
    Map<Integer, NodePerformance> performancesByNode = new HashMap<>();
    performances.forEach(performance -> performancesByNode.put(performance.node(), performance));
    List<ClusterStatus.Node> nodes = new ArrayList<>();
    for (NodeRecord record : state.getNodes()) {
      NodeDescriptor node = record.descriptor();
      LevelRange levels = observation.getNode(node.id()).supportedLevels();
      long load =
          observation.getNode(node.id()).replicas().stream()
              .mapToLong(replica -> replica.load().recent())
              .sum();
      NodePerformance performance =
          performancesByNode.getOrDefault(node.id(), NodePerformance.createUnknown(node.id()));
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
              observation.getNode(node.id()).release(),
              levels.minimum(),
              levels.maximum(),
              performance.latest().requestMillis(),
              performance.latest().cpuPressurePercent(),
              performance.slowReason(),
              performance.history()));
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
    ReplicaReport.Leadership leadership = getReport(group, leader).leadership();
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
              report.waitingFor(),
              leadership != null
                  && !report.hasDiskShortage()
                  && !observation.hasCutLink(placement, member.node())
                  && (member.node() == leader
                      || leadership.successorNodes().contains(member.node()))));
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

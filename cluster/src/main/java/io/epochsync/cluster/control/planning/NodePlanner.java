package io.epochsync.cluster.control.planning;

import io.epochsync.cluster.api.ClusterStatus.NodeHealth;
import io.epochsync.cluster.api.ClusterStatus.NodeMode;
import io.epochsync.cluster.control.state.ClusterState;
import io.epochsync.cluster.control.state.NodeDescriptor;
import io.epochsync.cluster.control.state.NodeRecord;
import io.epochsync.cluster.control.state.Observation;
import io.epochsync.cluster.control.state.Placement;
import io.epochsync.cluster.control.state.StateRecord;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Decides the changes to node records. Its methods do not modify the state. */
public final class NodePlanner {
  private NodePlanner() {}

  /** Returns the record of a node that an operator has named, or throws {@link ApiException}. */
  public static NodeRecord getKnownNode(ClusterState state, int node) {
    NodeRecord known = state.findNode(node);
    if (known == null) {
      throw new ApiException(
          ErrorCode.NOT_FOUND,
          "node "
              + node
              + " has never joined the cluster; start it with this cluster's seeds first");
    }
    return known;
  }

  /** Returns the records that add the unknown ones of {@code descriptors} and update the others. */
  public static List<StateRecord> registerNodes(
      ClusterState state, Collection<NodeDescriptor> descriptors) {
    List<StateRecord> records = new ArrayList<>();
    for (NodeDescriptor descriptor : descriptors) {
      NodeRecord known = state.findNode(descriptor.id());
      if (known == null) {
        records.add(NodeRecord.createJoined(descriptor));
      } else if (!known.descriptor().equals(descriptor)) {
        records.add(new NodeRecord(descriptor, known.mode()));
      }
    }
    return records;
  }

  /**
   * Returns the records that give nodes the modes that an operator asks for.
   *
   * @throws ApiException if a node is unknown, a removed one does not support the feature level, or
   *     too few active nodes would remain
   */
  public static List<StateRecord> changeModes(
      ClusterState state, Observation observation, Map<Integer, NodeMode> modes) {
    List<StateRecord> records = new ArrayList<>();
    modes.forEach(
        (node, mode) -> {
          NodeRecord known = getKnownNode(state, node);
          if (known.mode() == NodeMode.REMOVED && mode == NodeMode.ACTIVE) {
            FeatureLevelPlanner.requireCommittedLevel(state, observation, node);
          }
          boolean staysRemoved = known.mode() == NodeMode.REMOVED && mode != NodeMode.ACTIVE;
          if (known.mode() != mode && !staysRemoved) {
            records.add(known.withMode(mode));
          }
        });
    long activeCount =
        state.getNodes().stream()
            .filter(node -> modes.getOrDefault(node.getId(), node.mode()) == NodeMode.ACTIVE)
            .count();
    int replicationFactor = state.getSettings().replicationFactor();
    if (activeCount < replicationFactor) {
      throw new ApiException(
          ErrorCode.CONFLICT,
          activeCount
              + " active nodes would remain, but each partition needs "
              + replicationFactor
              + "; add or replace a node first");
    }
    return records;
  }

  /**
   * Returns the records that complete removals and activate spares. A dead node exchanges modes
   * with its spare, so it is the spare if it ever returns.
   */
  public static List<StateRecord> planModes(ClusterState state, Observation observation) {
    List<NodeRecord> spares =
        new ArrayList<>(
            state.getNodes().stream()
                .filter(node -> node.mode() == NodeMode.SPARE && observation.isUp(node.getId()))
                .toList());
    List<StateRecord> records = new ArrayList<>();
    for (NodeRecord node : state.getNodes()) {
      if (node.mode() == NodeMode.REMOVING
          && state.getPlacements().stream()
              .allMatch(placement -> placement.findMember(node.getId()) == null)) {
        records.add(node.withMode(NodeMode.REMOVED));
      } else if (node.isActive()
          && observation.getHealth(node.getId()) == NodeHealth.DEAD
          && !spares.isEmpty()) {
        records.addAll(exchangeWithSpare(node, spares, observation));
      }
    }
    return records.isEmpty() && !spares.isEmpty()
        ? replaceCutNode(state, observation, spares)
        : records;
  }

  /** Replaces one end of a link that stays cut, if no active node can take one of its replicas. */
  private static List<StateRecord> replaceCutNode(
      ClusterState state, Observation observation, List<NodeRecord> spares) {
    for (Placement placement : List.copyOf(state.getPlacements()).reversed()) {
      List<Integer> cutFollowers = observation.listPersistentlyCutFollowers(placement);
      if (cutFollowers.isEmpty()
          || placement.isMoving()
          || !placement.voters().stream()
              .allMatch(voter -> state.getNode(voter.node()).isActive())) {
        continue;
      }
      Predicate<NodeRecord> canJoin =
          node ->
              observation.isUp(node.getId())
                  && placement.findMember(node.getId()) == null
                  && !observation.isBlocked(placement, node.getId());
      List<NodeRecord> candidates = new ArrayList<>(spares.stream().filter(canJoin).toList());
      if (!candidates.isEmpty()
          && state.getNodes().stream().filter(NodeRecord::isActive).noneMatch(canJoin)) {
        return exchangeWithSpare(state.getNode(cutFollowers.getFirst()), candidates, observation);
      }
    }
    return List.of();
  }

  /** Removes the chosen spare from {@code spares}. */
  private static List<StateRecord> exchangeWithSpare(
      NodeRecord node, List<NodeRecord> spares, Observation observation) {
    String zone = node.descriptor().zone();
    spares.sort(
        Comparator.comparing(
                (NodeRecord spare) -> observation.getNode(spare.getId()).faults().hasDiskFault())
            .thenComparing(spare -> !spare.descriptor().zone().equals(zone)));
    return List.of(spares.removeFirst().withMode(NodeMode.ACTIVE), node.withMode(NodeMode.SPARE));
  }
}

package io.epochsync.cluster.control;

import io.epochsync.cluster.api.LossAssessment;
import io.epochsync.cluster.api.LossAssessment.Risk;
import io.epochsync.cluster.control.replica.ReplicaInventory;
import io.epochsync.cluster.control.replica.ReplicaInventory.Condition;
import io.epochsync.cluster.control.state.ClusterState;
import io.epochsync.cluster.control.state.Placement;
import io.epochsync.consensus.Member;
import io.epochsync.consensus.runtime.Checksums;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.ErrorCode;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Computes a {@link LossAssessment} from the inventories of the nodes that have answered. */
final class LossAssessor {
  private final ClusterState state;
  private final int assessedNode;

  /** Includes the nodes of earlier declarations. */
  private final Set<Integer> lostNodes = new TreeSet<>();

  /** The newest placement that any node has cached, because the controller may be unavailable. */
  private final Map<Integer, Placement> placements = new TreeMap<>();

  private final Map<Integer, Map<Integer, ReplicaInventory.Replica>> replicasByGroup =
      new HashMap<>();

  LossAssessor(ClusterState state, int assessedNode, Map<Integer, ReplicaInventory> inventories) {
    this.state = state;
    this.assessedNode = assessedNode;
    lostNodes.add(assessedNode);
    state.getPlacements().forEach(this::addPlacement);
    inventories.forEach(this::addInventory);
  }

  /**
   * Returns the assessment.
   *
   * @throws ApiException if a group could never elect a leader again
   */
  LossAssessment assessLoss() {
    List<LossAssessment.Group> groups =
        placements.values().stream()
            .filter(placement -> placement.findMember(assessedNode) != null)
            .map(this::assessGroup)
            .toList();
    ByteWriter summary =
        new ByteWriter().writeLong(state.getSettings().clusterId()).writeVarint(assessedNode);
    groups.stream()
        .filter(group -> group.risk() != Risk.NONE)
        .forEach(group -> summary.writeSignedVarint(group.id()).writeEnum(group.risk()));
    int checksum = Checksums.computeCrc32c(summary.getArray(), 0, summary.size());
    return new LossAssessment(assessedNode, HexFormat.of().toHexDigits(checksum), groups);
  }

  private void addInventory(int node, ReplicaInventory inventory) {
    lostNodes.addAll(inventory.lostNodes());
    for (ReplicaInventory.Replica replica : inventory.replicas()) {
      addPlacement(replica.placement());
      replicasByGroup
          .computeIfAbsent(replica.placement().group(), _ -> new HashMap<>())
          .put(node, replica);
    }
  }

  private void addPlacement(Placement placement) {
    placements.merge(
        placement.group(),
        placement,
        (first, second) -> first.revision() >= second.revision() ? first : second);
  }

  private LossAssessment.Group assessGroup(Placement placement) {
    String groupName = Placement.describeGroup(placement.group());
    if (getVoterSets(placement)
        .anyMatch(voters -> !hasMajority(voters, node -> !lostNodes.contains(node)))) {
      throw new ApiException(
          ErrorCode.CONFLICT,
          groupName
              + " would have no majority without nodes "
              + lostNodes
              + "; instead, start an empty node with the nodeId and peer address of node "
              + assessedNode);
    }
    List<Integer> remainingNodes =
        placement.getHostedNodes().stream().filter(node -> !lostNodes.contains(node)).toList();
    Map<Integer, ReplicaInventory.Replica> replicas =
        new TreeMap<>(replicasByGroup.getOrDefault(placement.group(), Map.of()));
    replicas.keySet().retainAll(remainingNodes);
    List<Integer> currentNodes = findNodes(replicas, Condition.CURRENT);
    List<Integer> emptyNodes = findNodes(replicas, Condition.EMPTY);
    if (emptyNodes.size() == remainingNodes.size()) {
      throw new ApiException(
          ErrorCode.CONFLICT,
          "node " + assessedNode + " has the only data of " + groupName + "; restore its disk");
    }
    Risk risk = Risk.NONE;
    if (canCommit(placement, node -> lostNodes.contains(node) || emptyNodes.contains(node))) {
      risk = Risk.MAJORITY_LOST;
    } else if (canCommit(placement, node -> !currentNodes.contains(node))) {
      risk = Risk.IF_DISK_IS_OLD;
    }
    return new LossAssessment.Group(
        StatusBuilder.getPublicId(placement),
        state.getTeamCount(placement.group()),
        risk,
        replicas.values().stream().mapToLong(ReplicaInventory.Replica::lastIndex).max().orElse(0),
        currentNodes,
        findNodes(replicas, Condition.RESTARTED),
        emptyNodes,
        remainingNodes.stream().filter(node -> !replicas.containsKey(node)).sorted().toList());
  }

  private static List<Integer> findNodes(
      Map<Integer, ReplicaInventory.Replica> replicas, Condition condition) {
    return replicas.entrySet().stream()
        .filter(entry -> entry.getValue().condition() == condition)
        .map(Map.Entry::getKey)
        .toList();
  }

  private static boolean canCommit(Placement placement, Predicate<Integer> isCounted) {
    return getVoterSets(placement).anyMatch(voters -> hasMajority(voters, isCounted));
  }

  /** Returns the voters that the group can have at this step of a move. */
  private static Stream<List<Member>> getVoterSets(Placement placement) {
    return Stream.of(placement.voters(), placement.getHostedMembers());
  }

  private static boolean hasMajority(List<Member> voters, Predicate<Integer> isCounted) {
    return voters.stream().map(Member::node).filter(isCounted).count() > voters.size() / 2;
  }
}

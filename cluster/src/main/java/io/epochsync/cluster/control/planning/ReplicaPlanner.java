package io.epochsync.cluster.control.planning;

import io.epochsync.cluster.api.ClusterStatus.NodeHealth;
import io.epochsync.cluster.control.state.ClusterState;
import io.epochsync.cluster.control.state.NodeRecord;
import io.epochsync.cluster.control.state.Observation;
import io.epochsync.cluster.control.state.Placement;
import io.epochsync.cluster.control.state.StateRecord;
import io.epochsync.cluster.runtime.ControlConfig;
import io.epochsync.consensus.Member;
import io.epochsync.consensus.RaftGroup;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Plans one round of replica moves. In order of priority it advances or cancels the moves under
 * way, evacuates nodes that are dead or not active, bypasses cut links, and improves zone spread
 * and replica counts.
 *
 * <p>Every optional move lowers the {@linkplain ReplicaDistribution#computeCost cost} of its
 * replica, so the moves end. A move counts against the limits of its destination and of the group's
 * leader, which sends the snapshot. A {@linkplain Observation#isBlocked blocked} destination is
 * used only for an evacuation that has no other.
 */
public final class ReplicaPlanner {
  /**
   * The outcome of a round.
   *
   * @param hasConverged whether no move is under way, due, or waiting for its turn
   */
  public record Plan(List<StateRecord> placements, boolean hasConverged) {}

  /** A move is cancelled when its destination has missed this many heartbeats. */
  private static final int CANCELLATION_HEARTBEATS = 20;

  private static final int NO_NODE = -1;

  private final ClusterState state;
  private final Observation observation;
  private final ControlConfig config;
  private final ReplicaDistribution distribution;

  /** The destinations that are below their limit of moves. */
  private final Set<Integer> availableDestinations;

  private final List<List<Integer>> destinationsByZone;
  private final Map<Integer, Integer> incomingCounts = new HashMap<>();
  private final Map<Integer, Integer> outgoingCounts = new HashMap<>();
  private final List<StateRecord> changes = new ArrayList<>();
  private boolean hasConverged = true;

  private ReplicaPlanner(ClusterState state, Observation observation, ControlConfig config) {
    this.state = state;
    this.observation = observation;
    this.config = config;
    distribution =
        new ReplicaDistribution(state.getNodes().stream().map(NodeRecord::descriptor).toList());
    List<Integer> destinations =
        state.getNodes().stream()
            .filter(NodeRecord::isActive)
            .map(NodeRecord::getId)
            .filter(observation::isUp)
            .toList();
    for (Placement placement : state.getPartitionPlacements()) {
      placement.getFinalVoters().forEach(voter -> distribution.addReplicas(voter.node(), 1));
    }
    availableDestinations = new LinkedHashSet<>(destinations);
    destinationsByZone =
        new ArrayList<>(
            destinations.stream()
                .collect(
                    Collectors.groupingBy(
                        distribution::getZone,
                        TreeMap::new,
                        Collectors.toCollection(ArrayList::new)))
                .values());
    sortDestinations();
  }

  public static Plan planMoves(ClusterState state, Observation observation, ControlConfig config) {
    return new ReplicaPlanner(state, observation, config).planRound();
  }

  private Plan planRound() {
    state.getPlacements().stream().filter(Placement::isMoving).forEach(this::continueMove);
    List<Placement> stablePlacements = new ArrayList<>();
    // The controller comes first, because every other repair depends on it.
    for (Placement placement : List.copyOf(state.getPlacements()).reversed()) {
      if (!placement.isMoving() && !evacuateVoter(placement) && !bypassCutLink(placement)) {
        stablePlacements.add(placement);
      }
    }
    // After an election, nodes that have not reported yet would look like missing capacity.
    if (state.getNodes().stream()
        .anyMatch(
            node -> node.isActive() && observation.getHealth(node.getId()) == NodeHealth.UNKNOWN)) {
      hasConverged = false;
    } else {
      stablePlacements.forEach(this::improvePlacement);
    }
    return new Plan(changes, hasConverged);
  }

  private void continueMove(Placement placement) {
    hasConverged = false;
    Member joining = placement.joining();
    if (joining != null && !canFinishJoining(joining.node())) {
      changes.add(placement.cancelMove());
    } else if (observation.hasReached(placement)) {
      changes.add(placement.advanceMove());
    } else if (joining != null && isNeedlesslyStalled(placement, joining.node())) {
      changes.add(placement.cancelMove());
    } else if (joining != null
        && observation.getLeaderNode(placement.group()) != RaftGroup.NO_LEADER) {
      // A group without a leader sends nothing, and must not delay the repair of the others.
      countMove(placement, joining.node());
    }
  }

  /** A shortage alone cancels nothing: the move can have caused it, and would do so elsewhere. */
  private boolean isNeedlesslyStalled(Placement placement, int destination) {
    int source = placement.replacedNode();
    return observation.isStalled(placement, destination)
        && (!mustEvacuate(source)
            || findLowestCost(placement, getOtherNodes(placement, source), false) < Long.MAX_VALUE);
  }

  private boolean mustEvacuate(int node) {
    return isDead(node) || !state.getNode(node).isActive();
  }

  private boolean canFinishJoining(int node) {
    return state.getNode(node).isActive()
        && observation.getNode(node).silenceMillis()
            < CANCELLATION_HEARTBEATS * state.scaleConfig(config).heartbeatMillis();
  }

  /** Returns whether a voter of {@code placement} has to leave its node. */
  private boolean evacuateVoter(Placement placement) {
    int source =
        placement.voters().stream()
            .map(Member::node)
            .filter(this::mustEvacuate)
            .min(Comparator.comparing(observation::isUp))
            .orElse(NO_NODE);
    if (source == NO_NODE) {
      return false;
    }
    hasConverged = false;
    if (canSend(placement)) {
      List<Integer> otherNodes = getOtherNodes(placement, source);
      boolean allowsBlocked = findLowestCost(placement, otherNodes, false) == Long.MAX_VALUE;
      startMove(
          placement, source, findLowestCost(placement, otherNodes, allowsBlocked), allowsBlocked);
    }
    return true;
  }

  /** Returns whether a voter of {@code placement} can move away from a link that stays cut. */
  private boolean bypassCutLink(Placement placement) {
    int source =
        observation.listPersistentlyCutFollowers(placement).stream()
            .max(
                Comparator.comparingLong(
                    node -> distribution.computeCost(node, getOtherNodes(placement, node))))
            .orElse(NO_NODE);
    long cost =
        source == NO_NODE
            ? Long.MAX_VALUE
            : findLowestCost(placement, getOtherNodes(placement, source), false);
    if (cost == Long.MAX_VALUE) {
      return false;
    }
    hasConverged = false;
    if (canSend(placement)) {
      startMove(placement, source, cost, false);
    }
    return true;
  }

  /**
   * Moves the voter that gains most, if it reaches a better zone or a node with two replicas fewer.
   */
  private void improvePlacement(Placement placement) {
    int source = NO_NODE;
    long destinationCost = 0;
    // The controller's replicas are small, so only their zones matter.
    long highestGain = placement.isController() ? ReplicaDistribution.ZONE_COST / 2 : 1;
    Member fullVoter = findOnlyFullVoter(placement);
    for (Member voter : fullVoter == null ? placement.voters() : List.of(fullVoter)) {
      List<Integer> otherNodes = getOtherNodes(placement, voter.node());
      long lowestCost = findLowestCost(placement, otherNodes, false);
      long gain = distribution.computeCost(voter.node(), otherNodes) - lowestCost;
      if (gain > highestGain) {
        source = voter.node();
        destinationCost = lowestCost;
        highestGain = gain;
      }
    }
    if (source != NO_NODE) {
      hasConverged = false;
      if ((fullVoter != null || observation.isHealthy(placement)) && canSend(placement)) {
        startMove(placement, source, destinationCost, false);
      }
    }
  }

  /**
   * Returns the only voter that does not serve, if its node lacks disk space. It may still move.
   */
  private @Nullable Member findOnlyFullVoter(Placement placement) {
    List<Member> waitingVoters =
        placement.voters().stream()
            .filter(voter -> !observation.isServing(placement.group(), voter.node()))
            .toList();
    return waitingVoters.size() == 1
            && observation.hasReached(placement)
            && observation.getNode(waitingVoters.getFirst().node()).faults().hasDiskShortage()
        ? waitingVoters.getFirst()
        : null;
  }

  /**
   * Returns the cost of the best destination. Zones, and the nodes of each, are sorted by replica
   * count, so the search ends at the first zone that the group does not use.
   */
  private long findLowestCost(
      Placement placement, List<Integer> otherNodes, boolean allowsBlocked) {
    List<Integer> hostedNodes = placement.getHostedNodes();
    long lowestCost = Long.MAX_VALUE;
    for (List<Integer> zoneNodes : destinationsByZone) {
      if (distribution.getReplicaCount(zoneNodes.getFirst()) >= lowestCost) {
        break;
      }
      for (int node : zoneNodes) {
        if (!hostedNodes.contains(node)
            && (allowsBlocked || !observation.isBlocked(placement, node))) {
          lowestCost = Math.min(lowestCost, distribution.computeCost(node, otherNodes));
          break;
        }
      }
    }
    return lowestCost;
  }

  private void sortDestinations() {
    destinationsByZone.forEach(
        nodes -> nodes.sort(Comparator.comparingInt(distribution::getReplicaCount)));
    destinationsByZone.sort(
        Comparator.comparingInt(nodes -> distribution.getReplicaCount(nodes.getFirst())));
  }

  /** Starts a move to a node with {@code cost}, unless all such nodes are at their limit. */
  private void startMove(Placement placement, int source, long cost, boolean allowsBlocked) {
    List<Integer> otherNodes = getOtherNodes(placement, source);
    for (int node : availableDestinations) {
      if (distribution.hasCost(node, otherNodes, cost)
          && placement.findMember(node) == null
          && (allowsBlocked || !observation.isBlocked(placement, node))) {
        changes.add(placement.startMove(source, node));
        countMove(placement, node);
        if (!placement.isController()) {
          distribution.addReplicas(source, -1);
          distribution.addReplicas(node, 1);
          sortDestinations();
        }
        return;
      }
    }
  }

  private boolean canSend(Placement placement) {
    int leader = observation.getLeaderNode(placement.group());
    return leader != RaftGroup.NO_LEADER
        && outgoingCounts.getOrDefault(leader, 0) < config.maxMovesPerNode();
  }

  private void countMove(Placement placement, int destination) {
    if (incomingCounts.merge(destination, 1, Integer::sum) >= config.maxMovesPerNode()) {
      availableDestinations.remove(destination);
    }
    // A move that may never finish must not keep its leader from repairing other groups.
    if (!observation.isStalled(placement, destination)) {
      outgoingCounts.merge(observation.getLeaderNode(placement.group()), 1, Integer::sum);
    }
  }

  private boolean isDead(int node) {
    return observation.getHealth(node) == NodeHealth.DEAD;
  }

  static List<Integer> getOtherNodes(Placement placement, int excludedNode) {
    return placement.voters().stream()
        .map(Member::node)
        .filter(node -> node != excludedNode)
        .toList();
  }
}

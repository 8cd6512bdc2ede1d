package io.epochsync.cluster.control.planning;

import io.epochsync.cluster.control.state.ClusterState;
import io.epochsync.cluster.control.state.NodeRecord;
import io.epochsync.cluster.control.state.Observation;
import io.epochsync.cluster.control.state.Placement;
import io.epochsync.cluster.control.state.ReplicaReport;
import io.epochsync.cluster.control.state.StateRecord;
import io.epochsync.consensus.RaftHost;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Plans one round of swaps that relieve nodes whose sustained load is well above the mean.
 *
 * <p>A swap exchanges a busy leader or replica of one node with a quieter one of another. It keeps
 * every count and zone spread, so the other planners never undo it. Sustained load is the lowest
 * rate in a whole window, so a shorter burst causes no swap, and a node that took part in one is
 * left alone until its new load has been measured for a window.
 */
public final class LoadPlanner {
  /** The swaps of one round. Each node takes part in at most one. */
  public record Plan(List<LeaderTransfer> transfers, List<StateRecord> placements) {}

  private record NodeLoad(int id, long load, List<Integer> groups) {}

  private record Swap(NodeLoad busyNode, int busyGroup, NodeLoad quietNode, int quietGroup) {}

  private static final double OVERLOAD_RATIO = 1.25;

  /** A swap must lower the higher of its nodes' loads by this share of the mean. */
  private static final double MIN_GAIN_RATIO = 0.05;

  /** A node that serves less work per second is never overloaded. */
  private static final long MIN_OVERLOAD = 100;

  /** Bounds the search for a replica swap, which any two nodes could make. */
  private static final int MAX_REPLICA_SWAP_PARTNERS = 8;

  private final ClusterState state;
  private final Observation observation;
  private final ReplicaDistribution distribution;
  private final ShardLeaderCounts shardCounts;
  private final Set<Integer> swappedGroups = new HashSet<>();
  private final Plan plan = new Plan(new ArrayList<>(), new ArrayList<>());

  private LoadPlanner(ClusterState state, Observation observation) {
    this.state = state;
    this.observation = observation;
    shardCounts = new ShardLeaderCounts(state, observation);
    distribution =
        new ReplicaDistribution(state.getNodes().stream().map(NodeRecord::descriptor).toList());
  }

  /** Call it only while every group is healthy and the other planners have nothing to do. */
  public static Plan planSwaps(
      ClusterState state, Observation observation, LeaderCapacity capacity) {
    LoadPlanner planner = new LoadPlanner(state, observation);
    planner.planRound(capacity);
    return planner.plan;
  }

  /** A slower node has little load because of its speed, and must not take more. */
  private void planRound(LeaderCapacity capacity) {
    List<NodeLoad> nodes = new ArrayList<>();
    for (NodeRecord node : state.getNodes()) {
      List<ReplicaReport> replicas =
          observation.getNode(node.getId()).replicas().stream()
              .filter(
                  replica ->
                      replica.group() != RaftHost.CONTROLLER_GROUP
                          && state.getPlacement(replica.group()).findMember(node.getId()) != null)
              .toList();
      if (!replicas.isEmpty()
          && capacity.hasSpareCapacity(node.getId())
          && replicas.stream()
              .allMatch(replica -> replica.load().sustained() != ReplicaReport.Load.UNKNOWN)) {
        nodes.add(
            new NodeLoad(
                node.getId(),
                replicas.stream().mapToLong(replica -> replica.load().sustained()).sum(),
                replicas.stream().map(ReplicaReport::group).toList()));
      }
    }
    nodes.sort(Comparator.comparingLong(NodeLoad::load));
    double meanLoad = nodes.stream().mapToLong(NodeLoad::load).average().orElse(0);
    while (!nodes.isEmpty()
        && nodes.getLast().load() > Math.max(MIN_OVERLOAD, meanLoad * OVERLOAD_RATIO)) {
      Swap swap = relieveNode(nodes.removeLast(), nodes, (long) (meanLoad * MIN_GAIN_RATIO));
      if (swap != null) {
        nodes.remove(swap.quietNode());
        swappedGroups.add(swap.busyGroup());
        swappedGroups.add(swap.quietGroup());
      }
    }
  }

  /** Adds a leader swap, which is cheap, or else a replica swap. */
  private @Nullable Swap relieveNode(NodeLoad busyNode, List<NodeLoad> quietNodes, long minGain) {
    List<Integer> ledGroups =
        busyNode.groups().stream()
            .filter(group -> observation.getLeaderNode(group) == busyNode.id())
            .toList();
    Set<Integer> successorNodes = new HashSet<>();
    ledGroups.forEach(group -> successorNodes.addAll(observation.getSuccessorNodes(group)));
    Swap swap =
        findBestSwap(
            busyNode,
            quietNodes.stream().filter(node -> successorNodes.contains(node.id())).toList(),
            minGain,
            this::listLeaderOptions,
            this::keepsShardsEven);
    if (swap != null) {
      plan.transfers()
          .add(new LeaderTransfer(swap.busyGroup(), busyNode.id(), swap.quietNode().id()));
      plan.transfers()
          .add(new LeaderTransfer(swap.quietGroup(), swap.quietNode().id(), busyNode.id()));
      return swap;
    }
    swap =
        findBestSwap(
            busyNode,
            quietNodes.stream().limit(MAX_REPLICA_SWAP_PARTNERS).toList(),
            minGain,
            this::listReplicaOptions,
            this::hasUnblockedDestinations);
    if (swap != null) {
      plan.placements()
          .add(
              state.getPlacement(swap.busyGroup()).startMove(busyNode.id(), swap.quietNode().id()));
      plan.placements()
          .add(
              state
                  .getPlacement(swap.quietGroup())
                  .startMove(swap.quietNode().id(), busyNode.id()));
    }
    return swap;
  }

  /** One half of a swap: moving {@code group} takes {@code load} to the other node. */
  private record Option(int group, long load, boolean isLeader) {}

  private boolean hasUnblockedDestinations(Swap swap) {
    return !observation.isBlocked(state.getPlacement(swap.busyGroup()), swap.quietNode().id())
        && !observation.isBlocked(state.getPlacement(swap.quietGroup()), swap.busyNode().id());
  }

  private @Nullable Swap findBestSwap(
      NodeLoad busyNode,
      List<NodeLoad> quietNodes,
      long minGain,
      BiFunction<NodeLoad, Integer, List<Option>> optionLister,
      Predicate<Swap> isPermitted) {
    Swap bestSwap = null;
    long highestGain = minGain;
    for (NodeLoad quietNode : quietNodes) {
      List<Option> returnOptions = optionLister.apply(quietNode, busyNode.id());
      for (Option busy : optionLister.apply(busyNode, quietNode.id())) {
        for (Option quiet : returnOptions) {
          long movedLoad = busy.load() - quiet.load();
          long gain = Math.min(movedLoad, busyNode.load() - quietNode.load() - movedLoad);
          Swap swap = new Swap(busyNode, busy.group(), quietNode, quiet.group());
          if (gain > highestGain && busy.isLeader() == quiet.isLeader() && isPermitted.test(swap)) {
            highestGain = gain;
            bestSwap = swap;
          }
        }
      }
    }
    return bestSwap;
  }

  private boolean keepsShardsEven(Swap swap) {
    return shardCounts.permitsSwap(swap.busyNode().id(), swap.busyGroup(), swap.quietGroup())
        && shardCounts.permitsSwap(swap.quietNode().id(), swap.quietGroup(), swap.busyGroup());
  }

  private List<Option> listLeaderOptions(NodeLoad source, int destination) {
    return source.groups().stream()
        .filter(
            group ->
                !swappedGroups.contains(group)
                    && observation.getLeaderNode(group) == source.id()
                    && observation.getSuccessorNodes(group).contains(destination))
        .map(
            group ->
                new Option(group, getLoad(group, source.id()) - getLoad(group, destination), true))
        .toList();
  }

  /** A moved replica keeps its role, because a leaving leader hands over to its replacement. */
  private List<Option> listReplicaOptions(NodeLoad source, int destination) {
    List<Option> options = new ArrayList<>();
    for (int group : source.groups()) {
      Placement placement = state.getPlacement(group);
      List<Integer> otherNodes = ReplicaPlanner.getOtherNodes(placement, source.id());
      if (!swappedGroups.contains(group)
          && !otherNodes.contains(destination)
          && distribution.countInSameZone(destination, otherNodes)
              <= distribution.countInSameZone(source.id(), otherNodes)) {
        options.add(
            new Option(
                group,
                getLoad(group, source.id()),
                observation.getLeaderNode(group) == source.id()));
      }
    }
    return options;
  }

  private long getLoad(int group, int node) {
    return observation.getLoad(group, node).sustained();
  }
}

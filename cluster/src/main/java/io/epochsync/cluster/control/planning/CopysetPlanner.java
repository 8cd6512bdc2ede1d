package io.epochsync.cluster.control.planning;

import io.epochsync.cluster.control.state.ClusterState;
import io.epochsync.cluster.control.state.NodeRecord;
import io.epochsync.cluster.control.state.Observation;
import io.epochsync.cluster.control.state.Placement;
import io.epochsync.cluster.control.state.StateRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Plans one round of swaps that return nodes with too many peers to few copysets, after repairs or
 * growth have scattered their replicas.
 *
 * <p>A swap exchanges two replicas between two nodes. It keeps every count and zone spread, so
 * {@link ReplicaPlanner} never undoes it, and it lowers the cost of the {@link PeerLinks}, so the
 * swaps end. The search is local, and can end above the limit. See journal/copysets.md.
 */
public final class CopysetPlanner {
  /** A node may have the peers of this many copysets, which is twice those of a new cluster. */
  private static final int MAX_COPYSETS_PER_NODE = 4;

  /** Bounds the search of one round, which runs on a state thread. */
  private static final int MAX_SWAPS_PER_ROUND = 16;

  /** A smaller gain is a rounding error. */
  private static final double MIN_GAIN = 1e-3;

  private record Move(Placement placement, int source, int destination, List<Integer> otherNodes) {
    Move(Placement placement, int source, int destination) {
      this(placement, source, destination, ReplicaPlanner.getOtherNodes(placement, source));
    }
  }

  private record Swap(Move move, Move returnMove, double gain) {}

  private final Observation observation;
  private final ReplicaDistribution distribution;
  private final PeerLinks links = new PeerLinks();

  /** By node, one partition of each of its copysets: if possible, one that it does not lead. */
  private final Map<Integer, Map<Set<Integer>, Placement>> copysetsByNode = new TreeMap<>();

  /** The nodes of the groups that move in this round. Each takes part in one swap. */
  private final Set<Integer> busyNodes = new HashSet<>();

  private CopysetPlanner(ClusterState state, Observation observation) {
    this.observation = observation;
    distribution =
        new ReplicaDistribution(state.getNodes().stream().map(NodeRecord::descriptor).toList());
    for (Placement placement : state.getPartitionPlacements()) {
      List<Integer> nodes = placement.getHostedNodes();
      links.addGroup(nodes);
      for (int node : nodes) {
        copysetsByNode
            .computeIfAbsent(node, _ -> new LinkedHashMap<>())
            .merge(
                Set.copyOf(nodes),
                placement,
                (first, next) -> observation.getLeaderNode(first.group()) == node ? next : first);
      }
    }
  }

  /** Call it only while every group is healthy and no replica is due to move. */
  public static List<StateRecord> planSwaps(ClusterState state, Observation observation) {
    CopysetPlanner planner = new CopysetPlanner(state, observation);
    int maxPeerCount = getMaxPeerCount(state.getSettings().replicationFactor());
    List<StateRecord> placements = new ArrayList<>();
    for (int node : planner.copysetsByNode.keySet()) {
      if (placements.size() < 2 * MAX_SWAPS_PER_ROUND
          && !planner.busyNodes.contains(node)
          && planner.links.listPeers(node).size() > maxPeerCount) {
        Swap swap = planner.findSwap(node);
        if (swap != null) {
          placements.add(planner.startMove(swap.move()));
          placements.add(planner.startMove(swap.returnMove()));
        }
      }
    }
    return placements;
  }

  static int getMaxPeerCount(int replicationFactor) {
    return MAX_COPYSETS_PER_NODE * (replicationFactor - 1);
  }

  /** Returns the best swap that weakens the weakest link of {@code node} that has one. */
  private @Nullable Swap findSwap(int node) {
    Swap best = null;
    for (int peer : links.listPeers(node)) {
      for (Move move : listMoves(node, peer)) {
        best = improveSwap(best, move);
      }
      for (Move move : listMoves(peer, node)) {
        best = improveSwap(best, move);
      }
      if (best != null) {
        break;
      }
    }
    return best;
  }

  /**
   * Lists the moves away from {@code source} of the partitions that it shares with {@code peer}.
   */
  private List<Move> listMoves(int source, int peer) {
    List<Move> moves = new ArrayList<>();
    for (Placement placement : getCopysets(source)) {
      List<Integer> otherNodes = ReplicaPlanner.getOtherNodes(placement, source);
      if (otherNodes.contains(peer)) {
        Set<Integer> destinations = new TreeSet<>();
        otherNodes.forEach(other -> destinations.addAll(links.listPeers(other)));
        destinations.stream()
            .map(destination -> new Move(placement, source, destination, otherNodes))
            .filter(this::isPermitted)
            .forEach(moves::add);
      }
    }
    return moves;
  }

  /** Returns {@code previous}, or the best swap that starts with {@code move} if it gains more. */
  private @Nullable Swap improveSwap(@Nullable Swap previous, Move move) {
    Swap best = previous;
    double moveGain = applyMove(move);
    for (Placement placement :
        moveGain > 0 ? getCopysets(move.destination()) : List.<Placement>of()) {
      Move returnMove = new Move(placement, move.destination(), move.source());
      if (isPermitted(returnMove)) {
        double gain = moveGain + applyMove(returnMove);
        if (gain > (best == null ? MIN_GAIN : best.gain())
            && hasPeersOutside(move.placement())
            && hasPeersOutside(placement)) {
          best = new Swap(move, returnMove, gain);
        }
        revertMove(returnMove);
      }
    }
    revertMove(move);
    return best;
  }

  /** A node with a single copyset could not spread its leaders. */
  private boolean hasPeersOutside(Placement placement) {
    List<Integer> nodes = placement.getHostedNodes();
    return nodes.stream().allMatch(node -> links.listPeers(node).size() >= nodes.size());
  }

  private Collection<Placement> getCopysets(int node) {
    return copysetsByNode.getOrDefault(node, Map.of()).values();
  }

  private boolean isPermitted(Move move) {
    return move.source() != move.destination()
        && !move.otherNodes().contains(move.destination())
        && !busyNodes.contains(move.destination())
        && move.otherNodes().stream().noneMatch(busyNodes::contains)
        && distribution.countInSameZone(move.destination(), move.otherNodes())
            <= distribution.countInSameZone(move.source(), move.otherNodes())
        && !observation.isBlocked(move.placement(), move.destination());
  }

  private double applyMove(Move move) {
    return links.moveReplica(move.source(), move.destination(), move.otherNodes());
  }

  private void revertMove(Move move) {
    applyMove(
        new Move(
            move.placement(),
            /* source= */ move.destination(),
            /* destination= */ move.source(),
            move.otherNodes()));
  }

  private Placement startMove(Move move) {
    applyMove(move);
    busyNodes.addAll(move.placement().getHostedNodes());
    return move.placement().startMove(move.source(), move.destination());
  }
}

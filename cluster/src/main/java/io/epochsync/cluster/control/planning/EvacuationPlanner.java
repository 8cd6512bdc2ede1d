package io.epochsync.cluster.control.planning;

import io.epochsync.cluster.control.state.LeaderPenalty;
import io.epochsync.cluster.control.state.Observation;
import io.epochsync.cluster.control.state.ReplicaReport;
import io.epochsync.consensus.RaftHost;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Plans the transfers that bring each slow node down to its limit of leaders at once. The busiest
 * partitions move first, each to the successor that leads the fewest. No other leader moves.
 */
public final class EvacuationPlanner {
  private final Observation observation;
  private final LeaderCapacity capacity;
  private final Map<Integer, LeaderPenalty.Verdict> verdicts;
  private final Map<Integer, Integer> leaderCounts = new HashMap<>();
  private final List<LeaderTransfer> transfers = new ArrayList<>();

  private EvacuationPlanner(
      Observation observation,
      LeaderCapacity capacity,
      Map<Integer, LeaderPenalty.Verdict> verdicts) {
    this.observation = observation;
    this.capacity = capacity;
    this.verdicts = verdicts;
  }

  /** {@code verdicts} has those of the slow nodes. */
  public static List<LeaderTransfer> planTransfers(
      Observation observation,
      LeaderCapacity capacity,
      Map<Integer, LeaderPenalty.Verdict> verdicts) {
    EvacuationPlanner planner = new EvacuationPlanner(observation, capacity, verdicts);
    verdicts.forEach((node, verdict) -> planner.evacuateNode(node, verdict.leaderLimit()));
    return planner.transfers;
  }

  private void evacuateNode(int node, int leaderLimit) {
    List<ReplicaReport> leaders = listLeaders(node);
    int transferLimit = transfers.size() + leaders.size() - leaderLimit;
    for (ReplicaReport leader : leaders) {
      if (transfers.size() >= transferLimit) {
        return;
      }
      observation.getSuccessorNodes(leader.group()).stream()
          .filter(successor -> !verdicts.containsKey(successor))
          .min(Comparator.comparingInt(this::countLeaders))
          .ifPresent(
              successor -> {
                leaderCounts.put(successor, countLeaders(successor) + 1);
                transfers.add(new LeaderTransfer(leader.group(), node, successor));
              });
    }
  }

  private int countLeaders(int node) {
    return leaderCounts.computeIfAbsent(
        node, _ -> listLeaders(node).size() + capacity.getCountOffset(node));
  }

  private List<ReplicaReport> listLeaders(int node) {
    return observation.getNode(node).replicas().stream()
        .filter(replica -> replica.group() != RaftHost.CONTROLLER_GROUP)
        .filter(replica -> observation.getLeaderNode(replica.group()) == node)
        .sorted(Comparator.comparingLong(replica -> -replica.load().recent()))
        .toList();
  }
}

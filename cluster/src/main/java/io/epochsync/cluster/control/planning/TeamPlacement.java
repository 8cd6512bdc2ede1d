package io.epochsync.cluster.control.planning;

import io.epochsync.cluster.control.state.ClusterState;
import io.epochsync.cluster.control.state.StateRecord;
import io.epochsync.cluster.control.state.TeamRecord;
import io.epochsync.core.model.TeamRef;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** Places each new team on the partition with the fewest teams. */
public final class TeamPlacement {
  /** With IDs of the maximum length, the team map then still fits in one peer frame. */
  public static final int MAX_TEAM_COUNT = 200_000;

  private record PartitionSize(int partition, int teamCount) {}

  private TeamPlacement() {}

  /** Returns a record for each of {@code teams} that does not exist yet. */
  public static List<StateRecord> placeTeams(ClusterState state, List<String> teams) {
    List<String> newTeams =
        teams.stream().distinct().filter(team -> state.findTeam(team) == null).toList();
    if (state.getTeamCount() + newTeams.size() > MAX_TEAM_COUNT) {
      throw new ApiException(
          ErrorCode.CONFLICT,
          "the cluster has "
              + state.getTeamCount()
              + " teams, and "
              + newTeams.size()
              + " more would exceed the limit of "
              + MAX_TEAM_COUNT);
    }
    PriorityQueue<PartitionSize> sizes =
        new PriorityQueue<>(
            Comparator.comparingInt(PartitionSize::teamCount)
                .thenComparingInt(PartitionSize::partition));
    for (int partition = 0; partition < state.getSettings().partitionCount(); partition++) {
      sizes.add(new PartitionSize(partition, state.getTeamCount(partition)));
    }
    List<StateRecord> records = new ArrayList<>();
    for (String team : newTeams) {
      PartitionSize smallest = sizes.remove();
      records.add(new TeamRecord(new TeamRef(team, smallest.partition())));
      sizes.add(new PartitionSize(smallest.partition(), smallest.teamCount() + 1));
    }
    return records;
  }
}

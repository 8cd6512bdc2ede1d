package io.epochsync.core.patient;

import io.epochsync.core.model.TeamRef;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Lets the assignments to one team share their list, which saves the collector six objects for each
 * copy and directory entry. Owned by the state thread.
 */
public final class AssignmentInterner {
  private final Map<TeamRef, List<TeamRef>> singleTeamLists = new HashMap<>();

  /** Returns an equal assignment that shares its team references. */
  public Assignment internAssignment(Assignment assignment) {
    List<TeamRef> homeList = internTeam(assignment.home());
    return new Assignment(
        assignment.epoch(),
        homeList.getFirst(),
        assignment.teams().equals(homeList)
            ? homeList
            : assignment.teams().stream().map(team -> internTeam(team).getFirst()).toList());
  }

  private List<TeamRef> internTeam(TeamRef team) {
    return singleTeamLists.computeIfAbsent(team, List::of);
  }
}

package io.epochsync.core.patient;

import io.epochsync.core.model.TeamRef;
import java.util.List;

/** The teams of a patient, one of which is its {@code home}, as of an assignment {@code epoch}. */
public record Assignment(long epoch, TeamRef home, List<TeamRef> teams) {
  public List<TeamRef> getMirrors() {
    return teams.size() == 1
        ? List.of()
        : teams.stream().filter(team -> !team.equals(home)).toList();
  }

  public boolean includesTeam(String name) {
    for (TeamRef team : teams) {
      if (team.name().equals(name)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the names of the teams, without the reserved team of unassigned patients. */
  public List<String> getTeamNames() {
    return teams.stream().filter(team -> !team.isUnassigned()).map(TeamRef::name).toList();
  }

  public Assignment withOnlyHome() {
    return new Assignment(epoch, home, List.of(home));
  }
}

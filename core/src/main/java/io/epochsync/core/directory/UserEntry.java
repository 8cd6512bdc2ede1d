package io.epochsync.core.directory;

import io.epochsync.core.model.Lists;
import io.epochsync.core.model.TeamRef;
import java.util.List;

/** What the user directory knows of a user. It changes when an operation starts. */
public record UserEntry(
    List<TeamRef> teams,
    List<TeamRef> formerTeams,
    List<String> revokedDevices,
    List<SourceVersion> sourceVersions) {
  public static final UserEntry EMPTY = new UserEntry(List.of(), List.of(), List.of(), List.of());

  /** The last {@code sourceVersion} of a membership call for {@code team}. */
  public record SourceVersion(String team, long value) {}

  UserEntry withRevokedDevice(String device) {
    return new UserEntry(teams, formerTeams, Lists.append(revokedDevices, device), sourceVersions);
  }

  UserEntry withSourceVersions(List<SourceVersion> versions) {
    return new UserEntry(teams, formerTeams, revokedDevices, versions);
  }

  UserEntry withFormerTeam(TeamRef team) {
    return new UserEntry(
        teams, Lists.union(formerTeams, List.of(team)), revokedDevices, sourceVersions);
  }

  /**
   * Returns the former teams, and those whose versioned revoke arrived without a grant before it.
   */
  List<String> listRevokedTeams() {
    return Lists.subtract(
        Lists.union(
            formerTeams.stream().map(TeamRef::name).toList(),
            sourceVersions.stream().map(SourceVersion::team).toList()),
        teams.stream().map(TeamRef::name).toList());
  }

  UserEntry withTeams(List<TeamRef> newTeams) {
    return new UserEntry(
        newTeams,
        Lists.subtract(Lists.union(formerTeams, teams), newTeams),
        revokedDevices,
        sourceVersions);
  }
}

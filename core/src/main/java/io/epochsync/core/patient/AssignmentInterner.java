package io.epochsync.core.patient;

import io.epochsync.core.model.TeamRef;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Lets the copies that have one team share their assignment, which saves the collector up to seven
 * objects for each. Owned by the state thread.
 */
final class AssignmentInterner {
  /** Few patients reach a higher epoch, and each shared assignment stays for good. */
  private static final int SHARED_EPOCH_COUNT = 8;

  /** For each team, the assignments to it alone by epoch. */
  private final Map<TeamRef, List<Assignment>> sharedAssignments = new HashMap<>();

  /** Returns an equal assignment that shares its team references. */
  Assignment internAssignment(Assignment assignment) {
    List<Assignment> shared = listShared(assignment.home());
    Assignment first = shared.getFirst();
    if (!assignment.teams().equals(first.teams())) {
      return new Assignment(
          assignment.epoch(),
          first.home(),
          assignment.teams().stream().map(team -> listShared(team).getFirst().home()).toList());
    }
    return assignment.epoch() < SHARED_EPOCH_COUNT
        ? shared.get((int) assignment.epoch())
        : new Assignment(assignment.epoch(), first.home(), first.teams());
  }

  private List<Assignment> listShared(TeamRef team) {
    return sharedAssignments.computeIfAbsent(
        team,
        _ -> {
          List<TeamRef> teams = List.of(team);
          return IntStream.range(0, SHARED_EPOCH_COUNT)
              .mapToObj(epoch -> new Assignment(epoch, team, teams))
              .toList();
        });
  }
}

package io.epochsync.core.partition;

import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.Mutation;
import org.jspecify.annotations.Nullable;

/**
 * Whether a team accepts a write. A leader asks when it decides, and every replica when it applies.
 */
final class WriteAccess {
  private WriteAccess() {}

  /** Returns the team of {@code push}, or null if it is unknown or denies the author. */
  static @Nullable Team findPermittedTeam(Partition partition, Command.Push push) {
    Team team = partition.findTeam(push.team());
    return team != null
            && push.authority() instanceof Authority.AsMember
            && team.findDenial(push.author()) != null
        ? null
        : team;
  }

  /**
   * Returns whether {@code copy} is a home that can take {@code mutation} under {@code authority}.
   */
  static boolean maySequence(Authority authority, PatientCopy copy, Mutation mutation) {
    return copy.getRole() == PatientCopy.Role.HOME
        && !CommandRedaction.isWithheld(mutation)
        && switch (authority) {
          case Authority.AsMember _, Authority.AsAdministrator _, Authority.AsImporter _ -> true;
          case Authority.ViaMirror mirror -> copy.getAssignment().includesTeam(mirror.team());
          case Authority.Denied denied -> copy.getAssignment().epoch() == denied.assignmentEpoch();
        };
  }
}

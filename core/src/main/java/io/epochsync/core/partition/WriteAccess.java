package io.epochsync.core.partition;

import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.model.Author;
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
    return team != null && isPermitted(team, push.author(), push.authority()) ? team : null;
  }

  static boolean isPermitted(Team team, Author author, Authority authority) {
    return !(authority instanceof Authority.AsMember) || team.findDenial(author) == null;
  }

  /** Before feature level 3, the log had no operations for a patient whose home was elsewhere. */
  static boolean maySequence(Authority authority, PatientCopy copy, Mutation mutation) {
    return maySequence(authority, copy) && !mutation.operations().isEmpty();
  }

  /** Returns whether {@code copy} is a home that can take a write under {@code authority}. */
  static boolean maySequence(Authority authority, PatientCopy copy) {
    return copy.getRole() == PatientCopy.Role.HOME
        && switch (authority) {
          case Authority.AsMember _, Authority.AsAdministrator _, Authority.AsImporter _ -> true;
          case Authority.ViaMirror mirror -> copy.getAssignment().includesTeam(mirror.team());
          case Authority.Denied denied -> copy.getAssignment().epoch() == denied.assignmentEpoch();
          case Authority.LateNotes late -> copy.getAssignment().epoch() == late.assignmentEpoch();
        };
  }
}

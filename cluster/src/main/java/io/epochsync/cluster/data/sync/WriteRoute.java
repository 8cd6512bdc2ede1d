package io.epochsync.cluster.data.sync;

import io.epochsync.cluster.api.Caller;
import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.command.Authority;
import io.epochsync.core.directory.PatientEntry;
import io.epochsync.core.directory.UserEntry;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.Assignment;
import io.epochsync.protocol.MutationResult;
import org.jspecify.annotations.Nullable;

/** Where the next mutations of one patient go. */
sealed interface WriteRoute {
  /** They are offered to {@code team} under {@code authority}. */
  record ToTeam(TeamRef team, Authority authority) implements WriteRoute {}

  /** They are rejected without reaching a team. */
  record Rejected(MutationResult.Reason reason) implements WriteRoute {}

  /** Returns the route according to the directory entries of the patient and of the caller. */
  static WriteRoute select(Caller caller, @Nullable PatientEntry patient, UserEntry user) {
    if (patient == null || !hasEverHadAccess(caller, patient, user)) {
      return new Rejected(MutationResult.Reason.FORBIDDEN);
    }
    if (patient.isPurged()) {
      return new Rejected(MutationResult.Reason.PURGED);
    }
    Assignment assignment = patient.assignment();
    if (mayUseTeam(caller, user, assignment.home())) {
      return createDirectRoute(caller, assignment.home());
    }
    for (TeamRef mirror : assignment.getMirrors()) {
      if (mayUseTeam(caller, user, mirror)) {
        return createDirectRoute(caller, mirror);
      }
    }
    MutationResult.Reason reason =
        user.revokedDevices().contains(caller.device())
            ? MutationResult.Reason.DEVICE_REVOKED
            : MutationResult.Reason.ACCESS_REVOKED;
    return new ToTeam(assignment.home(), new Authority.Denied(reason, assignment.epoch()));
  }

  /** Returns the route on which {@code team} checks everything itself, so it can be a guess. */
  static ToTeam createDirectRoute(Caller caller, TeamRef team) {
    return new ToTeam(
        team,
        caller.isAdministrator() ? new Authority.AsAdministrator() : new Authority.AsMember());
  }

  /**
   * Returns what the directory must do before a mutation that creates {@code patient} in {@code
   * team} can be applied or held, or null if nothing.
   */
  static @Nullable AccessOperation selectAdmission(
      Caller caller, @Nullable PatientEntry patient, UserEntry user, TeamRef team) {
    if ((patient == null || patient.isAwaitingAdmission()) && mayUseTeam(caller, user, team)) {
      return AccessOperation.CreatePatient.createEmpty(team);
    }
    return selectAdmissionRequest(caller, patient, user, team);
  }

  /**
   * Returns what the directory must do before a write that its author made in {@code team} can be
   * held, or null if nothing.
   */
  static @Nullable AccessOperation selectAdmissionRequest(
      Caller caller, @Nullable PatientEntry patient, UserEntry user, TeamRef team) {
    return (patient == null || !hasEverHadAccess(caller, patient, user))
            && (user.teams().contains(team) || user.formerTeams().contains(team))
        ? new AccessOperation.RequestAdmission(team)
        : null;
  }

  /** Returns whether {@code caller} may use one of the current teams of {@code patient}. */
  static boolean hasAccess(Caller caller, @Nullable PatientEntry patient, UserEntry user) {
    return select(caller, patient, user) instanceof ToTeam(_, Authority authority)
        && !(authority instanceof Authority.Denied);
  }

  static boolean hasEverHadAccess(Caller caller, PatientEntry patient, UserEntry user) {
    return caller.isAdministrator() || patient.wasAccessibleTo(user);
  }

  private static boolean mayUseTeam(Caller caller, UserEntry user, TeamRef team) {
    return caller.isAdministrator()
        || (user.teams().contains(team) && !user.revokedDevices().contains(caller.device()));
  }
}

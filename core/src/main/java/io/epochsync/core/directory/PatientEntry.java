package io.epochsync.core.directory;

import io.epochsync.core.model.Lists;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.Assignment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the patient directory knows of a patient. It changes when an operation starts.
 *
 * @param assignment for a purged patient, its last assignment
 * @param purge the ID of the purge that erased the whole patient, or null. It is set only when that
 *     purge finishes, because until then the home can apply a write that routing would reject.
 */
public record PatientEntry(
    Assignment assignment,
    List<TeamRef> formerTeams,
    @Nullable Long sourceVersion,
    @Nullable String purge) {
  /** The assignment epoch of a patient that exists only to store held writes. */
  static final long AWAITING_ADMISSION_EPOCH = 0;

  PatientEntry withFormerTeam(TeamRef team) {
    return new PatientEntry(assignment, Lists.append(formerTeams, team), sourceVersion, purge);
  }

  PatientEntry withPurge(String id) {
    return new PatientEntry(assignment, formerTeams, sourceVersion, id);
  }

  public boolean isPurged() {
    return purge != null;
  }

  /** Returns whether the patient was created by a held write and has never been assigned. */
  public boolean isAwaitingAdmission() {
    return assignment.epoch() == AWAITING_ADMISSION_EPOCH && !isPurged();
  }

  /** Returns the team to which a release admits the patient, or null if it awaits no admission. */
  public @Nullable TeamRef findAdmissionTeam() {
    return isAwaitingAdmission() && !formerTeams.isEmpty() ? formerTeams.getFirst() : null;
  }

  /** Returns whether {@code team} is a current or former team of the patient. */
  public boolean hasEverHadTeam(TeamRef team) {
    return assignment.teams().contains(team) || formerTeams.contains(team);
  }

  /** Returns whether a current or former team of {@code user} is or was one of the patient. */
  public boolean wasAccessibleTo(UserEntry user) {
    return user.teams().stream().anyMatch(this::hasEverHadTeam)
        || user.formerTeams().stream().anyMatch(this::hasEverHadTeam);
  }

  public List<TeamRef> getCurrentAndFormerTeams() {
    return Lists.union(assignment.teams(), formerTeams);
  }
}

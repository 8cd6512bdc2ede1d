package io.epochsync.core.access;

import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change of access that a directory carries out. */
public sealed interface AccessOperation {
  /** Returns the operation that this one repeats after a restore, or else this one. */
  default AccessOperation getOriginal() {
    return this instanceof RepeatAssignment repeat ? repeat.original : this;
  }

  /**
   * Creates a patient from a {@link PatientImage}, unless it exists or was purged. A patient that
   * awaits admission gets {@code teams} and keeps its content.
   */
  @Tag(0x3E49)
  record CreatePatient(List<TeamRef> teams, byte[] image) implements AccessOperation {
    public static CreatePatient createEmpty(TeamRef team) {
      return new CreatePatient(List.of(team), PatientImage.encodeNewPatient(Operations.EMPTY));
    }
  }

  /**
   * Makes {@code team} a former team of a patient, so that the writes of its current and former
   * members are held. An unknown patient is created without a team, and awaits admission.
   */
  @Tag(0xFA5A)
  record RequestAdmission(TeamRef team) implements AccessOperation {}

  /** Creates an unknown patient that awaits admission, so that a purge can mark it. */
  @Tag(0xB6C9)
  record ReservePatient() implements AccessOperation {}

  /** Sets a patient's teams, and creates the patient if it is unknown. */
  @Tag(0x16F6)
  record AssignPatient(List<TeamRef> teams, @Nullable Long sourceVersion)
      implements AccessOperation {}

  /**
   * Replaces an assignment or a creation that has {@code result} but for the copies of a canceled
   * handoff. It hands the patient off to the teams that still lack it.
   */
  @Tag(0xABA9)
  record AwaitCopies(AccessResult result) implements AccessOperation {}

  /** Changes nothing. Like a purge, it makes a handoff that lacks disk space serve the home. */
  @Tag(0x6735)
  record AwaitHome() implements AccessOperation {}

  /** Purges {@code records}, or the whole patient if there are none. */
  @Tag(0x9FFA)
  record PurgePatient(String purge, List<String> records, @Nullable String reference)
      implements AccessOperation {}

  /** Grants or revokes a user's membership. */
  @Tag(0xBDB8)
  record SetMembership(TeamRef team, boolean isMember, @Nullable Long sourceVersion)
      implements AccessOperation {}

  /**
   * An assignment while the cluster is closed after a restore, when the operator repeats calls that
   * the restored state may include. See {@code DirectoryEntry.versionedTeams}.
   */
  @Tag(0xCEE8)
  record RepeatAssignment(AssignPatient original, long historyId) implements AccessOperation {}

  /** Revokes one of a user's devices in all teams. */
  @Tag(0xF09C)
  record RevokeDevice(String device) implements AccessOperation {}

  /** Revokes the target device for every present and future user, in all partitions. */
  @Tag(0x9CE1)
  record RevokeSharedDevice() implements AccessOperation {}

  /** Ends all memberships of a user and defers later grants, or grants them again. */
  @Tag(0x45BF)
  record SetSuspension(boolean isSuspended) implements AccessOperation {}

  /** Makes the directory refuse every purge of a patient, or accept purges again. */
  @Tag(0x4CF6)
  record SetLegalHold(boolean isActive, @Nullable String reference) implements AccessOperation {}

  /** Releases a legal hold, unless the patient has one that was placed at another time. */
  @Tag(0x1AF1)
  record ReleaseLegalHold(long placedAtMillis) implements AccessOperation {}

  /** Changes nothing, and stores {@code status} as the result of a call that has none yet. */
  @Tag(0x3BC3)
  record RecordStatus(AccessOutcome.Status status) implements AccessOperation {}

  /** Sends the suspension of a user, if there is one, to all partitions. */
  @Tag(0xEE98)
  record ResendSuspension() implements AccessOperation {}

  /**
   * Makes each later revoke of a user's membership fence that user's reads in {@code partition}.
   */
  @Tag(0x83B1)
  record AddReviewPartition(int partition) implements AccessOperation {}
}

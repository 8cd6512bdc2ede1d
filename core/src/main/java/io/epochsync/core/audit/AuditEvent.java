package io.epochsync.core.audit;

import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.AccessRequest;
import io.epochsync.core.access.Target;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.protocol.Tag;
import io.epochsync.protocol.WireName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Who changed access, purged data or decided a held write, and when. It holds only IDs. */
public record AuditEvent(
    long timeMillis,
    String actor,
    Action action,
    Target target,
    List<String> teams,
    List<String> records,
    @Nullable String device,
    @Nullable String key,
    @Nullable String purge) {
  /** The order of the constants is part of the storage format. */
  public enum Action implements WireName {
    @Tag(0)
    PATIENT_CREATED,
    @Tag(1)
    PATIENT_ASSIGNED,
    @Tag(2)
    PATIENT_PURGED,
    @Tag(3)
    RECORDS_PURGED,
    @Tag(4)
    MEMBERSHIP_GRANTED,
    @Tag(5)
    MEMBERSHIP_REVOKED,
    @Tag(6)
    DEVICE_REVOKED,
    @Tag(7)
    HELD_WRITE_RELEASED,
    @Tag(8)
    HELD_WRITE_DISCARDED,
    @Tag(9)
    ADMISSION_REQUESTED,
    @Tag(10)
    DISCARDED_WRITE_PURGED,
    @Tag(11)
    LATE_NOTES_ENABLED,
    @Tag(12)
    LATE_NOTES_DISABLED,
    @Tag(13)
    LATE_NOTE_ACCEPTED,
    @Tag(14)
    USER_SUSPENDED,
    @Tag(15)
    USER_RESUMED,
    @Tag(16)
    LEGAL_HOLD_PLACED,
    @Tag(17)
    LEGAL_HOLD_RELEASED,
    @Tag(18)
    REVIEW_SCOPE_REVOKED
  }

  public AuditEvent withoutRecords() {
    return new AuditEvent(timeMillis, actor, action, target, teams, List.of(), device, key, purge);
  }

  /** Returns the event of a request that has finished and has changed {@code target}. */
  public static AuditEvent ofRequest(Target target, AccessRequest request, long timeMillis) {
    List<TeamRef> teams = List.of();
    List<String> records = List.of();
    String device = null;
    String key = null;
    String purge = null;
    Action action =
        switch (request.operation().getOriginal()) {
          case AccessOperation.CreatePatient creation -> {
            teams = creation.teams();
            yield Action.PATIENT_CREATED;
          }
          case AccessOperation.RequestAdmission admission -> {
            teams = List.of(admission.team());
            yield Action.ADMISSION_REQUESTED;
          }
          case AccessOperation.ReservePatient _ -> Action.PATIENT_CREATED;
          case AccessOperation.AssignPatient assignment -> {
            teams = assignment.teams();
            yield Action.PATIENT_ASSIGNED;
          }
          case AccessOperation.PurgePatient operation -> {
            records = operation.records();
            purge = operation.purge();
            key = HeldWrite.findPurgedKey(records);
            if (key != null) {
              records = List.of();
              yield Action.DISCARDED_WRITE_PURGED;
            }
            yield records.isEmpty() ? Action.PATIENT_PURGED : Action.RECORDS_PURGED;
          }
          case AccessOperation.SetMembership membership -> {
            teams = List.of(membership.team());
            yield membership.isMember() ? Action.MEMBERSHIP_GRANTED : Action.MEMBERSHIP_REVOKED;
          }
          case AccessOperation.RepeatAssignment _ ->
              throw new IllegalArgumentException(request.operation() + " has no original");
          case AccessOperation.SetSuspension(boolean isSuspended) ->
              isSuspended ? Action.USER_SUSPENDED : Action.USER_RESUMED;
          case AccessOperation.ReleaseLegalHold _ -> Action.LEGAL_HOLD_RELEASED;
          case AccessOperation.SetLegalHold hold ->
              hold.isActive() ? Action.LEGAL_HOLD_PLACED : Action.LEGAL_HOLD_RELEASED;
          case AccessOperation.AwaitCopies _,
              AccessOperation.AwaitHome _,
              AccessOperation.RecordStatus _,
              AccessOperation.ResendSuspension _,
              AccessOperation.AddReviewPartition _ ->
              throw new IllegalArgumentException("request " + request.id() + " changes nothing");
          case AccessOperation.RevokeSharedDevice _ -> {
            device = target.id();
            yield Action.DEVICE_REVOKED;
          }
          case AccessOperation.RevokeDevice revocation -> {
            device = revocation.device();
            yield Action.DEVICE_REVOKED;
          }
        };
    List<String> teamNames = teams.stream().map(TeamRef::name).toList();
    return new AuditEvent(
        timeMillis, request.actor(), action, target, teamNames, records, device, key, purge);
  }

  /**
   * Returns the event of a revoke that has ended no membership, but the reviews of {@code team}.
   */
  public static AuditEvent ofReviewScopeRevoke(
      String actor, Target user, String team, long timeMillis) {
    return new AuditEvent(
        timeMillis,
        actor,
        Action.REVIEW_SCOPE_REVOKED,
        user,
        List.of(team),
        List.of(),
        null,
        null,
        null);
  }

  public static AuditEvent ofLateNoteSetting(
      String actor, String team, boolean isEnabled, long timeMillis) {
    Action action = isEnabled ? Action.LATE_NOTES_ENABLED : Action.LATE_NOTES_DISABLED;
    return new AuditEvent(
        timeMillis,
        actor,
        action,
        Target.ofUser(actor),
        List.of(team),
        List.of(),
        null,
        null,
        null);
  }

  /** Returns the event of a write that the setting of {@code team} has spared a review. */
  public static AuditEvent ofLateNote(
      Author author,
      String team,
      String patient,
      String key,
      List<String> records,
      long timeMillis) {
    return new AuditEvent(
        timeMillis,
        author.user(),
        Action.LATE_NOTE_ACCEPTED,
        Target.ofPatient(patient),
        List.of(team),
        records,
        author.device(),
        key,
        null);
  }

  /** Returns the event of a command that has released or discarded a held write. */
  public static AuditEvent ofDecision(
      String actor, String patient, String key, boolean isRelease, long timeMillis) {
    return new AuditEvent(
        timeMillis,
        actor,
        isRelease ? Action.HELD_WRITE_RELEASED : Action.HELD_WRITE_DISCARDED,
        Target.ofPatient(patient),
        List.of(),
        List.of(),
        null,
        key,
        null);
  }
}

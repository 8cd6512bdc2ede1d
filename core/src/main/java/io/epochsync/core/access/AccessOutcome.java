package io.epochsync.core.access;

import io.epochsync.protocol.Tag;
import org.jspecify.annotations.Nullable;

/**
 * How an operation ended.
 *
 * @param assignmentEpoch the epoch of the patient, or 0 for a user or an unknown patient
 * @param purge the ID under which a purge is recorded
 */
public record AccessOutcome(Status status, long assignmentEpoch, @Nullable String purge) {
  /** The order of the constants is part of the storage format. */
  public enum Status {
    @Tag(0)
    CHANGED,
    @Tag(1)
    UNCHANGED,
    @Tag(2)
    PATIENT_PURGED,
    @Tag(3)
    PATIENT_UNKNOWN,
    /** A creation found the patient awaiting admission, and only set its teams. */
    @Tag(4)
    ADMITTED,
    /** The source version is not above the target's last one. */
    @Tag(5)
    OUTDATED,
    /** Before feature level 4, the patient has never had any of the records of a purge. */
    @Tag(6)
    NO_SUCH_RECORDS,
    /** The call has run before, and the {@code CallLedger} no longer has its result. */
    @Tag(7)
    RESULT_EXPIRED,
    /** A legal hold has prevented the purge. */
    @Tag(8)
    LEGAL_HOLD,
    /** The call was refused before it reached the directory, and must not run later. */
    @Tag(9)
    REFUSED,
    /** An import has written the first records of an existing patient. */
    @Tag(10)
    FILLED,
    /**
     * While the cluster is closed, an assignment can be a repeat or a duplicate, and has not run.
     */
    @Tag(11)
    AMBIGUOUS,
    /** As {@link #OUTDATED}, for the revoke of a team that a suspended user gets at the resume. */
    @Tag(12)
    OUTDATED_WHILE_SUSPENDED
  }

  public static AccessOutcome of(Status status, long assignmentEpoch) {
    return new AccessOutcome(status, assignmentEpoch, null);
  }
}

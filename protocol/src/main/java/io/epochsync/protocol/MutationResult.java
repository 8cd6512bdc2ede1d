package io.epochsync.protocol;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one mutation.
 *
 * @param reason null exactly if {@code status} is {@code APPLIED}
 * @param version the patient version of an applied mutation, otherwise 0
 * @param detail names the cause of an {@code INVALID} or {@code TOO_LARGE} rejection
 * @param purgedRecords the purged records that the mutation names
 */
public record MutationResult(
    Status status,
    @Nullable Reason reason,
    long version,
    boolean duplicate,
    List<Conflict> conflicts,
    @Nullable String detail,
    List<String> purgedRecords) {
  /** The order of the constants is part of the binary formats. */
  public enum Status implements WireName {
    APPLIED,
    HELD,
    REJECTED,
    RETRY
  }

  /** Why a mutation was not applied. The order of the constants is part of the binary formats. */
  public enum Reason implements WireName {
    ACCESS_REVOKED(Status.HELD),
    DEVICE_REVOKED(Status.HELD),
    RECORD_DELETED(Status.HELD),
    RECORD_NOT_FOUND(Status.HELD),
    KEY_EXPIRED(Status.HELD),
    CONFLICT(Status.HELD),
    FORBIDDEN(Status.REJECTED),
    PURGED(Status.REJECTED),
    KEY_REUSED(Status.REJECTED),
    INVALID(Status.REJECTED),
    TOO_LARGE(Status.REJECTED),
    DISCARDED(Status.REJECTED),
    UNAVAILABLE(Status.RETRY),
    RECORD_PURGED(Status.HELD),
    CREATED_PATIENT_QUOTA(Status.RETRY),
    HELD_WRITE_QUOTA(Status.RETRY),
    DEPENDS_ON_HELD(Status.HELD),
    BASE_LOST(Status.HELD),
    DEPENDENCY_LOST(Status.RETRY),
    WRITE_PURGED(Status.REJECTED),
    UNCONFIRMED_REPLAY(Status.HELD);

    private final Status status;

    Reason(Status status) {
      this.status = status;
    }

    public Status getStatus() {
      return status;
    }
  }

  /**
   * A field that another writer changed after the mutation's base version, or a whole record if
   * {@code field} is null.
   */
  public record Conflict(String record, @Nullable String field) {}

  public static MutationResult applied(long version, boolean duplicate, List<Conflict> conflicts) {
    return new MutationResult(
        Status.APPLIED, null, version, duplicate, conflicts, null, Collections.emptyList());
  }

  public static MutationResult refused(Reason reason) {
    return refused(reason, null);
  }

  public static MutationResult refused(Reason reason, @Nullable String detail) {
    return new MutationResult(
        reason.getStatus(),
        reason,
        0,
        false,
        Collections.emptyList(),
        detail,
        Collections.emptyList());
  }

  /**
   * Returns the result that a response states, or throws {@link MalformedDataException} if its
   * members contradict each other. The name of an unknown reason goes into {@code detail}.
   */
  public static MutationResult createFromResponse(
      Status status,
      @Nullable String reasonName,
      long version,
      boolean duplicate,
      List<Conflict> conflicts,
      @Nullable String detail,
      List<String> purgedRecords) {
    Reason reason = reasonName == null ? null : WireName.find(Reason.values(), reasonName);
    boolean isConsistent =
        status == Status.APPLIED
            ? version > 0 && reason == null
            : reasonName != null && (reason == null || reason.getStatus() == status);
    if (!isConsistent) {
      throw new MalformedDataException(
          "result with status " + status + " has reason " + reason + " and version " + version);
    }
    String fullDetail =
        reasonName == null || reason != null
            ? detail
            : detail == null ? reasonName : reasonName + ": " + detail;
    return new MutationResult(
        status, reason, version, duplicate, conflicts, fullDetail, purgedRecords);
  }

  public MutationResult withPurgedRecords(List<String> records) {
    return new MutationResult(status, reason, version, duplicate, conflicts, detail, records);
  }
}

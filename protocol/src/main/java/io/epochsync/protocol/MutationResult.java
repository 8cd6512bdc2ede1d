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
    @Tag(0)
    APPLIED,
    @Tag(1)
    HELD,
    @Tag(2)
    REJECTED,
    @Tag(3)
    RETRY
  }

  /** Why a mutation was not applied. The order of the constants is part of the binary formats. */
  public enum Reason implements WireName {
    @Tag(0)
    ACCESS_REVOKED(Status.HELD),
    @Tag(1)
    DEVICE_REVOKED(Status.HELD),
    @Tag(2)
    RECORD_DELETED(Status.HELD),
    @Tag(3)
    RECORD_NOT_FOUND(Status.HELD),
    @Tag(4)
    KEY_EXPIRED(Status.HELD),
    @Tag(5)
    CONFLICT(Status.HELD),
    @Tag(6)
    FORBIDDEN(Status.REJECTED),
    @Tag(7)
    PURGED(Status.REJECTED),
    @Tag(8)
    KEY_REUSED(Status.REJECTED),
    @Tag(9)
    INVALID(Status.REJECTED),
    @Tag(10)
    TOO_LARGE(Status.REJECTED),
    @Tag(11)
    DISCARDED(Status.REJECTED),
    @Tag(12)
    UNAVAILABLE(Status.RETRY),
    @Tag(13)
    RECORD_PURGED(Status.HELD),
    @Tag(14)
    CREATED_PATIENT_QUOTA(Status.RETRY),
    @Tag(15)
    HELD_WRITE_QUOTA(Status.RETRY),
    @Tag(16)
    DEPENDS_ON_HELD(Status.HELD),
    @Tag(17)
    BASE_LOST(Status.HELD),
    @Tag(18)
    DEPENDENCY_LOST(Status.RETRY),
    @Tag(19)
    WRITE_PURGED(Status.REJECTED),
    @Tag(20)
    UNCONFIRMED_REPLAY(Status.HELD),

    /** Only a client library gives it, to an edit whose held write could not be withdrawn. */
    @Tag(21)
    WITHDRAWAL_REFUSED(Status.REJECTED),
    @Tag(22)
    RULE_VIOLATION(Status.HELD);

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
   * {@code field} is null. In a review, it can also be the violation of a write rule.
   *
   * @param rule the name of the violated rule, otherwise null
   * @param check the violated part of {@code rule}, such as {@code roles.update}, otherwise null
   */
  public record Conflict(
      String record, @Nullable String field, @Nullable String rule, @Nullable String check) {
    private static final int HAS_FIELD_FLAG = 1;
    private static final int HAS_RULE_FLAG = 2;

    public Conflict(String record, @Nullable String field) {
      this(record, field, null, null);
    }

    /** Reads the encoding of the log and of requests between nodes. */
    public static Conflict read(ByteReader reader) {
      String record = reader.readString();
      int flags = reader.readBoundedInt(HAS_FIELD_FLAG | HAS_RULE_FLAG);
      String field = (flags & HAS_FIELD_FLAG) == 0 ? null : reader.readString();
      return (flags & HAS_RULE_FLAG) == 0
          ? new Conflict(record, field)
          : new Conflict(record, field, reader.readString(), reader.readOptionalString());
    }

    public void write(ByteWriter writer) {
      writer
          .writeString(record)
          .writeByte((field == null ? 0 : HAS_FIELD_FLAG) | (rule == null ? 0 : HAS_RULE_FLAG));
      if (field != null) {
        writer.writeString(field);
      }
      if (rule != null) {
        writer.writeString(rule).writeOptionalString(check);
      }
    }

    /** Returns the same conflict of the whole record. */
    public Conflict omitField() {
      return new Conflict(record, null, rule, check);
    }
  }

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

package io.epochsync.protocol;

import org.jspecify.annotations.Nullable;

/**
 * What a write rule demands of one record of a mutation. The receiving node derives it from its
 * policy, and the patient's home evaluates it without one. It contains no value of the patient.
 *
 * @param rule the name of the rule
 * @param field the field of a {@code FIELD} or {@code LOCK} guard, otherwise null
 * @param lockingJson the canonical JSON text that fails a {@code LOCK} guard, otherwise null
 */
public record Guard(
    Kind kind, String rule, String record, @Nullable String field, @Nullable String lockingJson) {
  private static final Kind[] KINDS = Kind.values();

  /** When a guard fails, given its record before the mutation. */
  public enum Kind {
    /** The author may not create the record, so it fails unless the record is live. */
    @Tag(0)
    CREATE("roles.create"),

    /** The author may not update the record, so it fails if the record is live. */
    @Tag(1)
    UPDATE("roles.update"),

    /** The author may not delete the record. It always fails. */
    @Tag(2)
    DELETE("roles.delete"),

    /** A value does not match its field's schema. It always fails. */
    @Tag(3)
    FIELD("fields"),

    /** It fails if the field has the locking value. */
    @Tag(4)
    LOCK("lockedWhen"),

    /** It replaces more than {@link Limits#MAX_GUARDS_PER_MUTATION} guards, and always fails. */
    @Tag(5)
    LIMIT("limit");

    private final String check;

    Kind(String check) {
      this.check = check;
    }

    /** Returns the {@link MutationResult.Conflict#check} of a failed guard. */
    public String getCheck() {
      return check;
    }
  }

  public static Guard of(Kind kind, String rule, String record) {
    return new Guard(kind, rule, record, null, null);
  }

  public static Guard read(ByteReader reader) {
    return new Guard(
        reader.readEnum(KINDS),
        reader.readString(),
        reader.readString(),
        reader.readOptionalString(),
        reader.readOptionalString());
  }

  public void write(ByteWriter writer) {
    writer
        .writeEnum(kind)
        .writeString(rule)
        .writeString(record)
        .writeOptionalString(field)
        .writeOptionalString(lockingJson);
  }

  /** Returns how reviews list a failure of this guard. */
  public MutationResult.Conflict toConflict() {
    return new MutationResult.Conflict(record, field, rule, kind.check);
  }

  /** Returns about the encoded size. */
  public int estimateBytes() {
    return Long.BYTES
        + rule.length()
        + record.length()
        + (field == null ? 0 : field.length())
        + (lockingJson == null ? 0 : lockingJson.length());
  }
}

package io.epochsync.core.patient;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.Tag;
import org.jspecify.annotations.Nullable;

/**
 * One step in the history of a patient copy since its image was last written.
 *
 * @param packedKey the idempotency key, or the record ID for {@code RECORD_PURGED}
 * @param version the patient version after the entry
 * @param authorHash for {@code RELEASE_REFUSED}, the ID of the refused call
 * @param conflicts see {@link ConflictBits}
 * @param timeMillis the commit time of a write, of a purge, or of a discard whose write stays
 *     readable. It is 0 in other entries and at feature level 1.
 * @param baseVersion for {@code HELD}, the version after which changes conflict with a release
 * @param user who made an entry that has a time, or the empty string before feature level 3
 * @param basis for {@code HELD} from feature level 3 on
 */
public record JournalEntry(
    Kind kind,
    PackedKey packedKey,
    long version,
    long authorHash,
    byte[] conflicts,
    Operations operations,
    @Nullable HeldWrite held,
    long timeMillis,
    long baseVersion,
    String user,
    @Nullable Basis basis) {
  public static final byte[] NO_CONFLICTS = new byte[0];

  private static final Kind[] KINDS = Kind.values();

  /** Set in the encoded kind if a time follows the entry. */
  private static final int HAS_TIME_FLAG = 64;

  static final int HAS_USER_FLAG = 32;
  static final int HAS_BASIS_FLAG = 16;
  static final int KIND_MASK = 15;

  private static final int MIN_BYTES_TO_SCAN = 128;

  /** The order of the constants is part of the storage format. */
  public enum Kind {
    @Tag(0)
    APPLIED,
    @Tag(1)
    MIRRORED,
    @Tag(2)
    HELD,
    @Tag(3)
    RELEASED,
    @Tag(4)
    DISCARDED,
    @Tag(5)
    RECORD_PURGED,
    @Tag(6)
    RELEASE_REFUSED
  }

  /** Returns the text of {@code packedKey}. */
  public String key() {
    return packedKey.toString();
  }

  /** Returns an entry without an author, conflicts or a held write. */
  public static JournalEntry of(Kind kind, String key, long version, Operations operations) {
    return new JournalEntry(
        kind, PackedKey.of(key), version, 0, NO_CONFLICTS, operations, null, 0, 0, "", null);
  }

  /** Returns the entry of a change that a mirror has received from the patient's home. */
  public static JournalEntry ofMirrored(long version, Operations operations) {
    return of(Kind.MIRRORED, "", version, operations);
  }

  /** Returns the entry of a purge or a discard by the administrator {@code actor}. */
  public static JournalEntry ofAction(
      Kind kind, String key, long version, String actor, long timeMillis) {
    return new JournalEntry(
        kind,
        PackedKey.of(key),
        version,
        0,
        NO_CONFLICTS,
        Operations.EMPTY,
        null,
        Math.max(1, timeMillis),
        0,
        actor,
        null);
  }

  /** Returns the entry that records the refusal of {@code callId} in the held write {@code key}. */
  public static JournalEntry ofRefusal(String key, long version, long callId) {
    return new JournalEntry(
        Kind.RELEASE_REFUSED,
        PackedKey.of(key),
        version,
        callId,
        NO_CONFLICTS,
        Operations.EMPTY,
        null,
        0,
        0,
        "",
        null);
  }

  /** Returns this entry with only {@code remaining} of its operations, and without conflicts. */
  public JournalEntry redact(Operations remaining) {
    return new JournalEntry(
        kind,
        packedKey,
        version,
        authorHash,
        NO_CONFLICTS,
        remaining,
        held,
        timeMillis,
        baseVersion,
        user,
        basis);
  }

  JournalEntry withOperations(Operations replacement) {
    return new JournalEntry(
        kind,
        packedKey,
        version,
        authorHash,
        conflicts,
        replacement,
        held,
        timeMillis,
        baseVersion,
        user,
        basis);
  }

  /** Returns about the memory that the entry can add to a {@link PatientImage}. */
  long estimateDecodedBytes() {
    long byteCount =
        200 + 2L * operations.getByteCount() + (basis == null ? 0 : 4L * basis.estimateBytes());
    if (operations.getByteCount() < MIN_BYTES_TO_SCAN) {
      return 2 * byteCount;
    }
    for (OperationScanner scanner = operations.scan(); scanner.nextOperation(); ) {
      boolean isUpdate = scanner.getKind() == Operation.Kind.UPDATE;
      byteCount += isUpdate ? 100 : 400;
      while (scanner.nextField()) {
        byteCount += isUpdate ? 60 : 20;
      }
    }
    return byteCount;
  }

  static JournalEntry read(ByteReader reader) {
    int header = reader.readByte();
    boolean hasTime = (header & HAS_TIME_FLAG) != 0;
    Kind kind = KINDS[header & KIND_MASK];
    return new JournalEntry(
        kind,
        PackedKey.of(reader.readString()),
        reader.readVarint(),
        reader.readLong(),
        reader.readBytes(),
        Operations.read(reader),
        kind == Kind.HELD ? HeldWrite.CODEC.read(reader) : null,
        hasTime ? reader.readVarint() : 0,
        hasTime && kind == Kind.HELD ? reader.readVarint() : 0,
        (header & HAS_USER_FLAG) == 0 ? "" : reader.readString(),
        (header & HAS_BASIS_FLAG) == 0 ? null : Basis.CODEC.read(reader));
  }

  void write(ByteWriter writer) {
    operations.write(
        writer
            .writeByte(
                kind.ordinal()
                    | (timeMillis == 0 ? 0 : HAS_TIME_FLAG)
                    | (user.isEmpty() ? 0 : HAS_USER_FLAG)
                    | (basis == null ? 0 : HAS_BASIS_FLAG))
            .writeString(key())
            .writeVarint(version)
            .writeLong(authorHash)
            .writeBytes(conflicts));
    if (held != null) {
      HeldWrite.CODEC.write(held, writer);
    }
    if (timeMillis != 0) {
      writer.writeVarint(timeMillis);
      if (kind == Kind.HELD) {
        writer.writeVarint(baseVersion);
      }
    }
    if (!user.isEmpty()) {
      writer.writeString(user);
    }
    if (basis != null) {
      Basis.CODEC.write(basis, writer);
    }
  }
}

package io.epochsync.core.patient;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Operations;
import org.jspecify.annotations.Nullable;

/**
 * One step in the history of a patient copy since its image was last written.
 *
 * @param key the idempotency key, or the record ID for {@code RECORD_PURGED}
 * @param version the patient version after the entry
 * @param conflicts a bit for each field of {@code operations} that conflicted, in scan order
 */
public record JournalEntry(
    Kind kind,
    String key,
    long version,
    long authorHash,
    byte[] conflicts,
    Operations operations,
    @Nullable HeldWrite held) {
  public static final byte[] NO_CONFLICTS = new byte[0];

  private static final Kind[] KINDS = Kind.values();
  private static final RecordCodec<HeldWrite> HELD_CODEC = RecordCodec.of(HeldWrite.class);

  /** The order of the constants is part of the storage format. */
  public enum Kind {
    APPLIED,
    MIRRORED,
    HELD,
    RELEASED,
    DISCARDED,
    RECORD_PURGED
  }

  /** Returns an entry without an author, conflicts or a held write. */
  public static JournalEntry of(Kind kind, String key, long version, Operations operations) {
    return new JournalEntry(kind, key, version, 0, NO_CONFLICTS, operations, null);
  }

  static JournalEntry read(ByteReader reader) {
    Kind kind = reader.readEnum(KINDS);
    return new JournalEntry(
        kind,
        reader.readString(),
        reader.readVarint(),
        reader.readLong(),
        reader.readBytes(),
        Operations.read(reader),
        kind == Kind.HELD ? HELD_CODEC.read(reader) : null);
  }

  void write(ByteWriter writer) {
    operations.write(
        writer
            .writeEnum(kind)
            .writeString(key)
            .writeVarint(version)
            .writeLong(authorHash)
            .writeBytes(conflicts));
    if (held != null) {
      HELD_CODEC.write(held, writer);
    }
  }
}

package io.epochsync.core.patient;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.ChangeRows;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Operations;

/**
 * One record of a {@link TeamSegment}: a journal entry and, if the entry takes a version, the feed
 * change that shares its operations.
 *
 * <p>The stored form has the distance to the content's previous record, the content ID, and the
 * feed offset plus one. A change continues with its row of {@link ChangeRows} and the rest of the
 * entry: in a short form if it is a typical one, or else all but its operations. Any other record
 * continues with the patient and the whole entry.
 *
 * @param offset the feed offset, or {@link #NO_OFFSET}
 * @param rowBytes the size of the change's row
 */
public record SegmentRecord(
    long contentId,
    String patient,
    JournalEntry entry,
    long offset,
    int rowBytes,
    long committedAtMillis) {
  static final long NO_OFFSET = -1;

  /** The first bytes of the short forms, with which no encoded entry starts. */
  private static final int MIRRORED_FORM = 0x80;

  private static final int APPLIED_FORM = 0x81;

  /** Moves {@code record}, which must be a change, to the start of its row. */
  public static ByteReader seekChangeRow(ByteReader record) {
    readLink(record);
    record.readVarint();
    record.readVarint();
    return record;
  }

  /** Returns the size of the change's row. */
  static int writeChange(
      long link, long contentId, JournalEntry entry, Event.Change change, ByteWriter record) {
    int rowStart =
        record.writeVarint(link).writeVarint(contentId).writeVarint(change.offset() + 1).size();
    ChangeRows.writeChange(change, record);
    int rowBytes = record.size() - rowStart;
    if (entry.kind() == JournalEntry.Kind.MIRRORED) {
      record.writeByte(MIRRORED_FORM);
    } else if (!tryWriteApplied(entry, change, record)) {
      entry.withOperations(Operations.EMPTY).write(record);
    }
    return rowBytes;
  }

  /** As the other form, with the same result. */
  static int writeChange(
      long link, long contentId, EncodedChange change, long offset, ByteWriter record) {
    int rowStart = record.writeVarint(link).writeVarint(contentId).writeVarint(offset + 1).size();
    int rowBytes = change.writeRow(record).size() - rowStart;
    change.writeOutcome(record.writeByte(APPLIED_FORM));
    return rowBytes;
  }

  static void writeEntry(
      long link, long contentId, JournalEntry entry, String patient, ByteWriter record) {
    entry.write(
        record.writeVarint(link).writeVarint(contentId).writeVarint(0).writeString(patient));
  }

  /** Reads the distance to the content's previous record. */
  static long readLink(ByteReader record) {
    return record.readVarint();
  }

  /** Reads what follows the link. */
  public static SegmentRecord read(ByteReader record) {
    long contentId = record.readVarint();
    long offset = record.readVarint() - 1;
    int rowStart = record.getPosition();
    String patient = record.readString();
    if (offset == NO_OFFSET) {
      return new SegmentRecord(contentId, patient, JournalEntry.read(record), offset, 0, 0);
    }
    long version = record.readVarint();
    String user = record.readString();
    long committedAtMillis = record.readVarint();
    Operations operations = Operations.read(record);
    int rowBytes = record.getPosition() - rowStart;
    JournalEntry entry =
        switch (Byte.toUnsignedInt(record.getArray()[record.getPosition()])) {
          case MIRRORED_FORM -> JournalEntry.ofMirrored(version, operations);
          case APPLIED_FORM -> readApplied(record, version, user, committedAtMillis, operations);
          default -> JournalEntry.read(record).withOperations(operations);
        };
    return new SegmentRecord(contentId, patient, entry, offset, rowBytes, committedAtMillis);
  }

  /** Writes the short form of an applied write, if {@code entry} is one and has a UUID key. */
  private static boolean tryWriteApplied(
      JournalEntry entry, Event.Change change, ByteWriter record) {
    PackedKey key = entry.packedKey();
    if (entry.kind() != JournalEntry.Kind.APPLIED
        || key.text() != null
        || entry.basis() != null
        || !entry.user().equals(change.user())) {
      return false;
    }
    record
        .writeByte(APPLIED_FORM)
        .writeLong(key.high())
        .writeLong(key.low())
        .writeLong(entry.authorHash())
        .writeBytes(entry.conflicts())
        .writeSignedVarint(change.committedAtMillis() - entry.timeMillis());
    return true;
  }

  private static JournalEntry readApplied(
      ByteReader record, long version, String user, long committedAtMillis, Operations operations) {
    record.readByte();
    return new JournalEntry(
        JournalEntry.Kind.APPLIED,
        new PackedKey(record.readLong(), record.readLong(), null),
        version,
        record.readLong(),
        record.readBytes(),
        operations,
        null,
        committedAtMillis - record.readSignedVarint(),
        0,
        user,
        null);
  }
}

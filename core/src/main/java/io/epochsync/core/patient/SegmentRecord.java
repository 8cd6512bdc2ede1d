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
 * feed offset plus one. A change continues with its row of {@link ChangeRows} and the entry without
 * its operations. Any other record continues with the patient and the whole entry.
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
    entry.withOperations(Operations.EMPTY).write(record);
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
  static SegmentRecord read(ByteReader record) {
    long contentId = record.readVarint();
    long offset = record.readVarint() - 1;
    int rowStart = record.getPosition();
    String patient = record.readString();
    if (offset == NO_OFFSET) {
      return new SegmentRecord(contentId, patient, JournalEntry.read(record), offset, 0, 0);
    }
    record.readVarint();
    record.skip(record.readCount());
    long committedAtMillis = record.readVarint();
    Operations operations = Operations.read(record);
    int rowBytes = record.getPosition() - rowStart;
    return new SegmentRecord(
        contentId,
        patient,
        JournalEntry.read(record).withOperations(operations),
        offset,
        rowBytes,
        committedAtMillis);
  }
}

package io.epochsync.core.patient;

import io.epochsync.core.store.AppendLog;
import io.epochsync.protocol.ByteReader;
import java.util.function.Consumer;

/**
 * Consecutive journal entries of one content, as linked records of a {@link TeamSegment}. Any
 * thread can read them.
 *
 * @param firstEntry the number of the oldest entry
 * @param byteCount about the size of the entries
 */
record JournalChain(
    AppendLog.View records, long lastPosition, long firstEntry, int entryCount, long byteCount) {

  /** Visits the entries from the newest to the oldest. */
  final class ReverseCursor {
    private long position = lastPosition;
    private int remainingCount = entryCount;

    boolean hasPrevious() {
      return remainingCount > 0;
    }

    JournalEntry readPrevious() {
      return SegmentRecord.read(openPrevious()).entry();
    }

    private ByteReader openPrevious() {
      ByteReader record = records.readRecord(position);
      position -= SegmentRecord.readLink(record);
      remainingCount--;
      return record;
    }
  }

  /** Visits, in order, the entries whose numbers exceed {@code number}. */
  void visitEntriesAfter(long number, Consumer<JournalEntry> visitor) {
    ByteReader[] readers =
        new ByteReader[Math.clamp(firstEntry + entryCount - 1 - number, 0, entryCount)];
    ReverseCursor cursor = new ReverseCursor();
    for (int index = readers.length - 1; index >= 0; index--) {
      readers[index] = cursor.openPrevious();
    }
    for (ByteReader reader : readers) {
      visitor.accept(SegmentRecord.read(reader).entry());
    }
  }
}

package io.epochsync.core.team;

import io.epochsync.core.patient.SegmentRecord;
import io.epochsync.core.patient.TeamSegment;
import io.epochsync.core.store.AppendLog;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.ChangeRows;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * The changes of a {@link FeedBlock} until it is stored, as positions in a {@link TeamSegment}.
 * Owned by the state thread.
 */
final class UnstoredChanges {
  private final long startOffset;
  private Supplier<AppendLog.View> records;

  /** For each change, its position and the size of the rows up to and including its own. */
  private long[] index = new long[0];

  private int changeCount;

  UnstoredChanges(long startOffset, Supplier<AppendLog.View> records) {
    this.startOffset = startOffset;
    this.records = records;
  }

  void addChange(long position, int rowBytes) {
    if (2 * changeCount == index.length) {
      index = Arrays.copyOf(index, Math.max(8, 3 * changeCount / 2 * 2));
    }
    index[2 * changeCount] = position;
    index[2 * changeCount + 1] = (long) getRowStart(index, changeCount) + rowBytes;
    changeCount++;
  }

  /** Retains the records, which the segment can drop once it is asked to store the block. */
  void retainRecords() {
    AppendLog.View view = records.get();
    records = () -> view;
  }

  /** Returns the position of the first change, or {@link Long#MAX_VALUE} if there is none. */
  long getFirstPosition() {
    return changeCount == 0 ? Long.MAX_VALUE : index[0];
  }

  long getIndexBytes() {
    return (long) Long.BYTES * index.length;
  }

  /** Returns the size of the rows of a range. */
  int countBytes(long fromOffset, long toOffset) {
    return getRowStart(index, (int) (toOffset - startOffset))
        - getRowStart(index, (int) (fromOffset - startOffset));
  }

  /** Returns work for any thread that reads the rows of a range. */
  Supplier<ChangeRows> captureRows(long fromOffset, long toOffset) {
    AppendLog.View view = records.get();
    long[] captured = index;
    int from = (int) (fromOffset - startOffset);
    int to = (int) (toOffset - startOffset);
    return () -> {
      ByteWriter rows = new ByteWriter(getRowStart(captured, to) - getRowStart(captured, from));
      for (int change = from; change < to; change++) {
        ByteReader row = SegmentRecord.seekChangeRow(view.readRecord(captured[2 * change]));
        int rowBytes = getRowStart(captured, change + 1) - getRowStart(captured, change);
        rows.writeRaw(row.getArray(), row.getPosition(), rowBytes);
      }
      return new ChangeRows(fromOffset, rows.getArray(), 0, rows.size());
    };
  }

  private static int getRowStart(long[] index, int change) {
    return change == 0 ? 0 : (int) index[2 * change - 1];
  }
}

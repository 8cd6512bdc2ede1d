package io.epochsync.core.team;

import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.ChangeRows;
import io.epochsync.protocol.Event;
import java.util.Arrays;
import java.util.function.Supplier;

/** The changes of a {@link FeedBlock} until it is stored. Owned by the state thread. */
final class UnstoredChanges {
  private final long startOffset;
  private final ByteWriter rows = new ByteWriter(0);
  private int[] rowStarts = new int[0];
  private int changeCount;

  UnstoredChanges(long startOffset) {
    this.startOffset = startOffset;
  }

  /** Appends {@code change} and returns the size of its row. */
  int appendChange(Event.Change change) {
    if (changeCount == rowStarts.length) {
      rowStarts = Arrays.copyOf(rowStarts, Math.max(16, changeCount * 2));
    }
    int start = rows.size();
    rowStarts[changeCount++] = start;
    ChangeRows.writeChange(change, rows);
    return rows.size() - start;
  }

  /** Returns the size of the rows of a range. */
  int countBytes(long fromOffset, long toOffset) {
    return getRowStart(toOffset) - getRowStart(fromOffset);
  }

  /** Returns work for any thread that reads the rows of a range. */
  Supplier<ChangeRows> captureRows(long fromOffset, long toOffset) {
    ChangeRows range =
        new ChangeRows(fromOffset, rows.getArray(), getRowStart(fromOffset), getRowStart(toOffset));
    return () -> range;
  }

  private int getRowStart(long offset) {
    int index = (int) (offset - startOffset);
    return index == changeCount ? rows.size() : rowStarts[index];
  }
}

package io.epochsync.core.store;

import io.epochsync.core.model.Invariants;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.function.LongFunction;
import java.util.function.ObjLongConsumer;

/**
 * Byte records that are appended at the end and dropped from the start. They are all in memory, in
 * slabs, and a checkpoint stores only those that are new. A record's position counts the bytes of
 * all earlier records. Owned by the state thread.
 */
public final class AppendLog {
  private static final int MIN_SLAB_BYTES = 512;
  private static final int MAX_SLAB_BYTES = 32 << 10;
  private static final int TARGET_ROW_BYTES = 128 << 10;
  private static final int MAX_LENGTH_BYTES = 5;

  /** The memory that a slab or a stored row needs besides its records. */
  private static final int OVERHEAD_BYTES = 32;

  private static final byte[] NO_SLAB = {};

  private final LongFunction<byte[]> keyFactory;
  private final Deque<Long> rowPositions = new ArrayDeque<>(1);
  private View view = new View(new byte[0][], new long[0], 0);
  private byte[] openSlab = NO_SLAB;
  private int openSlabOffset;
  private long endPosition;
  private long storedPosition;
  private long slabBytes;

  /** Reads, on any thread, the records that the log had when it returned the view. */
  public static final class View {
    /** An element below {@link #slabCount} is never overwritten. */
    private final byte[][] slabs;

    private final long[] slabPositions;
    private final int slabCount;

    private View(byte[][] slabs, long[] slabPositions, int slabCount) {
      this.slabs = slabs;
      this.slabPositions = slabPositions;
      this.slabCount = slabCount;
    }

    public ByteReader readRecord(long position) {
      int index = findSlab(position);
      byte[] slab = slabs[index];
      int offset = (int) (position - slabPositions[index]);
      ByteReader header = new ByteReader(slab, offset, slab.length - offset);
      int length = header.readCount();
      return new ByteReader(slab, header.getPosition(), length);
    }

    private int findSlab(long position) {
      int index = Arrays.binarySearch(slabPositions, 0, slabCount, position);
      return index < 0 ? -index - 2 : index;
    }

    /** Returns the position after the slab {@code index}, or {@code limit} if that is lower. */
    private long getSlabEnd(int index, long limit) {
      return index + 1 < slabCount ? Math.min(limit, slabPositions[index + 1]) : limit;
    }

    private byte[] copyRange(long fromPosition, long toPosition) {
      ByteWriter range = new ByteWriter((int) (toPosition - fromPosition));
      long position = fromPosition;
      for (int index = findSlab(position); position < toPosition; index++) {
        long end = getSlabEnd(index, toPosition);
        range.writeRaw(
            slabs[index], (int) (position - slabPositions[index]), (int) (end - position));
        position = end;
      }
      return range.getArray();
    }
  }

  /** {@code keyFactory} returns the key of the row that starts at a position. */
  public AppendLog(LongFunction<byte[]> keyFactory) {
    this.keyFactory = keyFactory;
  }

  public View getView() {
    return view;
  }

  public long getEndPosition() {
    return endPosition;
  }

  public long getMemoryBytes() {
    return slabBytes + (long) OVERHEAD_BYTES * (view.slabCount + rowPositions.size());
  }

  /** Restores the end of a log that has no stored row. */
  public void restoreEndPosition(long position) {
    endPosition = Math.max(endPosition, position);
    storedPosition = endPosition;
  }

  /** Restores the next stored {@code row}, and visits each of its records with its position. */
  public void restoreRow(long position, byte[] row, ObjLongConsumer<ByteReader> visitor) {
    if (!rowPositions.isEmpty()) {
      Invariants.checkEqual(endPosition, position, "row position", "an append log");
    }
    endPosition = position;
    addSlab(row);
    rowPositions.add(position);
    openSlabOffset = row.length;
    endPosition += row.length;
    storedPosition = endPosition;
    for (ByteReader records = new ByteReader(row); records.hasRemaining(); ) {
      long recordPosition = position + records.getPosition();
      int length = records.readCount();
      visitor.accept(new ByteReader(row, records.skip(length), length), recordPosition);
    }
  }

  /** Appends the bytes of {@code record} and returns its position. */
  public long appendRecord(ByteWriter record) {
    int length = record.size();
    if (openSlab.length - openSlabOffset < MAX_LENGTH_BYTES + length) {
      int slabLength = Math.clamp(slabBytes / 2, MIN_SLAB_BYTES, MAX_SLAB_BYTES);
      addSlab(new byte[Math.max(slabLength, MAX_LENGTH_BYTES + length)]);
    }
    int offset = openSlabOffset;
    int remaining = length;
    for (; remaining > 0x7F; remaining >>>= 7) {
      openSlab[offset++] = (byte) (remaining | 0x80);
    }
    openSlab[offset++] = (byte) remaining;
    System.arraycopy(record.getArray(), 0, openSlab, offset, length);
    long position = endPosition;
    endPosition += offset + length - openSlabOffset;
    openSlabOffset = offset + length;
    return position;
  }

  /**
   * Adds the new records from {@code firstPosition} on to {@code checkpoint}, and drops the slabs
   * and rows that have only earlier records.
   */
  public void captureRows(Checkpoint checkpoint, long firstPosition) {
    while (!rowPositions.isEmpty()) {
      long position = rowPositions.removeFirst();
      if ((rowPositions.isEmpty() ? storedPosition : rowPositions.getFirst()) > firstPosition) {
        rowPositions.addFirst(position);
        break;
      }
      checkpoint.deleteRow(keyFactory.apply(position));
    }
    storedPosition = Math.max(storedPosition, firstPosition);
    View source = view;
    while (storedPosition < endPosition) {
      long start = storedPosition;
      long end = view.getSlabEnd(view.findSlab(start + TARGET_ROW_BYTES), endPosition);
      checkpoint.addStep(
          (_, batch) -> batch.put(keyFactory.apply(start), source.copyRange(start, end)));
      rowPositions.add(start);
      storedPosition = end;
    }
    dropSlabs(firstPosition == endPosition ? view.slabCount : view.findSlab(firstPosition));
  }

  private void addSlab(byte[] slab) {
    byte[][] slabs = view.slabs;
    long[] positions = view.slabPositions;
    int count = view.slabCount;
    if (count == slabs.length) {
      slabs = Arrays.copyOf(slabs, 2 * count + 2);
      positions = Arrays.copyOf(positions, slabs.length);
    }
    slabs[count] = slab;
    positions[count] = endPosition;
    view = new View(slabs, positions, count + 1);
    openSlab = slab;
    openSlabOffset = 0;
    slabBytes += slab.length;
  }

  private void dropSlabs(int count) {
    if (count == 0) {
      return;
    }
    for (int index = 0; index < count; index++) {
      slabBytes -= view.slabs[index].length;
    }
    view =
        new View(
            Arrays.copyOfRange(view.slabs, count, view.slabCount),
            Arrays.copyOfRange(view.slabPositions, count, view.slabCount),
            view.slabCount - count);
    if (view.slabCount == 0) {
      openSlab = NO_SLAB;
      openSlabOffset = 0;
    }
  }
}

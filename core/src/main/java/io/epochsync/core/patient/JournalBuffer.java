package io.epochsync.core.patient;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * The journal entries of all patients of a partition since its last checkpoint. Entries are
 * appended to shared slabs, and each points to its patient's previous one. A buffer per patient
 * would cost each write three cache misses and an object for the collector to copy.
 *
 * <p>Owned by the state thread. A {@link Chunk} can be read on any thread.
 */
final class JournalBuffer {
  private static final int MIN_SLAB_BYTES = 1 << 10;
  private static final int MAX_SLAB_BYTES = 128 << 10;

  private byte[][] slabs = new byte[4][];
  private int slabCount;
  private int slabOffset;
  private final ByteWriter scratch = new ByteWriter();

  /**
   * One patient's entries, numbered from {@code firstEntry}, which take {@code byteCount} bytes.
   */
  record Chunk(byte[][] slabs, long lastPosition, long firstEntry, int byteCount) {
    /** Visits the last {@code maxCount} entries in order. */
    void visitLastEntries(long maxCount, Consumer<JournalEntry> visitor) {
      List<ByteReader> readers = new ArrayList<>();
      for (ReverseCursor cursor = new ReverseCursor(this);
          readers.size() < maxCount && cursor.moveToPrevious(); ) {
        readers.add(cursor.createReader());
      }
      readers.reversed().forEach(reader -> visitor.accept(JournalEntry.read(reader)));
    }
  }

  /** Visits the entries of a chunk from the newest to the oldest. */
  static final class ReverseCursor {
    private final byte[][] slabs;
    private byte[] slab;
    private long position;
    private int remainingBytes;
    private int start;
    private int length;

    ReverseCursor(Chunk chunk) {
      slabs = chunk.slabs;
      slab = slabs[0];
      position = chunk.lastPosition;
      remainingBytes = chunk.byteCount;
    }

    /** Returns false after the oldest entry. */
    boolean moveToPrevious() {
      if (remainingBytes == 0) {
        return false;
      }
      slab = slabs[(int) (position >>> Integer.SIZE)];
      int trailerOffset = (int) position;
      ByteReader trailer = new ByteReader(slab, trailerOffset, slab.length - trailerOffset);
      length = trailer.readVarintAsInt();
      position = trailer.readVarint();
      start = trailerOffset - length;
      remainingBytes -= length;
      return true;
    }

    JournalEntry readEntry() {
      return JournalEntry.read(createReader());
    }

    private ByteReader createReader() {
      return new ByteReader(slab, start, length);
    }
  }

  /** Where an entry is, and its size without the trailer that links it. */
  record Location(long position, int byteCount) {}

  Location append(JournalEntry entry, long previousPosition) {
    scratch.clear();
    entry.write(scratch);
    int length = scratch.size();
    scratch.writeVarint(length).writeVarint(previousPosition);
    byte[] slab = reserveSlab(scratch.size());
    System.arraycopy(scratch.getArray(), 0, slab, slabOffset, scratch.size());
    long position = ((slabCount - 1L) << Integer.SIZE) | (slabOffset + length);
    slabOffset += scratch.size();
    return new Location(position, length);
  }

  Chunk createChunk(long lastPosition, long firstEntry, int byteCount) {
    return new Chunk(slabs, lastPosition, firstEntry, byteCount);
  }

  private byte[] reserveSlab(int byteCount) {
    int currentBytes = slabCount == 0 ? 0 : slabs[slabCount - 1].length;
    if (currentBytes - slabOffset < byteCount) {
      slabs = slabCount == slabs.length ? Arrays.copyOf(slabs, slabCount * 2) : slabs;
      slabs[slabCount++] =
          new byte
              [Math.max(byteCount, Math.clamp(currentBytes * 2L, MIN_SLAB_BYTES, MAX_SLAB_BYTES))];
      slabOffset = 0;
    }
    return slabs[slabCount - 1];
  }
}

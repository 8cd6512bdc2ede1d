package io.epochsync.core.export;

import io.epochsync.core.patient.SegmentRecord;
import io.epochsync.core.store.RowBatch;
import io.epochsync.core.store.Table;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Compression;
import java.util.Arrays;
import java.util.List;

/**
 * Consecutive records of one block of an {@link ExportLog}, in {@code length} bytes. Any thread can
 * read them.
 *
 * <p>A record is 0 and an {@link ExportRecord}, or else the sequence of a journal entry, its time
 * and its {@link SegmentRecord}. The last part is its <em>content</em>, which follows its length.
 *
 * @param slabs until the piece is stored, the array of a team's segment that has each entry. {@code
 *     bytes} then has only the content's position in that array.
 */
record ExportPiece(long firstOffset, byte[] bytes, int length, byte[][] slabs) {
  private static final long NO_SEQUENCE = 0;
  private static final byte[][] NO_SLABS = {};

  /** Visits the records in their order. */
  final class Cursor {
    private final ByteReader input = new ByteReader(bytes, 0, length);
    private long offset = firstOffset - 1;
    private long sequence;
    private long timeMillis;
    private int slabCount;
    private byte[] content = bytes;
    private int contentStart;
    private int contentLength;

    boolean next() {
      if (!input.hasRemaining()) {
        return false;
      }
      offset++;
      sequence = input.readVarint();
      timeMillis = sequence == NO_SEQUENCE ? 0 : input.readVarint();
      contentLength = input.readVarintAsInt();
      boolean isInSlab = sequence != NO_SEQUENCE && slabs.length > 0;
      content = isInSlab ? slabs[slabCount++] : bytes;
      contentStart = isInSlab ? input.readVarintAsInt() : input.skip(contentLength);
      return true;
    }

    long getOffset() {
      return offset;
    }

    int getContentLength() {
      return contentLength;
    }

    ExportRecord decodeRecord() {
      ByteReader reader = new ByteReader(content, contentStart, contentLength);
      if (sequence == NO_SEQUENCE) {
        return ExportRecord.CODEC.read(reader);
      }
      SegmentRecord change = SegmentRecord.read(reader);
      return new ExportRecord(
          timeMillis, new ExportEvent.Entry(change.patient(), sequence, change.entry(), List.of()));
    }

    private void copyRecord(ByteWriter output) {
      output.writeVarint(sequence);
      if (sequence != NO_SEQUENCE) {
        output.writeVarint(timeMillis);
      }
      output.writeVarint(contentLength).writeRaw(content, contentStart, contentLength);
    }
  }

  /** Appends records. It never changes what it has returned in a piece. */
  static final class Builder {
    private final long firstOffset;
    private final ByteWriter records = new ByteWriter(0);
    private byte[][] slabs = NO_SLABS;
    private int slabCount;

    Builder(long firstOffset) {
      this.firstOffset = firstOffset;
    }

    /** Returns the length of the content. */
    int appendRecord(ExportRecord record) {
      return writeRecord(record, records);
    }

    /** Refers to the remaining bytes of {@code segmentRecord}, which must never change. */
    void appendEntry(long sequence, long timeMillis, ByteReader segmentRecord) {
      if (slabCount == slabs.length) {
        slabs = Arrays.copyOf(slabs, 2 * slabCount + 2);
      }
      slabs[slabCount++] = segmentRecord.getArray();
      records
          .writeVarint(sequence)
          .writeVarint(timeMillis)
          .writeVarint(segmentRecord.getRemaining())
          .writeVarint(segmentRecord.getPosition());
    }

    long getMemoryBytes() {
      return records.size() + (long) Integer.BYTES * slabs.length;
    }

    ExportPiece capturePiece() {
      return new ExportPiece(firstOffset, records.getArray(), records.size(), slabs);
    }
  }

  static ExportPiece decodeRow(byte[] key, byte[] row) {
    byte[] bytes = Compression.readSection(new ByteReader(row), Integer.MAX_VALUE);
    return new ExportPiece(
        new ByteReader(key, key.length - Long.BYTES, Long.BYTES).readLong(),
        bytes,
        bytes.length,
        NO_SLABS);
  }

  void putRow(RowBatch batch) {
    int maxLength = length;
    for (Cursor cursor = new Cursor(); cursor.next(); ) {
      maxLength += cursor.sequence == NO_SEQUENCE ? 0 : cursor.contentLength;
    }
    ByteWriter records = new ByteWriter(maxLength);
    for (Cursor cursor = new Cursor(); cursor.next(); ) {
      cursor.copyRecord(records);
    }
    putRecords(records, batch);
  }

  /** Replaces the piece's row if it has purged data. */
  void scrubRow(PurgeFilter filter, RowBatch batch) {
    ByteWriter records = new ByteWriter(length);
    boolean hasPurgedData = false;
    for (Cursor cursor = new Cursor(); cursor.next(); ) {
      ExportRecord redacted = filter.findRedaction(cursor.decodeRecord());
      if (redacted == null) {
        cursor.copyRecord(records);
      } else {
        writeRecord(redacted, records);
        hasPurgedData = true;
      }
    }
    if (hasPurgedData) {
      putRecords(records, batch);
    }
  }

  private void putRecords(ByteWriter records, RowBatch batch) {
    ByteWriter row = new ByteWriter(records.size() / 2);
    Compression.writeSection(records, row);
    batch.put(
        Table.EXPORT_BLOCK.createKey(ExportBlocks.getBlock(firstOffset), firstOffset),
        row.toByteArray());
  }

  private static int writeRecord(ExportRecord record, ByteWriter output) {
    byte[] content = ExportRecord.CODEC.encode(record);
    output.writeVarint(NO_SEQUENCE).writeBytes(content);
    return content.length;
  }
}

package io.epochsync.core.export;

import io.epochsync.core.store.RowBatch;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Compression;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The records of an {@link ExportLog} from {@code horizon} up to {@code head}, without the data
 * that was purged before this view was captured. Any thread can read them.
 *
 * <p>An offset is a block number and an index in that block. Each checkpoint stores the new records
 * of a block as one compressed row, so finding an offset needs no index in memory.
 */
public final class ExportBlocks {
  /** A block ends with the record that reaches this size. */
  static final int MAX_BLOCK_BYTES = 256 << 10;

  private static final int TYPICAL_RECORD_BYTES = 256;
  private static final int INDEX_BITS = 20;

  private final long horizon;
  private final long head;
  private final List<Piece> unstoredPieces;
  private final PurgeFilter filter;

  /** Consecutive records of one block, each with its length, in {@code length} bytes. */
  record Piece(long firstOffset, byte[] bytes, int length) {
    static Piece decodeRow(byte[] key, byte[] row) {
      byte[] bytes = Compression.readSection(new ByteReader(row), Integer.MAX_VALUE);
      return new Piece(
          new ByteReader(key, key.length - Long.BYTES, Long.BYTES).readLong(), bytes, bytes.length);
    }

    void putRow(RowBatch batch) {
      ByteWriter row = new ByteWriter(length / 2);
      Compression.writeSection(new ByteWriter(length).writeRaw(bytes, 0, length), row);
      batch.put(
          Table.EXPORT_BLOCK.createKey(getBlock(firstOffset), firstOffset), row.toByteArray());
    }
  }

  /** Consecutive records, and the offset of the next one. */
  public record Range(List<ExportRecord> records, long endOffset) {}

  ExportBlocks(long horizon, long head, List<Piece> unstoredPieces, PurgeFilter filter) {
    this.horizon = horizon;
    this.head = head;
    this.unstoredPieces = unstoredPieces;
    this.filter = filter;
  }

  static long getBlock(long offset) {
    return offset >>> INDEX_BITS;
  }

  /** Returns the first offset of the block that follows the one of {@code offset}. */
  static long getNextBlockOffset(long offset) {
    return (getBlock(offset) + 1) << INDEX_BITS;
  }

  public long getHead() {
    return head;
  }

  /** Returns about the size of the result of {@link #readRange}. */
  public long estimateBytes(long offset, long maxBytes) {
    return getBlock(offset) == getBlock(head)
        ? Math.min(MAX_BLOCK_BYTES, (head - offset) * TYPICAL_RECORD_BYTES)
        : maxBytes + MAX_BLOCK_BYTES;
  }

  /**
   * Reads whole blocks from {@code offset} on, until they have {@code maxBytes}. The result is
   * valid only if the log's horizon has not passed {@code offset} afterwards.
   */
  public Range readRange(Store store, long offset, long maxBytes) {
    List<ExportRecord> records = new ArrayList<>();
    long next = offset;
    for (long byteCount = 0; next < head && byteCount < maxBytes; ) {
      for (Piece piece : readPieces(store, next)) {
        ByteReader input = new ByteReader(piece.bytes, 0, piece.length);
        for (long current = piece.firstOffset; input.hasRemaining() && current < head; current++) {
          int length = input.readCount();
          int start = input.skip(length);
          if (current >= next) {
            ExportRecord record =
                ExportRecord.CODEC.read(new ByteReader(piece.bytes, start, length));
            records.add(Objects.requireNonNullElse(filter.findRedaction(record), record));
            byteCount += length;
          }
        }
      }
      next = Math.min(head, getNextBlockOffset(next));
    }
    return new Range(records, next);
  }

  /** Returns the offset after the records that were committed before {@code beforeMillis}. */
  public long findHorizon(Store store, long beforeMillis) {
    long low = getBlock(horizon);
    long high = getBlock(head);
    while (low < high) {
      long middle = (low + high) >>> 1;
      List<ExportRecord> records = readRange(store, middle << INDEX_BITS, 1).records();
      if (records.isEmpty() || records.getLast().timeMillis() < beforeMillis) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    long start = Math.max(horizon, low << INDEX_BITS);
    return start
        + readRange(store, start, 1).records().stream()
            .takeWhile(record -> record.timeMillis() < beforeMillis)
            .count();
  }

  /** Rewrites the stored rows of {@code block} that have purged data. */
  void scrubBlock(Store store, long block, RowBatch batch) {
    store.scanPrefix(
        Table.EXPORT_BLOCK.createKey(block),
        (key, row) -> {
          Piece piece = Piece.decodeRow(key, row);
          ByteWriter output = new ByteWriter(piece.length);
          boolean hasPurgedData = false;
          for (ByteReader input = new ByteReader(piece.bytes); input.hasRemaining(); ) {
            byte[] encoded = input.readBytes();
            ExportRecord redacted = filter.findRedaction(ExportRecord.CODEC.decode(encoded));
            output.writeBytes(redacted == null ? encoded : ExportRecord.CODEC.encode(redacted));
            hasPurgedData |= redacted != null;
          }
          if (hasPurgedData) {
            new Piece(piece.firstOffset, output.getArray(), output.size()).putRow(batch);
          }
        });
  }

  /** Returns the pieces of the block of {@code offset}, at least from that offset on. */
  private Collection<Piece> readPieces(Store store, long offset) {
    NavigableMap<Long, Piece> pieces = new TreeMap<>();
    for (Piece piece : unstoredPieces) {
      if (getBlock(piece.firstOffset) == getBlock(offset)) {
        pieces.put(piece.firstOffset, piece);
      }
    }
    if (pieces.floorKey(offset) == null) {
      store.scanPrefix(
          Table.EXPORT_BLOCK.createKey(getBlock(offset)),
          (key, row) -> {
            Piece piece = Piece.decodeRow(key, row);
            pieces.putIfAbsent(piece.firstOffset, piece);
          });
    }
    return pieces.values();
  }
}

package io.epochsync.core.export;

import io.epochsync.core.store.RowBatch;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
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
  private final List<ExportPiece> unstoredPieces;
  private final PurgeFilter filter;

  /** Consecutive records, and the offset of the next one. */
  public record Range(List<ExportRecord> records, long endOffset) {}

  ExportBlocks(long horizon, long head, List<ExportPiece> unstoredPieces, PurgeFilter filter) {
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
      for (ExportPiece piece : readPieces(store, next)) {
        for (ExportPiece.Cursor cursor = piece.new Cursor();
            cursor.next() && cursor.getOffset() < head; ) {
          if (cursor.getOffset() >= next) {
            ExportRecord record = cursor.decodeRecord();
            records.add(Objects.requireNonNullElse(filter.findRedaction(record), record));
            byteCount += cursor.getContentLength();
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
        (key, row) -> ExportPiece.decodeRow(key, row).scrubRow(filter, batch));
  }

  /** Returns the pieces of the block of {@code offset}, at least from that offset on. */
  private Collection<ExportPiece> readPieces(Store store, long offset) {
    NavigableMap<Long, ExportPiece> pieces = new TreeMap<>();
    for (ExportPiece piece : unstoredPieces) {
      if (getBlock(piece.firstOffset()) == getBlock(offset)) {
        pieces.put(piece.firstOffset(), piece);
      }
    }
    if (pieces.floorKey(offset) == null) {
      store.scanPrefix(
          Table.EXPORT_BLOCK.createKey(getBlock(offset)),
          (key, row) -> {
            ExportPiece piece = ExportPiece.decodeRow(key, row);
            pieces.putIfAbsent(piece.firstOffset(), piece);
          });
    }
    return pieces.values();
  }
}

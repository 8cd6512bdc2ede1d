package io.epochsync.core.patient;

import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The rows of one content ID, which any thread can read.
 *
 * <p>A key ends in a position: 0 for the image, the first entry number of a journal row, or a
 * negative number for a {@link ContentPage}.
 *
 * <p>No row's key is a prefix of another's. A handoff stores a long row in pieces, whose keys after
 * the first extend the row's key. While the store has only some of a handoff's pieces, it also has
 * a marker whose key is just the content's prefix.
 *
 * @param unstoredPieces the received pieces that the store may lack, in key order
 * @param hasStoredPieces whether earlier pieces are only in the store
 * @param remainingPieces returns those of {@code unstoredPieces} that the store may still lack
 */
public record ContentRows(
    long id,
    List<Piece> unstoredPieces,
    boolean hasStoredPieces,
    Supplier<List<Piece>> remainingPieces) {
  private static final int PREFIX_BYTES = Table.PATIENT_CONTENT.createKey(0).length;

  /** A row or a part of one. {@code keySuffix} follows the content's prefix. */
  public record Piece(byte[] keySuffix, byte[] value) {
    byte[] createKey(long contentId) {
      return Table.PATIENT_CONTENT
          .startKey()
          .writeLong(contentId)
          .writeRaw(keySuffix)
          .toByteArray();
    }
  }

  /** Returns the rows of a content that the store has in full. */
  static ContentRows ofStored(long id) {
    return new ContentRows(id, List.of(), true, List::of);
  }

  byte[] createPrefix() {
    return Table.PATIENT_CONTENT.createKey(id);
  }

  byte[] createKey(long position) {
    return Table.PATIENT_CONTENT.createKey(id, position);
  }

  byte[] createPageKey(long pageId) {
    return createKey(pageId | Long.MIN_VALUE);
  }

  static long readPosition(byte[] key) {
    return new ByteReader(key, PREFIX_BYTES, Long.BYTES).readLong();
  }

  /** Visits the whole rows in key order. */
  void scanAllRows(Store store, BiConsumer<byte[], byte[]> visitor) {
    RowJoiner joiner = new RowJoiner(visitor);
    scanPieces(store, joiner::addPiece);
    joiner.finishRow();
  }

  /** As {@link #scanImageAndJournal}, for the stored row at {@code position}, if there is one. */
  void scanRow(
      Store store,
      long position,
      BiConsumer<byte[], byte[]> visitor,
      Consumer<byte[]> keyConsumer) {
    RowJoiner joiner = new RowJoiner(visitor);
    store.scanPrefix(
        createKey(position),
        (key, value) -> {
          keyConsumer.accept(key);
          joiner.addPiece(key, value);
        });
    joiner.finishRow();
  }

  /**
   * Visits the rows that are not pages, and passes the key of each piece to {@code keyConsumer}.
   */
  void scanImageAndJournal(
      Store store, BiConsumer<byte[], byte[]> visitor, Consumer<byte[]> keyConsumer) {
    RowJoiner joiner = new RowJoiner(visitor);
    BiConsumer<byte[], byte[]> pieceVisitor =
        (key, value) -> {
          if (readPosition(key) >= 0) {
            keyConsumer.accept(key);
            joiner.addPiece(key, value);
          }
        };
    if (unstoredPieces.isEmpty()) {
      store.scanPrefix(Arrays.copyOf(createPrefix(), PREFIX_BYTES + 1), pieceVisitor);
    } else {
      scanPieces(store, pieceVisitor);
    }
    joiner.finishRow();
  }

  /** The result outlives this object in cached images, so it retains no piece that is stored. */
  ContentPage.RowReader createPageReader(Store store) {
    long contentId = id;
    Supplier<List<Piece>> pieces = remainingPieces;
    return pageId ->
        new ContentRows(contentId, pieces.get(), true, pieces).readPage(store, pageId, _ -> {});
  }

  /** See {@link ContentPage.RowReader}. Passes the key of each piece to {@code keyConsumer}. */
  byte[] readPage(Store store, long pageId, Consumer<byte[]> keyConsumer) {
    byte[] rowKey = createPageKey(pageId);
    Map<byte[], byte[]> pieces = new TreeMap<>(Arrays::compareUnsigned);
    store.scanPrefix(rowKey, pieces::put);
    int index =
        Collections.binarySearch(
            unstoredPieces,
            new Piece(Arrays.copyOfRange(rowKey, PREFIX_BYTES, rowKey.length), new byte[0]),
            Comparator.comparing(Piece::keySuffix, Arrays::compareUnsigned));
    for (Piece piece :
        unstoredPieces.subList(index < 0 ? -index - 1 : index, unstoredPieces.size())) {
      if (readPosition(piece.createKey(id)) != readPosition(rowKey)) {
        break;
      }
      pieces.put(piece.createKey(id), piece.value);
    }
    if (!pieces.containsKey(rowKey)) {
      throw new OutdatedImageException(id, pageId);
    }
    pieces.keySet().forEach(keyConsumer);
    return joinValues(pieces.values());
  }

  /** Also deletes the pieces that earlier steps of {@code checkpoint} write. */
  static void captureDeletion(long id, Checkpoint checkpoint) {
    checkpoint.addStep((_, batch) -> batch.deletePrefix(Table.PATIENT_CONTENT.createKey(id)));
  }

  private void scanPieces(Store store, BiConsumer<byte[], byte[]> visitor) {
    byte[] prefix = createPrefix();
    byte[][] lastKey = {prefix};
    boolean[] hasMarker = {false};
    // Read before the scan, so that the store has had every piece that no longer remains.
    boolean hadStoredPieces = hasStoredPieces || remainingPieces.get().isEmpty();
    store.scanPrefix(
        prefix,
        (key, value) -> {
          if (key.length == prefix.length) {
            hasMarker[0] = true;
          } else {
            lastKey[0] = key;
            visitor.accept(key, value);
          }
        });
    // Otherwise the store has all rows, or a checkpoint has deleted them.
    if (hasMarker[0] || (lastKey[0].length == prefix.length && !hadStoredPieces)) {
      for (Piece piece : unstoredPieces) {
        byte[] key = piece.createKey(id);
        if (Arrays.compareUnsigned(key, lastKey[0]) > 0) {
          visitor.accept(key, piece.value);
        }
      }
    }
  }

  private static final class RowJoiner {
    private final BiConsumer<byte[], byte[]> visitor;
    private final List<byte[]> values = new ArrayList<>();
    private byte[] rowKey = {};

    RowJoiner(BiConsumer<byte[], byte[]> visitor) {
      this.visitor = visitor;
    }

    void addPiece(byte[] key, byte[] value) {
      if (values.isEmpty() || Arrays.mismatch(rowKey, key) != rowKey.length) {
        finishRow();
        rowKey = key;
      }
      values.add(value);
    }

    void finishRow() {
      if (!values.isEmpty()) {
        byte[] row = joinValues(values);
        values.clear();
        visitor.accept(rowKey, row);
      }
    }
  }

  private static byte[] joinValues(Collection<byte[]> values) {
    if (values.size() == 1) {
      return values.iterator().next();
    }
    ByteWriter row = new ByteWriter(values.stream().mapToInt(value -> value.length).sum());
    values.forEach(row::writeRaw);
    return row.getArray();
  }
}

package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.store.Table;
import io.epochsync.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Chunk {@code index} of the {@code count} chunks in which a handoff sends a patient's rows.
 *
 * @param exportHash the hash of all chunks. Replicas store the same content in different rows, so a
 *     new leader can continue its predecessor's chunks only if the hashes are equal.
 * @param header describes the rows; its ID is that of the source
 */
public record ContentChunk(
    long exportHash,
    int index,
    int count,
    PatientContent.Header header,
    List<ContentRows.Piece> pieces) {

  public boolean isLast() {
    return index == count - 1;
  }

  public int countBytes() {
    return pieces.stream().mapToInt(piece -> piece.keySuffix().length + piece.value().length).sum();
  }

  /** Splits rows into chunks whose values have at most {@code maxBytes} bytes. Not thread-safe. */
  static final class Splitter {
    private static final int PREFIX_BYTES = Table.PATIENT_CONTENT.createKey(0).length;

    private final int maxBytes;
    private final Hashes hashes;
    private final List<List<ContentRows.Piece>> chunks = new ArrayList<>();
    private int lastChunkBytes;
    private long hash;

    Splitter(int maxBytes, Hashes hashes) {
      this.maxBytes = maxBytes;
      this.hashes = hashes;
    }

    /** Takes the next row in key order. */
    void addRow(byte[] key, byte[] value) {
      for (int start = 0; start == 0 || start < value.length; start += maxBytes) {
        ByteWriter suffix =
            new ByteWriter(16).writeRaw(key, PREFIX_BYTES, key.length - PREFIX_BYTES);
        addPiece(
            (start == 0 ? suffix : suffix.writeInt(start)).toByteArray(),
            value.length <= maxBytes
                ? value
                : Arrays.copyOfRange(value, start, Math.min(value.length, start + maxBytes)));
      }
    }

    List<ContentChunk> createChunks(PatientContent.Header header) {
      return IntStream.range(0, chunks.size())
          .mapToObj(
              index ->
                  new ContentChunk(hash >>> 1, index, chunks.size(), header, chunks.get(index)))
          .toList();
    }

    private void addPiece(byte[] keySuffix, byte[] value) {
      if (chunks.isEmpty() || lastChunkBytes + value.length > maxBytes) {
        chunks.add(new ArrayList<>());
        lastChunkBytes = 0;
      }
      chunks.getLast().add(new ContentRows.Piece(keySuffix, value));
      lastChunkBytes += value.length;
      hash =
          hashes.hashPair(hash + chunks.size(), hashes.hashRange(keySuffix, 0, keySuffix.length));
      hash = hashes.hashPair(hash, hashes.hashRange(value, 0, value.length));
    }
  }
}

package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.Invariants;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The content of a patient copy at one instant, which any thread can load.
 *
 * <p>The store has an image row and journal rows for each content ID. Entries are numbered, and the
 * image row names how many it includes, so a checkpoint that completes after the snapshot was taken
 * causes no entry to be applied twice.
 *
 * @param unstoredImage the first image, or null if the store has an image row
 * @param chunks the journal entries that the store may lack, oldest first
 * @param lastEntry the number of the newest entry
 */
public record ContentSnapshot(
    ContentRows rows,
    byte @Nullable [] unstoredImage,
    List<JournalBuffer.Chunk> chunks,
    long lastEntry,
    Hashes hashes) {
  /** The position in the key of the image row. Journal entries are numbered from 1. */
  static final long IMAGE_POSITION = 0;

  public long contentId() {
    return rows.id();
  }

  /** Returns the content, or null if a checkpoint has deleted it since the snapshot was taken. */
  public @Nullable PatientImage loadImage(Store store, PatientImage.Scope scope) {
    return loadImage(store, scope, key -> {});
  }

  /** Also reports the key of each row that was read. */
  @Nullable PatientImage loadImage(
      Store store, PatientImage.Scope scope, Consumer<byte[]> keyConsumer) {
    @Nullable PatientImage[] stored = {null};
    if (unstoredImage == null) {
      rows.scanRows(
          store, (key, value) -> stored[0] = applyRow(stored[0], key, value, scope), keyConsumer);
    }
    PatientImage image =
        unstoredImage == null ? stored[0] : PatientImage.decode(unstoredImage, scope);
    if (image != null
        && !visitEntriesAfter(image.entryCount, entry -> image.apply(entry, hashes))) {
      throw new IllegalStateException(
          "the journal of content " + contentId() + " lacks entry " + (image.entryCount + 1));
    }
    return image;
  }

  /** Visits the buffered entries after {@code entryCount}. Returns false if there is a gap. */
  boolean visitEntriesAfter(long entryCount, Consumer<JournalEntry> visitor) {
    if (entryCount + 1 < (chunks.isEmpty() ? lastEntry + 1 : chunks.getFirst().firstEntry())) {
      return false;
    }
    if (entryCount < lastEntry) {
      chunks.forEach(
          chunk -> visitEntries(chunk.firstEntry(), chunk.gatherEntries(), entryCount, visitor));
    }
    return true;
  }

  /**
   * Passes the content to {@code sink} as one image. Returns its header, or null if it is deleted.
   */
  PatientContent.@Nullable Header exportFoldedRows(
      Store store,
      PatientImage.Scope scope,
      long keyHorizonMillis,
      BiConsumer<byte[], byte[]> sink) {
    PatientImage image = loadImage(store, scope);
    if (image == null) {
      return null;
    }
    sink.accept(
        createKey(IMAGE_POSITION),
        encodeImageRow(lastEntry, image.encodeForStorage(keyHorizonMillis)));
    return new PatientContent.Header(
        contentId(), lastEntry, 0, 0, image.getRecords().getByteCount());
  }

  /**
   * As {@link #exportFoldedRows}, but passes the stored and buffered rows without decoding them.
   */
  PatientContent.@Nullable Header exportStoredRows(
      Store store, PatientContent.Header header, BiConsumer<byte[], byte[]> sink) {
    LongSummaryStatistics journalRowBytes = new LongSummaryStatistics();
    // A checkpoint stores or folds whole chunks, so one of its entries shows that a chunk is
    // exported.
    long[] exportedEntry = {-1};
    BiConsumer<byte[], byte[]> exporter =
        (key, value) -> {
          long position = readPosition(key);
          if (position == IMAGE_POSITION) {
            exportedEntry[0] = new ByteReader(value).readVarint();
          } else {
            exportedEntry[0] = position;
            journalRowBytes.accept(value.length);
          }
          sink.accept(key, value);
        };
    if (unstoredImage == null) {
      rows.scanRows(store, exporter, _ -> {});
    } else {
      exporter.accept(createKey(IMAGE_POSITION), encodeImageRow(0, unstoredImage));
    }
    if (exportedEntry[0] < 0) {
      return null;
    }
    for (JournalBuffer.Chunk chunk : chunks) {
      if (chunk.firstEntry() > exportedEntry[0]) {
        exporter.accept(createKey(chunk.firstEntry()), chunk.gatherEntries());
      }
    }
    return new PatientContent.Header(
        contentId(),
        lastEntry,
        (int) journalRowBytes.getCount(),
        journalRowBytes.getSum(),
        header.recordBytesBound());
  }

  static byte[] encodeImageRow(long entryCount, byte[] image) {
    return new ByteWriter(image.length + 24)
        .writeVarint(entryCount)
        .writeBytes(image)
        .toByteArray();
  }

  private @Nullable PatientImage applyRow(
      @Nullable PatientImage image, byte[] key, byte[] value, PatientImage.Scope scope) {
    long position = readPosition(key);
    if (position == IMAGE_POSITION) {
      ByteReader reader = new ByteReader(value);
      long entryCount = reader.readVarint();
      PatientImage decoded = PatientImage.decode(reader.readBytes(), scope);
      decoded.entryCount = entryCount;
      return decoded;
    }
    if (image != null) {
      Invariants.checkEqual(image.entryCount + 1, position, "entry number", "a patient journal");
      visitEntries(position, value, image.entryCount, entry -> image.apply(entry, hashes));
    }
    return image;
  }

  private byte[] createKey(long position) {
    return Table.PATIENT_CONTENT.createKey(contentId(), position);
  }

  private static long readPosition(byte[] key) {
    return new ByteReader(key, key.length - Long.BYTES, Long.BYTES).readLong();
  }

  private static void visitEntries(
      long firstEntry, byte[] entries, long skippedCount, Consumer<JournalEntry> visitor) {
    ByteReader reader = new ByteReader(entries);
    for (long number = firstEntry; reader.hasRemaining(); number++) {
      JournalEntry entry = JournalEntry.read(reader);
      if (number > skippedCount) {
        visitor.accept(entry);
      }
    }
  }
}

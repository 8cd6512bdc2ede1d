package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.Invariants;
import io.epochsync.core.store.MissingRowException;
import io.epochsync.core.store.RowBatch;
import io.epochsync.core.store.Store;
import io.epochsync.protocol.ByteReader;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The content of a patient copy at one instant, which any thread can load. Each load returns null
 * if a checkpoint has deleted the content since.
 *
 * <p>The store has an image row and journal rows for each content ID. Entries are numbered, and the
 * image row names how many it includes, so a checkpoint that completes after the snapshot was taken
 * causes no entry to be applied twice.
 *
 * @param unstoredImage the first image, or null if the store has an image row
 * @param chains the journal entries that the store may lack, oldest first
 * @param lastEntry the number of the newest entry
 * @param isCurrent see {@link MissingRowException#isStateCurrent}
 */
public record ContentSnapshot(
    ContentRows rows,
    byte @Nullable [] unstoredImage,
    List<JournalChain> chains,
    long lastEntry,
    Hashes hashes,
    ContentSizes sizes,
    BooleanSupplier isCurrent) {
  /** The position in the key of the image row. Journal entries are numbered from 1. */
  private static final long IMAGE_POSITION = 0;

  /** The image and the journal rows of one instant. */
  private static final class StoredRows {
    final NavigableMap<Long, byte[]> journal = new TreeMap<>();
    ByteReader image = new ByteReader(new byte[0]);
    long imageEntryCount;

    void addRow(byte[] key, byte[] value) {
      long position = ContentRows.readPosition(key);
      if (position == IMAGE_POSITION) {
        ByteReader reader = new ByteReader(value);
        imageEntryCount = reader.readVarint();
        int length = reader.readCount();
        image = new ByteReader(value, reader.skip(length), length);
      } else {
        journal.put(position, value);
      }
    }
  }

  /** Returns the snapshot of {@code rows} that nothing else changes while it is read. */
  static ContentSnapshot ofExclusiveRows(
      ContentRows rows, byte @Nullable [] unstoredImage, Hashes hashes, ContentSizes sizes) {
    return new ContentSnapshot(rows, unstoredImage, List.of(), 0, hashes, sizes, () -> true);
  }

  public long contentId() {
    return rows.id();
  }

  /** Returns this snapshot for use after its image and its received pieces have been stored. */
  ContentSnapshot withStoredRows() {
    return new ContentSnapshot(
        ContentRows.ofStored(contentId()), null, chains, lastEntry, hashes, sizes, isCurrent);
  }

  public @Nullable PatientImage loadImage(Store store, PatientImage.Scope scope) {
    StoredRows stored = readRows(store, _ -> {});
    return stored == null ? null : buildImage(store, stored, scope);
  }

  /**
   * Returns the records of the image without decoding them, usually after one read. Returns null if
   * the image precedes {@code minVersion}, or its records are not in one section.
   */
  public @Nullable StoredRecords readStoredRecords(Store store, long minVersion) {
    ByteReader image = readImageOnly(store);
    StoredRecords records = image == null ? null : PatientImage.findStoredRecords(image);
    return records != null && records.version() >= minVersion ? records : null;
  }

  /** Returns the result of {@code reader}, which runs again if a fold replaces a page meanwhile. */
  public <T> @Nullable T readImage(
      Store store, PatientImage.Scope scope, Function<PatientImage, T> reader) {
    return readWithRetry(store, stored -> reader.apply(buildImage(store, stored, scope)));
  }

  /**
   * Requires that a fold explains why an image row with {@code outdatedEntryCount} entries has
   * missed a page, given that the image row now has {@code foldedEntryCount}.
   */
  void checkFoldedAfter(long foldedEntryCount, long outdatedEntryCount) {
    if (foldedEntryCount <= outdatedEntryCount) {
      throw new MissingRowException(
          "the store lacks a page of content " + contentId() + " at entry " + foldedEntryCount,
          isCurrent);
    }
  }

  /** See {@link HomeLedger#listHeldWrites}. */
  public @Nullable List<HeldWrite> readHeldWrites(Store store) {
    return readImage(store, PatientImage.Scope.LEDGER, image -> image.getLedger().listHeldWrites());
  }

  /** Builds the index without decoding a stored record's values. */
  @Nullable PatientIndex loadIndex(Store store) {
    return readWithRetry(store, stored -> buildIndex(store, stored));
  }

  private PatientIndex buildIndex(Store store, StoredRows stored) {
    PatientIndex index =
        PatientIndex.of(
            decodeImage(store, stored, PatientImage.Scope.INDEX),
            hashes,
            lastEntry - stored.imageEntryCount);
    visitJournal(stored, entry -> index.applyEntry(entry, HashedEntry.of(entry, hashes)));
    index.trimOldHistory();
    return index;
  }

  /** Visits the buffered entries after {@code entryCount}. Returns false if there is a gap. */
  boolean visitEntriesAfter(long entryCount, Consumer<JournalEntry> visitor) {
    if (entryCount + 1 < (chains.isEmpty() ? lastEntry + 1 : chains.getFirst().firstEntry())) {
      return false;
    }
    chains.forEach(chain -> chain.visitEntriesAfter(entryCount, visitor));
    return true;
  }

  /** Passes the rows that the store lacks to {@code sink}. */
  void writeUnstoredRows(BiConsumer<byte[], byte[]> sink) {
    writeUnstoredImage(sink);
    chains.forEach(chain -> writeChain(chain, sink));
  }

  void writeUnstoredImage(BiConsumer<byte[], byte[]> sink) {
    if (unstoredImage != null) {
      sink.accept(
          rows.createKey(IMAGE_POSITION),
          PatientImage.startRow(0, unstoredImage.length).writeRaw(unstoredImage).getArray());
    }
  }

  /** Replaces the stored and buffered journal by one row. */
  void mergeJournal(Store store, RowBatch batch) {
    Consumer<byte[]> deleter =
        key -> {
          if (ContentRows.readPosition(key) != IMAGE_POSITION) {
            batch.delete(key);
          }
        };
    StoredRows stored = Objects.requireNonNull(readRows(store, deleter));
    JournalRow merged = new JournalRow();
    visitJournal(stored, merged::addEntry);
    batch.put(rows.createKey(stored.imageEntryCount + 1), merged.encode());
  }

  /** Replaces the journal and the image by a new image. The store must have no later entry. */
  JournalFold.Result foldJournal(Store store, long keyHorizonMillis, RowBatch batch) {
    StoredRows stored = Objects.requireNonNull(readRows(store, batch::delete));
    if (!chains.isEmpty()) {
      // A pending fold has stored these entries, which are in memory anyway.
      stored.journal.tailMap(chains.getFirst().firstEntry()).clear();
    }
    PatientImage image = buildImage(store, stored, PatientImage.Scope.RECORDS_AND_LEDGER);
    return replaceImage(store, image, keyHorizonMillis, batch);
  }

  /**
   * Folds the first stored journal rows, until they need about {@code maxBytes} in memory. Returns
   * false if that has reached the end of the journal. Nothing else may be writing the rows.
   */
  boolean foldJournalPrefix(Store store, long keyHorizonMillis, long maxBytes, RowBatch batch) {
    StoredRows stored = new StoredRows();
    rows.scanRow(store, IMAGE_POSITION, stored::addRow, batch::delete);
    if (!stored.image.hasRemaining()) {
      return false;
    }
    PatientImage image = decodeImage(store, stored, PatientImage.Scope.RECORDS_AND_LEDGER);
    long endBytes = image.estimateBytes() + maxBytes;
    for (long entryCount = -1;
        entryCount < image.entryCount && image.estimateBytes() < endBytes; ) {
      entryCount = image.entryCount;
      rows.scanRow(store, entryCount + 1, stored::addRow, batch::delete);
      stored.journal.values().forEach(row -> JournalRow.visitEntries(row, image::apply));
      stored.journal.clear();
    }
    boolean isFull = image.estimateBytes() >= endBytes;
    replaceImage(store, image, keyHorizonMillis, batch);
    return isFull;
  }

  private JournalFold.Result replaceImage(
      Store store, PatientImage image, long keyHorizonMillis, RowBatch batch) {
    PageChanges changes = new PageChanges(hashes, sizes, image.entryCount);
    batch.put(rows.createKey(IMAGE_POSITION), image.encodeRow(keyHorizonMillis, changes));
    changes.removedIds.forEach(id -> rows.readPage(store, id, batch::delete));
    changes.addedRows.forEach((id, row) -> batch.put(rows.createPageKey(id), row));
    return new JournalFold.Result(image.getRecords().getBytesBound(), !changes.isEmpty());
  }

  /** Passes the rows of a fold to {@code sink} in key order, and returns their header. */
  PatientContent.@Nullable Header readFoldedRows(
      Store store,
      PatientImage.Scope scope,
      long keyHorizonMillis,
      BiConsumer<byte[], byte[]> sink) {
    return readImage(
        store,
        scope,
        image -> writeImageRows(store, image, image.entryCount, keyHorizonMillis, sink));
  }

  /**
   * As {@link #readFoldedRows}, for an {@code image} that can have later entries.
   *
   * @param foldId determines the IDs of new pages, and must differ between different contents
   */
  PatientContent.Header writeImageRows(
      Store store,
      PatientImage image,
      long foldId,
      long keyHorizonMillis,
      BiConsumer<byte[], byte[]> sink) {
    PageChanges changes = new PageChanges(hashes, sizes, foldId);
    NavigableMap<byte[], byte[]> folded = new TreeMap<>(Arrays::compareUnsigned);
    folded.put(rows.createKey(IMAGE_POSITION), image.encodeRow(keyHorizonMillis, changes));
    changes.keptIds.forEach(
        id -> folded.put(rows.createPageKey(id), rows.readPage(store, id, _ -> {})));
    changes.addedRows.forEach((id, row) -> folded.put(rows.createPageKey(id), row));
    changes.addedRows.clear();
    drainRows(folded, sink);
    return new PatientContent.Header(
        contentId(), image.entryCount, 0, 0, image.getRecords().getBytesBound());
  }

  /** As {@link #readFoldedRows}, but passes the stored rows without decoding them. */
  PatientContent.@Nullable Header readStoredRows(
      Store store, PatientContent.Header header, BiConsumer<byte[], byte[]> sink) {
    NavigableMap<byte[], byte[]> exported = new TreeMap<>(Arrays::compareUnsigned);
    if (unstoredImage != null) {
      writeUnstoredRows(sink);
      return header;
    }
    rows.scanAllRows(store, exported::put);
    byte[] imageKey = rows.createKey(IMAGE_POSITION);
    if (!exported.containsKey(imageKey)) {
      return null;
    }
    long[] entryCount = {
      new ByteReader(Objects.requireNonNull(exported.get(imageKey))).readVarint()
    };
    if (!chains.isEmpty()) {
      exported.forEach(
          (key, value) -> {
            if (ContentRows.readPosition(key) > IMAGE_POSITION) {
              entryCount[0] += JournalRow.countEntries(value);
            }
          });
      if (entryCount[0] < lastEntry) {
        JournalRow buffered = new JournalRow();
        visitBufferedEntries(entryCount[0], buffered::addEntry);
        exported.put(rows.createKey(entryCount[0] + 1), buffered.encode());
      }
    }
    drainRows(exported, sink);
    return header;
  }

  /** Runs {@code reader} again, with the new rows, if a fold replaces a page meanwhile. */
  private <T> @Nullable T readWithRetry(Store store, Function<StoredRows, T> reader) {
    for (long outdatedEntryCount = -1; ; ) {
      StoredRows stored = readRows(store, _ -> {});
      if (stored == null) {
        return null;
      }
      checkFoldedAfter(stored.imageEntryCount, outdatedEntryCount);
      try {
        return reader.apply(stored);
      } catch (OutdatedImageException e) {
        outdatedEntryCount = stored.imageEntryCount;
      }
    }
  }

  private @Nullable ByteReader readImageOnly(Store store) {
    byte[] row = unstoredImage == null ? store.get(rows.createKey(IMAGE_POSITION)) : null;
    if (row != null) {
      ByteReader reader = new ByteReader(row);
      reader.readVarint();
      // Otherwise this is the first of several pieces.
      if (reader.readVarint() == reader.getRemaining()) {
        return reader;
      }
    }
    StoredRows stored = readRows(store, _ -> {});
    return stored == null ? null : stored.image;
  }

  private @Nullable StoredRows readRows(Store store, Consumer<byte[]> keyConsumer) {
    StoredRows stored = new StoredRows();
    if (unstoredImage == null) {
      rows.scanImageAndJournal(store, stored::addRow, keyConsumer);
    } else {
      stored.image = new ByteReader(unstoredImage);
    }
    return stored.image.hasRemaining() ? stored : null;
  }

  private PatientImage buildImage(Store store, StoredRows stored, PatientImage.Scope scope) {
    PatientImage image = decodeImage(store, stored, scope);
    visitJournal(stored, image::apply);
    return image;
  }

  /** Removes the image row from {@code stored}, so that it is not in memory twice. */
  private PatientImage decodeImage(Store store, StoredRows stored, PatientImage.Scope scope) {
    ByteReader image = stored.image;
    stored.image = new ByteReader(new byte[0]);
    return new PatientImage(
        image, stored.imageEntryCount, scope, hashes, sizes, rows.createPageReader(store));
  }

  /** Visits the stored and buffered entries that follow the image, and drains {@code stored}. */
  private void visitJournal(StoredRows stored, Consumer<JournalEntry> visitor) {
    long entryCount = stored.imageEntryCount;
    while (!stored.journal.isEmpty()) {
      Map.Entry<Long, byte[]> row = stored.journal.pollFirstEntry();
      Invariants.checkEqual(entryCount + 1, row.getKey(), "entry number", "a patient journal");
      entryCount += JournalRow.visitEntries(row.getValue(), visitor);
    }
    visitBufferedEntries(entryCount, visitor);
  }

  private void visitBufferedEntries(long entryCount, Consumer<JournalEntry> visitor) {
    if (!visitEntriesAfter(entryCount, visitor)) {
      throw new MissingRowException(
          "the journal of content " + contentId() + " lacks entry " + (entryCount + 1), isCurrent);
    }
  }

  private void writeChain(JournalChain chain, BiConsumer<byte[], byte[]> sink) {
    JournalRow[] row = {new JournalRow()};
    long[] firstEntry = {chain.firstEntry()};
    chain.visitEntriesAfter(
        0,
        entry -> {
          if (row[0].isFull()) {
            sink.accept(rows.createKey(firstEntry[0]), row[0].encode());
            firstEntry[0] += row[0].getEntryCount();
            row[0] = new JournalRow();
          }
          row[0].addEntry(entry);
        });
    sink.accept(rows.createKey(firstEntry[0]), row[0].encode());
  }

  /** Removes each row before {@code sink} gets it, because the sink can copy it. */
  private static void drainRows(
      NavigableMap<byte[], byte[]> rows, BiConsumer<byte[], byte[]> sink) {
    while (!rows.isEmpty()) {
      Map.Entry<byte[], byte[]> row = rows.pollFirstEntry();
      sink.accept(row.getKey(), row.getValue());
    }
  }
}

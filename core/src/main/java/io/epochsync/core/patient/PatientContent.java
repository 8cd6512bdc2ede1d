package io.epochsync.core.patient;

import io.epochsync.core.store.Checkpoint;
import io.epochsync.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored and buffered content of one patient copy: an image and a journal. A write appends
 * bytes to a buffer; a checkpoint stores the buffer as one row. It merges the rows when they are
 * many, and folds the journal into the image when it is long. Owned by the state thread.
 */
public final class PatientContent {
  private static final int MIN_ROWS_TO_MERGE = 8;
  private static final int MAX_JOURNAL_BYTES = 1 << 20;
  private static final int MAX_ENTRIES_TO_SEARCH = 512;

  private final long id;
  private byte @Nullable [] unstoredImage;
  private @Nullable StagedRows stagedRows;
  private JournalBuffer.@Nullable Chunk flushingChunk;
  private int bufferedBytes;
  private long lastBufferedPosition;
  private long firstBufferedEntry;
  private long entryCount;
  private int storedRowCount;
  private long storedJournalBytes;
  private long recordBytesBound;
  private boolean hasPurgedData;

  /** Counts the folds that have added or removed a {@link ContentPage}. */
  int pageGeneration;

  /** The persistent part of the bookkeeping. Replicas can differ in all but {@code id}. */
  public record Header(
      long id,
      long entryCount,
      int storedRowCount,
      long storedJournalBytes,
      long recordBytesBound) {}

  public PatientContent(Header header) {
    this(header.id, header);
  }

  /** Adopts {@code rows}, which {@code header} describes under another ID. */
  public PatientContent(Header header, StagedRows rows) {
    this(rows.getId(), header);
    stagedRows = rows;
  }

  private PatientContent(long id, Header header) {
    this.id = id;
    entryCount = header.entryCount;
    storedRowCount = header.storedRowCount;
    storedJournalBytes = header.storedJournalBytes;
    recordBytesBound = header.recordBytesBound;
  }

  public PatientContent(long id, byte[] image, long recordBytes) {
    this(new Header(id, 0, 0, 0, recordBytes));
    unstoredImage = image;
  }

  public long getId() {
    return id;
  }

  public long getEntryCount() {
    return entryCount;
  }

  /** Returns an upper bound of the size of the live records. */
  public long getRecordBytesBound() {
    return recordBytesBound;
  }

  /** Returns about the memory that a load of the image and the journal needs. */
  long estimateLoadBytes() {
    return Math.min(recordBytesBound, Limits.MAX_REQUEST_BYTES)
        + storedJournalBytes
        + bufferedBytes;
  }

  /** Returns whether {@link #append} has charged unstored entries for their decoded form. */
  boolean hasLongBuffer() {
    return Math.max(bufferedBytes, flushingChunk == null ? 0 : flushingChunk.byteCount())
        > MAX_JOURNAL_BYTES;
  }

  /** Returns whether the journal is long in relation to the records. */
  private boolean hasLongJournal(ContentSizes sizes) {
    return storedJournalBytes + bufferedBytes
        > Math.clamp(recordBytesBound / 2, sizes.getMinFoldBytes(), MAX_JOURNAL_BYTES);
  }

  /**
   * Appends {@code entry} and returns the memory that it takes until the next checkpoint. In a long
   * buffer, that includes the memory of a load or a fold.
   */
  long append(JournalEntry entry, JournalBuffer journal) {
    entryCount++;
    if (bufferedBytes == 0) {
      firstBufferedEntry = entryCount;
    }
    JournalBuffer.Location location = journal.append(entry, lastBufferedPosition);
    lastBufferedPosition = location.position();
    bufferedBytes += location.byteCount();
    recordBytesBound += entry.operations().getByteCount();
    hasPurgedData |= entry.kind() == JournalEntry.Kind.RECORD_PURGED;
    return location.byteCount()
        + (bufferedBytes > MAX_JOURNAL_BYTES ? entry.estimateDecodedBytes() : 0);
  }

  ContentSnapshot createSnapshot(PatientStorage storage) {
    List<JournalBuffer.Chunk> chunks = new ArrayList<>(2);
    if (flushingChunk != null) {
      chunks.add(flushingChunk);
    }
    if (bufferedBytes > 0) {
      chunks.add(
          storage.journal.createChunk(lastBufferedPosition, firstBufferedEntry, bufferedBytes));
    }
    return new ContentSnapshot(
        createRows(), unstoredImage, chunks, entryCount, storage.hashes, storage.sizes);
  }

  /**
   * Returns the outcome of {@code key} from the buffered entries. The search starts at the newest,
   * near which a retry's original is. Null means that the image must decide.
   */
  @Nullable KeyOutcome findBufferedOutcome(String key, PatientStorage storage) {
    int searchedCount = 0;
    for (JournalBuffer.Chunk chunk : createSnapshot(storage).chunks().reversed()) {
      for (var cursor = new JournalBuffer.ReverseCursor(chunk); cursor.moveToPrevious(); ) {
        JournalEntry entry = cursor.readEntry();
        if (++searchedCount > MAX_ENTRIES_TO_SEARCH
            || (entry.kind() != JournalEntry.Kind.APPLIED
                && entry.kind() != JournalEntry.Kind.HELD)) {
          return null;
        }
        if (entry.key().equals(key)) {
          return KeyOutcome.of(entry, storage.hashes);
        }
      }
    }
    return null;
  }

  /** Adds the buffered content to {@code checkpoint} and returns the matching header. */
  Header captureRows(
      Checkpoint checkpoint, long keyHorizonMillis, long heldBytes, PatientStorage storage) {
    if (bufferedBytes > 0 || unstoredImage != null) {
      captureChanges(checkpoint, keyHorizonMillis, heldBytes, storage);
    }
    if (stagedRows != null) {
      checkpoint.addCompletion(() -> stagedRows = null);
    }
    return createHeader();
  }

  Header createHeader() {
    return new Header(
        id,
        entryCount,
        storedRowCount + Integer.signum(bufferedBytes),
        storedJournalBytes + bufferedBytes,
        recordBytesBound);
  }

  private ContentRows createRows() {
    return stagedRows == null ? new ContentRows(id, List.of(), true) : stagedRows.createSnapshot();
  }

  private void captureChanges(
      Checkpoint checkpoint, long keyHorizonMillis, long heldBytes, PatientStorage storage) {
    ContentSnapshot snapshot = createSnapshot(storage);
    flushingChunk = bufferedBytes == 0 ? null : snapshot.chunks().getLast();
    bufferedBytes = 0;
    if (flushingChunk != null) {
      storedRowCount++;
      storedJournalBytes += flushingChunk.byteCount();
    }
    // The threshold depends on the ID so that patients with equal histories do not fold together.
    boolean hasManyRows = storedRowCount > MIN_ROWS_TO_MERGE + id % MIN_ROWS_TO_MERGE;
    // A fold copies every held write, so the journal must outweigh them.
    if (hasPurgedData
        || (hasLongJournal(storage.sizes) && storedJournalBytes > heldBytes * 2)
        || (unstoredImage != null && LegacyImage.isUncompressed(unstoredImage))) {
      captureFold(checkpoint, snapshot, keyHorizonMillis);
    } else if (hasManyRows && !hasLongJournal(storage.sizes)) {
      storedRowCount = 1;
      checkpoint.addStep(snapshot::mergeJournal);
    } else {
      checkpoint.addStep((_, batch) -> snapshot.writeUnstoredRows(batch::put));
    }
    checkpoint.addCompletion(
        () -> {
          flushingChunk = null;
          unstoredImage = null;
        });
  }

  /** Adds the deletion of every row of this content to {@code checkpoint}. */
  public void captureDeletion(Checkpoint checkpoint) {
    checkpoint.addStep(createRows()::deleteRows);
  }

  private void captureFold(Checkpoint checkpoint, ContentSnapshot snapshot, long keyHorizonMillis) {
    PageChanges changes = new PageChanges(snapshot.hashes(), snapshot.sizes(), entryCount);
    long[] boundExcess = {recordBytesBound};
    hasPurgedData = false;
    storedRowCount = 0;
    storedJournalBytes = 0;
    checkpoint.addStep(
        (store, batch) ->
            boundExcess[0] -= snapshot.foldJournal(store, keyHorizonMillis, changes, batch));
    checkpoint.addCompletion(
        () -> {
          recordBytesBound -= boundExcess[0];
          pageGeneration += changes.isEmpty() ? 0 : 1;
        });
  }
}

package io.epochsync.core.patient;

import io.epochsync.core.store.Checkpoint;
import io.epochsync.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The stored and buffered content of one patient copy: an image and a journal. The newest entries
 * are buffered in a {@link TeamSegment}, whose flush stores them as one row. It merges the rows
 * when they are many and small, and folds the journal into the image when it is long. Owned by the
 * state thread.
 */
public final class PatientContent {
  private static final int MIN_ROWS_TO_MERGE = 8;

  /** Merging rows of this size saves little disk space and load time, and must read them all. */
  private static final int EFFICIENT_ROW_BYTES = 1024;

  /** Multiplies the smallest journal that is folded or merged while rewrites are postponed. */
  private static final int POSTPONEMENT_FACTOR = 4;

  private static final int MAX_JOURNAL_BYTES = 1 << 20;
  private static final int MAX_ENTRIES_TO_SEARCH = 512;

  /** About the size of an entry without its key and operations. */
  private static final int ENTRY_OVERHEAD_BYTES = 24;

  /** About the largest size of a held write in an image row. */
  private static final long HELD_WRITE_BYTES = 256;

  /** About the objects of a held or discarded write in a decoded ledger. */
  static final long DECODED_HELD_WRITE_BYTES = 600;

  static final long NO_ID = 0;
  private static final ContentRows NO_ROWS = ContentRows.ofStored(NO_ID);

  private final long id;
  private byte @Nullable [] unstoredImage;
  private @Nullable StagedRows stagedRows;
  private @Nullable JournalChain flushingChain;
  private long bufferedBytes;
  private long bufferChargeBytes;
  private long lastBufferedPosition;
  private int bufferedCount;
  private long entryCount;
  private int storedRowCount;
  private long storedJournalBytes;
  private long recordBytesBound;
  private boolean hasPurgedData;
  private boolean isDeleted;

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

  /**
   * Returns about the memory that a load of the image and the journal needs. All bytes of the held
   * writes can be in the image row, and then also in the decoded ledger.
   */
  long estimateLoadBytes(HeldTotals held) {
    return Math.min(recordBytesBound, Limits.MAX_REQUEST_BYTES)
        + storedJournalBytes
        + bufferedBytes
        + DECODED_HELD_WRITE_BYTES * held.count()
        + 2 * held.byteCount();
  }

  /** Returns whether {@link #linkEntry} has charged unstored entries for their decoded form. */
  boolean hasLongBuffer() {
    return Math.max(bufferedBytes, flushingChain == null ? 0 : flushingChain.byteCount())
        > MAX_JOURNAL_BYTES;
  }

  /** Returns the sum of the results of {@link #linkEntry} for the buffered entries. */
  long getBufferChargeBytes() {
    return bufferChargeBytes;
  }

  /** Returns whether the journal is long in relation to the records. */
  private boolean hasLongJournal(ContentSizes sizes, int factor) {
    return storedJournalBytes + bufferedBytes
        > Math.clamp(recordBytesBound / 2, factor * sizes.getMinFoldBytes(), MAX_JOURNAL_BYTES);
  }

  boolean hasJournalRows() {
    return storedRowCount > 0;
  }

  boolean hasBufferedEntries() {
    return bufferedCount > 0;
  }

  /** Returns the distance from {@code position} to the last buffered entry, or 0. */
  long computeLink(long position) {
    return hasBufferedEntries() ? position - lastBufferedPosition : 0;
  }

  /** Updates the header by an entry, which {@link #linkEntry} must get too. */
  void countEntry(int operationBytes) {
    entryCount++;
    recordBytesBound += operationBytes;
  }

  /**
   * Adds {@code entry}, which is at {@code position} of the segment, to the buffer. In a long
   * buffer it returns the memory that the entry adds to a load or a fold, and otherwise 0.
   */
  long linkEntry(JournalEntry entry, long position) {
    hasPurgedData |= entry.kind() == JournalEntry.Kind.RECORD_PURGED;
    return addToBuffer(entry.packedKey().getLength() + entry.operations().getByteCount(), position)
        ? chargeBuffer(entry)
        : 0;
  }

  long linkEntry(EncodedChange change, long position) {
    return addToBuffer(PackedKey.UUID_LENGTH + change.operationBytes, position)
        ? chargeBuffer(change.decodeEntry())
        : 0;
  }

  private long chargeBuffer(JournalEntry entry) {
    long byteCount = entry.estimateDecodedBytes();
    bufferChargeBytes += byteCount;
    return byteCount;
  }

  /** Returns whether the buffer is long. */
  private boolean addToBuffer(int byteCount, long position) {
    lastBufferedPosition = position;
    bufferedCount++;
    bufferedBytes += ENTRY_OVERHEAD_BYTES + byteCount;
    return bufferedBytes > MAX_JOURNAL_BYTES;
  }

  ContentSnapshot createSnapshot(TeamSegment segment, PatientStorage storage) {
    if (isDeleted) {
      return new ContentSnapshot(
          NO_ROWS, null, List.of(), entryCount, storage.hashes, storage.sizes, () -> false);
    }
    List<JournalChain> chains = new ArrayList<>(2);
    if (flushingChain != null) {
      chains.add(flushingChain);
    }
    if (hasBufferedEntries()) {
      chains.add(
          new JournalChain(
              segment.getRecords(),
              lastBufferedPosition,
              entryCount - bufferedCount + 1,
              bufferedCount,
              bufferedBytes));
    }
    int capturedGeneration = pageGeneration;
    return new ContentSnapshot(
        createRows(),
        unstoredImage,
        chains,
        entryCount,
        storage.hashes,
        storage.sizes,
        () -> !isDeleted && pageGeneration == capturedGeneration && !storage.store.isReplaced());
  }

  /**
   * Returns the outcome of {@code key} from the buffered entries. The search starts at the newest,
   * near which a retry's original is. Null means that the image must decide.
   *
   * @param byteCounter gets the size of each entry that was read, and ends the search with false
   */
  @Nullable KeyOutcome findBufferedOutcome(
      PackedKey key, TeamSegment segment, PatientStorage storage, LongPredicate byteCounter) {
    int searchedCount = 0;
    for (JournalChain chain : createSnapshot(segment, storage).chains().reversed()) {
      for (var cursor = chain.new ReverseCursor(); cursor.hasPrevious(); ) {
        JournalEntry entry = cursor.readPrevious();
        long byteCount =
            (long) ENTRY_OVERHEAD_BYTES
                + entry.operations().getByteCount()
                + (entry.basis() == null ? 0 : entry.basis().estimateBytes());
        if (!byteCounter.test(byteCount)
            || ++searchedCount > MAX_ENTRIES_TO_SEARCH
            || (entry.kind() != JournalEntry.Kind.APPLIED
                && entry.kind() != JournalEntry.Kind.HELD)) {
          return null;
        }
        if (entry.packedKey().equals(key)) {
          return KeyOutcome.of(entry, storage.hashes);
        }
      }
    }
    return null;
  }

  /**
   * Adds the unstored content of {@code copy} to {@code checkpoint}, and returns the matching
   * header. The buffered entries stay in their segment unless {@code mustFlush} is set.
   */
  Header captureRows(Checkpoint checkpoint, PatientCopy copy, boolean mustFlush) {
    if (hasBufferedEntries() ? mustFlush : unstoredImage != null) {
      captureChanges(checkpoint, copy);
    } else if (unstoredImage != null) {
      ContentSnapshot snapshot = copy.createSnapshot();
      checkpoint.addStep((_, batch) -> snapshot.writeUnstoredImage(batch::put));
      checkpoint.addCompletion(() -> unstoredImage = null);
    }
    if (stagedRows != null) {
      checkpoint.addCompletion(() -> stagedRows = null);
    }
    return new Header(id, entryCount, storedRowCount, storedJournalBytes, recordBytesBound);
  }

  /** Returns the header of the stored rows and one more with the buffered entries. */
  Header createHeader() {
    return new Header(
        id,
        entryCount,
        storedRowCount + Integer.signum(bufferedCount),
        storedJournalBytes + bufferedBytes,
        recordBytesBound);
  }

  private ContentRows createRows() {
    return stagedRows == null ? ContentRows.ofStored(id) : stagedRows.createSnapshot();
  }

  private void captureChanges(Checkpoint checkpoint, PatientCopy copy) {
    if (copy.hasView() && hasBufferedEntries()) {
      checkpoint.addStateStep(copy::updateView);
    }
    ContentSnapshot snapshot = copy.createSnapshot();
    flushingChain = hasBufferedEntries() ? snapshot.chains().getLast() : null;
    bufferedCount = 0;
    bufferedBytes = 0;
    bufferChargeBytes = 0;
    if (flushingChain != null) {
      storedRowCount++;
      storedJournalBytes += flushingChain.byteCount();
    }
    int factor = checkpoint.isPostponingRewrites() ? POSTPONEMENT_FACTOR : 1;
    // The threshold depends on the ID so that patients with equal histories do not merge together.
    boolean hasManyRows =
        storedRowCount / factor
            > MIN_ROWS_TO_MERGE + id % MIN_ROWS_TO_MERGE + storedJournalBytes / EFFICIENT_ROW_BYTES;
    // A fold copies the ledger's part of every held write, so the journal must outweigh those.
    long heldBytes = Math.min(copy.getHeldBytes(), HELD_WRITE_BYTES * copy.getHeldTotals().count());
    if (hasPurgedData
        || (hasLongJournal(snapshot.sizes(), factor) && storedJournalBytes > heldBytes * 2)
        || (unstoredImage != null && LegacyImage.isUncompressed(unstoredImage))) {
      captureFold(checkpoint, snapshot, copy);
    } else if (hasManyRows
        && !hasLongJournal(snapshot.sizes(), 1)
        && checkpoint.tryReserveRewrite(storedJournalBytes)) {
      storedRowCount = 1;
      checkpoint.addStep(snapshot::mergeJournal);
    } else {
      checkpoint.addStep((_, batch) -> snapshot.writeUnstoredRows(batch::put));
    }
    checkpoint.addCompletion(
        () -> {
          flushingChain = null;
          unstoredImage = null;
        });
  }

  /** Adds the deletion of every row of this content to {@code checkpoint}. */
  public void captureDeletion(Checkpoint checkpoint) {
    ContentRows.captureDeletion(id, checkpoint);
    isDeleted = true;
    bufferedCount = 0;
    stagedRows = null;
    unstoredImage = null;
  }

  private void captureFold(Checkpoint checkpoint, ContentSnapshot snapshot, PatientCopy copy) {
    JournalFold fold =
        JournalFold.captureFold(
            checkpoint,
            snapshot,
            copy.getKeyHorizonMillis(),
            HandoffContent.estimateBytes(copy) + storedJournalBytes);
    long capturedBound = recordBytesBound;
    hasPurgedData = false;
    storedRowCount = 0;
    storedJournalBytes = 0;
    copy.resetImageStamp();
    checkpoint.addCompletion(
        () -> {
          recordBytesBound -= capturedBound - fold.getResult().recordBytes();
          pageGeneration += fold.getResult().hasChangedPages() ? 1 : 0;
        });
  }
}

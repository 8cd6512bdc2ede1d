package io.epochsync.core.export;

import io.epochsync.core.directory.Directory;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.Lists;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.patient.PatientStorage;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.Persistent;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import io.epochsync.core.team.DeviceSync;
import io.epochsync.protocol.ByteReader;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The events of one partition that the change export serves, in commit order. It is replicated
 * state, which is empty and costs nothing until an administrator starts the export. Unlike a feed
 * it has keys and held writes, and keeps the changes of a patient that has left. Owned by the state
 * thread.
 */
public final class ExportLog extends Persistent
    implements PatientStorage.JournalListener, Directory.ChangeListener {
  private static final RecordCodec<Head> HEAD_CODEC = RecordCodec.of(Head.class);
  private static final RecordCodec<PurgeFilter.Row> PURGE_CODEC =
      RecordCodec.of(PurgeFilter.Row.class);

  private static final int MAX_SCRUB_BLOCKS = 8;

  private final ChangeTracker changes;
  private final Hashes hashes;

  /** The purges that this replica has not scrubbed from its rows. Replicas differ in them. */
  private final NavigableMap<Long, PurgeFilter.Row> unscrubbedPurges = new TreeMap<>();

  /** The closed pieces that no finished checkpoint has stored. */
  private final List<ExportPiece> unstoredPieces = new ArrayList<>();

  private @Nullable PurgeFilter filter;
  private ExportPiece.Builder openPiece = new ExportPiece.Builder(0);
  private boolean isEnabled;
  private long horizon;
  private long head;
  private long blockBytes;
  private long purgeCount;
  private long firstStoredBlock;
  private long clockMillis;

  private record Head(
      boolean isEnabled, long horizon, long head, long blockBytes, long purgeCount) {}

  public ExportLog(ChangeTracker changes, Hashes hashes) {
    this.changes = changes;
    this.hashes = hashes;
  }

  public void load(Store store) {
    Table.EXPORT_HEAD.loadRows(
        store,
        HEAD_CODEC,
        row -> {
          isEnabled = row.isEnabled;
          horizon = row.horizon;
          head = row.head;
          blockBytes = row.blockBytes;
          purgeCount = row.purgeCount;
        });
    Table.EXPORT_PURGE.loadRows(store, PURGE_CODEC, row -> unscrubbedPurges.put(row.number(), row));
    openPiece = new ExportPiece.Builder(head);
    firstStoredBlock = ExportBlocks.getBlock(horizon);
  }

  @Override
  public boolean isEnabled() {
    return isEnabled;
  }

  /** Returns the offset below which records are no longer served. */
  public long getHorizon() {
    return horizon;
  }

  /** Returns the offset that the next record takes. */
  public long getHead() {
    return head;
  }

  /** Sets the time of the following records. */
  public void setClock(long timeMillis) {
    clockMillis = timeMillis;
  }

  /** Stopping drops all records, and leaves every cursor behind the horizon. */
  public void setEnabled(boolean mustRecord) {
    if (isEnabled && !mustRecord) {
      closeBlock();
      horizon = head;
    }
    isEnabled = mustRecord;
    changes.markDirty(this);
  }

  /** Moves the horizon forward to {@code offset}. */
  public void truncate(long offset) {
    horizon = Math.clamp(offset, horizon, head);
    changes.markDirty(this);
  }

  public void append(ExportEvent event) {
    if (!isEnabled) {
      return;
    }
    long previousBytes = openPiece.getMemoryBytes();
    countRecord(openPiece.appendRecord(new ExportRecord(clockMillis, event)), previousBytes);
  }

  @Override
  public void onEntry(long sequence, ByteReader segmentRecord) {
    long previousBytes = openPiece.getMemoryBytes();
    openPiece.appendEntry(sequence, clockMillis, segmentRecord);
    countRecord(segmentRecord.getRemaining(), previousBytes);
  }

  @Override
  public void onPatientChanged(Directory.PatientListing patient) {
    append(ExportEvent.PatientAccess.of(patient));
  }

  @Override
  public void onUserChanged(Directory.UserListing user) {
    append(new ExportEvent.UserAccess(user));
  }

  @Override
  public void onPurgeFenced(Purge purge) {
    append(new ExportEvent.FencedPurge(purge));
  }

  public void onStoreChanged(DeviceSync row) {
    append(ExportEvent.DeviceStore.ofRow(row));
  }

  /** Hides {@code records} of {@code patient}, or the whole patient if there are none. */
  public void addPurge(String patient, List<String> records) {
    if (isEnabled) {
      PurgeFilter.Row row = new PurgeFilter.Row(purgeCount++, patient, records);
      unscrubbedPurges.put(row.number(), row);
      filter = null;
      changes
          .getNextCheckpoint()
          .putRow(Table.EXPORT_PURGE.createKey(row.number()), PURGE_CODEC, row);
      changes.markDirty(this);
    }
  }

  public ExportBlocks captureBlocks() {
    filter = filter == null ? new PurgeFilter(unscrubbedPurges.values(), hashes) : filter;
    return new ExportBlocks(
        horizon, head, Lists.append(unstoredPieces, openPiece.capturePiece()), filter);
  }

  /**
   * Returns the batches that remove the purges so far from the stored rows, and then null. They
   * have the preconditions of a {@code FeedScrub}.
   */
  public Supplier<@Nullable Checkpoint> startScrub() {
    return new Scrub()::captureBatch;
  }

  @Override
  protected void captureRows(Checkpoint checkpoint) {
    closePiece();
    List<ExportPiece> pieces = List.copyOf(unstoredPieces);
    long firstDeletedBlock = firstStoredBlock;
    long firstKeptBlock = ExportBlocks.getBlock(horizon);
    firstStoredBlock = firstKeptBlock;
    checkpoint.putRow(
        Table.EXPORT_HEAD.getPrefix(),
        HEAD_CODEC,
        new Head(isEnabled, horizon, head, blockBytes, purgeCount));
    checkpoint.addStep(
        (store, batch) -> {
          for (long block = firstDeletedBlock; block < firstKeptBlock; block++) {
            store.scanPrefix(Table.EXPORT_BLOCK.createKey(block), (key, _) -> batch.delete(key));
          }
          pieces.stream()
              .filter(piece -> ExportBlocks.getBlock(piece.firstOffset()) >= firstKeptBlock)
              .forEach(piece -> piece.putRow(batch));
        });
    checkpoint.addCompletion(() -> unstoredPieces.subList(0, pieces.size()).clear());
  }

  /** {@code previousBytes} is the memory of the open piece without the new record. */
  private void countRecord(int contentLength, long previousBytes) {
    head++;
    blockBytes += contentLength;
    changes.addBufferedBytes(openPiece.getMemoryBytes() - previousBytes);
    changes.markDirty(this);
    if (blockBytes >= ExportBlocks.MAX_BLOCK_BYTES) {
      closeBlock();
    }
  }

  private void closePiece() {
    if (openPiece.getMemoryBytes() > 0) {
      unstoredPieces.add(openPiece.capturePiece());
    }
    openPiece = new ExportPiece.Builder(head);
  }

  private void closeBlock() {
    head = ExportBlocks.getNextBlockOffset(head);
    blockBytes = 0;
    closePiece();
  }

  private final class Scrub {
    private final List<Long> purgeNumbers = List.copyOf(unscrubbedPurges.keySet());
    private final long lastBlock = ExportBlocks.getBlock(head);
    private long nextBlock = ExportBlocks.getBlock(horizon);

    @Nullable Checkpoint captureBatch() {
      if (purgeNumbers.isEmpty() || nextBlock > lastBlock) {
        return null;
      }
      Checkpoint batch = new Checkpoint();
      ExportBlocks blocks = captureBlocks();
      for (int count = 0; count < MAX_SCRUB_BLOCKS && nextBlock <= lastBlock; count++) {
        long block = nextBlock++;
        batch.addStep((store, rows) -> blocks.scrubBlock(store, block, rows));
      }
      if (nextBlock > lastBlock) {
        purgeNumbers.forEach(number -> batch.deleteRow(Table.EXPORT_PURGE.createKey(number)));
        batch.addCompletion(
            () -> {
              purgeNumbers.forEach(unscrubbedPurges::remove);
              filter = null;
            });
      }
      return batch;
    }
  }
}

package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.RowBatch;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The replacement of one content's image and journal by a new image, as part of a checkpoint.
 *
 * <p>A fold holds the pages that it rewrites in memory, which can be the whole patient. One that
 * does not fit the checkpoint's atomic batch is <em>pending</em>: that batch stores the journal and
 * a marker, and the fold follows in its own batch, which deletes the marker. A load completes the
 * folds that a crash has left pending, so purged data never stays in a journal.
 */
public final class JournalFold {
  private static final RecordCodec<Row> ROW_CODEC = RecordCodec.of(Row.class);

  /**
   * Makes the folds of a process that have no reservation run one at a time: those of a partition's
   * load, and those of a backup or a restore.
   */
  static final Object FOLD_LOCK = new Object();

  private static final long STEP_BYTES = 8 << 20;

  private final long keyHorizonMillis;
  private @Nullable Result result;

  /** The marker of a pending fold. */
  private record Row(long contentId, long keyHorizonMillis) {}

  /** The size of the folded records, and whether a {@link ContentPage} was added or removed. */
  record Result(long recordBytes, boolean hasChangedPages) {}

  private JournalFold(long keyHorizonMillis) {
    this.keyHorizonMillis = keyHorizonMillis;
  }

  /** Adds the fold of {@code snapshot}, which writes up to {@code byteCount}, to a checkpoint. */
  static JournalFold captureFold(
      Checkpoint checkpoint, ContentSnapshot snapshot, long keyHorizonMillis, long byteCount) {
    JournalFold fold = new JournalFold(keyHorizonMillis);
    if (checkpoint.tryReserveRewrite(byteCount)) {
      checkpoint.addStep(
          (store, batch) -> fold.result = snapshot.foldJournal(store, keyHorizonMillis, batch));
    } else {
      long id = snapshot.contentId();
      checkpoint.addStep((_, batch) -> snapshot.writeUnstoredRows(batch::put));
      checkpoint.putRow(Table.PENDING_FOLD.createKey(id), ROW_CODEC, new Row(id, keyHorizonMillis));
      // The old rows and the new ones are in memory at once.
      checkpoint.addLateStep(
          new Checkpoint.LateStep(
              2 * byteCount, store -> fold.runPendingFold(store, snapshot.withStoredRows())));
    }
    return fold;
  }

  /** Runs the folds that have a marker in {@code store}, which nothing else may be writing. */
  public static void completePendingFolds(Store store, Hashes hashes, ContentSizes sizes) {
    List<Row> markers = new ArrayList<>();
    Table.PENDING_FOLD.loadRows(store, ROW_CODEC, markers::add);
    for (Row marker : markers) {
      ContentRows rows = ContentRows.ofStored(marker.contentId);
      synchronized (FOLD_LOCK) {
        store.write(
            new JournalFold(marker.keyHorizonMillis)
                .runPendingFold(store, ContentSnapshot.ofExclusiveRows(rows, null, hashes, sizes)));
      }
    }
  }

  /**
   * Folds the stored journal of {@code copy}, of any length, in batches of bounded size. Nothing
   * else may be using {@code store}.
   */
  public static void foldInSteps(Store store, PatientCopy copy) {
    ContentSnapshot snapshot = copy.createSnapshot().withStoredRows();
    synchronized (FOLD_LOCK) {
      for (boolean hasMore = true; hasMore; ) {
        RowBatch batch = new RowBatch();
        hasMore = snapshot.foldJournalPrefix(store, copy.getKeyHorizonMillis(), STEP_BYTES, batch);
        store.write(batch);
      }
    }
  }

  /** Requires that the checkpoint has been written. */
  Result getResult() {
    return Objects.requireNonNull(result);
  }

  private RowBatch runPendingFold(Store store, ContentSnapshot snapshot) {
    RowBatch batch = new RowBatch();
    result = snapshot.foldJournal(store, keyHorizonMillis, batch);
    batch.delete(Table.PENDING_FOLD.createKey(snapshot.contentId()));
    return batch;
  }
}

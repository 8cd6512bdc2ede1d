package io.epochsync.backup.writer;

import static java.util.Objects.requireNonNull;

import io.epochsync.backup.archive.Archive;
import io.epochsync.backup.archive.BackupState;
import io.epochsync.backup.archive.Tasks;
import io.epochsync.core.export.ExportRecord;
import io.epochsync.core.recovery.ClusterManifest;
import io.epochsync.core.recovery.ExportCursor;
import io.epochsync.core.recovery.ExportPage;
import io.epochsync.protocol.ByteWriter;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Archives one backup: the snapshot of every stream, the patients that those have missed, and then
 * the changes. It reads in rounds, and ends each round with a segment. A stream that does not
 * answer delays no other. One thread runs it, and any thread may call {@link #getState}.
 */
final class BackupWriter {
  private static final long ROUND_MILLIS = 500;
  private static final long IDLE_SEGMENT_MILLIS = 2_000;
  private static final int SEGMENT_BYTES = 8 << 20;

  /** Snapshots are bulk reads, which must leave the nodes' workers to the tablets. */
  private static final int MAX_SNAPSHOT_READS = 6;

  private static final int MAX_CHANGE_READS = 64;

  private final Archive archive;
  private final ExportSource source;
  private final List<BackupState.Position> positions;
  private final BitSet snapshotStreams = new BitSet();
  private final BitSet readingStreams = new BitSet();

  /** The streams whose last heartbeat may precede a part of the snapshot. */
  private final BitSet laggingStreams = new BitSet();

  private final ExecutorService snapshotReaders = Executors.newFixedThreadPool(MAX_SNAPSHOT_READS);
  private final ExecutorService changeReaders = Executors.newFixedThreadPool(MAX_CHANGE_READS);
  private final BlockingQueue<Future<Completion>> completions = new LinkedBlockingQueue<>();
  private final ByteWriter records = new ByteWriter(SEGMENT_BYTES);
  private volatile BackupState state;

  /** Null once the snapshots have ended. */
  private @Nullable MissingPatients missingPatients;

  private @Nullable ClusterManifest changedManifest;
  private byte[] encodedManifest = {};
  private long manifestMillis;
  private long segmentMillis;
  private int patientReadCount;
  private int runningReadCount;
  private boolean isReadingManifest;
  private boolean isExpired;

  /** Handles the result of a read on the writer's thread. */
  private interface Completion {
    void handleResult() throws IOException;
  }

  /** Continues the backup at {@code state}, which has no segment if the backup is new. */
  BackupWriter(Archive archive, ExportSource source, BackupState state) {
    this.archive = archive;
    this.source = source;
    this.state = state;
    positions = new ArrayList<>(state.streams());
    manifestMillis = state.manifestMillis();
    for (int stream = 0; stream < positions.size(); stream++) {
      snapshotStreams.set(
          stream, ExportCursor.decode(positions.get(stream).cursor()).isInSnapshot());
    }
  }

  /** Returns the state of the last segment. */
  BackupState getState() {
    return state;
  }

  /** Archives until the thread is interrupted, or returns when a cursor has expired. */
  void run() throws IOException {
    try {
      if (state.segmentCount() > 0) {
        archive.repairHead(state);
      }
      if (!state.isComplete()) {
        MissingPatients missing = new MissingPatients();
        archive.readSegments(state, segment -> segment.records().forEach(missing::addRecord));
        missingPatients = missing;
        laggingStreams.set(0, positions.size());
      }
      while (!isExpired) {
        runRound();
      }
    } finally {
      snapshotReaders.shutdownNow();
      changeReaders.shutdownNow();
    }
  }

  private void runRound() throws IOException {
    long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(ROUND_MILLIS);
    if (missingPatients != null && snapshotStreams.isEmpty()) {
      missingPatients.listPatients().forEach(this::readPatient);
      missingPatients = null;
    }
    readManifest();
    for (int stream = 0; stream < positions.size(); stream++) {
      if (!readingStreams.get(stream)) {
        readStream(stream);
      }
    }
    while (runningReadCount > 0 && System.nanoTime() < endNanos) {
      Future<Completion> read = pollCompletion(endNanos);
      if (read != null) {
        runningReadCount--;
        Tasks.awaitResult(read).handleResult();
      }
      // After a restore from copies of disks, other streams' pages can be from the new history.
      if (isExpired) {
        return;
      }
      if (records.size() >= SEGMENT_BYTES) {
        writeSegment();
      }
    }
    if (records.size() > 0
        || changedManifest != null
        || isComplete() != state.isComplete()
        || System.currentTimeMillis() - segmentMillis >= IDLE_SEGMENT_MILLIS) {
      writeSegment();
    }
    Tasks.sleepMillis(TimeUnit.NANOSECONDS.toMillis(endNanos - System.nanoTime()));
  }

  private void readStream(int stream) {
    readingStreams.set(stream);
    BackupState.Position position = positions.get(stream);
    boolean followsSnapshot = missingPatients == null && patientReadCount == 0;
    startRead(
        snapshotStreams.get(stream) ? snapshotReaders : changeReaders,
        () -> {
          ExportPage page = source.readPage(stream, position.cursor());
          return () -> handlePage(stream, page, followsSnapshot);
        });
  }

  private void handlePage(int stream, @Nullable ExportPage page, boolean followsSnapshot) {
    if (page == null) {
      isExpired = true;
      return;
    }
    addRecords(page.records());
    String cursor = requireNonNull(page.cursor());
    Long heartbeatMillis = page.heartbeatMillis();
    positions.set(
        stream,
        new BackupState.Position(
            cursor,
            Objects.requireNonNullElse(heartbeatMillis, positions.get(stream).heartbeatMillis())));
    snapshotStreams.set(stream, ExportCursor.decode(cursor).isInSnapshot());
    if (heartbeatMillis == null) {
      readStream(stream);
    } else {
      readingStreams.clear(stream);
      laggingStreams.set(stream, laggingStreams.get(stream) && !followsSnapshot);
    }
  }

  private void readPatient(String patient) {
    patientReadCount++;
    startRead(
        snapshotReaders,
        () -> {
          List<ExportRecord> result = source.readPatient(patient);
          return () -> {
            patientReadCount--;
            addRecords(result);
          };
        });
  }

  private void readManifest() {
    if (isReadingManifest) {
      return;
    }
    isReadingManifest = true;
    startRead(
        changeReaders,
        () -> {
          long startMillis = System.currentTimeMillis();
          ClusterManifest manifest = source.readManifest();
          return () -> handleManifest(manifest, startMillis);
        });
  }

  private void handleManifest(ClusterManifest manifest, long startMillis) {
    isReadingManifest = false;
    byte[] encoded = ClusterManifest.CODEC.encode(manifest);
    // The manifest of another cluster or history must not enter this backup.
    if (manifest.dataId() != state.dataId()
        || manifest.getHistoryId() != state.historyId()
        || manifest.isAwaitingRestore()) {
      isExpired = true;
      return;
    }
    manifestMillis = startMillis;
    if (!Arrays.equals(encoded, encodedManifest)) {
      encodedManifest = encoded;
      changedManifest = manifest;
    }
  }

  private void addRecords(List<ExportRecord> newRecords) {
    for (ExportRecord record : newRecords) {
      ExportRecord.CODEC.write(record, records);
      if (missingPatients != null) {
        missingPatients.addRecord(record);
      }
    }
  }

  private boolean isComplete() {
    return laggingStreams.isEmpty() && manifestMillis > 0;
  }

  private void writeSegment() throws IOException {
    BackupState next =
        state.advance(records.size(), isComplete(), manifestMillis, List.copyOf(positions));
    archive.appendSegment(next, changedManifest, records);
    state = next;
    records.clear();
    changedManifest = null;
    segmentMillis = System.currentTimeMillis();
  }

  private void startRead(Executor readers, Callable<Completion> read) {
    runningReadCount++;
    new ExecutorCompletionService<>(readers, completions).submit(read);
  }

  private @Nullable Future<Completion> pollCompletion(long endNanos) throws InterruptedIOException {
    try {
      return completions.poll(endNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      throw Tasks.createInterruption();
    }
  }
}

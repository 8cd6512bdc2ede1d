package io.epochsync.backup.writer;

import static java.util.Objects.requireNonNull;

import io.epochsync.backup.archive.Archive;
import io.epochsync.backup.archive.BackupState;
import io.epochsync.core.export.ExportRecord;
import io.epochsync.core.recovery.ClusterManifest;
import io.epochsync.core.recovery.ExportCursor;
import io.epochsync.core.recovery.ExportPage;
import io.epochsync.protocol.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Archives one backup: the snapshot of every stream, the patients that those have missed, and then
 * the changes. It reads in rounds, and ends each round with a segment. Its caller supplies the
 * threads and the clock, so the simulation runs it too. Not thread-safe.
 */
public final class SegmentBuilder {
  public static final long ROUND_MILLIS = 500;
  private static final long IDLE_SEGMENT_MILLIS = 2_000;
  private static final int SEGMENT_BYTES = 8 << 20;

  private final Archive archive;
  private final Reader reader;
  private final LongSupplier wallClock;
  private final List<BackupState.Position> positions;
  private final HistoryGuard guard;
  private final BitSet snapshotStreams = new BitSet();
  private final BitSet readingStreams = new BitSet();

  /** The streams whose last heartbeat may precede a part of the snapshot. */
  private final BitSet laggingStreams = new BitSet();

  private final ByteWriter records = new ByteWriter();
  private BackupState state;

  /** Null once the snapshots have ended. */
  private @Nullable MissingPatients missingPatients;

  private @Nullable ClusterManifest changedManifest;
  private byte[] encodedManifest = {};
  private int lostNodeCount;
  private long manifestMillis;
  private long segmentMillis;
  private int patientReadCount;
  private boolean isReadingManifest;
  private boolean hasEnded;

  /** Starts the calls of an {@link ExportSource}. Each handler runs later, on the same thread. */
  public interface Reader {
    void readPage(int stream, String cursor, Consumer<@Nullable ExportPage> handler);

    void readPatient(String patient, Consumer<List<ExportRecord>> handler);

    void readManifest(Consumer<ClusterManifest> handler);
  }

  /** Continues the backup at {@code state}, which has no segment if the backup is new. */
  public SegmentBuilder(Archive archive, BackupState state, Reader reader, LongSupplier wallClock)
      throws IOException {
    this.archive = archive;
    this.state = state;
    this.reader = reader;
    this.wallClock = wallClock;
    positions = new ArrayList<>(state.streams());
    manifestMillis = state.manifestMillis();

    long[] terms = new long[positions.size()];
    for (int stream = 0; stream < terms.length; stream++) {
      ExportCursor cursor = ExportCursor.decode(positions.get(stream).cursor());
      snapshotStreams.set(stream, cursor.isInSnapshot());
      terms[stream] = cursor.timeline().timelineId();
    }
    guard = new HistoryGuard(terms, state.segmentCount() > 0);

    if (state.segmentCount() > 0) {
      archive.repairHead(state);
      lostNodeCount = getLostNodeCount(archive.readFirstManifest(state));
    }
    if (!state.isComplete()) {
      MissingPatients missing = new MissingPatients();
      archive.readSegments(state, segment -> segment.records().forEach(missing::addRecord));
      missingPatients = missing;
      laggingStreams.set(0, positions.size());
    }
  }

  /** Returns the state of the last segment. */
  public BackupState getState() {
    return state;
  }

  /** Returns the cursor after the last page of each stream, archived or not. */
  public List<String> listCursors() {
    return positions.stream().map(BackupState.Position::cursor).toList();
  }

  /** Returns whether the cluster cannot continue the export. No segment follows then. */
  public boolean hasEnded() {
    return hasEnded;
  }

  public void startRound() {
    if (missingPatients != null && snapshotStreams.isEmpty()) {
      missingPatients.listPatients().forEach(this::readPatient);
      missingPatients = null;
    }
    readManifest();
    readIdleStreams();
  }

  /** Call it after each handler. */
  public void continueRound() throws IOException {
    if (!guard.isConfirmed()) {
      readIdleStreams();
    } else if (records.size() >= SEGMENT_BYTES) {
      writeSegment();
    }
  }

  /** Call it once no read is running, or {@link #ROUND_MILLIS} after the start of the round. */
  public void finishRound() throws IOException {
    if (guard.isConfirmed()
        && (records.size() > 0
            || changedManifest != null
            || isComplete() != state.isComplete()
            || wallClock.getAsLong() - segmentMillis >= IDLE_SEGMENT_MILLIS)) {
      writeSegment();
    }
  }

  private void readIdleStreams() {
    for (int stream = 0; stream < positions.size(); stream++) {
      if (!hasEnded && !readingStreams.get(stream) && guard.mayRead(stream)) {
        readStream(stream);
      }
    }
  }

  private void readStream(int stream) {
    readingStreams.set(stream);
    boolean followsSnapshot = missingPatients == null && patientReadCount == 0;
    int checkNumber = guard.getCheckNumber();
    reader.readPage(
        stream,
        positions.get(stream).cursor(),
        page -> handlePage(stream, page, followsSnapshot, checkNumber));
  }

  private void handlePage(
      int stream, @Nullable ExportPage page, boolean followsSnapshot, int checkNumber) {
    if (page == null) {
      hasEnded = true;
      return;
    }
    addRecords(page.records());
    String text = requireNonNull(page.cursor());
    Long heartbeatMillis = page.heartbeatMillis();
    positions.set(
        stream,
        new BackupState.Position(
            text,
            Objects.requireNonNullElse(heartbeatMillis, positions.get(stream).heartbeatMillis())));
    ExportCursor cursor = ExportCursor.decode(text);
    snapshotStreams.set(stream, cursor.isInSnapshot());
    readingStreams.clear(stream);

    guard.recordPage(stream, cursor.timeline().timelineId(), checkNumber);
    if (heartbeatMillis != null) {
      laggingStreams.set(stream, laggingStreams.get(stream) && !followsSnapshot);
    } else if (guard.mayRead(stream)) {
      readStream(stream);
    }
  }

  private void readPatient(String patient) {
    patientReadCount++;
    reader.readPatient(
        patient,
        result -> {
          patientReadCount--;
          addRecords(result);
        });
  }

  private void readManifest() {
    if (!isReadingManifest) {
      isReadingManifest = true;
      long startMillis = wallClock.getAsLong();
      int checkNumber = guard.getCheckNumber();
      reader.readManifest(manifest -> handleManifest(manifest, startMillis, checkNumber));
    }
  }

  private void handleManifest(ClusterManifest manifest, long startMillis, int checkNumber) {
    isReadingManifest = false;
    // The manifest of another cluster or history must not enter this backup.
    if (manifest.dataId() != state.dataId()
        || manifest.getHistoryId() != state.historyId()
        || manifest.isAwaitingRestore()) {
      hasEnded = true;
      return;
    }
    manifestMillis = startMillis;
    byte[] encoded = ClusterManifest.CODEC.encode(manifest);
    boolean isChanged = !Arrays.equals(encoded, encodedManifest);
    boolean hasLostNode = getLostNodeCount(manifest) > lostNodeCount;
    if (hasLostNode || encodedManifest.length == 0) {
      lostNodeCount = getLostNodeCount(manifest);
      guard.recordLoss(hasLostNode);
    }
    if (isChanged) {
      encodedManifest = encoded;
      changedManifest = manifest;
    }
    guard.recordManifest(isChanged, checkNumber);
  }

  private static int getLostNodeCount(@Nullable ClusterManifest manifest) {
    return manifest == null ? 0 : Objects.requireNonNullElse(manifest.lostNodeCount(), 0);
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
    // The state of a missing patient has no cursor that would show that a restore has lost it.
    hasEnded |= guard.mayHaveRestarted() && missingPatients == null && !state.isComplete();
    if (hasEnded) {
      return;
    }

    BackupState next =
        state.advance(records.size(), isComplete(), manifestMillis, List.copyOf(positions));
    archive.appendSegment(next, changedManifest, records);
    state = next;
    guard.recordSegment();
    records.clear();
    changedManifest = null;
    segmentMillis = wallClock.getAsLong();
  }
}

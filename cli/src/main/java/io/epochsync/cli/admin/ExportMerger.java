package io.epochsync.cli.admin;

import static java.util.Objects.requireNonNull;

import io.epochsync.filestore.Tasks;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Joins the streams of the export, so that each patient's events follow its state in their order
 * and without repeats. It first reads every snapshot. Then a stream whose next event is early waits
 * for the others; one of them has the missing event, which was committed before. Not thread-safe.
 */
final class ExportMerger implements AutoCloseable {
  /** The sequence of a patient that a directory has listed, and whose state is still missing. */
  private static final long NO_STATE = -1;

  private static final long PURGED = Long.MAX_VALUE;
  private static final int MAX_SNAPSHOT_READS = 6;
  private static final int WAIT_SECONDS = 1;

  private final Source source;
  private final OutputStream output;
  private final Map<String, Long> sequences;
  private final List<Reader> readers = new ArrayList<>();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final BlockingQueue<Reader> finishedReads = new LinkedBlockingQueue<>();

  /** Stands in {@link #finishedReads} for a call of {@link #cancelWait}. */
  private final Reader cancellation = new Reader(-1, new ExportCheckpoint.Position("", 0));

  private int runningReadCount;
  private boolean hasSnapshot;
  private boolean hasUnwrittenEvent;

  /** The cluster. Thread-safe. */
  interface Source {
    JsonPage readJsonPage(int stream, String cursor, int waitSeconds) throws IOException;

    /** Returns the page with the patient's state, or null if it was purged. */
    @Nullable JsonPage readJsonPatient(String patient) throws IOException;
  }

  private static final class Reader {
    final int stream;
    String cursor;
    int writtenCount;
    @Nullable Future<JsonPage> read;
    @Nullable JsonPage page;
    boolean hasHeartbeat;

    Reader(int stream, ExportCheckpoint.Position position) {
      this.stream = stream;
      cursor = position.cursor();
      writtenCount = position.writtenCount();
    }
  }

  /** Continues at {@code checkpoint}, and updates its {@code sequences}. */
  ExportMerger(Source source, ExportCheckpoint checkpoint, OutputStream output) {
    this.source = source;
    this.output = output;
    sequences = checkpoint.sequences();
    checkpoint.streams().forEach(position -> readers.add(new Reader(readers.size(), position)));
  }

  List<ExportCheckpoint.Position> listPositions() {
    return readers.stream()
        .map(reader -> new ExportCheckpoint.Position(reader.cursor, reader.writtenCount))
        .toList();
  }

  /** Returns whether everything is written that was acknowledged before this object's creation. */
  boolean isCurrent() {
    return readers.stream().allMatch(reader -> reader.hasHeartbeat);
  }

  /** Returns whether the output has failed at an event that the sequences already count. */
  boolean hasUnwrittenEvent() {
    return hasUnwrittenEvent;
  }

  /** Waits for the next page, and writes what has become possible. */
  void advance() throws IOException {
    for (Reader reader : readers) {
      if (reader.read == null
          && reader.page == null
          && (hasSnapshot || runningReadCount < MAX_SNAPSHOT_READS)) {
        startRead(reader);
      }
    }
    if (runningReadCount == 0) {
      throw new IOException("every stream of the export waits for a missing event");
    }
    Reader reader = takeFinishedRead();
    if (reader.equals(cancellation)) {
      return;
    }
    runningReadCount--;
    JsonPage page = Tasks.awaitResult(requireNonNull(reader.read));
    reader.read = null;
    reader.page = page;

    if (page.isSnapshot()) {
      writePage(reader, page);
    } else if (!hasSnapshot && readers.stream().allMatch(other -> other.page != null)) {
      writeMissingStates();
      hasSnapshot = true;
    }
    for (boolean hasProgress = hasSnapshot; hasProgress; ) {
      hasProgress = false;
      for (Reader other : readers) {
        hasProgress |= other.page != null && writePage(other, other.page);
      }
    }
  }

  /** Makes one call of {@link #advance} return without a page. Any thread may call it. */
  void cancelWait() {
    finishedReads.add(cancellation);
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private void startRead(Reader reader) {
    String cursor = reader.cursor;
    int waitSeconds = reader.hasHeartbeat ? WAIT_SECONDS : 0;
    runningReadCount++;
    reader.read =
        threads.submit(
            () -> {
              try {
                return source.readJsonPage(reader.stream, cursor, waitSeconds);
              } finally {
                finishedReads.add(reader);
              }
            });
  }

  private Reader takeFinishedRead() throws InterruptedIOException {
    try {
      return finishedReads.take();
    } catch (InterruptedException e) {
      throw Tasks.createInterruption();
    }
  }

  /** Writes the events of {@code page} up to one that is early. Returns whether it has advanced. */
  private boolean writePage(Reader reader, JsonPage page) throws IOException {
    int firstIndex = reader.writtenCount;
    for (; reader.writtenCount < page.events().size(); reader.writtenCount++) {
      if (!tryWriteEvent(page.events().get(reader.writtenCount), page.isSnapshot())) {
        return reader.writtenCount > firstIndex;
      }
    }
    // After a resume, this page can be shorter than the one that was partly written.
    reader.writtenCount -= page.events().size();
    reader.cursor = requireNonNull(page.cursor());
    reader.hasHeartbeat |= page.hasHeartbeat();
    reader.page = null;
    return true;
  }

  /** Returns false if {@code event} is early. Otherwise it is written, or dropped as a repeat. */
  private boolean tryWriteEvent(JsonPage.Event event, boolean isSnapshot) throws IOException {
    Long sequence = event.sequence();
    if (sequence != null) {
      long last = sequences.getOrDefault(event.patient(), NO_STATE);
      if (isSnapshot ? last != NO_STATE : sequence <= last) {
        return true;
      }
      if (!isSnapshot && sequence != last + 1) {
        return false;
      }
      sequences.put(event.patient(), sequence);
    } else if (isSnapshot && event.type().equals("patient_access")) {
      if (event.isPurged()) {
        sequences.put(event.patient(), PURGED);
      } else {
        sequences.putIfAbsent(event.patient(), NO_STATE);
      }
    }
    if (event.text() != null) {
      hasUnwrittenEvent = true;
      output.write(event.text());
      output.write('\n');
      hasUnwrittenEvent = false;
    }
    return true;
  }

  /** Reads the patients that moved between the snapshots of two streams. */
  private void writeMissingStates() throws IOException {
    List<String> patients =
        sequences.entrySet().stream()
            .filter(entry -> entry.getValue() == NO_STATE)
            .map(Map.Entry::getKey)
            .toList();
    for (String patient : patients) {
      JsonPage page = source.readJsonPatient(patient);
      if (page == null) {
        sequences.put(patient, PURGED);
      } else {
        tryWriteEvent(page.events().getFirst(), true);
      }
    }
  }
}

package io.epochsync.backup.writer;

import io.epochsync.backup.archive.Archive;
import io.epochsync.backup.archive.BackupState;
import io.epochsync.core.export.ExportRecord;
import io.epochsync.core.recovery.ClusterManifest;
import io.epochsync.core.recovery.ExportCursor;
import io.epochsync.core.recovery.ExportPage;
import io.epochsync.filestore.Tasks;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link SegmentBuilder} in real time, and its reads on pools of threads. One thread runs
 * it, and any thread may call {@link #getState} and {@link #stop}.
 */
final class BackupWriter implements SegmentBuilder.Reader {
  /** Snapshots are bulk reads, which must leave the nodes' workers to the tablets. */
  private static final int MAX_SNAPSHOT_READS = 6;

  private static final int MAX_CHANGE_READS = 64;

  private final Archive archive;
  private final ExportSource source;
  private final ExecutorService snapshotReaders = Executors.newFixedThreadPool(MAX_SNAPSHOT_READS);
  private final ExecutorService changeReaders = Executors.newFixedThreadPool(MAX_CHANGE_READS);

  /** The result of each read passes its response to its handler. */
  private final BlockingQueue<Future<Runnable>> completions = new LinkedBlockingQueue<>();

  private volatile BackupState state;
  private volatile boolean isStopped;
  private int runningReadCount;

  BackupWriter(Archive archive, ExportSource source, BackupState state) {
    this.archive = archive;
    this.source = source;
    this.state = state;
  }

  /** Returns the state of the last segment. */
  BackupState getState() {
    return state;
  }

  /** Makes {@link #run} return after its round. An interrupt could leave an upload running. */
  void stop() {
    isStopped = true;
  }

  /** Archives until it is stopped or the backup has ended, and returns the cursors. */
  List<String> run() throws IOException {
    try {
      SegmentBuilder builder = new SegmentBuilder(archive, state, this, System::currentTimeMillis);
      while (!builder.hasEnded() && !isStopped) {
        runRound(builder);
      }
      return builder.listCursors();
    } finally {
      snapshotReaders.shutdownNow();
      changeReaders.shutdownNow();
    }
  }

  @Override
  public void readPage(int stream, String cursor, Consumer<@Nullable ExportPage> handler) {
    startRead(
        ExportCursor.decode(cursor).isInSnapshot() ? snapshotReaders : changeReaders,
        () -> {
          ExportPage page = source.readPage(stream, cursor);
          return () -> handler.accept(page);
        });
  }

  @Override
  public void readPatient(String patient, Consumer<List<ExportRecord>> handler) {
    startRead(
        snapshotReaders,
        () -> {
          List<ExportRecord> records = source.readPatient(patient);
          return () -> handler.accept(records);
        });
  }

  @Override
  public void readManifest(Consumer<ClusterManifest> handler) {
    startRead(
        changeReaders,
        () -> {
          ClusterManifest manifest = source.readManifest();
          return () -> handler.accept(manifest);
        });
  }

  private void runRound(SegmentBuilder builder) throws IOException {
    long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(SegmentBuilder.ROUND_MILLIS);
    builder.startRound();
    while (runningReadCount > 0 && !builder.hasEnded() && System.nanoTime() < endNanos) {
      Future<Runnable> read = pollCompletion(endNanos);
      if (read != null) {
        runningReadCount--;
        Tasks.awaitResult(read).run();
        builder.continueRound();
      }
    }
    builder.finishRound();
    state = builder.getState();
    if (!builder.hasEnded()) {
      Tasks.sleepMillis(TimeUnit.NANOSECONDS.toMillis(endNanos - System.nanoTime()));
    }
  }

  private void startRead(Executor readers, Callable<Runnable> read) {
    runningReadCount++;
    new ExecutorCompletionService<>(readers, completions).submit(read);
  }

  private @Nullable Future<Runnable> pollCompletion(long endNanos) throws InterruptedIOException {
    try {
      return completions.poll(endNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      throw Tasks.createInterruption();
    }
  }
}

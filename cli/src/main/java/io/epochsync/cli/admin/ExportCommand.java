package io.epochsync.cli.admin;

import io.epochsync.cli.Main;
import io.epochsync.filestore.FileLocks;
import io.epochsync.storage.DurableFiles;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code export} command. */
@Command(
    name = "export",
    description =
        "Write a snapshot and every later change as JSON Lines. Run it again to continue.")
public final class ExportCommand implements Callable<Integer> {
  private static final long MIN_CHECKPOINT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A checkpoint lists every patient, so it gets at most this fraction of the time. */
  private static final int CHECKPOINT_TIME_DIVISOR = 10;

  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions cluster;

  @Parameters(paramLabel = "FILE", description = "The file to append to, or - for standard output.")
  private Path outputFile;

  @Option(
      names = "--checkpoint-file",
      paramLabel = "FILE",
      description = "Where the export continues. Default: FILE.checkpoint, or none for -.")
  private @Nullable Path checkpointFile;

  @Option(names = "--follow", description = "Keep waiting for new changes.")
  private boolean isFollowing;

  /** The size of the output that the stored checkpoint names, or -1 if it names another output. */
  private long checkpointedBytes = -1;

  @Override
  public Integer call() throws Exception {
    boolean isFile = !outputFile.toString().equals("-");
    String outputName = isFile ? outputFile.toAbsolutePath().normalize().toString() : "";
    if (checkpointFile == null && isFile) {
      checkpointFile = Path.of(outputName + ".checkpoint");
    }
    // A checkpoint is replaced, so its lock needs a file of its own.
    try (var _ =
            checkpointFile == null
                ? null
                : FileLocks.lockFile(
                    Path.of(checkpointFile + ".lock"),
                    "another export is using " + checkpointFile);
        FileChannel file = isFile ? openFile() : null) {
      if (file != null) {
        FileLocks.lockChannel(file, "another export is writing to " + outputFile);
      }
      return continueExport(file, outputName);
    }
  }

  /** Returns the exit code. */
  private int continueExport(@Nullable FileChannel file, String outputName) throws Exception {
    ExportCheckpoint checkpoint =
        checkpointFile == null ? null : ExportCheckpoint.read(checkpointFile);
    boolean isContinued = checkpoint != null && checkpoint.output().equals(outputName);
    if (file != null && !isContinued && file.size() > 0) {
      throw new IOException(
          outputFile + " is not empty, and " + checkpointFile + " does not continue it");
    }
    if (file != null) {
      // A checkpoint that outlived the file would take its loss for a rotation.
      DurableFiles.syncEntry(outputFile);
    }
    if (checkpoint != null && isContinued) {
      checkpointedBytes = checkpoint.outputBytes();
    }
    truncateToCheckpoint(file);
    Output output = new Output(spec.commandLine().getOut(), spec.commandLine().getErr(), false);
    try (ClusterOptions options = cluster) {
      ClusterExport source = new ClusterExport(options, output, isFollowing);
      if (checkpoint == null) {
        checkpoint = createCheckpoint(source.startSnapshot());
      }
      // Unlike System.out, this stream reports a closed pipe.
      OutputStream lines =
          new BufferedOutputStream(
              file == null
                  ? new FileOutputStream(FileDescriptor.out)
                  : Channels.newOutputStream(file),
              1 << 16);
      try (ExportMerger merger = new ExportMerger(new SnapshotFilter(source), checkpoint, lines);
          GracefulShutdown shutdown = new GracefulShutdown(merger::cancelWait)) {
        try {
          writeEvents(merger, shutdown, lines, checkpoint, file, outputName);
          return 0;
        } catch (IOException | RuntimeException e) {
          return handleFailure(e, file);
        }
      }
    }
  }

  /** Returns the exit code. After a signal, it must run before the shutdown continues. */
  private int handleFailure(Exception failure, @Nullable FileChannel file) throws Exception {
    try {
      truncateToCheckpoint(file);
    } catch (IOException truncationFailure) {
      failure.addSuppressed(truncationFailure);
    }
    return Main.printFailure(failure, spec.commandLine());
  }

  private FileChannel openFile() throws IOException {
    return FileChannel.open(
        outputFile,
        Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  private static ExportCheckpoint createCheckpoint(List<String> cursors) {
    return new ExportCheckpoint(
        ExportCheckpoint.FORMAT,
        "",
        0,
        cursors.stream().map(cursor -> new ExportCheckpoint.Position(cursor, 0)).toList(),
        new HashMap<>());
  }

  private void writeEvents(
      ExportMerger merger,
      GracefulShutdown shutdown,
      OutputStream lines,
      ExportCheckpoint start,
      @Nullable FileChannel file,
      String outputName)
      throws IOException {
    long dueNanos = System.nanoTime();
    IOException failure = null;
    for (; ; failure = tryAdvance(merger)) {
      boolean isFinished =
          failure != null || shutdown.isRequested() || (!isFollowing && merger.isCurrent());
      lines.flush();
      if (checkpointFile != null && (isFinished || System.nanoTime() >= dueNanos)) {
        long startNanos = System.nanoTime();
        if (file != null) {
          file.force(false);
        }
        long outputBytes = file == null ? 0 : file.size();
        new ExportCheckpoint(
                ExportCheckpoint.FORMAT,
                outputName,
                outputBytes,
                merger.listPositions(),
                start.sequences())
            .write(checkpointFile, () -> checkpointedBytes = outputBytes);
        dueNanos =
            startNanos
                + Math.max(
                    MIN_CHECKPOINT_NANOS,
                    CHECKPOINT_TIME_DIVISOR * (System.nanoTime() - startNanos));
      }
      if (failure != null) {
        throw failure;
      }
      if (isFinished) {
        return;
      }
    }
  }

  /** Returns a failure after which a checkpoint is still valid, and throws any other. */
  private static @Nullable IOException tryAdvance(ExportMerger merger) throws IOException {
    try {
      merger.advance();
      return null;
    } catch (IOException e) {
      if (merger.hasUnwrittenEvent()) {
        throw e;
      }
      return e;
    }
  }

  /**
   * Removes the lines after the checkpoint, which are written again. A shorter file was rotated.
   */
  private void truncateToCheckpoint(@Nullable FileChannel file) throws IOException {
    if (file != null && checkpointedBytes >= 0) {
      file.truncate(checkpointedBytes).position(file.size()).force(false);
    }
  }
}

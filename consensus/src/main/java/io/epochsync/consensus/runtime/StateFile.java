package io.epochsync.consensus.runtime;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@link MetadataFile} in the background. Requests that arrive during a write share the
 * next one, and a full disk delays a write until there is space. Runs on the event loop.
 */
public final class StateFile {
  /**
   * The outcome of a read.
   *
   * @param bytes empty if the file does not exist or is damaged
   * @param damage why the file cannot be read, or null
   */
  public record Content(byte[] bytes, @Nullable String damage) {}

  private final EventLoop loop;
  private final MetadataFile file;
  private Supplier<byte[]> nextEncoder = () -> new byte[0];
  private @Nullable CompletableFuture<Void> nextWrite;
  private boolean isWriting;
  private boolean isClosed;
  private CompletableFuture<Void> runningJob = completedFuture(null);

  public StateFile(EventLoop loop, Disk disk, String name) {
    this.loop = loop;
    file = new MetadataFile(disk, name);
  }

  public void readContent(Consumer<Content> continuation) {
    loop.runInBackground(EventLoop.Priority.AWAITED_MAINTENANCE, this::readFile, continuation);
  }

  /** Completes when the output of {@code encoder}, or of a later call's encoder, is durable. */
  public CompletableFuture<Void> writeContent(Supplier<byte[]> encoder) {
    CompletableFuture<Void> write = nextWrite == null ? new CompletableFuture<>() : nextWrite;
    nextWrite = write;
    nextEncoder = encoder;
    if (!isWriting) {
      startNextWrite();
    }
    return write;
  }

  /** Starts no further write. Completes when no job uses the disk any more. */
  public CompletableFuture<Void> close() {
    isClosed = true;
    return runningJob;
  }

  private void startNextWrite() {
    CompletableFuture<Void> write = nextWrite;
    nextWrite = null;
    isWriting = write != null;
    if (write != null) {
      attemptWrite(nextEncoder.get(), 0, write);
    }
  }

  private void attemptWrite(byte[] bytes, int failureCount, CompletableFuture<Void> write) {
    if (isClosed) {
      return;
    }
    CompletableFuture<Void> job = new CompletableFuture<>();
    runningJob = job;
    loop.runInBackground(
        EventLoop.Priority.MAINTENANCE,
        () -> tryWriteFile(bytes),
        isWritten -> {
          job.complete(null);
          if (isWritten) {
            write.complete(null);
            startNextWrite();
          } else {
            loop.schedule(
                Backoff.BACKGROUND.getDelayMillis(failureCount + 1),
                () -> attemptWrite(bytes, failureCount + 1, write));
          }
        });
  }

  private Content readFile() {
    try {
      return new Content(file.read().orElse(new byte[0]), null);
    } catch (IOException error) {
      return new Content(new byte[0], "cannot read " + file.name() + ": " + error.getMessage());
    }
  }

  private boolean tryWriteFile(byte[] bytes) {
    try {
      file.write(bytes);
      return true;
    } catch (DiskFullException error) {
      return false;
    } catch (IOException error) {
      throw new UncheckedIOException("cannot write " + file.name(), error);
    }
  }
}

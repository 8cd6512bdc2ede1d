package io.epochsync.server;

import io.epochsync.consensus.runtime.Failures;
import io.epochsync.storage.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An empty file whose name is its own creation time. A copy of it has another creation time, while
 * a restart, a power loss, a rename and a snapshot of the whole file system keep it.
 */
record CloneMarker(Path dataDirectory) {
  static final long RENEWAL_MILLIS = 60_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(CloneMarker.class);
  private static final String PREFIX = "created-";

  /**
   * Exists from the first marker on. A copy of a running node can miss a marker that is being
   * replaced, and only this file distinguishes it from a directory of release 0.3.0.
   */
  private static final String REQUIRED_FILE_NAME = PREFIX + "required";

  /** Returns whether the files of the data directory were copied since the last renewal. */
  boolean isClone() throws IOException {
    List<Path> markers = listMarkers();
    for (Path marker : markers) {
      if (!marker.equals(getExpectedPath(marker))) {
        return true;
      }
    }
    return markers.isEmpty() && Files.exists(dataDirectory.resolve(REQUIRED_FILE_NAME));
  }

  /**
   * A restore in place skips unchanged files, so the marker must differ from that of any copy.
   * {@code executor} must have one thread.
   */
  void scheduleRenewals(ScheduledExecutorService executor, long intervalMillis) {
    var _ =
        executor.scheduleWithFixedDelay(
            this::tryRenewMarker, 0, intervalMillis, TimeUnit.MILLISECONDS);
  }

  /** Renews the marker on the executor of {@link #scheduleRenewals}. */
  CompletableFuture<Void> requestRenewal(ScheduledExecutorService executor) {
    try {
      return CompletableFuture.supplyAsync(this::tryRenewMarker, executor)
          .thenCompose(
              isRenewed ->
                  isRenewed
                      ? CompletableFuture.allOf()
                      : Failures.createUnavailable(
                          "cannot renew the marker file in " + dataDirectory));
    } catch (RejectedExecutionException _) {
      return Failures.createUnavailable("the node is stopping");
    }
  }

  private boolean tryRenewMarker() {
    try {
      renewMarker();
      return true;
    } catch (IOException e) {
      LOGGER.warn("cannot renew the marker file in {}: {}", dataDirectory, e.toString());
      return false;
    }
  }

  /**
   * Each step leaves a marker, and leaves {@link #isClone} either unchanged or false, also after a
   * power loss.
   */
  private void renewMarker() throws IOException {
    List<Path> markers = listMarkers();
    Path temporary = dataDirectory.resolve("created.tmp");
    Files.deleteIfExists(temporary);
    try (FileChannel file =
        FileChannel.open(temporary, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      file.force(true);
    }
    Path current =
        Files.move(temporary, getExpectedPath(temporary), StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncDirectory(dataDirectory);
    Path requiredFile = dataDirectory.resolve(REQUIRED_FILE_NAME);
    if (Files.notExists(requiredFile)) {
      Files.createFile(requiredFile);
    }
    for (Path marker : markers) {
      if (!marker.equals(current)) {
        Files.delete(marker);
      }
    }
    DurableFiles.syncDirectory(dataDirectory);
  }

  private Path getExpectedPath(Path file) throws IOException {
    return dataDirectory.resolve(
        PREFIX + Files.readAttributes(file, BasicFileAttributes.class).creationTime().toMillis());
  }

  List<Path> listMarkers() throws IOException {
    try (Stream<Path> files = Files.list(dataDirectory)) {
      return files
          .filter(file -> file.getFileName().toString().matches(PREFIX + "[0-9]+"))
          .toList();
    }
  }
}

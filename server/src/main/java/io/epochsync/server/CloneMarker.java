package io.epochsync.server;

import io.epochsync.cluster.runtime.FileOrigin;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Empty files whose names end with their own creation times. A copy of one has another creation
 * time, while a restart, a power loss, a rename and a snapshot of the whole file system keep it.
 *
 * <p>A restore in place keeps the creation time of each existing file. So each renewal deletes the
 * older of two markers, which such a restore must create again. The directory's own marker is never
 * renewed, and so tells that restore from a copy of all files.
 */
record CloneMarker(Path dataDirectory) {
  static final long RENEWAL_MILLIS = 60_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(CloneMarker.class);
  private static final String PREFIX = "created-";
  private static final String DIRECTORY_PREFIX = PREFIX + "directory-";
  private static final Pattern DIGITS = Pattern.compile("[0-9]+");

  /**
   * Exists from the first marker on. A copy of a running node can miss a marker that is being
   * replaced, and only this file distinguishes it from a directory of release 0.3.0.
   */
  private static final String REQUIRED_FILE_NAME = PREFIX + "required";

  /** Returns whether and how the files of the data directory were copied since the last renewal. */
  FileOrigin readOrigin() throws IOException {
    List<Path> markers = listMarkers();
    if (markers.isEmpty()
        ? Files.notExists(dataDirectory.resolve(REQUIRED_FILE_NAME))
        : areOriginal(markers, PREFIX)) {
      return FileOrigin.ORIGINAL;
    }
    return hasOriginalDirectory() ? FileOrigin.RESTORED_IN_PLACE : FileOrigin.COPIED;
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
   * Each step leaves a durable marker, and leaves {@link #readOrigin} either unchanged or {@code
   * ORIGINAL}, also after a power loss. With two original markers, that needs one sync.
   */
  private void renewMarker() throws IOException {
    List<Path> obsoleteFiles = new ArrayList<>(listMarkers());
    if (obsoleteFiles.size() > 1 && areOriginal(obsoleteFiles, PREFIX)) {
      obsoleteFiles.remove(Collections.max(obsoleteFiles));
    } else {
      obsoleteFiles.remove(createMarker(PREFIX));
      DurableFiles.syncDirectory(dataDirectory);
    }
    obsoleteFiles.remove(createMarker(PREFIX));
    for (Path file : obsoleteFiles) {
      Files.delete(file);
    }
    DurableFiles.syncDirectory(dataDirectory);

    Path requiredFile = dataDirectory.resolve(REQUIRED_FILE_NAME);
    if (Files.notExists(requiredFile) || !hasOriginalDirectory()) {
      Files.write(requiredFile, new byte[0]);
      for (Path file : listFiles(DIRECTORY_PREFIX)) {
        Files.delete(file);
      }
      createMarker(DIRECTORY_PREFIX);
      DurableFiles.syncDirectory(dataDirectory);
    }
  }

  private Path createMarker(String prefix) throws IOException {
    Path temporary = dataDirectory.resolve("created.tmp");
    Files.deleteIfExists(temporary);
    Files.createFile(temporary);
    return Files.move(
        temporary, getExpectedPath(temporary, prefix), StandardCopyOption.ATOMIC_MOVE);
  }

  private boolean hasOriginalDirectory() throws IOException {
    List<Path> files = listFiles(DIRECTORY_PREFIX);
    return !files.isEmpty() && areOriginal(files, DIRECTORY_PREFIX);
  }

  private boolean areOriginal(List<Path> files, String prefix) throws IOException {
    for (Path file : files) {
      if (!file.equals(getExpectedPath(file, prefix))) {
        return false;
      }
    }
    return true;
  }

  private Path getExpectedPath(Path file, String prefix) throws IOException {
    return dataDirectory.resolve(
        prefix + Files.readAttributes(file, BasicFileAttributes.class).creationTime().toMillis());
  }

  List<Path> listMarkers() throws IOException {
    return listFiles(PREFIX);
  }

  private List<Path> listFiles(String prefix) throws IOException {
    try (Stream<Path> files = Files.list(dataDirectory)) {
      return files.filter(file -> isMarkerName(file.getFileName().toString(), prefix)).toList();
    }
  }

  private static boolean isMarkerName(String name, String prefix) {
    return name.startsWith(prefix) && DIGITS.matcher(name.substring(prefix.length())).matches();
  }
}

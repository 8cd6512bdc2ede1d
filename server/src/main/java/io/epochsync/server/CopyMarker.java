package io.epochsync.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An empty file whose name is its own creation time. A copy of it has another creation time, while
 * a restart, a power loss, a rename and a snapshot of the whole file system keep it.
 */
record CopyMarker(Path dataDirectory) {
  static final long RENEWAL_MILLIS = 60_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(CopyMarker.class);
  private static final String PREFIX = "created-";

  /** Returns whether the files of the data directory were copied since the last renewal. */
  boolean isCopy() throws IOException {
    for (Path marker : listMarkers()) {
      if (!marker.equals(getExpectedPath(marker))) {
        return true;
      }
    }
    return false;
  }

  /** A restore in place skips unchanged files, so the marker must differ from that of any copy. */
  void scheduleRenewals(ScheduledExecutorService executor, long intervalMillis) {
    var _ =
        executor.scheduleWithFixedDelay(
            () -> {
              try {
                renewMarker();
              } catch (IOException e) {
                LOGGER.warn("cannot renew the marker file in {}: {}", dataDirectory, e.toString());
              }
            },
            0,
            intervalMillis,
            TimeUnit.MILLISECONDS);
  }

  /** Each step leaves a marker, and leaves {@link #isCopy} either unchanged or false. */
  private void renewMarker() throws IOException {
    List<Path> markers = listMarkers();
    Path temporary = dataDirectory.resolve("created.tmp");
    Files.deleteIfExists(temporary);
    Files.createFile(temporary);
    Path current =
        Files.move(temporary, getExpectedPath(temporary), StandardCopyOption.ATOMIC_MOVE);
    for (Path marker : markers) {
      if (!marker.equals(current)) {
        Files.delete(marker);
      }
    }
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

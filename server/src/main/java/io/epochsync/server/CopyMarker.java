package io.epochsync.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.stream.Stream;

/**
 * An empty file whose name is its own creation time. A copy of it has another creation time, while
 * a restart, a power loss, a rename and a snapshot of the whole file system keep it.
 */
record CopyMarker(Path dataDirectory) {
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

  /** Replaces the markers. Each step leaves {@link #isCopy} either unchanged or false. */
  void renewMarker() throws IOException {
    List<Path> markers = listMarkers();
    Path temporary = dataDirectory.resolve("created.tmp");
    Files.deleteIfExists(temporary);
    Files.createFile(temporary);
    for (Path marker : markers) {
      Files.delete(marker);
    }
    Files.move(temporary, getExpectedPath(temporary));
  }

  private Path getExpectedPath(Path file) throws IOException {
    return dataDirectory.resolve(
        PREFIX + Files.readAttributes(file, BasicFileAttributes.class).creationTime().toMillis());
  }

  private List<Path> listMarkers() throws IOException {
    try (Stream<Path> files = Files.list(dataDirectory)) {
      return files
          .filter(file -> file.getFileName().toString().matches(PREFIX + "[0-9]+"))
          .toList();
    }
  }
}

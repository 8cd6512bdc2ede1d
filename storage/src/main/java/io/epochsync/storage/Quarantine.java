package io.epochsync.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The sibling directory that keeps a corrupt database after it was replaced. Its files are deleted
 * by the next erasure, which needs a working majority, so a fault of all nodes deletes nothing and
 * no purged data outlives its sweep.
 */
final class Quarantine {
  private final Path storeDirectory;
  private final Path directory;

  Quarantine(Path storeDirectory) {
    this.storeDirectory = storeDirectory;
    directory = storeDirectory.resolveSibling(storeDirectory.getFileName() + "-corrupt");
  }

  /** Moves the closed database, and returns its new directory. */
  synchronized Path moveDatabase() {
    deleteFiles();
    try {
      return Files.move(storeDirectory, directory);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot move " + storeDirectory + " to " + directory, e);
    }
  }

  synchronized void deleteFiles() {
    if (Files.notExists(directory)) {
      return;
    }
    try (var files = Files.newDirectoryStream(directory);
        var channel = FileChannel.open(directory)) {
      for (Path file : files) {
        Files.delete(file);
      }
      channel.force(true);
      Files.delete(directory);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete " + directory, e);
    }
  }
}

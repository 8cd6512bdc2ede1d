package io.epochsync.storage;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Makes directory entries survive a power loss. The sync of a file does not include its entry. */
public final class DurableFiles {
  private DurableFiles() {}

  /** As {@link Files#createDirectories}, and syncs the entry of each new directory. */
  public static Path createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      createDirectories(getParent(directory));
      Files.createDirectories(directory);
      syncEntry(directory);
    }
    return directory;
  }

  /** Syncs the creation or replacement of {@code file}. */
  public static void syncEntry(Path file) throws IOException {
    try {
      syncDirectory(getParent(file));
    } catch (AccessDeniedException _) {
      // A directory without read permission cannot be opened. Journaling file systems, such as ext4
      // and XFS, commit an entry with the inode that it names.
      try (FileChannel channel = FileChannel.open(file)) {
        channel.force(true);
      }
    }
  }

  public static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  private static Path getParent(Path file) {
    return requireNonNull(file.toAbsolutePath().getParent());
  }
}

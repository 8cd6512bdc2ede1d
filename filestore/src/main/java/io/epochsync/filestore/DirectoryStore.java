package io.epochsync.filestore;

import static java.util.Objects.requireNonNull;

import io.epochsync.storage.DurableFiles;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link FileStore} in a local or mounted directory.
 *
 * @param isShared whether other writers use it at the same time. Then {@code root} must exist, so
 *     that a missing mount does not look like an empty store. Otherwise the first write creates it.
 */
record DirectoryStore(Path root, boolean isShared) implements FileStore {
  @Override
  public String getLocation() {
    return root.toString();
  }

  @Override
  public void replaceFile(String name, byte[] content) throws IOException {
    Path file = root.resolve(name);
    Files.move(writeTemporaryFile(file, content), file, StandardCopyOption.ATOMIC_MOVE);
    syncEntries(file);
  }

  @Override
  public void createFile(String name, byte[] content) throws IOException {
    Path file = root.resolve(name);
    Path temporary = writeTemporaryFile(file, content);
    try {
      if (isShared) {
        Files.createLink(file, temporary);
      } else {
        // Not every mounted file system has links, so this checks for the file and then renames.
        Files.move(temporary, file);
      }
    } finally {
      Files.deleteIfExists(temporary);
    }
    syncEntries(file);
  }

  @Override
  public byte @Nullable [] readFile(String name) throws IOException {
    try {
      return Files.readAllBytes(root.resolve(name));
    } catch (NoSuchFileException _) {
      requireSharedRoot();
      return null;
    }
  }

  @Override
  public boolean hasFile(String name) {
    return Files.exists(root.resolve(name));
  }

  /** A rename and another mount keep the creation time, unlike a copy of the file. */
  @Override
  public long readFileIdentity(String name) throws IOException {
    return Files.readAttributes(root.resolve(name), BasicFileAttributes.class)
        .creationTime()
        .toMillis();
  }

  @Override
  public WriterLock lockForWriting() throws IOException {
    return FileLocks.lockFile(
            DurableFiles.createDirectories(root).resolve(".lock"),
            "another backup is writing to " + root)
        ::close;
  }

  @Override
  public List<String> listDirectories() throws IOException {
    return listFiles("").stream().filter(name -> Files.isDirectory(root.resolve(name))).toList();
  }

  @Override
  public List<String> listFiles(String directory) throws IOException {
    try (Stream<Path> entries = Files.list(root.resolve(directory))) {
      return entries.map(entry -> entry.getFileName().toString()).toList();
    } catch (NoSuchFileException _) {
      requireSharedRoot();
      return List.of();
    }
  }

  @Override
  public void deleteFiles(String directory, List<String> files) throws IOException {
    for (String file : files) {
      Files.deleteIfExists(root.resolve(directory).resolve(file));
    }
    if (listFiles(directory).isEmpty()) {
      if (Files.deleteIfExists(root.resolve(directory))) {
        DurableFiles.syncEntry(root.resolve(directory));
      }
    } else {
      DurableFiles.syncDirectory(root.resolve(directory));
    }
  }

  private void requireSharedRoot() throws IOException {
    if (isShared && !Files.isDirectory(root)) {
      throw new IOException("the directory " + root + " does not exist");
    }
  }

  /** Another writer can have created a parent of {@code file}, and not have synced it yet. */
  private void syncEntries(Path file) throws IOException {
    Path entry = file;
    do {
      DurableFiles.syncEntry(entry);
      entry = requireNonNull(entry.getParent());
    } while (isShared && !entry.equals(root));
  }

  private Path writeTemporaryFile(Path file, byte[] content) throws IOException {
    requireSharedRoot();
    Path directory = DurableFiles.createDirectories(requireNonNull(file.getParent()));
    Path temporary = Files.createTempFile(directory, "unfinished", ".tmp");
    try (FileChannel channel = FileChannel.open(temporary, StandardOpenOption.WRITE)) {
      Channels.newOutputStream(channel).write(content);
      channel.force(true);
      return temporary;
    } catch (IOException e) {
      Files.delete(temporary);
      throw new IOException("cannot write " + file + ": " + e.getMessage(), e);
    }
  }
}

package io.epochsync.filestore;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.S3Client;

/** Files in directories, each named {@code directory/file}. Thread-safe. */
public interface FileStore extends AutoCloseable {
  /** Opens {@code target}, which is a directory or {@code s3://BUCKET/PREFIX}. */
  static FileStore open(String target) throws IOException {
    return target.startsWith(S3Store.SCHEME)
        ? S3Store.open(target, S3Client.builder())
        : new DirectoryStore(parseDirectory(target), false);
  }

  /**
   * As {@link #open}, for many writers without a lock. A call is not repeated during an outage. A
   * directory must exist, and support hard links.
   */
  static FileStore openShared(String target) throws IOException {
    return target.startsWith(S3Store.SCHEME)
        ? S3Store.openShared(target, S3Client.builder())
        : new DirectoryStore(parseDirectory(target), true);
  }

  private static Path parseDirectory(String target) {
    if (target.contains("://")) {
      throw new IllegalArgumentException(
          "the target is " + target + ", expected a directory or s3://BUCKET/PREFIX");
    }
    return Path.of(target).toAbsolutePath().normalize();
  }

  /** Returns the absolute path or the URL of the store. */
  String getLocation();

  /** Writes a file atomically and durably. */
  void replaceFile(String name, byte[] content) throws IOException;

  /**
   * As {@link #replaceFile}, but throws {@link FileAlreadyExistsException} for an existing file.
   */
  void createFile(String name, byte[] content) throws IOException;

  /** Returns the content, or null if the file does not exist. */
  byte @Nullable [] readFile(String name) throws IOException;

  boolean hasFile(String name) throws IOException;

  /**
   * Returns a value that stays with the existing file {@code name}, and that its copies do not
   * have. By default a store cannot be renamed, so another location is a copy.
   */
  default long readFileIdentity(String name) throws IOException {
    return getLocation().hashCode();
  }

  /**
   * Excludes other writers until the result is closed.
   *
   * @throws IOException if another writer has the lock
   */
  WriterLock lockForWriting() throws IOException;

  List<String> listDirectories() throws IOException;

  /**
   * Returns the names of the files, without {@code directory}. A subdirectory appears as its name,
   * or as the paths of its files.
   */
  List<String> listFiles(String directory) throws IOException;

  /** Deletes {@code files}, each if it exists. A directory ends with its last file. */
  void deleteFiles(String directory, List<String> files) throws IOException;

  /** Returns the directories that have files, or old versions of deleted files. */
  default List<String> listDirectoriesWithOldVersions() throws IOException {
    return listDirectories();
  }

  /**
   * Deletes what a store with versioning keeps of the replaced and deleted files in {@code
   * directory}.
   *
   * @throws RetainedVersionsException if the store refuses, so that content can remain
   */
  default void deleteOldVersions(String directory) throws IOException {}

  @Override
  default void close() {}
}

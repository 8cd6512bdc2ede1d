package io.epochsync.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.jspecify.annotations.Nullable;

/** Netty, RocksDB and zstd extract their native libraries to {@code java.io.tmpdir}. */
final class TemporaryDirectoryCheck {
  private TemporaryDirectoryCheck() {}

  /** Throws unless a library can be written to {@code directory} and loaded from it. */
  static void requireExecutableFiles(Path directory) throws IOException {
    String problem = findProblem(directory);
    if (problem != null) {
      throw new IOException(
          "java.io.tmpdir "
              + directory
              + " "
              + problem
              + ", so native libraries cannot be loaded; set EPOCHSYNC_JAVA_OPTS=-Djava.io.tmpdir=DIRECTORY");
    }
  }

  private static @Nullable String findProblem(Path directory) {
    try {
      Path file =
          Files.createTempFile(
              directory,
              "epochsync",
              ".so",
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      boolean isExecutable = Files.isExecutable(file);
      Files.delete(file);
      return isExecutable ? null : "is mounted with noexec";
    } catch (IOException error) {
      return "is not a writable directory";
    }
  }
}

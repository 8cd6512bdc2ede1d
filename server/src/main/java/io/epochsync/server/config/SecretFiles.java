package io.epochsync.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Writes keys and certificates. */
public final class SecretFiles {
  private SecretFiles() {}

  /** Replaces {@code file} atomically with one that only its owner can read. */
  public static void write(Path file, String content) throws IOException {
    Path temporaryFile = Files.createTempFile(file.toAbsolutePath().getParent(), ".secret", null);
    Files.writeString(temporaryFile, content);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }
}

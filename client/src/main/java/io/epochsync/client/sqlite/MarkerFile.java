package io.epochsync.client.sqlite;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A durable flag that can be set on a full disk. Its file is written in advance with one byte, and
 * is set by truncation, which needs no free block, inode or directory entry.
 */
record MarkerFile(Path file) {
  boolean isSet() {
    return Files.exists(file) && file.toFile().length() == 0;
  }

  /** Returns whether the flag now has the value {@code isSet}. */
  boolean trySet(boolean isSet) {
    try {
      SqlConnection.createPrivateFile(file);
      try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
        // Extending a file allocates no block either.
        output.setLength(isSet ? 0 : 1);
        output.getFD().sync();
      }
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}

package io.epochsync.filestore;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Exclusive locks that keep a second process from writing the same files. */
public final class FileLocks {
  private FileLocks() {}

  /** Creates and locks {@code file}, or throws with {@code conflictMessage} if it is locked. */
  public static Closeable lockFile(Path file, String conflictMessage) throws IOException {
    FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      lockChannel(channel, conflictMessage);
      return channel;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  /** Locks {@code channel} until it is closed, or throws with {@code conflictMessage}. */
  public static void lockChannel(FileChannel channel, String conflictMessage) throws IOException {
    try {
      if (channel.tryLock() == null) {
        throw new IOException(conflictMessage);
      }
    } catch (OverlappingFileLockException e) {
      throw new IOException(conflictMessage, e);
    }
  }
}

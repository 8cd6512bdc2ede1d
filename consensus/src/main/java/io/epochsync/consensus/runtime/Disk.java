package io.epochsync.consensus.runtime;

import java.io.IOException;
import java.util.List;

/**
 * One directory of files. Methods block, and any thread may call them. A power loss keeps a file's
 * content up to its last {@link File#sync}, and the file names up to the last {@link
 * #syncDirectory}.
 */
public interface Disk {
  /** An open file. */
  interface File extends AutoCloseable {
    long getSize() throws IOException;

    /** Reads exactly {@code length} bytes, or throws. */
    byte[] read(long position, int length) throws IOException;

    /** Like {@link #read}, into the first {@code length} bytes of {@code target}. */
    default void readInto(long position, byte[] target, int length) throws IOException {
      System.arraycopy(read(position, length), 0, target, 0, length);
    }

    /**
     * Writes {@code length} bytes of {@code bytes}, starting at {@code offset}.
     *
     * @throws DiskFullException if there is no space; a prefix may have been written
     */
    void write(long position, byte[] bytes, int offset, int length) throws IOException;

    void truncate(long size) throws IOException;

    void sync() throws IOException;

    @Override
    void close() throws IOException;
  }

  /** Opens the file {@code name}, and creates it if it does not exist. */
  File openFile(String name) throws IOException;

  /** Returns the names of the files in ascending order. */
  List<String> listFiles() throws IOException;

  /** Deletes the file {@code name} if it exists. */
  void deleteFile(String name) throws IOException;

  /** Atomically replaces the file {@code target} with the file {@code source}. */
  void renameFile(String source, String target) throws IOException;

  void syncDirectory() throws IOException;

  long getFreeBytes() throws IOException;
}

package io.epochsync.consensus.runtime;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/**
 * A small checksummed file that is replaced atomically. Methods block, so call them before the loop
 * starts or in a background job, with one writer at a time.
 */
public record MetadataFile(Disk disk, String name) {
  /**
   * Returns the content, or empty if the file does not exist.
   *
   * @throws IOException also if the checksum does not match
   */
  public Optional<byte[]> read() throws IOException {
    if (!disk.listFiles().contains(name)) {
      return Optional.empty();
    }
    byte[] bytes;
    try (Disk.File file = disk.openFile(name)) {
      bytes = file.read(0, Math.toIntExact(file.getSize()));
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    int length = bytes.length - Integer.BYTES;
    if (length < 0 || buffer.getInt() != Checksums.computeCrc32c(bytes, Integer.BYTES, length)) {
      throw new IOException("the file " + name + " is corrupt: its checksum does not match");
    }
    return Optional.of(Arrays.copyOfRange(bytes, Integer.BYTES, bytes.length));
  }

  /** Replaces the content. A power loss leaves either the old content or the new one. */
  public void write(byte[] content) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(content.length + Integer.BYTES);
    buffer.putInt(Checksums.computeCrc32c(content, 0, content.length)).put(content);
    String temporaryName = name + ".tmp";
    try (Disk.File file = disk.openFile(temporaryName)) {
      file.truncate(0);
      file.write(0, buffer.array(), 0, buffer.capacity());
      file.sync();
    }
    disk.renameFile(temporaryName, name);
    disk.syncDirectory();
  }
}

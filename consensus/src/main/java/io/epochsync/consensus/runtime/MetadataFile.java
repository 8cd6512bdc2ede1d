package io.epochsync.consensus.runtime;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.io.IOException;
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
    ByteReader reader = new ByteReader(bytes);
    int length = bytes.length - Integer.BYTES;
    if (length < 0 || reader.readInt() != Checksums.computeCrc32c(bytes, Integer.BYTES, length)) {
      throw new IOException("the file " + name + " is corrupt: its checksum does not match");
    }
    return Optional.of(reader.readRaw(length));
  }

  /** Replaces the content. A power loss leaves either the old content or the new one. */
  public void write(byte[] content) throws IOException {
    ByteWriter writer = new ByteWriter(content.length + Integer.BYTES);
    writer.writeInt(Checksums.computeCrc32c(content, 0, content.length)).writeRaw(content);
    String temporaryName = name + ".tmp";
    try (Disk.File file = disk.openFile(temporaryName)) {
      file.truncate(0);
      file.write(0, writer.getArray(), 0, writer.size());
      file.sync();
    }
    disk.renameFile(temporaryName, name);
    disk.syncDirectory();
  }
}

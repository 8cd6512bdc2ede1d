package io.epochsync.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A lower bound of the database's durable sequence number, in a file of its own. RocksDB takes a
 * truncated MANIFEST for an interrupted write, and deletes the table files that the rest lacks.
 */
final class FlushMarker {
  private static final Logger logger = LoggerFactory.getLogger(FlushMarker.class);
  private static final int FILE_BYTES = 2 * Long.BYTES;

  private final Path file;

  FlushMarker(Path directory) {
    file = directory.resolve("FLUSHED");
  }

  /** Returns 0 if the file is missing or damaged. */
  long readSequence() {
    try {
      ByteBuffer content =
          ByteBuffer.wrap(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]);
      return content.limit() == FILE_BYTES && content.getLong(0) == ~content.getLong(Long.BYTES)
          ? content.getLong(0)
          : 0;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + file, e);
    }
  }

  /**
   * Overwrites the file in place. After a failure, as on a full disk, the earlier bound still
   * holds.
   */
  void writeSequence(long sequence) {
    try (var channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.allocate(FILE_BYTES).putLong(sequence).putLong(~sequence).flip(), 0);
      channel.force(false);
    } catch (IOException e) {
      logger.warn("Cannot write {}: {}", file, e.getMessage());
    }
  }
}

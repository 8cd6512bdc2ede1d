package io.epochsync.storage;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Keeps values outside the heap, in a file that is unlinked when it is opened, so that no erasure
 * or restart has to find it. Not thread-safe.
 */
final class SpillFile {
  /** A channel copies each heap buffer to a direct one of its size, which the thread then keeps. */
  private static final int MAX_TRANSFER_BYTES = 256 << 10;

  record Extent(long offset, int length) {}

  private final Path directory;
  private @Nullable FileChannel channel;
  private long byteCount;

  SpillFile(Path directory) {
    this.directory = directory;
  }

  long getByteCount() {
    return byteCount;
  }

  Extent appendValue(byte[] value) throws IOException {
    for (int offset = 0; offset < value.length; ) {
      offset += openChannel().write(wrapRemainder(value, offset), byteCount + offset);
    }
    byteCount += value.length;
    return new Extent(byteCount - value.length, value.length);
  }

  byte[] readValue(Extent extent) throws IOException {
    byte[] value = new byte[extent.length()];
    for (int offset = 0; offset < value.length; ) {
      int count = openChannel().read(wrapRemainder(value, offset), extent.offset() + offset);
      if (count < 0) {
        throw new EOFException("the spill file ends before the end of " + extent);
      }
      offset += count;
    }
    return value;
  }

  void close() {
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot close a spill file in " + directory, e);
    }
  }

  private static ByteBuffer wrapRemainder(byte[] value, int offset) {
    return ByteBuffer.wrap(value, offset, Math.min(MAX_TRANSFER_BYTES, value.length - offset));
  }

  private FileChannel openChannel() throws IOException {
    if (channel == null) {
      channel =
          FileChannel.open(
              directory.resolve("spill-" + UUID.randomUUID()),
              CREATE_NEW,
              READ,
              WRITE,
              DELETE_ON_CLOSE);
    }
    return channel;
  }
}

package io.epochsync.backup.restore;

import io.epochsync.backup.archive.BackupKey;
import io.epochsync.backup.archive.Segment;
import io.epochsync.core.export.ExportRecord;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Groups records into parts, and keeps their order. The file is encrypted with a key that only this
 * object has, and disappears with its process. One thread adds the records, and then any thread can
 * read parts.
 */
final class SpillFile implements AutoCloseable {
  private static final int BUFFER_BYTES = 128 << 10;
  private static final String NAME = "spill";

  private final BackupKey key = BackupKey.parse(BackupKey.generateText(), NAME);
  private final FileChannel channel;
  private final List<Part> parts;

  private record Extent(long position, int length) {}

  private static final class Part {
    final List<Extent> extents = new ArrayList<>();
    ByteWriter buffer = new ByteWriter(0);
  }

  /** The records of the extent that was read last. */
  private final class ExtentCache {
    private @Nullable Extent cachedExtent;
    private List<ExportRecord> records = List.of();

    List<ExportRecord> readRecords(Extent extent) {
      if (!extent.equals(cachedExtent)) {
        try {
          records = Segment.decodeRecords(new ByteReader(readExtent(extent)));
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        cachedExtent = extent;
      }
      return records;
    }
  }

  SpillFile(Path directory, int partCount) throws IOException {
    parts = Stream.generate(Part::new).limit(partCount).toList();
    channel =
        FileChannel.open(
            Files.createTempFile(directory, "epochsync-restore", ".tmp"),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
  }

  void addRecord(int index, ExportRecord record) throws IOException {
    Part part = parts.get(index);
    ExportRecord.CODEC.write(record, part.buffer);
    if (part.buffer.size() >= BUFFER_BYTES) {
      ByteBuffer bytes = ByteBuffer.wrap(key.encryptFile(NAME, part.buffer));
      part.extents.add(new Extent(channel.position(), bytes.remaining()));
      part.buffer = new ByteWriter(0);
      while (bytes.hasRemaining()) {
        channel.write(bytes);
      }
    }
  }

  /**
   * Visits each record of a part together with a source that returns it again. Only the sources of
   * the first {@code maxRetainedBytes} keep their records in memory. One thread must use them.
   */
  void readPart(
      int index, long maxRetainedBytes, BiConsumer<ExportRecord, Supplier<ExportRecord>> visitor)
      throws IOException {
    Part part = parts.get(index);
    ExtentCache cache = new ExtentCache();
    long byteCount = 0;
    for (Extent extent : part.extents) {
      byte[] content = readExtent(extent);
      byteCount += content.length;
      List<ExportRecord> records = Segment.decodeRecords(new ByteReader(content));
      for (int position = 0; position < records.size(); position++) {
        ExportRecord record = records.get(position);
        int recordIndex = position;
        visitor.accept(
            record,
            byteCount <= maxRetainedBytes
                ? () -> record
                : () -> cache.readRecords(extent).get(recordIndex));
      }
    }
    for (ExportRecord record : Segment.decodeRecords(new ByteReader(part.buffer.toByteArray()))) {
      visitor.accept(record, () -> record);
    }
  }

  private byte[] readExtent(Extent extent) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(extent.length);
    while (bytes.hasRemaining()) {
      if (channel.read(bytes, extent.position + bytes.position()) < 0) {
        throw new IOException("the temporary file of the restore is truncated");
      }
    }
    return key.decryptFile(NAME, bytes.array());
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}

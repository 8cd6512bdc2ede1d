package io.epochsync.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Collects columns of bytes, and compresses them into one section. Not thread-safe. */
final class ColumnWriter {
  private static final ScratchArray CONTENT = new ScratchArray();

  /** Below this size, the header and the tables of a zstd frame cost more bytes than it saves. */
  private static final int MIN_COMPRESSED_BYTES = 192;

  /** Adjacent columns share a zstd frame up to this size, because each frame has a fixed cost. */
  private static final int MAX_SHARED_FRAME_BYTES = 1024;

  private final List<ByteWriter> columns = new ArrayList<>();
  private int columnCount;

  void clear() {
    columnCount = 0;
  }

  /** Returns the next column, which is empty. Earlier columns stay writable. */
  ByteWriter startColumn() {
    if (columnCount == columns.size()) {
      columns.add(new ByteWriter());
    }
    ByteWriter column = columns.get(columnCount++);
    column.clear();
    return column;
  }

  /** Returns an upper bound of the section's raw size. */
  int getMaxRawBytes() {
    int byteCount = 0;
    for (ByteWriter column : columns.subList(0, columnCount)) {
      byteCount += column.size() + 10;
    }
    return byteCount;
  }

  /** Returns the heap bytes of the arrays. */
  long countRetainedBytes() {
    long byteCount = 0;
    for (ByteWriter column : columns) {
      byteCount += column.getArray().length;
    }
    return byteCount;
  }

  /** Writes the section. Each large column gets a zstd frame, and thus an entropy table. */
  void writeSection(ByteWriter output) {
    ByteWriter content = CONTENT.acquireWriter(getMaxRawBytes());
    int[] frameEnds = new int[columnCount + 1];
    int frameCount = 0;
    int frameStart = 0;
    for (ByteWriter column : columns.subList(0, columnCount)) {
      int pendingBytes = content.size() - frameStart;
      if (pendingBytes >= MIN_COMPRESSED_BYTES
          && pendingBytes + column.size() > MAX_SHARED_FRAME_BYTES) {
        frameStart = content.size();
        frameEnds[frameCount++] = frameStart;
      }
      content.writeVarint(column.size()).writeRaw(column);
    }
    frameEnds[frameCount++] = content.size();
    if (content.size() < MIN_COMPRESSED_BYTES) {
      Compression.writeUncompressedSection(content, output);
    } else {
      Compression.writeColumnSection(content, Arrays.copyOf(frameEnds, frameCount), output);
    }
  }
}

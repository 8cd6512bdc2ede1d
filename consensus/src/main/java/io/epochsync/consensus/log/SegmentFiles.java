package io.epochsync.consensus.log;

import io.epochsync.consensus.runtime.Disk;
import io.epochsync.consensus.runtime.DiskFullException;
import io.epochsync.consensus.runtime.MetadataFile;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The blocking file operations of the write-ahead log. One thread writes; others may read and
 * delete older segments.
 */
final class SegmentFiles {
  private static final String PREFIX = "wal-";
  private static final String NEWEST_SEGMENT_FILE = "newest-log-file";

  /**
   * A sync that does not extend the file needs no file system journal commit, so zeros are written
   * ahead of small batches. Ahead of large ones they would only double the written bytes.
   */
  private static final int MAX_PREALLOCATION_BYTES = 1 << 20;

  private static final int SMALL_BATCH_BYTES = 64 << 10;

  /**
   * Linux caches one write in folios of up to its size, and each later sync processes a whole
   * folio. Small writes of zeros keep the folios small.
   */
  private static final int MAX_ZERO_WRITE_BYTES = 16 << 10;

  private final Disk disk;
  private final Map<Integer, Disk.File> files = new ConcurrentHashMap<>();
  private final int preallocationBytes;
  private final byte[] zeros;
  private int writtenSegment;
  private int recordedSegment;
  private long allocatedBytes;

  SegmentFiles(Disk disk, int segmentBytes) {
    this.disk = disk;
    preallocationBytes = Math.min(MAX_PREALLOCATION_BYTES, segmentBytes / 4);
    zeros = new byte[Math.min(MAX_ZERO_WRITE_BYTES, preallocationBytes)];
  }

  static String getName(int segment) {
    return String.format(Locale.ROOT, "%s%010d", PREFIX, segment);
  }

  List<Integer> listSegments() throws IOException {
    return listSegments(disk);
  }

  static List<Integer> listSegments(Disk disk) throws IOException {
    return disk.listFiles().stream()
        .filter(name -> name.matches(PREFIX + "[0-9]{10}"))
        .map(name -> Integer.valueOf(name.substring(PREFIX.length())))
        .toList();
  }

  Disk.File open(int segment) throws IOException {
    Disk.File file = files.get(segment);
    if (file == null) {
      file = disk.openFile(getName(segment));
      files.put(segment, file);
      disk.syncDirectory();
    }
    return file;
  }

  /**
   * Writes and syncs {@code batch}. Returns false if there is no space; it can then be repeated.
   *
   * @param isOnlyCopy whether a group has no other voter, from which it would learn that the newest
   *     segment is missing
   */
  boolean writeBatch(long location, ByteBuf batch, boolean isOnlyCopy) throws IOException {
    int segment = SegmentFormat.getSegment(location);
    int offset = SegmentFormat.getOffset(location);
    int length = batch.writerIndex();
    if (segment != writtenSegment) {
      writtenSegment = segment;
      allocatedBytes = 0;
    }
    Disk.File file;
    try {
      file = open(segment);
      file.write(offset, batch.array(), 0, length);
    } catch (DiskFullException e) {
      return false;
    }
    if (offset + length > allocatedBytes && length < SMALL_BATCH_BYTES) {
      allocatedBytes = preallocate(file, offset + length);
    }
    file.sync();
    if (isOnlyCopy && segment != recordedSegment) {
      recordNewestSegment(segment);
    }
    return true;
  }

  /** Returns the newest segment that is known to have held the only copy of a batch, or 0. */
  int readNewestSegment() throws IOException {
    return new MetadataFile(disk, NEWEST_SEGMENT_FILE)
        .read()
        .map(bytes -> ByteBuffer.wrap(bytes).getInt())
        .orElse(0);
  }

  List<Entry> readEntries(long[] locations, int[] lengths) throws IOException {
    List<Entry> entries = new ArrayList<>(locations.length);
    for (int index = 0; index < locations.length; index++) {
      entries.add(readEntry(locations[index], lengths[index]));
    }
    return entries;
  }

  /** Deletes {@code segment} durably, so that a power loss cannot leave a gap between segments. */
  void delete(int segment) throws IOException {
    Disk.File file = files.remove(segment);
    if (file != null) {
      file.close();
    }
    disk.deleteFile(getName(segment));
    disk.syncDirectory();
  }

  void close() throws IOException {
    for (Disk.File file : files.values()) {
      file.close();
    }
    files.clear();
  }

  private void recordNewestSegment(int segment) throws IOException {
    try {
      new MetadataFile(disk, NEWEST_SEGMENT_FILE)
          .write(ByteBuffer.allocate(Integer.BYTES).putInt(segment).array());
      recordedSegment = segment;
    } catch (DiskFullException e) {
      // The log must be able to free space. The next batch repeats the write.
    }
  }

  private long preallocate(Disk.File file, long offset) throws IOException {
    try {
      long endOffset = offset;
      for (; endOffset < offset + preallocationBytes; endOffset += zeros.length) {
        file.write(endOffset, zeros, 0, zeros.length);
      }
      return endOffset;
    } catch (DiskFullException e) {
      return offset;
    }
  }

  private Entry readEntry(long location, int length) throws IOException {
    int segment = SegmentFormat.getSegment(location);
    int offset = SegmentFormat.getOffset(location);
    Disk.File file = files.get(segment);
    try {
      if (file == null) {
        throw new IOException("the file is deleted");
      }
      ByteBuffer bytes = ByteBuffer.wrap(file.read(offset, length));
      if (SegmentFormat.readRecord(bytes, 0, length).content()
          instanceof LogRecord.GroupEntry stored) {
        return stored.entry();
      }
      throw new IOException("the record is not an entry");
    } catch (IOException | MalformedRecordException e) {
      throw new IOException(
          getName(segment) + " is damaged at offset " + offset + ": " + e.getMessage(), e);
    }
  }
}

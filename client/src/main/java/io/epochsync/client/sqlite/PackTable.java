package io.epochsync.client.sqlite;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * The table {@code pack}, in which a row holds the segments of several copies.
 *
 * <p>Invariant: no byte of a segment is on a B-tree page, where rebalancing can leave a stale copy
 * of it. Padding moves the segments to the row's overflow pages, which belong to no other row and
 * which {@code secure_delete} zeroes when the row is deleted. The sizes follow from the section
 * "B-tree Pages" of SQLite's file format.
 */
final class PackTable {
  /** The columns are in this order so that {@code copy_ids} is read without the overflow pages. */
  static final String SCHEMA =
      "CREATE TABLE pack (id INTEGER PRIMARY KEY, copy_ids BLOB NOT NULL, padding BLOB NOT NULL, segments BLOB NOT NULL)";

  /** The header of a row has its own size, the type of the ID and the size of each blob. */
  private static final int MAX_HEADER_BYTES = 2 + 3 * 5;

  /** Three varints precede a segment's data. */
  private static final int TYPICAL_SEGMENT_HEADER_BYTES = 10;

  private static final int CACHED_PACK_COUNT = 512;

  /**
   * A segment of a copy.
   *
   * @param sequence orders a copy's segments
   */
  record Segment(long copyId, long sequence, byte[] data) {
    int estimateBytes() {
      return data.length + TYPICAL_SEGMENT_HEADER_BYTES;
    }
  }

  /** A row, with the distinct copies of its segments. */
  record Pack(long id, long[] copyIds) {}

  private final SqlConnection connection;
  private final RowCipher cipher;
  private final int overflowPageBytes;

  /** What stays on the B-tree page of a row whose last overflow page is nearly full. */
  private final int localBytes;

  /** The {@code segments} of recently read packs of several copies, in order of access. */
  private final Map<Long, byte[]> cache = new LinkedHashMap<>(CACHED_PACK_COUNT, 0.75f, true);

  PackTable(SqlConnection connection, RowCipher cipher) {
    this.connection = connection;
    this.cipher = cipher;
    int pageBytes = connection.readPragma("page_size");
    overflowPageBytes = pageBytes - 4;
    localBytes = (pageBytes - 12) * 32 / 255 - 23;
  }

  boolean fitsOnePage(int segmentBytes) {
    return segmentBytes + cipher.getOverheadBytes() + MAX_HEADER_BYTES <= overflowPageBytes;
  }

  List<Pack> listPacks() {
    return connection.query(
        "SELECT id, copy_ids FROM pack ORDER BY id",
        row -> {
          ByteReader reader = new ByteReader(row.getBytes(2));
          long[] copyIds = new long[reader.readCount()];
          Arrays.setAll(copyIds, unused -> reader.readVarint());
          return new Pack(row.getLong(1), copyIds);
        });
  }

  Pack insertPack(long packId, List<Segment> segments) {
    Set<Long> copyIds = new LinkedHashSet<>();
    ByteWriter content = new ByteWriter(overflowPageBytes);
    for (Segment segment : segments) {
      copyIds.add(segment.copyId());
      content
          .writeVarint(segment.copyId())
          .writeVarint(segment.sequence())
          .writeBytes(segment.data());
    }
    ByteWriter encodedIds =
        new ByteWriter().writeList(copyIds, (id, writer) -> writer.writeVarint(id));
    byte[] stored = cipher.encrypt("pack", packId, content.toByteArray());
    connection.update(
        "INSERT INTO pack VALUES (?, ?, zeroblob(?), ?)",
        packId,
        encodedIds.toByteArray(),
        computePaddingBytes(encodedIds.size(), stored.length),
        stored);
    return new Pack(packId, copyIds.stream().mapToLong(id -> id).toArray());
  }

  /** Returns the pack's segments of the copies that {@code copyFilter} accepts. */
  List<Segment> readSegments(Pack pack, LongPredicate copyFilter) {
    List<Segment> segments = new ArrayList<>(1);
    for (ByteReader reader = new ByteReader(readContent(pack)); reader.hasRemaining(); ) {
      long copyId = reader.readVarint();
      long sequence = reader.readVarint();
      if (copyFilter.test(copyId)) {
        segments.add(new Segment(copyId, sequence, reader.readBytes()));
      } else {
        reader.skip(reader.readCount());
      }
    }
    return segments;
  }

  void deletePack(Pack pack) {
    cache.remove(pack.id());
    connection.update("DELETE FROM pack WHERE id = ?", pack.id());
  }

  private byte[] readContent(Pack pack) {
    byte[] content = cache.get(pack.id());
    if (content == null) {
      content =
          cipher.decrypt("pack", pack.id(), connection.readBlob("pack", "segments", pack.id()));
      if (pack.copyIds().length > 1) {
        if (cache.size() == CACHED_PACK_COUNT) {
          cache.remove(cache.keySet().iterator().next());
        }
        cache.put(pack.id(), content);
      }
    }
    return content;
  }

  /**
   * Returns the padding with which the segments start after {@link #localBytes}, and the row ends
   * at most {@link #MAX_HEADER_BYTES} before the end of an overflow page.
   */
  private int computePaddingBytes(int copyIdBytes, int segmentBytes) {
    int overflowBytes = Math.max(0, copyIdBytes - localBytes) + segmentBytes + MAX_HEADER_BYTES;
    return Math.max(0, localBytes - copyIdBytes) + Math.floorMod(-overflowBytes, overflowPageBytes);
  }
}

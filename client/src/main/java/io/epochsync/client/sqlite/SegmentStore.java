package io.epochsync.client.sqlite;

import io.epochsync.client.sqlite.PackTable.Pack;
import io.epochsync.client.sqlite.PackTable.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Groups small segments into packs of one database page, and indexes the packs by copy in memory.
 *
 * <p>Invariant: after {@link #flush}, no pack holds a deleted segment. An instance is invalid after
 * a rollback. Not thread-safe. See journal/client-store.md.
 */
final class SegmentStore {
  /** Bounds the memory of a rewrite. */
  private static final int REWRITE_BATCH_PACK_COUNT = 512;

  /** Bounds the memory of a read. The segments beyond it are read twice. */
  private static final int MAX_RETAINED_BYTES = 8 << 20;

  /** A pack to rewrite without the segments of {@code deletedCopyIds}. */
  private record ObsoletePack(Pack pack, Set<Long> deletedCopyIds) {}

  private final PackTable table;
  private final Map<Long, List<Pack>> packsByCopy = new HashMap<>();
  private final TreeMap<Long, ObsoletePack> obsoletePacks = new TreeMap<>();
  private final List<Segment> unwrittenSegments = new ArrayList<>();
  private int unwrittenBytes;

  /** The last pack of small segments. The next transaction fills it instead of adding a page. */
  private @Nullable Pack partialPack;

  /** Numbers segments and packs, so the highest pack ID is above every stored sequence. */
  private long nextSequence = 1;

  SegmentStore(SqlConnection connection, RowCipher cipher) {
    table = new PackTable(connection, cipher);
    table.listPacks().forEach(this::addToIndex);
  }

  void appendSegment(long copyId, byte[] data) {
    addSegment(new Segment(copyId, nextSequence++, data));
  }

  /** Visits the segments in order of sequence, which only the content of their packs has. */
  void visitSegments(long copyId, Consumer<byte[]> visitor) {
    TreeMap<Long, Supplier<byte[]>> readersBySequence = new TreeMap<>();
    long byteCount = 0;
    for (Pack pack : packsByCopy.getOrDefault(copyId, Collections.emptyList())) {
      List<Segment> segments = table.readSegments(pack, id -> id == copyId);
      for (int index = 0; index < segments.size(); index++) {
        Segment segment = segments.get(index);
        int segmentIndex = index;
        readersBySequence.put(
            segment.sequence(),
            byteCount < MAX_RETAINED_BYTES
                ? segment::data
                : () -> table.readSegments(pack, id -> id == copyId).get(segmentIndex).data());
        byteCount += segment.data().length;
      }
    }
    unwrittenSegments.stream()
        .filter(segment -> segment.copyId() == copyId)
        .forEach(segment -> readersBySequence.put(segment.sequence(), segment::data));
    while (!readersBySequence.isEmpty()) {
      visitor.accept(readersBySequence.pollFirstEntry().getValue().get());
    }
  }

  void deleteSegments(long copyId) {
    unwrittenSegments.removeIf(segment -> segment.copyId() == copyId);
    for (Pack pack : packsByCopy.getOrDefault(copyId, Collections.emptyList())) {
      deleteFromPack(pack, copyId);
    }
    packsByCopy.remove(copyId);
  }

  /** Holds one pack in memory at a time, and writes only those that change. */
  void rewriteSegments(long copyId, UnaryOperator<byte[]> rewriter) {
    writePack();
    for (Pack pack : new ArrayList<>(packsByCopy.getOrDefault(copyId, Collections.emptyList()))) {
      List<Segment> rewritten = new ArrayList<>();
      boolean isChanged = false;
      for (Segment segment : table.readSegments(pack, id -> id == copyId)) {
        byte[] data = rewriter.apply(segment.data());
        isChanged |= !Arrays.equals(data, segment.data());
        rewritten.add(new Segment(copyId, segment.sequence(), data));
      }
      if (isChanged) {
        deleteFromPack(pack, copyId);
        Objects.requireNonNull(packsByCopy.get(copyId)).remove(pack);
        rewritten.forEach(this::addSegment);
      }
    }
  }

  /** Writes the changes of the current transaction to the table. */
  void flush() {
    if (partialPack != null && !(unwrittenSegments.isEmpty() && obsoletePacks.isEmpty())) {
      markObsolete(partialPack);
    }
    while (!obsoletePacks.isEmpty()) {
      List<Segment> liveSegments = new ArrayList<>();
      for (int count = 0; count < REWRITE_BATCH_PACK_COUNT && !obsoletePacks.isEmpty(); count++) {
        liveSegments.addAll(extractLiveSegments(obsoletePacks.pollFirstEntry().getValue()));
      }
      // A copy whose segments are adjacent has fewer packs to read and to rewrite.
      liveSegments.sort(Comparator.comparingLong(Segment::copyId));
      liveSegments.forEach(this::addSegment);
    }
    writePack();
  }

  /** Deletes the pack and returns its live segments. */
  private List<Segment> extractLiveSegments(ObsoletePack obsolete) {
    Pack pack = obsolete.pack();
    List<Segment> liveSegments =
        table.readSegments(pack, id -> !obsolete.deletedCopyIds().contains(id));
    deletePack(pack);
    for (long copyId : pack.copyIds()) {
      List<Pack> packs = packsByCopy.get(copyId);
      if (packs != null) {
        packs.remove(pack);
      }
    }
    return liveSegments;
  }

  private void deleteFromPack(Pack pack, long copyId) {
    Set<Long> deletedCopyIds = markObsolete(pack).deletedCopyIds();
    deletedCopyIds.add(copyId);
    if (deletedCopyIds.size() == pack.copyIds().length) {
      // The next insert reuses the freed pages, which are then written only once.
      obsoletePacks.remove(pack.id());
      deletePack(pack);
    }
  }

  private ObsoletePack markObsolete(Pack pack) {
    return obsoletePacks.computeIfAbsent(
        pack.id(), unused -> new ObsoletePack(pack, new HashSet<>()));
  }

  private void deletePack(Pack pack) {
    table.deletePack(pack);
    if (pack.equals(partialPack)) {
      partialPack = null;
    }
  }

  private void addSegment(Segment segment) {
    if (!table.fitsOnePage(segment.estimateBytes())) {
      addToIndex(table.insertPack(nextSequence, Collections.singletonList(segment)));
      return;
    }
    if (!table.fitsOnePage(unwrittenBytes + segment.estimateBytes())) {
      writePack();
    }
    unwrittenSegments.add(segment);
    unwrittenBytes += segment.estimateBytes();
  }

  private void writePack() {
    if (!unwrittenSegments.isEmpty()) {
      partialPack = table.insertPack(nextSequence, unwrittenSegments);
      addToIndex(partialPack);
      unwrittenSegments.clear();
    }
    unwrittenBytes = 0;
  }

  private void addToIndex(Pack pack) {
    for (long copyId : pack.copyIds()) {
      packsByCopy.computeIfAbsent(copyId, unused -> new ArrayList<>(1)).add(pack);
    }
    nextSequence = pack.id() + 1;
  }
}

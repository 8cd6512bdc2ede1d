package io.epochsync.core.team;

import io.epochsync.core.memory.Payload;
import io.epochsync.protocol.Limits;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Groups a feed's sealed blocks into spans, oldest first. Owned by the state thread. */
final class FeedSpans {
  /** A longer span saves fewer bytes than its first readers receive only to skip them. */
  private static final int MAX_BLOCK_COUNT = 4;

  /** A span fits in a default page, however badly it compresses. */
  private static final int MAX_RAW_BYTES = Limits.DEFAULT_PAGE_BYTES;

  private final NavigableMap<Long, FeedBlock> blocks;
  private final AccessLog accessLog;
  private final BuildCache cache;
  private final NavigableMap<Long, FeedSpan> spans = new TreeMap<>();
  private long groupedEndOffset;

  /** The feed goes on changing the map of its sealed {@code blocks}. */
  FeedSpans(NavigableMap<Long, FeedBlock> blocks, AccessLog accessLog, BuildCache cache) {
    this.blocks = blocks;
    this.accessLog = accessLog;
    this.cache = cache;
  }

  /** Returns the span that contains {@code offset}, or null. */
  @Nullable FeedSpan findSpan(long offset) {
    if (offset >= groupedEndOffset) {
      groupBlocks();
    }
    Map.Entry<Long, FeedSpan> entry = spans.floorEntry(offset);
    return entry != null && offset < entry.getValue().getEndOffset() ? entry.getValue() : null;
  }

  /** Returns the newest spans, and blocks that are in none, of about {@code maxBytes} in all. */
  List<SharedBuild<Payload>> listBuilds(long maxBytes) {
    SequencedSet<SharedBuild<Payload>> builds = new LinkedHashSet<>();
    long byteCount = 0;
    for (FeedBlock block : blocks.descendingMap().values()) {
      byteCount += SizeEstimator.BINARY.estimateBytes(block.getRawBytes(), block.getChangeCount());
      if (byteCount > maxBytes) {
        break;
      }
      FeedSpan span = findSpan(block.getStartOffset());
      builds.add(span == null ? block : span);
    }
    return List.copyOf(builds);
  }

  /** Drops the spans that start below {@code offset}. Their remaining blocks stay ungrouped. */
  void dropSpansBelow(long offset) {
    Map<Long, FeedSpan> dropped = spans.headMap(offset);
    dropped.values().forEach(cache::discardValue);
    dropped.clear();
  }

  private void groupBlocks() {
    List<FeedBlock> group = new ArrayList<>();
    long rawBytes = 0;
    for (FeedBlock block : blocks.tailMap(groupedEndOffset).values()) {
      if (!group.isEmpty() && rawBytes + block.getRawBytes() > MAX_RAW_BYTES) {
        closeGroup(group);
      }
      rawBytes = (group.isEmpty() ? 0 : rawBytes) + block.getRawBytes();
      group.add(block);
      if (group.size() == MAX_BLOCK_COUNT) {
        closeGroup(group);
      }
    }
  }

  private void closeGroup(List<FeedBlock> group) {
    groupedEndOffset = group.getLast().getEndOffset();
    if (group.size() > 1) {
      spans.put(
          group.getFirst().getStartOffset(), new FeedSpan(List.copyOf(group), accessLog, cache));
    }
    group.clear();
  }
}

package io.epochsync.core.team;

import io.epochsync.core.memory.Payload;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.Checkpoint;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The blocks of a feed before its tail. A checkpoint stores them, a merge replaces several stored
 * ones by a span, and the horizon deletes them. None of that changes replicated state, so replicas
 * can have different blocks. Owned by the state thread.
 */
public final class SealedBlocks {
  final NavigableMap<Long, FeedBlock> blocks = new TreeMap<>();

  private final AccessLog accessLog;
  private final ChangeTracker changes;
  private final BuildCache cache;
  private final Set<FeedBlock> blocksToWrite = new LinkedHashSet<>();
  private long horizon;
  private long revision;

  /** The end of the stored blocks at the last {@link #planMerges}. */
  private long plannedEndOffset;

  /** At the last {@link #countReaders}, no known reader lacked a block before this offset. */
  private long firstUnreadOffset;

  /** Adjacent stored blocks that one span should replace. */
  public final class Merge {
    private final List<FeedBlock> sources;

    private Merge(List<FeedBlock> sources) {
      this.sources = sources;
    }

    /**
     * Returns the batch that stores the span, or null if a block has been deleted since the plan.
     * The partition must have no unfinished checkpoint while the batch is unfinished.
     */
    public @Nullable Checkpoint captureBatch() {
      if (sources.stream().anyMatch(FeedBlock::isDeleted)) {
        return null;
      }
      Checkpoint batch = new Checkpoint();
      FeedBlock span = FeedBlock.captureMerge(sources, batch, cache);
      batch.addCompletion(
          () -> {
            blocks.subMap(span.getStartOffset(), span.getEndOffset()).clear();
            addBlock(span);
            dropBlocksBelow(horizon);
          });
      return batch;
    }
  }

  SealedBlocks(AccessLog accessLog, ChangeTracker changes, BuildCache cache) {
    this.accessLog = accessLog;
    this.changes = changes;
    this.cache = cache;
  }

  /** Returns the blocks that known readers lack, newest first, up to about {@code maxBytes}. */
  public List<SharedBuild<Payload>> listUnreadBlocks(long maxBytes) {
    List<SharedBuild<Payload>> builds = new ArrayList<>();
    long byteCount = 0;
    for (FeedBlock block : blocks.descendingMap().values()) {
      byteCount += block.estimatePayloadBytes();
      if (byteCount > maxBytes || block.getEndOffset() <= firstUnreadOffset) {
        break;
      }
      builds.add(block);
    }
    return builds;
  }

  /** Returns the size of the blocks that {@link #listUnreadBlocks} returns without a limit. */
  public long estimateUnreadBytes() {
    return blocks.tailMap(firstUnreadOffset).values().stream()
        .mapToLong(FeedBlock::estimatePayloadBytes)
        .sum();
  }

  /** Returns a number that changes when a block is sealed or merged. */
  public long getRevision() {
    return revision;
  }

  public @Nullable SharedBuild<Payload> findNewestBlock() {
    return blocks.isEmpty() ? null : blocks.lastEntry().getValue();
  }

  /** Returns the number of blocks that the next checkpoint stores. */
  public int countUnstoredBlocks() {
    return blocksToWrite.size();
  }

  /** Returns the number of changes that have been stored since the last {@link #planMerges}. */
  public long countUnplannedChanges() {
    for (FeedBlock block : blocks.descendingMap().values()) {
      if (block.isStored()) {
        return block.getEndOffset() - Math.max(plannedEndOffset, blocks.firstKey());
      }
    }
    return 0;
  }

  /** Returns the merges, newest first, that suit the readers of {@link #countReaders}. */
  List<Merge> planMerges(long[] syncTimesMillis) {
    int[] readerCounts = countReaders(syncTimesMillis);
    List<FeedBlock> stored = blocks.values().stream().takeWhile(FeedBlock::isStored).toList();
    List<SpanPlanner.Block> descriptions = new ArrayList<>();
    for (FeedBlock block : stored) {
      plannedEndOffset = block.getEndOffset();
      descriptions.add(
          new SpanPlanner.Block(
              block.getChangeCount(),
              block.getRawBytes(),
              block.getPayloadBytesBound(),
              readerCounts[descriptions.size()]));
    }
    return SpanPlanner.planSpans(descriptions).stream()
        .map(span -> new Merge(stored.subList(span.startIndex(), span.endIndex())))
        .toList();
  }

  /**
   * Returns, for each block, how many of the readers who last pulled at the ascending {@code
   * syncTimesMillis} lack a change of it, and notes the first such block. A reader lacks the
   * changes that were committed later. A wrong time costs only bytes or a build.
   */
  int[] countReaders(long[] syncTimesMillis) {
    int[] readerCounts = new int[blocks.size()];
    // A reader from before the deleted blocks gets a resync.
    long expiryMillis =
        blocks.isEmpty() || blocks.firstKey() == 0
            ? 0
            : blocks.firstEntry().getValue().getOldestCommitMillis(0);
    firstUnreadOffset = 0;
    int blockIndex = 0;
    int syncIndex = 0;
    int readerCount = 0;
    for (FeedBlock block : blocks.values()) {
      while (syncIndex < syncTimesMillis.length
          && syncTimesMillis[syncIndex] < block.getNewestCommitMillis()) {
        readerCount += syncTimesMillis[syncIndex++] >= expiryMillis ? 1 : 0;
      }
      if (readerCount == 0) {
        firstUnreadOffset = block.getEndOffset();
      }
      readerCounts[blockIndex++] = readerCount;
    }
    return readerCounts;
  }

  FeedBlock getBlock(long offset) {
    return Objects.requireNonNull(blocks.floorEntry(offset)).getValue();
  }

  void addBlock(FeedBlock block) {
    blocks.put(block.getStartOffset(), block);
    revision++;
    if (!block.isStored()) {
      blocksToWrite.add(block);
    }
  }

  /** Deletes the blocks that end at or before {@code offset}. */
  void dropBlocksBelow(long offset) {
    horizon = offset;
    long droppedEndOffset = 0;
    while (!blocks.isEmpty()) {
      FeedBlock block = blocks.firstEntry().getValue();
      // The deletion of its row would delete the span. The merge's completion calls this again.
      if (block.getEndOffset() > horizon || block.isMerging()) {
        break;
      }
      blocks.pollFirstEntry();
      blocksToWrite.remove(block);
      cache.discardValue(block);
      block.captureDeletion(changes.getNextCheckpoint());
      droppedEndOffset = block.getEndOffset();
    }
    if (droppedEndOffset > 0) {
      accessLog.feedRemovals.dropRemovalsBelow(droppedEndOffset);
    }
  }

  void captureRows(Checkpoint checkpoint) {
    blocksToWrite.forEach(block -> block.captureRows(checkpoint, cache));
    blocksToWrite.clear();
  }
}

package io.epochsync.core.team;

import io.epochsync.core.store.Checkpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the stored blocks of one feed that contain removed data, a few at a time. It changes no
 * replicated state, so each replica runs it at its own pace. Owned by the state thread.
 *
 * <p>The partition must finish a checkpoint between the start of the scrub and its first batch, and
 * must have no unfinished checkpoint while a batch is unfinished.
 */
public final class FeedScrub {
  private static final int MAX_BATCH_BLOCKS = 8;

  /** A batch ends with the block that reaches this number, which one span can. */
  private static final int BATCH_CHANGES = 16_384;

  private final NavigableMap<Long, FeedBlock> blocks;
  private final BuildCache cache;
  private final long endOffset;
  private long nextOffset;

  /** Covers {@code blocks} below {@code endOffset}. The feed goes on changing that map. */
  FeedScrub(NavigableMap<Long, FeedBlock> blocks, long endOffset, BuildCache cache) {
    this.endOffset = endOffset;
    this.blocks = blocks;
    this.cache = cache;
  }

  /** Returns the rewrite of the next blocks, or null if none is left. */
  public @Nullable Checkpoint captureBatch() {
    List<FeedBlock> batch = new ArrayList<>();
    int changeCount = 0;
    // A merge can have joined the next block to one that was rewritten.
    long startOffset = Objects.requireNonNullElse(blocks.floorKey(nextOffset), nextOffset);
    for (FeedBlock block : blocks.tailMap(startOffset).values()) {
      if (block.getStartOffset() >= endOffset
          || batch.size() == MAX_BATCH_BLOCKS
          || changeCount >= BATCH_CHANGES) {
        break;
      }
      if (block.getEndOffset() > nextOffset && block.hasRemovedData()) {
        batch.add(block);
        changeCount += block.getChangeCount();
      }
    }
    if (batch.isEmpty()) {
      return null;
    }
    nextOffset = batch.getLast().getEndOffset();
    Checkpoint checkpoint = new Checkpoint();
    batch.forEach(block -> block.captureRows(checkpoint, cache));
    return checkpoint;
  }
}

package io.epochsync.core.team;

import io.epochsync.core.memory.Payload;
import io.epochsync.protocol.ChangeBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Adjacent sealed blocks that readers receive as one. They then share their words and names, so
 * they take fewer bytes and less time to filter. A span exists only in the cache, where it is
 * stamped like a {@link FeedBlock}.
 */
final class FeedSpan implements SharedBuild<Payload> {
  /** Filtering a span takes about as long as filtering this many blocks. */
  private static final int EQUIVALENT_BLOCK_COUNT = 2;

  private final List<FeedBlock> blocks;
  private final AccessLog accessLog;
  private final BuildCache cache;
  private final long rawBytes;

  FeedSpan(List<FeedBlock> blocks, AccessLog accessLog, BuildCache cache) {
    this.blocks = blocks;
    this.accessLog = accessLog;
    this.cache = cache;
    rawBytes = blocks.stream().mapToLong(FeedBlock::getRawBytes).sum();
  }

  long getStartOffset() {
    return blocks.getFirst().getStartOffset();
  }

  long getEndOffset() {
    return blocks.getLast().getEndOffset();
  }

  long getRawBytes() {
    return rawBytes;
  }

  /** Returns whether this span serves a reader at {@code offset} for less than its blocks do. */
  boolean isCheaperThanBlocks(long offset) {
    if (offset < blocks.getFirst().getEndOffset() && isCachedAndCurrent(this)) {
      return true;
    }
    int unfilteredCount = 0;
    for (FeedBlock block : blocks) {
      if (block.getEndOffset() > offset && block.hasRemovedData() && !isCachedAndCurrent(block)) {
        unfilteredCount++;
      }
    }
    return unfilteredCount >= EQUIVALENT_BLOCK_COUNT;
  }

  @Override
  public Object getKey() {
    return this;
  }

  @Override
  public long getRequiredStamp() {
    long stamp = 0;
    for (FeedBlock block : blocks) {
      stamp = Math.max(stamp, block.getRequiredStamp());
    }
    return stamp;
  }

  @Override
  public Retention getRetention() {
    return Retention.LONG;
  }

  /** The first job evicts the blocks, so that the cache holds their changes once. */
  @Override
  public Job<Payload> createJob(@Nullable Stamped<Payload> outdated) {
    if (blocks.getFirst().isDeleted()) {
      return new Job<>(accessLog.getLastEpoch(), store -> null);
    }
    if (outdated != null) {
      Supplier<VisibilityFilter> filter = captureFilter(outdated.stamp());
      return new Job<>(
          accessLog.getLastEpoch(),
          store -> FeedBlock.filterPayload(outdated.value(), filter.get()));
    }
    blocks.forEach(cache::discardValue);
    var readers = blocks.stream().map(FeedBlock::capturePayload).toList();
    Supplier<VisibilityFilter> filter =
        captureFilter(blocks.stream().mapToLong(FeedBlock::getCleanEpoch).min().orElseThrow());
    return new Job<>(
        accessLog.getLastEpoch(),
        store -> {
          List<byte[]> payloads = new ArrayList<>();
          for (var reader : readers) {
            byte[] payload = reader.apply(store);
            if (payload == null) {
              return null;
            }
            payloads.add(payload);
          }
          return Payload.wrap(ChangeBlock.merge(payloads, 0, Long.MAX_VALUE, filter.get()));
        });
  }

  private Supplier<VisibilityFilter> captureFilter(long cleanEpoch) {
    return accessLog.feedRemovals.captureFilter(cleanEpoch, getStartOffset(), getEndOffset());
  }

  private boolean isCachedAndCurrent(SharedBuild<Payload> build) {
    Stamped<Payload> value = cache.findValue(build);
    return value != null && value.stamp() >= build.getRequiredStamp();
  }
}

package io.epochsync.core.team;

import io.epochsync.core.memory.Payload;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import io.epochsync.protocol.ChangeBlock;
import io.epochsync.protocol.ChangeRows;
import io.epochsync.protocol.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A range of a team's feed. A block is open while changes are appended, sealed when it is full, and
 * stored once a checkpoint has compressed it. A merge replaces stored blocks by a longer one, a
 * span. Replicas need not agree on the boundaries. As a {@link SharedBuild}, a block is stamped
 * with the epoch up to which it is filtered.
 */
final class FeedBlock implements SharedBuild<Payload> {
  static final RecordCodec<Header> HEADER_CODEC = RecordCodec.of(Header.class);

  private static final int MAX_CHANGE_COUNT = 2048;
  private static final int MAX_RAW_BYTES = 384 << 10;

  private final String team;
  private final AccessLog accessLog;
  private final long startOffset;
  private int changeCount;
  private int rawBytes;
  private long newestCommitMillis;

  /** Null if the block is empty, or was stored by release 0.3.0 or earlier. */
  private @Nullable Long oldestCommitMillis;

  /** The epoch up to which the rows or the stored payload contain no removed data. */
  private long cleanEpoch;

  private long checkedEpoch;
  private long lastOverlapEpoch;

  /** Null if the block is not stored, or was stored by release 0.4.0 or earlier. */
  private @Nullable Integer payloadBytes;

  /**
   * A truncated or merged block can no longer be filtered, so a plan that still names it gets no
   * data.
   */
  private boolean isDeleted;

  /** The span that replaces this block. It is set before the rows change, for running jobs. */
  private volatile @Nullable FeedBlock successor;

  /** Null once the block is stored. */
  private @Nullable UnstoredChanges rows;

  /** The stored description of a block. */
  record Header(
      String team,
      long startOffset,
      int changeCount,
      int rawBytes,
      long newestCommitMillis,
      long cleanEpoch,
      @Nullable Long oldestCommitMillis,
      @Nullable Integer payloadBytes) {}

  FeedBlock(Header header, AccessLog accessLog) {
    this.accessLog = accessLog;
    team = header.team;
    startOffset = header.startOffset;
    changeCount = header.changeCount;
    rawBytes = header.rawBytes;
    newestCommitMillis = header.newestCommitMillis;
    oldestCommitMillis = header.oldestCommitMillis;
    payloadBytes = header.payloadBytes;
    cleanEpoch = header.cleanEpoch;
    checkedEpoch = cleanEpoch;
  }

  static FeedBlock open(
      String team, long startOffset, long cleanEpoch, AccessLog accessLog, UnstoredChanges rows) {
    FeedBlock block =
        new FeedBlock(new Header(team, startOffset, 0, 0, 0, cleanEpoch, null, null), accessLog);
    block.rows = rows;
    return block;
  }

  /**
   * Adds to {@code batch} the span that replaces the adjacent stored {@code sources}, and has the
   * key of the first. It is filtered only if the store has every removal, so that the rows never
   * depend on an entry after the last checkpoint.
   */
  static FeedBlock captureMerge(List<FeedBlock> sources, Checkpoint batch, BuildCache cache) {
    FeedBlock first = sources.getFirst();
    AccessLog accessLog = first.accessLog;
    FeedBlock span =
        new FeedBlock(
            new Header(
                first.team,
                first.startOffset,
                sources.stream().mapToInt(FeedBlock::getChangeCount).sum(),
                sources.stream().mapToInt(FeedBlock::getRawBytes).sum(),
                sources.stream().mapToLong(FeedBlock::getNewestCommitMillis).max().orElseThrow(),
                sources.stream().mapToLong(FeedBlock::getCleanEpoch).min().orElseThrow(),
                first.oldestCommitMillis == null
                    ? null
                    : sources.stream()
                        .mapToLong(source -> source.getOldestCommitMillis(Long.MAX_VALUE))
                        .min()
                        .orElseThrow(),
                null),
            accessLog);
    boolean isFiltered = accessLog.isCheckpointed();
    Supplier<VisibilityFilter> filter =
        isFiltered
            ? accessLog.feedRemovals.captureFilter(
                span.cleanEpoch, span.startOffset, span.getEndOffset())
            : VisibilityFilter::createEmpty;
    boolean isCached = sources.stream().anyMatch(source -> cache.findValue(source) != null);
    for (FeedBlock source : sources) {
      source.successor = span;
      if (!source.equals(first)) {
        source.deleteRows(batch);
      }
      batch.addCompletion(
          () -> {
            source.isDeleted = true;
            cache.discardValue(source);
          });
    }
    span.captureRows(
        batch,
        new Job<>(
            isFiltered ? accessLog.getLastEpoch() : span.cleanEpoch,
            store -> {
              List<byte[]> payloads = new ArrayList<>();
              for (FeedBlock source : sources) {
                payloads.add(source.requireRow(store.get(source.createPayloadKey())));
              }
              return Payload.wrap(ChangeBlock.merge(payloads, 0, Long.MAX_VALUE, filter.get()));
            }),
        isCached ? cache : null);
    return span;
  }

  /** Returns whether a range is longer than a sealed block, so that it has to be a span's. */
  static boolean exceedsBlockSize(long changeCount, long rawBytes) {
    return changeCount > MAX_CHANGE_COUNT || (changeCount > 1 && rawBytes > MAX_RAW_BYTES);
  }

  long getStartOffset() {
    return startOffset;
  }

  long getEndOffset() {
    return startOffset + changeCount;
  }

  int getChangeCount() {
    return changeCount;
  }

  /** Returns whether an open block must be sealed. */
  boolean isFull() {
    return changeCount >= MAX_CHANGE_COUNT || rawBytes >= MAX_RAW_BYTES;
  }

  long getNewestCommitMillis() {
    return newestCommitMillis;
  }

  /** Returns {@code defaultMillis} if the time is unknown. */
  long getOldestCommitMillis(long defaultMillis) {
    return Objects.requireNonNullElse(oldestCommitMillis, defaultMillis);
  }

  long getCleanEpoch() {
    return cleanEpoch;
  }

  int getRawBytes() {
    return rawBytes;
  }

  boolean isDeleted() {
    return isDeleted;
  }

  boolean isStored() {
    return rows == null;
  }

  /** Returns whether a span that replaces this block is being written. */
  boolean isMerging() {
    return successor != null && !isDeleted;
  }

  /** Returns the size of the stored payload, or null if it is unknown. */
  @Nullable Integer getPayloadBytes() {
    return payloadBytes;
  }

  int getPayloadBytesBound() {
    return Objects.requireNonNullElse(payloadBytes, rawBytes);
  }

  long estimatePayloadBytes() {
    return payloadBytes == null
        ? SizeEstimator.BINARY.estimateBytes(rawBytes, changeCount)
        : payloadBytes;
  }

  /** Returns whether the rows or the stored payload may contain removed data. */
  boolean hasRemovedData() {
    return getRequiredStamp() > cleanEpoch;
  }

  /** Extends an open block by the change that was appended to its {@link UnstoredChanges}. */
  void countChange(int rowBytes, long committedAtMillis) {
    changeCount++;
    rawBytes += rowBytes;
    newestCommitMillis = Math.max(newestCommitMillis, committedAtMillis);
    if (oldestCommitMillis == null || committedAtMillis < oldestCommitMillis) {
      oldestCommitMillis = committedAtMillis;
    }
  }

  /** Returns the uncompressed size of a range: exact in memory, and the average once stored. */
  long estimateRawBytes(long fromOffset, long toOffset) {
    return rows == null
        ? rawBytes * (toOffset - fromOffset) / changeCount
        : rows.countBytes(fromOffset, toOffset);
  }

  /** Returns work for any thread that reads the visible changes of a range. */
  Function<Store, @Nullable List<Event.Change>> createReader(long fromOffset, long toOffset) {
    Supplier<VisibilityFilter> filter =
        accessLog.feedRemovals.captureFilter(cleanEpoch, fromOffset, toOffset);
    Function<Store, @Nullable List<Event.Change>> reader =
        createUnfilteredReader(fromOffset, toOffset);
    return store -> {
      List<Event.Change> changes = reader.apply(store);
      return changes == null ? null : ChangeBlock.filterChanges(changes, filter.get());
    };
  }

  /** As {@link #createReader}, with the removed changes that are not erased yet. */
  Function<Store, @Nullable List<Event.Change>> createUnfilteredReader(
      long fromOffset, long toOffset) {
    if (isDeleted) {
      return store -> null;
    }
    if (rows != null) {
      Supplier<ChangeRows> range = rows.captureRows(fromOffset, toOffset);
      return store -> range.get().decode();
    }
    return store -> {
      byte[] payload = readPayload(store);
      return payload == null
          ? null
          : ChangeBlock.decode(payload, fromOffset).stream()
              .filter(change -> change.offset() < toOffset)
              .toList();
    };
  }

  /** Returns the rows of a range if they are in memory and no removal covers them, or null. */
  @Nullable Supplier<ChangeRows> captureVisibleRows(long fromOffset, long toOffset) {
    return rows == null
            || isDeleted
            || accessLog.feedRemovals.findLastOverlap(cleanEpoch, fromOffset, toOffset) > 0
        ? null
        : rows.captureRows(fromOffset, toOffset);
  }

  /** Returns the build of a block that has only the changes of a range of this one. */
  SharedBuild<Payload> createSlice(long fromOffset, long toOffset) {
    return new Slice(this, fromOffset, toOffset);
  }

  @Override
  public Object getKey() {
    return this;
  }

  @Override
  public long getRequiredStamp() {
    if (isDeleted) {
      return accessLog.getLastEpoch();
    }
    if (checkedEpoch < accessLog.getLastEpoch()) {
      lastOverlapEpoch =
          Math.max(
              lastOverlapEpoch,
              accessLog.feedRemovals.findLastOverlap(checkedEpoch, startOffset, getEndOffset()));
      checkedEpoch = accessLog.getLastEpoch();
    }
    return lastOverlapEpoch;
  }

  @Override
  public Retention getRetention() {
    return Retention.LONG;
  }

  @Override
  public Job<Payload> createJob(@Nullable Stamped<Payload> outdated) {
    return createSlice(startOffset, getEndOffset()).createJob(outdated);
  }

  /** Adds this sealed block, without the data that has been removed, to {@code checkpoint}. */
  void captureRows(Checkpoint checkpoint, BuildCache cache) {
    Stamped<Payload> cached = cache.findValue(this);
    // A checkpoint can outlive the cache's reference, so it gets a copy.
    captureRows(
        checkpoint,
        createJob(
            cached == null
                ? null
                : new Stamped<>(cached.stamp(), Payload.wrap(cached.value().toArray()))),
        cache);
  }

  void captureDeletion(Checkpoint checkpoint) {
    isDeleted = true;
    deleteRows(checkpoint);
  }

  /** Stores the payload that {@code job} builds, and offers it to {@code cache}. */
  private void captureRows(Checkpoint checkpoint, Job<Payload> job, @Nullable BuildCache cache) {
    Payload[] payload = new Payload[1];
    // These fields of a sealed block do not change, so any thread can read them.
    checkpoint.addStep(
        (store, batch) -> {
          payload[0] = requireRow(job.work().apply(store));
          batch.put(createPayloadKey(), payload[0].toArray());
          batch.put(
              Table.BLOCK_HEADER.createKey(team, startOffset),
              HEADER_CODEC.encode(
                  new Header(
                      team,
                      startOffset,
                      changeCount,
                      rawBytes,
                      newestCommitMillis,
                      job.stamp(),
                      oldestCommitMillis,
                      payload[0].getLength())));
        });
    checkpoint.addCompletion(
        () -> {
          cleanEpoch = job.stamp();
          payloadBytes = payload[0].getLength();
          rows = null;
          if (cache != null) {
            cache.offerValue(this, new Stamped<>(job.stamp(), payload[0]));
          }
        });
  }

  private void deleteRows(Checkpoint checkpoint) {
    checkpoint.deleteRow(Table.BLOCK_HEADER.createKey(team, startOffset));
    checkpoint.deleteRow(createPayloadKey());
  }

  /**
   * Returns the stored changes of this block, or null if they were deleted. It runs on any thread,
   * so a merge can have replaced the row by that of the span, or deleted it.
   */
  private byte @Nullable [] readPayload(Store store) {
    byte[] payload = store.get(createPayloadKey());
    FeedBlock span = successor;
    if (span == null) {
      return payload;
    }
    payload = payload == null ? span.readPayload(store) : payload;
    return payload == null
        ? null
        : ChangeBlock.merge(
            List.of(payload), startOffset, getEndOffset(), VisibilityFilter.createEmpty());
  }

  private <T> T requireRow(@Nullable T row) {
    return Objects.requireNonNull(
        row, () -> "the store lacks the block at offset " + startOffset + " of team " + team);
  }

  private byte[] createPayloadKey() {
    return Table.BLOCK.createKey(team, startOffset);
  }

  private static Payload filterPayload(Payload payload, VisibilityFilter filter) {
    return Payload.wrap(ChangeBlock.filter(payload.toArray(), filter));
  }

  private record Slice(FeedBlock block, long fromOffset, long toOffset)
      implements SharedBuild<Payload> {
    @Override
    public Retention getRetention() {
      return Retention.SHORT;
    }

    @Override
    public Object getKey() {
      return this;
    }

    @Override
    public long getRequiredStamp() {
      return block.getRequiredStamp();
    }

    @Override
    public Job<Payload> createJob(@Nullable Stamped<Payload> outdated) {
      long lastEpoch = block.accessLog.getLastEpoch();
      if (block.isDeleted) {
        return new Job<>(lastEpoch, store -> null);
      }
      Supplier<VisibilityFilter> filter =
          block.accessLog.feedRemovals.captureFilter(
              outdated == null ? block.cleanEpoch : outdated.stamp(), fromOffset, toOffset);
      if (outdated != null) {
        return new Job<>(lastEpoch, store -> filterPayload(outdated.value(), filter.get()));
      }
      if (block.rows != null) {
        Supplier<ChangeRows> range = block.rows.captureRows(fromOffset, toOffset);
        return new Job<>(lastEpoch, store -> Payload.wrap(range.get().encodeBlock(filter.get())));
      }
      boolean isWholeBlock = toOffset - fromOffset == block.changeCount;
      return new Job<>(
          lastEpoch,
          store -> {
            byte[] payload = block.readPayload(store);
            if (payload == null) {
              return null;
            }
            return Payload.wrap(
                isWholeBlock
                    ? ChangeBlock.filter(payload, filter.get())
                    : ChangeBlock.merge(List.of(payload), fromOffset, toOffset, filter.get()));
          });
    }
  }
}

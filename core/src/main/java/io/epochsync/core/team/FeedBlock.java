package io.epochsync.core.team;

import io.epochsync.core.memory.Payload;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import io.epochsync.protocol.ChangeBlock;
import io.epochsync.protocol.ChangeRows;
import io.epochsync.protocol.Event;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A range of a team's feed. A block is open while changes are appended, sealed when it is full, and
 * stored once a checkpoint has compressed it. Replicas need not agree on the boundaries. As a
 * {@link SharedBuild}, it is stamped with the epoch up to which it is filtered.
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

  /** A truncated block can no longer be filtered, so a plan that still names it gets no data. */
  private boolean isDeleted;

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
      @Nullable Long oldestCommitMillis) {}

  FeedBlock(Header header, AccessLog accessLog) {
    this.accessLog = accessLog;
    team = header.team;
    startOffset = header.startOffset;
    changeCount = header.changeCount;
    rawBytes = header.rawBytes;
    newestCommitMillis = header.newestCommitMillis;
    oldestCommitMillis = header.oldestCommitMillis;
    cleanEpoch = header.cleanEpoch;
    checkedEpoch = cleanEpoch;
  }

  static FeedBlock open(
      String team, long startOffset, long cleanEpoch, AccessLog accessLog, UnstoredChanges rows) {
    FeedBlock block =
        new FeedBlock(new Header(team, startOffset, 0, 0, 0, cleanEpoch, null), accessLog);
    block.rows = rows;
    return block;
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
      byte[] payload = store.get(createPayloadKey());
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

  /** Returns work for any thread that reads the changes, filtered up to the clean epoch. */
  Function<Store, byte @Nullable []> capturePayload() {
    if (rows == null) {
      return store -> store.get(createPayloadKey());
    }
    Supplier<ChangeRows> range = rows.captureRows(startOffset, getEndOffset());
    return store -> range.get().encodePayload();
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
    Job<Payload> job =
        createJob(
            cached == null
                ? null
                : new Stamped<>(cached.stamp(), Payload.wrap(cached.value().toArray())));
    Header header =
        new Header(
            team,
            startOffset,
            changeCount,
            rawBytes,
            newestCommitMillis,
            job.stamp(),
            oldestCommitMillis);
    Payload[] payload = new Payload[1];
    checkpoint.putRow(Table.BLOCK_HEADER.createKey(team, startOffset), HEADER_CODEC, header);
    checkpoint.addStep(
        (store, batch) -> {
          payload[0] =
              Objects.requireNonNull(
                  job.work().apply(store),
                  () -> "the store lacks the block at offset " + startOffset + " of team " + team);
          batch.put(createPayloadKey(), payload[0].toArray());
        });
    checkpoint.addCompletion(
        () -> {
          cleanEpoch = job.stamp();
          rows = null;
          cache.offerValue(this, new Stamped<>(job.stamp(), payload[0]));
        });
  }

  void captureDeletion(Checkpoint checkpoint) {
    isDeleted = true;
    checkpoint.deleteRow(Table.BLOCK_HEADER.createKey(team, startOffset));
    checkpoint.deleteRow(createPayloadKey());
  }

  byte[] createPayloadKey() {
    return Table.BLOCK.createKey(team, startOffset);
  }

  static Payload filterPayload(Payload payload, VisibilityFilter filter) {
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
            byte[] payload = store.get(block.createPayloadKey());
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

package io.epochsync.core.team;

import io.epochsync.core.memory.Payload;
import io.epochsync.core.model.Invariants;
import io.epochsync.core.model.Lists;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.patient.TeamSegment;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.Persistent;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import io.epochsync.protocol.ChangeRows;
import io.epochsync.protocol.Event;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A team's changes at dense offsets: sealed blocks and one open block, the tail, whose changes are
 * in the {@link TeamSegment}. Offsets are assigned here, when a committed entry is applied. Owned
 * by the state thread.
 */
public final class Feed extends Persistent {
  /** Readers of the tail share a chunk once it has this many changes. */
  private static final int MIN_CHUNK_CHANGES = 128;

  /** Encoding a change takes about as long as sending this many. */
  private static final int MAX_SKIPPED_PER_READ_CHANGE = 8;

  /** Copying this many bytes of rows takes less time than starting a job that encodes them. */
  private static final int MAX_UNCOMPRESSED_BYTES = 16 << 10;

  private static final RecordCodec<TailRow> TAIL_CODEC = RecordCodec.of(TailRow.class);

  private final String team;
  private final AccessLog accessLog;
  private final TeamSegment segment;
  private final ChangeTracker changes;
  private final BuildCache cache;
  private final SealedBlocks sealedBlocks;
  private final NavigableSet<Long> chunkEndOffsets = new TreeSet<>();
  private FeedBlock tail;
  private UnstoredChanges tailChanges;
  private long horizon;

  /**
   * The changes from {@code startOffset}, which can precede the offset that the reader asked for,
   * up to {@code endOffset}.
   *
   * @param rows if not null, the same changes, which are too few for {@code build} to pay off
   */
  public record Segment(
      SharedBuild<Payload> build,
      @Nullable Supplier<ChangeRows> rows,
      long startOffset,
      long endOffset,
      long estimatedBytes) {}

  /**
   * Work for any thread that returns the changes before {@code endOffset}, or null if they were
   * deleted. They can include removed data, which must not be sent.
   */
  public record Range(long endOffset, Function<Store, @Nullable List<Event.Change>> reader) {}

  /** Only the releases up to 0.2.0 stored the tail's changes in {@code rows}. */
  private record TailRow(
      String team, long horizon, long startOffset, long cleanEpoch, byte[] rows) {}

  Feed(
      String team,
      AccessLog accessLog,
      TeamSegment segment,
      ChangeTracker changes,
      BuildCache cache) {
    this.team = team;
    this.accessLog = accessLog;
    sealedBlocks = new SealedBlocks(accessLog, changes, cache);
    this.changes = changes;
    this.cache = cache;
    this.segment = segment;
    openTail(0, 0);
    segment.setTail(new Tail());
  }

  static void loadFeeds(Store store, Function<String, Feed> feeds) {
    Table.BLOCK_HEADER.loadRows(
        store,
        FeedBlock.HEADER_CODEC,
        header -> {
          Feed feed = feeds.apply(header.team());
          feed.sealedBlocks.addBlock(new FeedBlock(header, feed.accessLog));
        });
    Table.FEED_TAIL.loadRows(
        store,
        TAIL_CODEC,
        row -> {
          Feed feed = feeds.apply(row.team);
          feed.horizon = row.horizon;
          feed.openTail(row.startOffset, row.cleanEpoch);
          if (row.rows.length > 0) {
            new ChangeRows(row.startOffset, row.rows, 0, row.rows.length)
                .decode()
                .forEach(feed.segment::appendMigratedChange);
            feed.changes.markDirty(feed);
          }
        });
  }

  /** Returns the offset that the next change takes. */
  public long getHeadOffset() {
    return tail.getEndOffset();
  }

  /** Returns the tombstone horizon: the offset below which changes are no longer served. */
  public long getHorizon() {
    return horizon;
  }

  public SealedBlocks getSealedBlocks() {
    return sealedBlocks;
  }

  /**
   * Returns the next segment at {@code offset}, which must be from the horizon to below the head.
   *
   * @param firstSkippableOffset the reader may receive, and skip, earlier changes from this offset
   * @param maxBytes the segment is cut to about this size, but has at least one offset
   */
  public Segment selectSegment(
      long offset, long firstSkippableOffset, long maxBytes, SizeEstimator estimator) {
    FeedBlock block = findBlock(offset);
    long startOffset = block.getStartOffset();
    long endOffset = block.getEndOffset();
    boolean isShared = true;
    if (block == tail) {
      if (endOffset - (chunkEndOffsets.isEmpty() ? startOffset : chunkEndOffsets.last())
              >= MIN_CHUNK_CHANGES
          && endOffset - offset >= MIN_CHUNK_CHANGES) {
        chunkEndOffsets.add(endOffset);
      }
      isShared = chunkEndOffsets.higher(offset) != null;
      startOffset = Objects.requireNonNullElse(chunkEndOffsets.floor(offset), startOffset);
      endOffset = Objects.requireNonNullElse(chunkEndOffsets.higher(offset), endOffset);
    }
    while (isShared) {
      long rawBytes = block.estimateRawBytes(startOffset, endOffset);
      boolean isLong =
          block.isStored() && FeedBlock.exceedsBlockSize(endOffset - startOffset, rawBytes);
      // A few changes at the end of a block are cheaper to encode again than the block is to send.
      boolean isWorthSharing =
          (!isLong && endOffset - offset >= MIN_CHUNK_CHANGES)
              || offset - startOffset <= MAX_SKIPPED_PER_READ_CHANGE * (endOffset - offset);
      if (isWorthSharing && startOffset >= firstSkippableOffset) {
        Segment segment = createSharedSegment(block, startOffset, endOffset, estimator);
        if (segment.estimatedBytes <= maxBytes) {
          return segment;
        }
      }
      // The readers who cannot take a whole span share its halves.
      isShared = isLong;
      long middleOffset = (startOffset + endOffset) / 2;
      if (isLong && offset < middleOffset) {
        endOffset = middleOffset;
      } else if (isLong) {
        startOffset = middleOffset;
      }
    }
    while (endOffset - offset > 1
        && estimateBytes(block, offset, endOffset, estimator) > maxBytes) {
      endOffset = offset + (endOffset - offset) * 3 / 4;
    }
    long rawBytes = block.estimateRawBytes(offset, endOffset);
    Supplier<ChangeRows> rows =
        rawBytes <= Math.min(maxBytes, MAX_UNCOMPRESSED_BYTES)
            ? block.captureVisibleRows(offset, endOffset)
            : null;
    return new Segment(
        block.createSlice(offset, endOffset),
        rows,
        offset,
        endOffset,
        Math.max(rows == null ? 0 : rawBytes, estimateBytes(block, offset, endOffset, estimator)));
  }

  /** Returns the rest of the block at {@code offset}, which is as in {@link #selectSegment}. */
  public Range selectRange(long offset) {
    FeedBlock block = findBlock(offset);
    return new Range(
        block.getEndOffset(), block.createUnfilteredReader(offset, block.getEndOffset()));
  }

  /**
   * Returns work for any thread that finds the offset after the last change before a time. Times
   * are not in order after a clock correction, or if a change of a shared patient arrives late.
   */
  public ToLongFunction<Store> createHorizonSearch(long beforeMillis) {
    FeedBlock block = findLastBlockBefore(beforeMillis);
    if (block == null) {
      return store -> 0;
    }
    long endOffset = block.getEndOffset();
    if (block.getNewestCommitMillis() < beforeMillis) {
      return store -> endOffset;
    }
    Function<Store, @Nullable List<Event.Change>> reader =
        block.createReader(block.getStartOffset(), endOffset);
    return store ->
        Objects.requireNonNullElse(reader.apply(store), List.<Event.Change>of()).stream()
            .filter(change -> change.committedAtMillis() < beforeMillis)
            .mapToLong(change -> change.offset() + 1)
            .max()
            .orElse(block.getStartOffset());
  }

  /** Returns the last block that can have a change before {@code beforeMillis}, or null. */
  private @Nullable FeedBlock findLastBlockBefore(long beforeMillis) {
    FeedBlock found = null;
    long previousMillis = 0;
    for (FeedBlock block : Lists.append(List.copyOf(sealedBlocks.blocks.values()), tail)) {
      long newestMillis = block.getNewestCommitMillis();
      if (block.getChangeCount() > 0
          && block.getOldestCommitMillis(Math.min(previousMillis, newestMillis)) < beforeMillis) {
        found = block;
      }
      previousMillis = newestMillis;
    }
    return found;
  }

  /** Moves the horizon forward to {@code offset} and drops the blocks below it. */
  public void truncate(long offset) {
    horizon = Math.max(horizon, offset);
    changes.markDirty(this);
    if (horizon == getHeadOffset()) {
      sealTail();
    }
    sealedBlocks.dropBlocksBelow(horizon);
  }

  /**
   * Returns the scrub of every block that contains data which has been removed by now. The next
   * checkpoint deletes that data from the team's segment and patients.
   */
  public FeedScrub startScrub() {
    segment.sealSegment();
    return new FeedScrub(sealedBlocks.blocks, tail.getStartOffset(), cache);
  }

  /** Returns whether the changes from {@code offset}, a retained one, exceed {@code maxBytes}. */
  boolean hasMoreRawBytes(long offset, long maxBytes) {
    long byteCount = 0;
    for (long start = offset; start < getHeadOffset() && byteCount <= maxBytes; ) {
      FeedBlock block = findBlock(start);
      byteCount += block.estimateRawBytes(start, block.getEndOffset());
      start = block.getEndOffset();
    }
    return byteCount > maxBytes;
  }

  /** Returns the start of the first block, which can precede the horizon. */
  long getFirstStoredOffset() {
    return sealedBlocks.blocks.isEmpty() ? tail.getStartOffset() : sealedBlocks.blocks.firstKey();
  }

  /** Call it after each change. */
  void sealFullTail() {
    if (tail.isFull()) {
      sealTail();
    }
  }

  @Override
  protected void captureRows(Checkpoint checkpoint) {
    sealedBlocks.captureRows(checkpoint);
    checkpoint.putRow(
        Table.FEED_TAIL.createKey(team),
        TAIL_CODEC,
        new TailRow(team, horizon, tail.getStartOffset(), tail.getCleanEpoch(), new byte[0]));
  }

  private FeedBlock findBlock(long offset) {
    return offset >= tail.getStartOffset() ? tail : sealedBlocks.getBlock(offset);
  }

  private void openTail(long startOffset, long cleanEpoch) {
    tailChanges = new UnstoredChanges(startOffset, segment::getRecords);
    tail = FeedBlock.open(team, startOffset, cleanEpoch, accessLog, tailChanges);
  }

  private void sealTail() {
    if (tail.getChangeCount() > 0) {
      sealedBlocks.addBlock(tail);
      tailChanges.retainRecords();
      changes.markDirty(this);
      openTail(tail.getEndOffset(), accessLog.getLastEpoch());
      chunkEndOffsets.clear();
    }
  }

  private Segment createSharedSegment(
      FeedBlock block, long startOffset, long endOffset, SizeEstimator estimator) {
    long changeCount = endOffset - startOffset;
    boolean isWhole = block != tail && changeCount == block.getChangeCount();
    SharedBuild<Payload> build = isWhole ? block : block.createSlice(startOffset, endOffset);
    SharedBuild.Stamped<Payload> cached = cache.findValue(build);
    Integer payloadBytes = isWhole ? block.getPayloadBytes() : null;
    if (cached != null) {
      payloadBytes = cached.value().getLength();
    }
    long rawBytes = block.estimateRawBytes(startOffset, endOffset);
    return new Segment(
        build,
        null,
        startOffset,
        endOffset,
        payloadBytes == null
            ? estimator.estimateBytes(rawBytes, changeCount)
            : estimator.estimateBuiltBytes(rawBytes, changeCount, payloadBytes));
  }

  private static long estimateBytes(
      FeedBlock block, long fromOffset, long toOffset, SizeEstimator estimator) {
    return estimator.estimateBytes(
        block.estimateRawBytes(fromOffset, toOffset), toOffset - fromOffset);
  }

  private final class Tail implements TeamSegment.FeedTail {
    @Override
    public void addChange(long offset, long position, int rowBytes, long committedAtMillis) {
      if (offset >= tail.getStartOffset()) {
        Invariants.checkEqual(tail.getEndOffset(), offset, "feed offset", team);
        tailChanges.addChange(position, rowBytes);
        tail.countChange(rowBytes, committedAtMillis);
      }
    }

    @Override
    public long getFirstPosition() {
      return tailChanges.getFirstPosition();
    }

    @Override
    public long getIndexBytes() {
      return tailChanges.getIndexBytes();
    }

    @Override
    public void sealTail() {
      Feed.this.sealTail();
    }
  }
}

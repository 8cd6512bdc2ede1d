package io.epochsync.consensus.log;

import io.epochsync.consensus.ConsensusConfig;
import io.epochsync.consensus.Member;
import io.epochsync.consensus.runtime.Disk;
import io.epochsync.consensus.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segmented log that all groups of a node share. The event loop appends records to a buffer,
 * and a background thread writes and syncs one batch at a time (group commit). A failed write or
 * sync halts the node, except that a write to a full disk is repeated until it succeeds.
 */
public final class WriteAheadLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriteAheadLog.class);
  private static final int BATCH_BYTES = 4 << 20;
  private static final long SPACE_CHECK_MILLIS = 250;

  /**
   * The least time between two syncs while several groups write at once. A sync and its frames cost
   * as much CPU as dozens of small entries. A single writer and a large batch never wait.
   */
  private static final long PACED_SYNC_MILLIS = 3;

  private static final int PACED_GROUP_COUNT = 3;
  private static final int UNPACED_BATCH_BYTES = 256 << 10;

  private final EventLoop loop;
  private final Disk disk;
  private final ConsensusConfig config;
  private final SegmentFiles files;
  private final SortedMap<Integer, GroupLog> groups = new TreeMap<>();
  private final NavigableMap<Integer, Integer> segmentSizes = new TreeMap<>();
  private final Deque<Batch> unsyncedBatches = new ArrayDeque<>();
  private final Deque<SyncWaiter> syncWaiters = new ArrayDeque<>();
  private final Runnable writeTask = this::writeNextBatch;
  private Runnable syncListener = () -> {};
  private @Nullable Batch openBatch;
  private @Nullable ByteBuf spareBuffer;
  private int currentSegment;
  private int endOffset;
  private int headBytes;
  private int lastRecoveredSegment;
  private long writeStartMillis;
  private long diskFullMillis;
  private long nextWriteMillis = Long.MIN_VALUE;
  private long syncedLocation;
  private long syncCount;
  private long cachedBytes;
  private boolean isWriting;
  private boolean isWriteBlocked;
  private boolean isSpaceLow;
  private boolean isClosed;

  private record Batch(long location, ByteBuf buffer, List<GroupLog> logs) {}

  private record SyncWaiter(long location, CompletableFuture<Void> future) {}

  private interface FileOperation<T> {
    T run() throws IOException;
  }

  private WriteAheadLog(EventLoop loop, Disk disk, ConsensusConfig config) {
    this.loop = loop;
    this.disk = disk;
    this.config = config;
    this.files = new SegmentFiles(disk, config.segmentBytes());
  }

  /** Recovers the log in the background. The future fails if the log cannot be used. */
  public static CompletableFuture<WriteAheadLog> open(
      EventLoop loop, Disk disk, ConsensusConfig config) {
    WriteAheadLog wal = new WriteAheadLog(loop, disk, config);
    long startMillis = loop.getMonotonicMillis();
    return wal.runInBackground(
            EventLoop.Priority.LOG_WRITE, new LogRecovery(wal, wal.files)::recover)
        .thenApply(recovered -> wal.start(recovered, loop.getMonotonicMillis() - startMillis));
  }

  /** Sets the task that runs after each sync. */
  public void setSyncListener(Runnable listener) {
    syncListener = listener;
  }

  /** Returns the logs of all groups, tombstones included. */
  public Collection<GroupLog> getGroups() {
    return Collections.unmodifiableCollection(groups.values());
  }

  public @Nullable GroupLog findGroup(int group) {
    return groups.get(group);
  }

  /** Creates an empty log for {@code group}, in place of its tombstone if it has one. */
  public GroupLog createGroup(int group, Member member, List<Member> initialVoters) {
    LogRecord.GroupState state = GroupLog.createInitialState(group, member, initialVoters);
    GroupLog log = new GroupLog(this, state);
    log.save(state);
    groups.put(group, log);
    return log;
  }

  /** Returns whether the record at {@code location} is durable. */
  public boolean isSynced(long location) {
    return location < syncedLocation;
  }

  /** Completes when all records that have been written are durable. */
  public CompletableFuture<Void> awaitSync() {
    CompletableFuture<Void> future = new CompletableFuture<>();
    syncWaiters.add(new SyncWaiter(getEndLocation() - 1, future));
    completeSyncWaiters();
    return future;
  }

  public boolean isDiskFull() {
    return isWriteBlocked || isSpaceLow;
  }

  /** Returns whether even small records cannot be written. */
  public boolean isWriteBlocked() {
    return isWriteBlocked;
  }

  /** Returns whether one write has lasted, or the disk has been full, for two election timeouts. */
  public boolean isStalled() {
    long limitMillis = loop.getMonotonicMillis() - 2 * config.electionTimeoutMillis();
    return (isWriting && writeStartMillis < limitMillis)
        || (isDiskFull() && diskFullMillis < limitMillis);
  }

  /** Returns the last segment that can hold entries of a group that recovery has discarded. */
  public int getLastRecoveredSegment() {
    return lastRecoveredSegment;
  }

  public long getSyncCount() {
    return syncCount;
  }

  /** Returns the size of the entries whose content is in memory. */
  public long getCachedBytes() {
    return cachedBytes;
  }

  public long getSizeBytes() {
    long total = endOffset;
    for (int size : segmentSizes.values()) {
      total += size;
    }
    return total;
  }

  public int getFirstSegment() {
    return segmentSizes.isEmpty() ? currentSegment : segmentSizes.firstKey();
  }

  /** Returns the first segment to keep so that at least the newest {@code bytes} remain. */
  public int findFirstSegmentToKeep(long bytes) {
    long total = endOffset;
    int segment = currentSegment;
    while (total < bytes && segmentSizes.containsKey(segment - 1)) {
      total += segmentSizes.getOrDefault(--segment, 0);
    }
    return segment;
  }

  public int getCurrentSegment() {
    return currentSegment;
  }

  /** Ends the current segment, and starts the next one with the state of every group. */
  public void startSegment() {
    if (endOffset > 0) {
      segmentSizes.put(currentSegment, endOffset);
    }
    LogRecord start = new LogRecord.SegmentStart(endOffset);
    currentSegment++;
    endOffset = 0;
    openBatch();
    write(start);
    groups.values().forEach(GroupLog::repeatState);
    headBytes = endOffset;
  }

  /**
   * Deletes the segments before {@code segment}, in which no group may keep an entry. It uses no
   * maintenance thread, because on a full disk all of those can be waiting for this space.
   */
  public CompletableFuture<Void> deleteSegmentsBefore(int segment) {
    List<Integer> obsolete = List.copyOf(segmentSizes.headMap(segment).keySet());
    CompletableFuture<Void> done = new CompletableFuture<>();
    awaitSync()
        .thenRun(
            () ->
                runOrHalt(
                    EventLoop.Priority.LOG_READ,
                    () -> {
                      for (int number : obsolete) {
                        files.delete(number);
                      }
                      return obsolete;
                    },
                    deleted -> {
                      deleted.forEach(segmentSizes::remove);
                      done.complete(null);
                    }));
    return done;
  }

  /** Closes the files after the last sync, or at once if the disk is full. */
  public CompletableFuture<Void> close() {
    CompletableFuture<Void> synced =
        isWriteBlocked ? CompletableFuture.completedFuture(null) : awaitSync();
    return synced
        .thenCompose(
            _ -> {
              isClosed = true;
              return runInBackground(
                  EventLoop.Priority.LOG_WRITE,
                  () -> {
                    files.close();
                    return true;
                  });
            })
        .thenAccept(_ -> {});
  }

  /** Registers {@code log} for the sync of the open batch, and returns that batch's location. */
  long addToOpenBatch(GroupLog log, long previousBatchLocation) {
    Batch batch = Objects.requireNonNull(openBatch);
    if (batch.location() != previousBatchLocation) {
      batch.logs().add(log);
    }
    return batch.location();
  }

  long getEndLocation() {
    return SegmentFormat.toLocation(currentSegment, endOffset);
  }

  void addCachedBytes(long delta) {
    cachedBytes += delta;
  }

  /** Starts an atomic write: all records until the next call are in one batch. */
  void prepareWrite() {
    if (endOffset - headBytes >= config.segmentBytes()) {
      startSegment();
    } else if (openBatch == null || openBatch.buffer().writerIndex() >= BATCH_BYTES) {
      openBatch();
    }
  }

  /** Adds {@code content} to the open batch and returns its length. */
  int write(LogRecord content) {
    ByteBuf buffer = Objects.requireNonNull(openBatch).buffer();
    int start = buffer.writerIndex();
    SegmentFormat.writeRecord(buffer, content);
    int length = buffer.writerIndex() - start;
    endOffset += length;
    return length;
  }

  CompletableFuture<List<Entry>> readEntries(long[] locations, int[] lengths) {
    return runInBackground(
        EventLoop.Priority.LOG_READ, () -> files.readEntries(locations, lengths));
  }

  private WriteAheadLog start(LogRecovery.Result recovered, long recoveryMillis) {
    groups.putAll(recovered.groups());
    segmentSizes.putAll(recovered.segmentSizes());
    if (!segmentSizes.isEmpty()) {
      currentSegment = segmentSizes.lastKey();
      endOffset = segmentSizes.lastEntry().getValue();
    }
    lastRecoveredSegment = currentSegment;
    syncedLocation = getEndLocation();
    startSegment();
    LOGGER.info("Read {} bytes of write-ahead log in {} ms.", getSizeBytes(), recoveryMillis);
    checkFreeSpace();
    return this;
  }

  private void openBatch() {
    ByteBuf buffer = spareBuffer == null ? Encoding.allocate(1_024) : spareBuffer.clear();
    spareBuffer = null;
    openBatch =
        new Batch(
            getEndLocation(),
            buffer.writeZero(SegmentFormat.BATCH_HEADER_BYTES),
            new ArrayList<>());
    unsyncedBatches.add(openBatch);
    endOffset += SegmentFormat.BATCH_HEADER_BYTES;
    scheduleWrite();
  }

  private void scheduleWrite() {
    if (!isWriting && !unsyncedBatches.isEmpty()) {
      isWriting = true;
      writeStartMillis = loop.getMonotonicMillis();
      if (writeStartMillis < nextWriteMillis
          && unsyncedBatches.element().buffer().writerIndex() < UNPACED_BATCH_BYTES) {
        loop.schedule(nextWriteMillis - writeStartMillis, () -> loop.executeAfterBatch(writeTask));
      } else {
        loop.executeAfterBatch(writeTask);
      }
    }
  }

  private void writeNextBatch() {
    if (isClosed) {
      return;
    }
    Batch batch = unsyncedBatches.element();
    if (batch == openBatch) {
      openBatch = null;
    }
    // A sync causes two rounds of frames: the entries and their acknowledgements.
    long intervalMillis = Math.max(PACED_SYNC_MILLIS, 2 * loop.getBatchingMillis());
    nextWriteMillis =
        loop.getMonotonicMillis() + (batch.logs().size() >= PACED_GROUP_COUNT ? intervalMillis : 0);
    SegmentFormat.sealBatch(batch.buffer(), batch.location());
    runOrHalt(
        EventLoop.Priority.LOG_WRITE,
        () -> files.writeBatch(batch.location(), batch.buffer()),
        this::finishWrite);
    batch.logs().forEach(GroupLog::onWriteStarted);
  }

  private void finishWrite(boolean isWritten) {
    setSpaceState(!isWritten, isSpaceLow);
    if (!isWritten) {
      loop.schedule(SPACE_CHECK_MILLIS, writeTask);
      return;
    }
    Batch batch = unsyncedBatches.remove();
    syncedLocation = batch.location() + batch.buffer().writerIndex();
    syncCount++;
    if (batch.buffer().capacity() <= 2 * BATCH_BYTES) {
      spareBuffer = batch.buffer();
    }
    isWriting = false;
    scheduleWrite();
    syncListener.run();
    batch.logs().forEach(GroupLog::onSynced);
    completeSyncWaiters();
  }

  private void completeSyncWaiters() {
    while (!syncWaiters.isEmpty() && isSynced(syncWaiters.element().location())) {
      syncWaiters.remove().future().complete(null);
    }
  }

  private void checkFreeSpace() {
    if (!isClosed) {
      runOrHalt(
          EventLoop.Priority.LOG_READ,
          disk::getFreeBytes,
          freeBytes -> {
            setSpaceState(isWriteBlocked, freeBytes < config.minFreeDiskBytes());
            loop.schedule(SPACE_CHECK_MILLIS, this::checkFreeSpace);
          });
    }
  }

  private void setSpaceState(boolean isBlocked, boolean isLow) {
    boolean wasFull = isDiskFull();
    isWriteBlocked = isBlocked;
    isSpaceLow = isLow;
    if (isDiskFull() && !wasFull) {
      diskFullMillis = loop.getMonotonicMillis();
      LOGGER.error(
          "The disk is full. This node refuses writes until {} bytes are free.",
          config.minFreeDiskBytes());
    } else if (wasFull && !isDiskFull()) {
      LOGGER.info("The disk has free space again.");
    }
  }

  private <T> void runOrHalt(
      EventLoop.Priority priority, FileOperation<T> operation, Consumer<T> continuation) {
    loop.runInBackground(
        priority,
        () -> {
          try {
            return operation.run();
          } catch (IOException e) {
            throw new UncheckedIOException("the write-ahead log failed: " + e.getMessage(), e);
          }
        },
        continuation);
  }

  private <T> CompletableFuture<T> runInBackground(
      EventLoop.Priority priority, FileOperation<T> operation) {
    CompletableFuture<T> future = new CompletableFuture<>();
    loop.<Runnable>runInBackground(
        priority,
        () -> {
          try {
            T result = operation.run();
            return () -> future.complete(result);
          } catch (IOException e) {
            return () -> future.completeExceptionally(e);
          }
        },
        Runnable::run);
    return future;
  }
}

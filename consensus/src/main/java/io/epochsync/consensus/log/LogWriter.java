package io.epochsync.consensus.log;

import static java.util.Objects.requireNonNull;

import io.epochsync.consensus.ConsensusConfig;
import io.epochsync.consensus.runtime.Disk;
import io.epochsync.consensus.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one sequence of segments to which all shards of a node append. A background thread writes and
 * syncs one batch at a time (group commit). A failed write or sync halts the node, except that a
 * write to a full disk is repeated until it succeeds.
 *
 * <p>Thread-safe. A parameter {@code caller} is the log of the calling shard. The shard that opens
 * a batch while no write is due starts it, and each further one until none is left.
 */
final class LogWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogWriter.class);
  private static final int BATCH_BYTES = 4 << 20;
  private static final long MAX_UNUSED_RESERVE_BYTES = 32 << 20;
  private static final long SPACE_CHECK_MILLIS = 250;

  /** The free space is also checked after this many bytes, however fast they are written. */
  private static final long SPACE_CHECK_BYTES = 4 << 20;

  /** A batch of this size does not wait for the {@link SyncCycle}. */
  private static final int UNPACED_BATCH_BYTES = 256 << 10;

  final SegmentFiles files;
  final SyncCycle cycle;

  private final Disk disk;
  private final ConsensusConfig config;
  private final SortedMap<Integer, LogRecord.GroupState> savedStates = new TreeMap<>();
  private final NavigableMap<Integer, Integer> segmentSizes = new TreeMap<>();
  private final Deque<Batch> unsyncedBatches = new ArrayDeque<>();

  /** By shard, the first segment that it needs. */
  private final int[] releasedSegments;

  /** By shard, the entries that its groups keep. */
  private final long[] entryCounts;

  /** One for the batch that is being written, and one for the open batch. */
  private final Deque<ByteBuf> spareBuffers = new ArrayDeque<>();

  private @Nullable Batch openBatch;

  private int currentSegment;
  private int endOffset;
  private int headBytes;
  private int lastRecoveredSegment;
  private int firstUndeletedSegment;
  private int openShardCount;
  private long nextWriteMillis = Long.MIN_VALUE;
  private long syncCount;
  private long syncMillis;
  private volatile long lastSyncLatencyMillis;
  private volatile long lastSyncEndMillis;

  /** The total duration of the latest writes, as far back as each of them was slow. */
  private volatile long slowWriteMillis;

  private volatile long writeStartMillis;
  private long uncheckedBytes;
  private volatile long diskFullMillis;
  private volatile long withheldEntriesMillis = Long.MIN_VALUE;
  private volatile boolean isWriteBlocked;
  private volatile boolean isSpaceLow;
  private volatile boolean isReserveUsed;
  private volatile boolean hasSingleVoterGroup;

  /** {@code logsByShard} has each shard that awaits the sync, with its groups in the batch. */
  private record Batch(
      long location, ByteBuf buffer, Map<WriteAheadLog, List<GroupLog>> logsByShard) {
    List<GroupLog> addShard(WriteAheadLog shardLog) {
      return logsByShard.computeIfAbsent(shardLog, _ -> new ArrayList<>());
    }

    int countGroups() {
      return logsByShard.values().stream().mapToInt(List::size).sum();
    }

    void notifyShards(WriteAheadLog caller, BiConsumer<WriteAheadLog, List<GroupLog>> event) {
      logsByShard.forEach(
          (shardLog, logs) -> {
            if (shardLog != caller) {
              shardLog.loop.executeUrgent(() -> event.accept(shardLog, logs));
            }
          });
      List<GroupLog> callerLogs = logsByShard.get(caller);
      if (callerLogs != null) {
        event.accept(caller, callerLogs);
      }
    }
  }

  LogWriter(Disk disk, ConsensusConfig config, int shardCount, SyncCycle cycle) {
    this.cycle = cycle;
    this.disk = disk;
    this.config = config;
    files = new SegmentFiles(disk, config.segmentBytes());
    releasedSegments = new int[shardCount];
    entryCounts = new long[shardCount];
    openShardCount = shardCount;
  }

  /** Continues after {@code recovered}, and returns the location at which that ends. */
  synchronized long start(WriteAheadLog caller, LogRecovery.Result recovered) {
    recovered.groups().values().forEach(log -> rememberState(log.getSavedState()));
    segmentSizes.putAll(recovered.segmentSizes());
    if (!segmentSizes.isEmpty()) {
      currentSegment = segmentSizes.lastKey();
      endOffset = segmentSizes.lastEntry().getValue();
    }
    lastRecoveredSegment = currentSegment;
    long recoveredLocation = getEndLocation();
    startSegment(caller);
    checkFreeSpace(caller);
    return recoveredLocation;
  }

  /** Adds {@code records} of {@code log} to one batch, so that they become durable atomically. */
  synchronized void appendRecords(
      WriteAheadLog caller, GroupLog log, List<? extends LogRecord> records) {
    if (endOffset - headBytes >= config.segmentBytes()) {
      startSegment(caller);
    } else if (openBatch == null || openBatch.buffer().writerIndex() >= BATCH_BYTES) {
      openBatch(caller);
    }
    Batch batch = requireNonNull(openBatch);
    if (log.getWriteLocation() < batch.location()) {
      batch.addShard(caller).add(log);
    }
    for (LogRecord content : records) {
      if (content instanceof LogRecord.GroupState state) {
        rememberState(state);
      }
      long location = getEndLocation();
      log.onAppended(content, location, writeRecord(content));
    }
  }

  /**
   * Returns the location of the last record, of whose sync {@code caller} will be told. It is empty
   * if that record is durable.
   */
  synchronized OptionalLong subscribeToSync(WriteAheadLog caller) {
    if (unsyncedBatches.isEmpty()) {
      return OptionalLong.empty();
    }
    unsyncedBatches.getLast().addShard(caller);
    return OptionalLong.of(getEndLocation() - 1);
  }

  /** Returns whether a sync is pending. {@code caller} will be told of the first one. */
  synchronized boolean subscribeToNextSync(WriteAheadLog caller) {
    Batch batch = unsyncedBatches.peek();
    if (batch != null) {
      batch.addShard(caller);
    }
    return batch != null;
  }

  boolean isDiskFull() {
    return isWriteBlocked || isSpaceLow;
  }

  boolean isDiskExhausted() {
    return isWriteBlocked || isReserveUsed;
  }

  boolean isWriteBlocked() {
    return isWriteBlocked;
  }

  boolean isDiskFullSince(long limitMillis) {
    return isDiskFull() && diskFullMillis < limitMillis;
  }

  /** Returns the time spent in consecutive slow writes, or 0 unless the running write is slow. */
  long getSlowWriteMillis(long nowMillis) {
    long ageMillis = getWriteAgeMillis(nowMillis);
    return ageMillis >= config.getSlowSyncMillis() ? slowWriteMillis + ageMillis : 0;
  }

  /** Returns the duration of the running write, or of a recent last one if that is longer. */
  long getSyncLatencyMillis(long nowMillis) {
    boolean isRecent = nowMillis - lastSyncEndMillis < 10 * config.electionTimeoutMillis();
    return Math.max(getWriteAgeMillis(nowMillis), isRecent ? lastSyncLatencyMillis : 0);
  }

  private long getWriteAgeMillis(long nowMillis) {
    return cycle.isWriting() ? nowMillis - writeStartMillis : 0;
  }

  /**
   * Returns whether one write has run since before {@code limitMillis}, although there is space.
   */
  boolean isHungSince(long limitMillis) {
    return cycle.isWriting() && !isWriteBlocked && writeStartMillis < limitMillis;
  }

  void recordWithheldEntries(long nowMillis) {
    withheldEntriesMillis = nowMillis;
  }

  boolean hasWithheldEntriesSince(long limitMillis) {
    return withheldEntriesMillis >= limitMillis;
  }

  synchronized int getLastRecoveredSegment() {
    return lastRecoveredSegment;
  }

  synchronized long getSyncCount() {
    return syncCount;
  }

  synchronized long getSyncMillis() {
    return syncMillis;
  }

  synchronized long getSizeBytes() {
    long total = endOffset;
    for (int size : segmentSizes.values()) {
      total += size;
    }
    return total;
  }

  synchronized int getFirstSegment() {
    return segmentSizes.isEmpty() ? currentSegment : segmentSizes.firstKey();
  }

  synchronized int getCurrentSegment() {
    return currentSegment;
  }

  synchronized int findFirstSegmentToKeep(long bytes) {
    long total = endOffset;
    int segment = currentSegment;
    while (total < bytes && segmentSizes.containsKey(segment - 1)) {
      total += segmentSizes.getOrDefault(--segment, 0);
    }
    return segment;
  }

  /** Records the entries of one shard, and returns those of all. */
  synchronized long updateEntryCount(int shardIndex, long entryCount) {
    entryCounts[shardIndex] = entryCount;
    return Arrays.stream(entryCounts).sum();
  }

  synchronized void endSegment(WriteAheadLog caller, int segment) {
    if (segment == currentSegment) {
      startSegment(caller);
    }
  }

  /**
   * Deletes the segments that no shard needs. It uses no maintenance thread, because on a full disk
   * all of those can be waiting for this space.
   */
  synchronized void releaseSegmentsBefore(
      WriteAheadLog caller, int segment, Runnable continuation) {
    int index = caller.shard.getIndex();
    releasedSegments[index] = Math.max(releasedSegments[index], segment);
    int firstNeededSegment = Arrays.stream(releasedSegments).min().orElseThrow();
    List<Integer> obsolete =
        List.copyOf(segmentSizes.subMap(firstUndeletedSegment, firstNeededSegment).keySet());
    firstUndeletedSegment = firstNeededSegment;
    caller.runOrHalt(
        EventLoop.Priority.LOG_READ,
        () -> {
          for (int number : obsolete) {
            files.delete(number);
          }
          return obsolete;
        },
        deleted -> {
          forgetSegments(deleted);
          continuation.run();
        });
  }

  /** Returns whether the caller was the last open shard, which then closes the files. */
  synchronized boolean closeShard() {
    return --openShardCount == 0;
  }

  private synchronized void forgetSegments(List<Integer> deleted) {
    deleted.forEach(segmentSizes::remove);
  }

  private void rememberState(LogRecord.GroupState state) {
    savedStates.put(state.group(), state);
    if (state.initialVoters().size() == 1) {
      hasSingleVoterGroup = true;
    }
  }

  private long getEndLocation() {
    return SegmentFormat.toLocation(currentSegment, endOffset);
  }

  /** Repeats the state of every group, so that older segments can be deleted. */
  private void startSegment(WriteAheadLog caller) {
    if (endOffset > 0) {
      segmentSizes.put(currentSegment, endOffset);
    }
    LogRecord start = new LogRecord.SegmentStart(endOffset);
    currentSegment++;
    endOffset = 0;
    openBatch(caller);
    writeRecord(start);
    savedStates.values().forEach(state -> writeRecord(state.withoutReset()));
    headBytes = endOffset;
  }

  /** Adds {@code content} to the open batch and returns its length. */
  private int writeRecord(LogRecord content) {
    ByteBuf buffer = requireNonNull(openBatch).buffer();
    int start = buffer.writerIndex();
    SegmentFormat.writeRecord(buffer, content);
    int length = buffer.writerIndex() - start;
    endOffset += length;
    return length;
  }

  private void openBatch(WriteAheadLog caller) {
    ByteBuf buffer = spareBuffers.isEmpty() ? Encoding.allocate(1_024) : spareBuffers.pop().clear();
    openBatch =
        new Batch(
            getEndLocation(),
            buffer.writeZero(SegmentFormat.BATCH_HEADER_BYTES),
            new LinkedHashMap<>());
    unsyncedBatches.add(openBatch);
    endOffset += SegmentFormat.BATCH_HEADER_BYTES;
    scheduleWrite(caller);
  }

  private void scheduleWrite(WriteAheadLog caller) {
    if (!cycle.isWriting() && !unsyncedBatches.isEmpty()) {
      EventLoop loop = caller.loop;
      Runnable writeTask = () -> writeNextBatch(caller);
      writeStartMillis = loop.getMonotonicMillis();
      cycle.setWriting(true);
      if (writeStartMillis < nextWriteMillis
          && unsyncedBatches.element().buffer().writerIndex() < UNPACED_BATCH_BYTES) {
        loop.schedule(nextWriteMillis - writeStartMillis, () -> loop.executeAfterBatch(writeTask));
      } else {
        loop.executeAfterBatch(writeTask);
      }
    }
  }

  private void writeNextBatch(WriteAheadLog caller) {
    Batch started;
    synchronized (this) {
      if (openShardCount == 0) {
        return;
      }
      Batch batch = unsyncedBatches.element();
      if (batch == openBatch) {
        openBatch = null;
      }
      long startMillis = caller.loop.getMonotonicMillis();
      nextWriteMillis =
          startMillis
              + cycle.startSync(batch.countGroups(), caller.loop.getConcurrentBatchingMillis());
      // Further shards can subscribe to the original.
      started =
          new Batch(batch.location(), batch.buffer(), new LinkedHashMap<>(batch.logsByShard()));
      SegmentFormat.sealBatch(batch.buffer(), batch.location());
      caller.runOrHalt(
          EventLoop.Priority.LOG_WRITE,
          () -> files.writeBatch(batch.location(), batch.buffer(), hasSingleVoterGroup),
          isWritten -> finishWrite(caller, startMillis, isWritten));
    }
    started.notifyShards(caller, (_, logs) -> logs.forEach(GroupLog::onWriteStarted));
  }

  private void finishWrite(WriteAheadLog caller, long startMillis, boolean isWritten) {
    Batch batch;
    long syncedLocation;
    synchronized (this) {
      setSpaceState(caller, !isWritten, isSpaceLow);
      if (!isWritten) {
        caller.loop.schedule(SPACE_CHECK_MILLIS, () -> writeNextBatch(caller));
        return;
      }
      batch = unsyncedBatches.remove();
      syncedLocation = batch.location() + batch.buffer().writerIndex();
      syncCount++;
      uncheckedBytes += batch.buffer().writerIndex();
      if (uncheckedBytes >= SPACE_CHECK_BYTES) {
        measureFreeSpace(caller, () -> {});
      }
      recordSync(startMillis, caller.loop.getMonotonicMillis());
      if (batch.buffer().capacity() <= 2 * BATCH_BYTES && spareBuffers.size() < 2) {
        spareBuffers.push(batch.buffer());
      }
      cycle.awaitShards(batch.logsByShard().size());
      cycle.setWriting(false);
      scheduleWrite(caller);
    }
    batch.notifyShards(caller, (shardLog, logs) -> shardLog.onSynced(syncedLocation, logs));
  }

  private synchronized void recordSync(long startMillis, long endMillis) {
    long latencyMillis = endMillis - startMillis;
    syncMillis += latencyMillis;
    lastSyncLatencyMillis = latencyMillis;
    lastSyncEndMillis = endMillis;
    slowWriteMillis =
        latencyMillis >= config.getSlowSyncMillis() ? slowWriteMillis + latencyMillis : 0;
  }

  private void checkFreeSpace(WriteAheadLog caller) {
    measureFreeSpace(
        caller, () -> caller.loop.schedule(SPACE_CHECK_MILLIS, () -> checkFreeSpace(caller)));
  }

  private synchronized void measureFreeSpace(WriteAheadLog caller, Runnable continuation) {
    uncheckedBytes = 0;
    if (openShardCount > 0) {
      caller.runOrHalt(
          EventLoop.Priority.LOG_READ,
          disk::getFreeBytes,
          freeBytes -> {
            recordFreeSpace(caller, freeBytes);
            continuation.run();
          });
    }
  }

  private synchronized void recordFreeSpace(WriteAheadLog caller, long freeBytes) {
    isReserveUsed = freeBytes < Math.min(MAX_UNUSED_RESERVE_BYTES, config.minFreeDiskBytes() / 2);
    setSpaceState(caller, isWriteBlocked, freeBytes < config.minFreeDiskBytes());
  }

  private void setSpaceState(WriteAheadLog caller, boolean isBlocked, boolean isLow) {
    boolean isFull = isBlocked || isLow;
    if (isFull && !isDiskFull()) {
      diskFullMillis = caller.loop.getMonotonicMillis();
      LOGGER.error(
          "The disk is full. This node refuses writes until {} bytes are free.",
          config.minFreeDiskBytes());
    } else if (!isFull && isDiskFull()) {
      LOGGER.info("The disk has free space again.");
    }
    isWriteBlocked = isBlocked;
    isSpaceLow = isLow;
  }
}

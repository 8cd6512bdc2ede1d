package io.epochsync.consensus.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.consensus.ConsensusConfig;
import io.epochsync.consensus.Member;
import io.epochsync.consensus.runtime.Disk;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Shard;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shard's groups in the node's segmented log. All shards share one {@link LogWriter}, and so
 * each sync. Owned by the shard's loop.
 */
public final class WriteAheadLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriteAheadLog.class);

  final Shard shard;
  final EventLoop loop;

  private final ConsensusConfig config;
  private final LogWriter writer;
  private final SortedMap<Integer, GroupLog> groups = new TreeMap<>();
  private final Deque<SyncWaiter> syncWaiters = new ArrayDeque<>();
  private final Deque<Runnable> frameTasks = new ArrayDeque<>();
  private EventLoop.Timer frameTimer = () -> {};
  private Runnable syncListener = () -> {};
  private long syncedLocation;
  private long cachedBytes;
  private int releasedSegment;

  private record SyncWaiter(long location, CompletableFuture<Void> future) {}

  interface FileOperation<T> {
    T run() throws IOException;
  }

  private WriteAheadLog(Shard shard, LogWriter writer, ConsensusConfig config) {
    this.shard = shard;
    this.loop = shard.getLoop();
    this.writer = writer;
    this.config = config;
  }

  /**
   * Recovers the log in the background, and returns each shard's part by index. Call it on the loop
   * of {@code main}. The future fails if the log cannot be used.
   */
  public static CompletableFuture<List<WriteAheadLog>> open(
      Shard main, Disk disk, ConsensusConfig config, SyncCycle cycle) {
    LogWriter writer = new LogWriter(disk, config, main.getCount(), cycle);
    List<WriteAheadLog> logs =
        main.listAll().stream().map(shard -> new WriteAheadLog(shard, writer, config)).toList();
    IntFunction<WriteAheadLog> ownerLookup = group -> logs.get(main.getOwnerIndex(group));
    long startMillis = main.getLoop().getMonotonicMillis();
    return logs.getFirst()
        .runInBackground(
            EventLoop.Priority.LOG_WRITE, new LogRecovery(ownerLookup, writer.files)::recover)
        .thenApply(
            recovered -> {
              recovered
                  .groups()
                  .forEach((group, log) -> ownerLookup.apply(group).groups.put(group, log));
              long recoveredLocation = writer.start(logs.getFirst(), recovered);
              logs.forEach(log -> log.syncedLocation = recoveredLocation);
              LOGGER.info(
                  "Read {} bytes of write-ahead log in {} ms.",
                  writer.getSizeBytes(),
                  main.getLoop().getMonotonicMillis() - startMillis);
              return logs;
            });
  }

  /** Sets the task that runs after each sync of this shard's records. */
  public void setSyncListener(Runnable listener) {
    syncListener = listener;
  }

  /** Returns the logs of this shard's groups, tombstones included. */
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

  /** Returns whether this shard's record at {@code location} is durable. */
  public boolean isSynced(long location) {
    return location < syncedLocation;
  }

  /** Completes when all records that have been written are durable. */
  public CompletableFuture<Void> awaitSync() {
    CompletableFuture<Void> future = new CompletableFuture<>();
    writer
        .subscribeToSync(this)
        .ifPresentOrElse(
            location -> syncWaiters.add(new SyncWaiter(location, future)),
            () -> future.complete(null));
    return future;
  }

  /** Returns whether the node's next frames wait for the end of a sync; see {@link SyncCycle}. */
  public boolean isPacingFrames() {
    return writer.cycle.getMaxFrameIntervalMillis() > 0;
  }

  /**
   * Runs {@code task} at the end of the next sync, before the frames that follow it, or when those
   * stop waiting for a slow sync. Returns false, and does not run it, if no frame waits for a sync.
   */
  public boolean runBeforeNextFrames(Runnable task) {
    if (frameTasks.isEmpty()) {
      long timeoutMillis = writer.cycle.getMaxFrameIntervalMillis();
      if (timeoutMillis == 0 || !writer.subscribeToNextSync(this)) {
        return false;
      }
      frameTimer = loop.schedule(timeoutMillis, this::runFrameTasks);
    }
    frameTasks.add(task);
    return true;
  }

  public boolean isDiskFull() {
    return writer.isDiskFull();
  }

  /** Returns whether a full disk has also used its reserve, and so accepts no new entry. */
  public boolean isDiskExhausted() {
    return writer.isDiskExhausted();
  }

  /** Returns whether even small records cannot be written. */
  public boolean isWriteBlocked() {
    return writer.isWriteBlocked();
  }

  /** Returns whether the disk has been full for two election timeouts. */
  public boolean isDiskPersistentlyFull() {
    return writer.isDiskFullSince(loop.getMonotonicMillis() - 2 * config.electionTimeoutMillis());
  }

  /** Returns whether every write of the last two election timeouts has been slow. */
  public boolean isSlow() {
    return writer.getSlowWriteMillis(loop.getMonotonicMillis())
        >= 2 * config.electionTimeoutMillis();
  }

  /** Returns how long a sync currently takes, or 0 if none has run recently. */
  public long getSyncLatencyMillis() {
    return writer.getSyncLatencyMillis(loop.getMonotonicMillis());
  }

  /** Returns whether one write has lasted for ten election timeouts, although there is space. */
  public boolean isHung() {
    return writer.isHungSince(loop.getMonotonicMillis() - 10 * config.electionTimeoutMillis());
  }

  /** Records that a leader has withheld committed entries because the disk is full. */
  public void recordWithheldEntries() {
    writer.recordWithheldEntries(loop.getMonotonicMillis());
  }

  /** Returns whether any shard has recorded withheld entries within two election timeouts. */
  public boolean isMissingEntries() {
    return writer.hasWithheldEntriesSince(
        loop.getMonotonicMillis() - 2 * config.electionTimeoutMillis());
  }

  /** Returns the last segment that can hold entries of a group that recovery has discarded. */
  public int getLastRecoveredSegment() {
    return writer.getLastRecoveredSegment();
  }

  public int getShardCount() {
    return shard.getCount();
  }

  public long getSyncCount() {
    return writer.getSyncCount();
  }

  public long getSyncMillis() {
    return writer.getSyncMillis();
  }

  /** Returns the size of this shard's entries whose content is in memory. */
  public long getCachedBytes() {
    return cachedBytes;
  }

  public long getSizeBytes() {
    return writer.getSizeBytes();
  }

  /**
   * Returns the entries of all groups of the node. Those of other shards are as of their last call.
   */
  public long countEntries() {
    long entryCount = 0;
    for (GroupLog log : groups.values()) {
      entryCount += log.getLastIndex() - log.getBaseIndex();
    }
    return writer.updateEntryCount(shard.getIndex(), entryCount);
  }

  /** Returns the oldest segment on the disk. */
  public int getFirstSegment() {
    return writer.getFirstSegment();
  }

  /** Returns the oldest segment that this shard has not released. */
  public int getFirstRetainedSegment() {
    return Math.max(releasedSegment, getFirstSegment());
  }

  /** Returns the first segment to keep so that at least the newest {@code bytes} remain. */
  public int findFirstSegmentToKeep(long bytes) {
    return writer.findFirstSegmentToKeep(bytes);
  }

  public int getCurrentSegment() {
    return writer.getCurrentSegment();
  }

  /** Starts a new segment if {@code segment} is the current one. */
  public void endSegment(int segment) {
    writer.endSegment(this, segment);
  }

  /**
   * Releases the segments before {@code segment}, in which no group of this shard may keep an
   * entry. Completes when those that all shards have released are deleted.
   */
  public CompletableFuture<Void> releaseSegmentsBefore(int segment) {
    releasedSegment = segment;
    CompletableFuture<Void> done = new CompletableFuture<>();
    awaitSync()
        .thenRun(() -> writer.releaseSegmentsBefore(this, segment, () -> done.complete(null)));
    return done;
  }

  /** Waits for the last sync, unless the disk is full. The last shard also closes the files. */
  public CompletableFuture<Void> close() {
    CompletableFuture<Void> synced = isWriteBlocked() ? completedFuture(null) : awaitSync();
    return synced
        .thenCompose(
            _ ->
                writer.closeShard()
                    ? runInBackground(
                        EventLoop.Priority.LOG_WRITE,
                        () -> {
                          writer.files.close();
                          return true;
                        })
                    : completedFuture(false))
        .thenAccept(_ -> {});
  }

  void addCachedBytes(long delta) {
    cachedBytes += delta;
  }

  /** Writes {@code records} of {@code log} atomically. */
  void appendRecords(GroupLog log, List<? extends LogRecord> records) {
    writer.appendRecords(this, log, records);
  }

  CompletableFuture<List<Entry>> readEntries(long[] locations, int[] lengths) {
    return runInBackground(
        EventLoop.Priority.LOG_READ, () -> writer.files.readEntries(locations, lengths));
  }

  /** Different shards finish successive batches, so their reports can overtake each other. */
  void onSynced(long endLocation, List<GroupLog> logs) {
    syncedLocation = Math.max(syncedLocation, endLocation);
    syncListener.run();
    logs.forEach(GroupLog::onSynced);
    while (!syncWaiters.isEmpty() && isSynced(syncWaiters.element().location())) {
      syncWaiters.remove().future().complete(null);
    }
    loop.executeAfterBatch(
        () -> {
          runFrameTasks();
          // The flush of their messages, and of those that the sync has released, is queued.
          loop.executeAfterBatch(writer.cycle::finishShard);
        });
  }

  private void runFrameTasks() {
    frameTimer.cancel();
    List<Runnable> tasks = List.copyOf(frameTasks);
    frameTasks.clear();
    tasks.forEach(Runnable::run);
  }

  <T> void runOrHalt(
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

package io.epochsync.storage;

import io.epochsync.storage.CompactionPlanner.Merge;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Runs the compactions of a {@link CompactionPlanner}, one at a time: those that are due on its own
 * thread, and those of an erasure on the caller's. Thread-safe.
 */
final class Compactor {
  /** Writes wait at this number of level-0 files, each of which a read must check. */
  static final int MAX_LEVEL_ZERO_FILE_COUNT = 48;

  private static final long TARGET_FILE_BYTES = 32 << 20;

  private final NativeDatabase database;
  private final Lock mergeLock = new ReentrantLock(/* fair= */ true);
  private final Semaphore wakeups = new Semaphore(1);
  private final Thread thread =
      Thread.ofPlatform()
          .name("compaction")
          .daemon()
          .priority(Thread.MIN_PRIORITY)
          .unstarted(this::runDueMerges);
  private volatile @Nullable RuntimeException failure;

  /** The writes up to this one have left the memtables and level 0. Guarded by the lock. */
  private long splitSequence = -1;

  /** For each range, {@link #splitSequence} when it was last merged whole. Guarded by the lock. */
  private final Map<byte[], Long> erasedSequences = new TreeMap<>(Arrays::compareUnsigned);

  Compactor(NativeDatabase database) {
    this.database = database;
  }

  void start() {
    thread.start();
  }

  /** Ends the thread. The database must be closed. */
  void stop() {
    wakeups.release();
  }

  /** Call it before each write. It waits while level 0 is full, and reports a failed compaction. */
  void admitWrite() {
    while (true) {
      if (failure != null) {
        throw failure;
      }
      if (checkLevelZero() < MAX_LEVEL_ZERO_FILE_COUNT) {
        return;
      }
      database.sleepBeforeRetry();
    }
  }

  /** Starts and accelerates compactions as level 0 requires, and returns its number of files. */
  int checkLevelZero() {
    int fileCount =
        database.callOnce(
            rocks -> {
              int count = Integer.parseInt(rocks.getProperty("rocksdb.num-files-at-level0"));
              database
                  .getThrottle()
                  .setDatabaseSize(count, rocks.getLongProperty("rocksdb.live-sst-files-size"));
              return count;
            });
    if (fileCount >= CompactionPlanner.SPLIT_FILE_COUNT / 2) {
      wakeups.release();
    }
    return fileCount;
  }

  /**
   * Removes from all files the values with {@code prefixes} that the writes up to {@code sequence},
   * which must be flushed, have deleted or overwritten. Each prefix is that of a key range.
   */
  void eraseRanges(List<byte[]> prefixes, long sequence, CompactionThrottle.Urgency urgency) {
    runMerge(urgency, planner -> splitSequence < sequence ? planner.planSplit() : Optional.empty());
    for (byte[] prefix : prefixes) {
      runMerge(
          urgency,
          planner ->
              erasedSequences.getOrDefault(prefix, -1L) < sequence
                  ? planner.planErasure(prefix)
                  : Optional.empty());
    }
  }

  /** Runs the compaction that {@code plan} returns, if any, and returns whether there was one. */
  private boolean runMerge(
      CompactionThrottle.Urgency urgency, Function<CompactionPlanner, Optional<Merge>> plan) {
    // The lock is free while a compaction waits for disk space, which another one can release.
    return database.callUntilSpaceIsAvailable(
        rocks -> {
          database.getThrottle().addDemand(urgency, 1);
          mergeLock.lock();
          try {
            CompactionPlanner planner =
                new CompactionPlanner(listFiles(rocks), database.readFreeBytes());
            Optional<Merge> merge = plan.apply(planner);
            if (merge.isPresent()) {
              compactFiles(rocks, merge.get());
              recordMerge(planner, merge.get());
              checkLevelZero();
            }
            return merge.isPresent();
          } finally {
            mergeLock.unlock();
            database.getThrottle().addDemand(urgency, -1);
          }
        });
  }

  static List<TableFile> listFiles(RocksDB rocks) {
    return rocks.getLiveFilesMetaData().stream().map(TableFile::of).toList();
  }

  private void runDueMerges() {
    try {
      while (true) {
        wakeups.acquireUninterruptibly();
        wakeups.drainPermits();
        if (runMerge(
            CompactionThrottle.Urgency.BACKGROUND, CompactionPlanner::planBackgroundMerge)) {
          wakeups.release();
        }
      }
    } catch (RuntimeException e) {
      failure = e;
    }
  }

  private void recordMerge(CompactionPlanner planner, Merge merge) {
    for (TableFile input : merge.inputs()) {
      if (input.level() == 0) {
        splitSequence = Math.max(splitSequence, input.lastSequence());
      }
    }
    byte[] prefix = merge.inputs().getFirst().getRangePrefix();
    if (planner.isErasure(merge, prefix)) {
      erasedSequences.put(prefix, splitSequence);
    }
  }

  private static void compactFiles(RocksDB rocks, Merge merge) throws RocksDBException {
    try (CompactionOptions options = new CompactionOptions()) {
      options.setCompression(CompressionType.NO_COMPRESSION);
      options.setOutputFileSizeLimit(TARGET_FILE_BYTES);
      rocks.compactFiles(
          options,
          merge.inputs().stream().map(TableFile::name).toList(),
          merge.outputLevel(),
          /* outputPathId= */ 0,
          /* compactionJobInfo= */ null);
    }
  }
}

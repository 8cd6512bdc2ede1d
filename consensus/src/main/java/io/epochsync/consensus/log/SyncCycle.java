package io.epochsync.consensus.log;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * The schedule of a busy node: it syncs its log once in each interval, and then sends one frame to
 * each peer. That frame has the synced entries and the acknowledgements of all shards, so neither
 * waits for a second timer. See journal/sync-cycle.md. Thread-safe.
 */
public final class SyncCycle {
  /**
   * The least time between two syncs while several groups write at once. A sync and its frames cost
   * as much CPU as dozens of small entries. A single writer never waits.
   */
  private static final long MIN_PACED_MILLIS = 3;

  private static final int PACED_GROUP_COUNT = 3;
  private static final int BATCHING_PERIODS_PER_INTERVAL = 2;

  private final AtomicInteger notifiedShardCount = new AtomicInteger();
  private volatile long intervalMillis;
  private volatile boolean isWriting;
  private volatile Runnable endListener = () -> {};

  /**
   * Sets the task that runs, on any shard, when all shards have passed on the messages that a sync
   * has released.
   */
  public void setEndListener(Runnable listener) {
    endListener = listener;
  }

  /**
   * Returns how long after the previous frames the next ones wait for the end of a sync, or 0 if
   * none is pending. The limit keeps a slow disk or a stalled shard from delaying heartbeats.
   */
  public long getMaxFrameIntervalMillis() {
    return isWriting || notifiedShardCount.get() > 0 ? intervalMillis * 3 / 2 : 0;
  }

  /**
   * Records the start of a sync for {@code groupCount} groups, and returns the time to the next.
   */
  long startSync(int groupCount, long batchingMillis) {
    boolean isPaced = groupCount >= PACED_GROUP_COUNT;
    intervalMillis = isPaced ? BATCHING_PERIODS_PER_INTERVAL * batchingMillis : 0;
    return isPaced ? Math.max(MIN_PACED_MILLIS, intervalMillis) : 0;
  }

  void setWriting(boolean isWriting) {
    this.isWriting = isWriting;
  }

  boolean isWriting() {
    return isWriting;
  }

  /** Records that {@code shardCount} shards will each call {@link #finishShard} for one sync. */
  void awaitShards(int shardCount) {
    notifiedShardCount.addAndGet(shardCount);
  }

  void finishShard() {
    if (notifiedShardCount.decrementAndGet() == 0) {
      endListener.run();
    }
  }
}

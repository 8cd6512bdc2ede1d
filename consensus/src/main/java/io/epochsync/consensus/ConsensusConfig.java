package io.epochsync.consensus;

/**
 * The settings of a {@link RaftHost}.
 *
 * @param heartbeatMillis the interval between a leader's messages to an idle follower
 * @param electionTimeoutMillis the silence after which a follower suspects its leader
 * @param segmentBytes the size at which the write-ahead log starts a new file
 * @param maxLogBytes the size above which the write-ahead log is compacted
 * @param maxLogEntries the number of entries of all groups above which the log is compacted
 * @param retentionFactor the multiple of both limits up to which the log grows for members that
 *     still need its entries
 * @param snapshotInterval the number of entries between a group's snapshot manifests
 * @param minFreeDiskBytes the free space below which the node gets only the entries that cannot
 *     commit without it. Below half of it and below 32 MiB, it accepts no new entries.
 * @param snapshotBytesPerSecond the rate at which the node sends snapshots, for all groups together
 * @param entryCacheBytes the size of the entries in memory above which synced ones are read from
 *     disk instead. At twice this size, proposals are refused.
 */
public record ConsensusConfig(
    long heartbeatMillis,
    long electionTimeoutMillis,
    int segmentBytes,
    long maxLogBytes,
    long maxLogEntries,
    int retentionFactor,
    int snapshotInterval,
    long minFreeDiskBytes,
    long snapshotBytesPerSecond,
    long entryCacheBytes) {

  /** The settings for production. A restart reads the whole log, so its usual size is small. */
  public static final ConsensusConfig DEFAULT =
      new ConsensusConfig(
          200, 1_000, 32 << 20, 256L << 20, 750_000, 12, 1_024, 256L << 20, 100L << 20, 128 << 20);

  private static final long MIN_ENTRY_CACHE_BYTES = 1_024;

  public ConsensusConfig {
    requireAtLeast("heartbeatMillis", heartbeatMillis, 10);
    requireAtLeast("electionTimeoutMillis", electionTimeoutMillis, 3 * heartbeatMillis);
    requireAtLeast("segmentBytes", segmentBytes, 1_024);
    requireAtLeast("maxLogBytes", maxLogBytes, 4L * segmentBytes);
    requireAtLeast("maxLogEntries", maxLogEntries, 16);
    requireAtLeast("retentionFactor", retentionFactor, 1);
    requireAtLeast("snapshotInterval", snapshotInterval, 10);
    requireAtLeast("minFreeDiskBytes", minFreeDiskBytes, 0);
    requireAtLeast("snapshotBytesPerSecond", snapshotBytesPerSecond, 1_024);
    requireAtLeast("entryCacheBytes", entryCacheBytes, MIN_ENTRY_CACHE_BYTES);
  }

  /** Returns the duration from which a sync of the log counts as slow. */
  public long getSlowSyncMillis() {
    return electionTimeoutMillis / 2;
  }

  public ConsensusConfig withResourceLimits(long snapshotBytesPerSecond, long entryCacheBytes) {
    return new ConsensusConfig(
        heartbeatMillis,
        electionTimeoutMillis,
        segmentBytes,
        maxLogBytes,
        maxLogEntries,
        retentionFactor,
        snapshotInterval,
        minFreeDiskBytes,
        snapshotBytesPerSecond,
        entryCacheBytes);
  }

  /** Returns the settings of one shard, which has an equal part of {@code entryCacheBytes}. */
  public ConsensusConfig divideAmongShards(int shardCount) {
    return withResourceLimits(
        snapshotBytesPerSecond, Math.max(MIN_ENTRY_CACHE_BYTES, entryCacheBytes / shardCount));
  }

  private static void requireAtLeast(String name, long value, long minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(
          name + " must be at least " + minimum + ", but is " + value);
    }
  }
}

package io.epochsync.cluster.data.admission;

/**
 * The bytes of bulk writes that a shard parses or commits at a time. Live writes commit behind
 * them, so the limit grows while live writes are fast, and shrinks while they are slow. It also
 * grows while the backlog drains too slowly, because the network or other work can make live writes
 * slow at any limit. Its latency targets rise with the fastest recent commit, because no limit
 * shortens the round trip between distant replicas. See journal/push-admission.md. Owned by the
 * event loop.
 */
final class BulkLimit {
  static final long MIN_BYTES = 32 << 10;

  /** About 10,000 ordinary writes. More only lengthens commits, because the CPU is the limit. */
  static final long MAX_BYTES = 1 << 20;

  /** A long backlog can always have this much, which a saturated node commits in about 150 ms. */
  static final long BACKLOG_BYTES = 320 << 10;

  /** A long backlog gets more only while the median latency of live pushes is below this. */
  private static final long MAX_DELAY_MILLIS = 150;

  /** The target for the median latency of live pushes. */
  private static final long TARGET_DELAY_MILLIS = 25;

  /**
   * Less than half of a push's timeout. With a shorter target, a node that is short of CPU delays
   * its live writes and drains no faster.
   */
  static final long TARGET_WAIT_MILLIS = 8_000;

  /** Without samples for this long, the node has no live pushes. */
  private static final long LIVE_PUSH_MEMORY_MILLIS = 2_000;

  /** The base latency is that of the fastest commit in this period or in the previous one. */
  private static final long BASE_PERIOD_MILLIS = 30_000;

  private static final double STEP = 1.25;

  private double limitBytes = MIN_BYTES;
  private long lastLivePushMillis = Long.MIN_VALUE / 2;
  private long basePeriodStartMillis = Long.MIN_VALUE / 2;
  private long periodMinCommitMillis;
  private long baseMillis;
  private int fastCount;
  private int slowCount;
  private int excessiveCount;
  private boolean isDelayExcessive;
  private boolean areLivePushesSlow;
  private boolean hasLivePushes;

  long getBytes() {
    return hasLivePushes ? (long) limitBytes : MAX_BYTES;
  }

  boolean hasLivePushes() {
    return hasLivePushes;
  }

  /** Records that a log entry has committed {@code latencyMillis} after its proposal. */
  void recordCommit(long nowMillis, long latencyMillis) {
    if (nowMillis - basePeriodStartMillis >= BASE_PERIOD_MILLIS) {
      boolean isConsecutive = nowMillis - basePeriodStartMillis < 2 * BASE_PERIOD_MILLIS;
      baseMillis = isConsecutive ? periodMinCommitMillis : latencyMillis;
      periodMinCommitMillis = latencyMillis;
      basePeriodStartMillis = nowMillis;
    }
    periodMinCommitMillis = Math.min(periodMinCommitMillis, latencyMillis);
    baseMillis = Math.min(baseMillis, latencyMillis);
  }

  void recordLivePush(long nowMillis, long delayMillis) {
    lastLivePushMillis = nowMillis;
    hasLivePushes = true;
    excessiveCount += delayMillis > Math.max(MAX_DELAY_MILLIS, 3 * baseMillis) ? 1 : 0;
    if (delayMillis > Math.max(TARGET_DELAY_MILLIS, baseMillis * 3 / 2)) {
      slowCount++;
    } else {
      fastCount++;
    }
  }

  /**
   * Takes one step.
   *
   * @param waitMillis how long the oldest waiting write has waited
   * @param drainMillis how long the waiting writes take at the current rate; 0 if none waits
   */
  void adjustLimit(long nowMillis, long waitMillis, long drainMillis) {
    hasLivePushes = nowMillis - lastLivePushMillis < LIVE_PUSH_MEMORY_MILLIS;
    if (fastCount + slowCount > 0) {
      areLivePushesSlow = slowCount > fastCount;
      isDelayExcessive = 2 * excessiveCount > fastCount + slowCount;
      excessiveCount = 0;
      fastCount = 0;
      slowCount = 0;
    }
    boolean shouldGrow =
        drainMillis > 0 && (!areLivePushesSlow || waitMillis + drainMillis > TARGET_WAIT_MILLIS);
    double maxBytes = isDelayExcessive ? Math.max(BACKLOG_BYTES, limitBytes / STEP) : MAX_BYTES;
    limitBytes =
        Math.clamp(shouldGrow ? limitBytes * STEP : limitBytes / STEP, MIN_BYTES, maxBytes);
  }
}

package io.epochsync.cluster.data.admission;

/**
 * The bytes of bulk writes that a shard parses or commits at a time. On a busy shard, the scheduler
 * starts bulk writes only as fast as they are applied, so this limit bounds the queues elsewhere:
 * in the log, the peer links and slower nodes. Live writes commit behind those, so it grows while a
 * backlog waits and live writes are fast, and shrinks otherwise. Its latency target rises with the
 * fastest recent commit, because no limit shortens the round trip between distant replicas. See
 * journal/push-admission.md. Owned by the event loop.
 */
final class BulkLimit {
  static final long MIN_BYTES = 32 << 10;

  /** About 10,000 ordinary writes. More only lengthens commits, because the CPU is the limit. */
  static final long MAX_BYTES = 1 << 20;

  /** A long backlog can always have this much, which a saturated node commits in about 150 ms. */
  static final long BACKLOG_BYTES = 320 << 10;

  /**
   * The target for the median latency of live pushes. Batching alone takes a busy node over half of
   * it, and with a target below that, cores are idle while pushes wait.
   */
  private static final long TARGET_DELAY_MILLIS = 75;

  /** A backlog is long if it waits for longer, which is less than half of a push's timeout. */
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
    if (delayMillis > Math.max(TARGET_DELAY_MILLIS, 3 * baseMillis)) {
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
      fastCount = 0;
      slowCount = 0;
    }
    boolean shouldGrow =
        drainMillis > 0 && (!areLivePushesSlow || waitMillis + drainMillis > TARGET_WAIT_MILLIS);
    double maxBytes = areLivePushesSlow ? Math.max(BACKLOG_BYTES, limitBytes / STEP) : MAX_BYTES;
    limitBytes =
        Math.clamp(shouldGrow ? limitBytes * STEP : limitBytes / STEP, MIN_BYTES, maxBytes);
  }
}

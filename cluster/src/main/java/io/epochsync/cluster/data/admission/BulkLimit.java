package io.epochsync.cluster.data.admission;

import io.epochsync.cluster.runtime.LatencySamples;
import java.util.List;

/**
 * The bytes of bulk writes that a shard parses or commits at a time. On a busy shard, the scheduler
 * starts bulk writes only as fast as they are applied, so this limit bounds the queues elsewhere:
 * in the log, the peer links and slower nodes. Live writes commit behind those, so it grows while a
 * backlog waits and live writes are fast, and shrinks otherwise. No limit shortens a round trip or
 * a sync, so "fast" is relative to the latency without a backlog. See journal/push-admission.md.
 * Owned by the event loop.
 */
final class BulkLimit {
  static final long MIN_BYTES = 32 << 10;

  /** About 10,000 ordinary writes. More only lengthens commits, because the CPU is the limit. */
  static final long MAX_BYTES = 1 << 20;

  /** A long backlog can always have this much, which a saturated node commits in about 150 ms. */
  static final long BACKLOG_BYTES = 320 << 10;

  /** A backlog is long if it waits for longer, which is less than half of a push's timeout. */
  static final long TARGET_WAIT_MILLIS = 8_000;

  /** What a shard can commit in a millisecond. A long backlog gets it for the base latency. */
  private static final long BYTES_PER_MILLISECOND = 4 << 10;

  /** The least target for the median latency of live pushes. A lower one leaves cores idle. */
  private static final long MIN_TARGET_MILLIS = 75;

  /** The latency that bulk writes may always add to the base. */
  private static final long ADDED_LATENCY_MILLIS = 45;

  /** Without samples for this long, the node has no live pushes. */
  private static final long LIVE_PUSH_MEMORY_MILLIS = 2_000;

  /** The weight of one step's median in {@link #recentMillis}. */
  private static final double SMOOTHING_FACTOR = 0.125;

  private static final double STEP = 1.25;

  private final LatencySamples latencies = new LatencySamples();
  private double limitBytes = MIN_BYTES;

  /** The limit at the start of the current step. */
  private long stepBytes = MAX_BYTES;

  private long lastLivePushMillis = Long.MIN_VALUE / 2;

  /**
   * The moving average of the steps' median latencies, or NaN before the first under a small limit.
   */
  private double recentMillis = Double.NaN;

  /** The least value of {@link #recentMillis} since the last step without a backlog, or 0. */
  private double baseMillis;

  private boolean areLivePushesSlow;
  private boolean hasLivePushes;

  long getBytes() {
    return hasLivePushes ? (long) limitBytes : MAX_BYTES;
  }

  boolean hasLivePushes() {
    return hasLivePushes;
  }

  void recordLivePush(long nowMillis, long delayMillis) {
    lastLivePushMillis = nowMillis;
    hasLivePushes = true;
    latencies.addSample(delayMillis);
  }

  /**
   * Takes one step.
   *
   * @param waitMillis how long the oldest waiting write has waited
   * @param drainMillis how long the waiting writes take at the current rate; 0 if none waits
   */
  void adjustLimit(long nowMillis, long waitMillis, long drainMillis) {
    hasLivePushes = nowMillis - lastLivePushMillis < LIVE_PUSH_MEMORY_MILLIS;
    List<Long> samples = latencies.takeSamples().stream().sorted().toList();
    if (!samples.isEmpty()) {
      long medianMillis = samples.get((samples.size() - 1) / 2);
      updateBase(medianMillis, drainMillis > 0);
      areLivePushesSlow =
          medianMillis > Math.max(MIN_TARGET_MILLIS, baseMillis + ADDED_LATENCY_MILLIS);
    }
    boolean shouldGrow =
        drainMillis > 0 && (!areLivePushesSlow || waitMillis + drainMillis > TARGET_WAIT_MILLIS);
    double backlogBytes = Math.clamp(baseMillis * BYTES_PER_MILLISECOND, BACKLOG_BYTES, MAX_BYTES);
    double maxBytes = areLivePushesSlow ? Math.max(backlogBytes, limitBytes / STEP) : MAX_BYTES;
    limitBytes =
        Math.clamp(shouldGrow ? limitBytes * STEP : limitBytes / STEP, MIN_BYTES, maxBytes);
    stepBytes = getBytes();
  }

  private void updateBase(long medianMillis, boolean hasBacklog) {
    boolean isLimitSmall = stepBytes < 2 * MIN_BYTES;
    if (!Double.isNaN(recentMillis)) {
      recentMillis += SMOOTHING_FACTOR * (medianMillis - recentMillis);
      baseMillis = isLimitSmall && !hasBacklog ? recentMillis : Math.min(baseMillis, recentMillis);
    } else if (isLimitSmall) {
      recentMillis = medianMillis;
      baseMillis = medianMillis;
    }
  }
}

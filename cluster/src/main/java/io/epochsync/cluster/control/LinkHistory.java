package io.epochsync.cluster.control;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The results of one node's probes of one peer. A link is <i>cut</i> after several failures in a
 * row, <i>flapping</i> after several outages in a short time, and <i>slow</i> while its round trips
 * are much longer than those of the node's other links. Not thread-safe.
 */
final class LinkHistory {
  private static final int MIN_FAILURE_COUNT = 3;
  private static final int MIN_OUTAGE_COUNT = 3;
  private static final long OUTAGE_WINDOW_MILLIS = 30_000;
  private static final long MIN_SLOW_MILLIS = 250;
  private static final int MIN_SLOW_RATIO = 4;

  /** A new connection loses the frames in flight, so a link that stays bad gets few. */
  private static final long FIRST_RESET_DELAY_MILLIS = 5_000;

  private static final long MAX_RESET_DELAY_MILLIS = 300_000;
  private static final long NEVER = Long.MAX_VALUE;

  private final Deque<Long> outageStartsMillis = new ArrayDeque<>();
  private int failureCount;
  private long unansweredSinceMillis = NEVER;
  private long faultySinceMillis = NEVER;
  private long previousRoundTripMillis;
  private long latestRoundTripMillis;
  private long nextResetMillis = Long.MIN_VALUE / 2;
  private long resetDelayMillis = FIRST_RESET_DELAY_MILLIS;
  private boolean isSlow;

  void recordProbe(long nowMillis) {
    unansweredSinceMillis = Math.min(unansweredSinceMillis, nowMillis);
  }

  /** The outages before the start of the peer's process were its own, and not the link's. */
  void recordResponse(long sentMillis, long nowMillis, long uptimeMillis) {
    failureCount = 0;
    unansweredSinceMillis = NEVER;
    previousRoundTripMillis = latestRoundTripMillis;
    latestRoundTripMillis = nowMillis - sentMillis;
    outageStartsMillis.removeIf(startMillis -> startMillis < nowMillis - uptimeMillis);
    updateFault(nowMillis);
  }

  void recordFailure(long nowMillis) {
    if (failureCount++ == 0) {
      outageStartsMillis.add(nowMillis);
    }

    updateFault(nowMillis);
  }

  /** {@code usualMillis} is the median round trip of the node's links. */
  void compareRoundTrip(long usualMillis, long nowMillis) {
    isSlow = getRoundTripMillis() >= Math.max(MIN_SLOW_MILLIS, MIN_SLOW_RATIO * usualMillis);
    updateFault(nowMillis);
  }

  boolean hasFailedLastProbe() {
    return failureCount > 0;
  }

  /** Returns the shorter of two round trips, because a busy thread at either end delays some. */
  long getRoundTripMillis() {
    return Math.min(previousRoundTripMillis, latestRoundTripMillis);
  }

  long getUnansweredMillis(long nowMillis) {
    return nowMillis - Math.min(nowMillis, unansweredSinceMillis);
  }

  /** Returns whether the link carries frames, but a path through another node is better. */
  boolean isDegraded() {
    return isSlow || outageStartsMillis.size() >= MIN_OUTAGE_COUNT;
  }

  /** Returns whether the link is cut or degraded, and has been faulty since {@code limitMillis}. */
  boolean isUnusableSince(long limitMillis) {
    return (failureCount >= MIN_FAILURE_COUNT || isDegraded()) && faultySinceMillis <= limitMillis;
  }

  /** Returns whether the connection should be replaced now, and if so delays the next reset. */
  boolean takeReset(long nowMillis) {
    if (nowMillis < nextResetMillis || !(isSlow || failureCount >= MIN_FAILURE_COUNT)) {
      return false;
    }
    resetDelayMillis =
        nowMillis - nextResetMillis > MAX_RESET_DELAY_MILLIS
            ? FIRST_RESET_DELAY_MILLIS
            : Math.min(MAX_RESET_DELAY_MILLIS, 2 * resetDelayMillis);
    nextResetMillis = nowMillis + resetDelayMillis;
    return true;
  }

  private void updateFault(long nowMillis) {
    outageStartsMillis.removeIf(startMillis -> startMillis < nowMillis - OUTAGE_WINDOW_MILLIS);
    faultySinceMillis =
        failureCount > 0 || isDegraded() ? Math.min(faultySinceMillis, nowMillis) : NEVER;
  }
}

package io.epochsync.cluster.control.replica;

import io.epochsync.cluster.control.state.ReplicaReport;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;

/** Turns a replica's load counter into rates over the load window. Not thread-safe. */
final class LoadMeter {
  private static final int MIN_INTERVAL_COUNT = 10;
  private static final long MAX_INTERVAL_MILLIS = 6_000;

  private final long intervalMillis;
  private final long intervalCount;
  private final Deque<Long> rates = new ArrayDeque<>();
  private long intervalStartMillis;
  private long intervalStartCounter;
  private boolean wasLeader;

  LoadMeter(long windowMillis, long nowMillis) {
    intervalMillis = Math.min(MAX_INTERVAL_MILLIS, windowMillis / MIN_INTERVAL_COUNT);
    intervalCount = windowMillis / intervalMillis;
    intervalStartMillis = nowMillis;
  }

  /** Records {@code counter}. A change of role discards the earlier rates. */
  ReplicaReport.Load measureLoad(long counter, boolean isLeader, long nowMillis) {
    long elapsedMillis = nowMillis - intervalStartMillis;
    if (isLeader != wasLeader) {
      wasLeader = isLeader;
      rates.clear();
      startInterval(counter, nowMillis);
    } else if (elapsedMillis >= intervalMillis) {
      if (rates.size() == intervalCount) {
        rates.removeFirst();
      }
      rates.addLast((counter - intervalStartCounter) * 1_000 / elapsedMillis);
      startInterval(counter, nowMillis);
    }
    if (rates.isEmpty()) {
      return ReplicaReport.Load.NONE;
    }
    return new ReplicaReport.Load(
        rates.getLast(),
        rates.size() == intervalCount ? Collections.min(rates) : ReplicaReport.Load.UNKNOWN);
  }

  private void startInterval(long counter, long nowMillis) {
    intervalStartMillis = nowMillis;
    intervalStartCounter = counter;
  }
}

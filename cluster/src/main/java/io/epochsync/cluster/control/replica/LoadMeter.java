package io.epochsync.cluster.control.replica;

import io.epochsync.cluster.control.state.ReplicaReport;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;

/** Turns a replica's load counter into rates over the load window. Not thread-safe. */
final class LoadMeter {
  private static final int INTERVALS_PER_WINDOW = 10;

  private final long intervalMillis;
  private final Deque<Long> rates = new ArrayDeque<>();
  private long intervalStartMillis;
  private long intervalStartCounter;
  private boolean wasLeader;

  LoadMeter(long windowMillis, long nowMillis) {
    intervalMillis = windowMillis / INTERVALS_PER_WINDOW;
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
      if (rates.size() == INTERVALS_PER_WINDOW) {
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
        rates.size() == INTERVALS_PER_WINDOW ? Collections.min(rates) : ReplicaReport.Load.UNKNOWN);
  }

  private void startInterval(long counter, long nowMillis) {
    intervalStartMillis = nowMillis;
    intervalStartCounter = counter;
  }
}

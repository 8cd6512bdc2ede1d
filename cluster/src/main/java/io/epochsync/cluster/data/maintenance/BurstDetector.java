package io.epochsync.cluster.data.maintenance;

/**
 * Tells the pauses in a burst of bulk load from its end. A shard's queues empty repeatedly during a
 * storm, while the machine has no CPU time for postponed work. Not thread-safe.
 */
final class BurstDetector {
  static final long MAX_PAUSE_MILLIS = 30_000;

  /** A pause can be this many times as long as the bulk load before it. */
  private static final int PAUSE_FACTOR = 2;

  private long remainingPauseMillis;

  /** Records an interval of {@code millis}. A machine that is not busy ends the burst at once. */
  void recordInterval(long millis, boolean isUnderBulkLoad, boolean isMachineBusy) {
    long changeMillis = isUnderBulkLoad ? PAUSE_FACTOR * millis : -millis;
    remainingPauseMillis =
        isMachineBusy || isUnderBulkLoad
            ? Math.clamp(remainingPauseMillis + changeMillis, 0, MAX_PAUSE_MILLIS)
            : 0;
  }

  boolean isInBurst() {
    return remainingPauseMillis > 0;
  }
}

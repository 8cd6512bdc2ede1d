package io.epochsync.cluster.data.admission;

/**
 * Tells background work when to wait. A <em>burst</em> lasts while bulk requests wait on this shard
 * or in much of the cluster, and bridges the short pauses in which the queues are empty. Its start
 * is a <em>storm</em>, in which only the work runs that memory or the disk forces. A credit of time
 * bounds storms, so an import or a series of bursts starves nothing. See
 * journal/background-work.md. Not thread-safe.
 */
public final class StormDetector {
  static final long MAX_PAUSE_MILLIS = 5_000;
  static final long MAX_STORM_MILLIS = 60_000;

  /** A pause can be this many times as long as the load before it. */
  private static final int PAUSE_FACTOR = 2;

  /** The time between bursts earns this many times its length in credit. */
  private static final int CREDIT_FACTOR = 3;

  private long remainingPauseMillis;
  private long creditMillis = MAX_STORM_MILLIS;

  /** Records an interval of {@code millis}, in which bulk requests waited if {@code hasBacklog}. */
  void recordInterval(long millis, boolean hasBacklog) {
    remainingPauseMillis =
        Math.clamp(
            remainingPauseMillis + (hasBacklog ? PAUSE_FACTOR * millis : -millis),
            0,
            MAX_PAUSE_MILLIS);
    creditMillis =
        Math.clamp(
            creditMillis + (isInBurst() ? -millis : CREDIT_FACTOR * millis), 0, MAX_STORM_MILLIS);
  }

  public boolean isInBurst() {
    return remainingPauseMillis > 0;
  }

  public boolean isInStorm() {
    return isInBurst() && creditMillis > 0;
  }
}

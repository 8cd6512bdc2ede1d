package io.epochsync.client.routing;

import java.util.function.DoubleSupplier;

/** Exponential backoff with jitter for one sequence of attempts. Not thread-safe. */
public final class Backoff {
  private static final int QUEUED_JITTER_MILLIS = 1_000;

  private final Policy policy;
  private final DoubleSupplier random;
  private int failureCount;

  /** The upper bounds of the first delay and of all delays. */
  public record Policy(long initialDelayMillis, long maxDelayMillis) {
    public static final Policy DEFAULT = new Policy(100, 10_000);

    public Policy {
      if (initialDelayMillis < 1 || maxDelayMillis < initialDelayMillis) {
        throw new IllegalArgumentException(
            "initialDelayMillis "
                + initialDelayMillis
                + " must be from 1 to maxDelayMillis "
                + maxDelayMillis);
      }
    }
  }

  /** Creates a backoff whose jitter comes from {@code random}, which is uniform in [0, 1). */
  public Backoff(Policy policy, DoubleSupplier random) {
    this.policy = policy;
    this.random = random;
  }

  /**
   * Records a failure and returns the delay before the next attempt: {@code retryAfterMillis} plus
   * 50 to 100% of a bound that doubles with each failure. With a {@code Retry-After}, the jitter is
   * at least half as wide as it, so that refused clients do not return together.
   */
  public long nextDelayMillis(long retryAfterMillis) {
    double bound =
        Math.min(
            policy.maxDelayMillis(),
            Math.scalb((double) policy.initialDelayMillis(), failureCount));
    failureCount = Math.min(failureCount + 1, Long.SIZE);
    double jitterWidth = Math.max(bound, retryAfterMillis) / 2;
    return retryAfterMillis + (long) Math.ceil(bound / 2 + jitterWidth * random.getAsDouble());
  }

  /**
   * Returns the delay of a request that a node has queued. The node has spread the returns already,
   * so the jitter covers only the second to which it has rounded {@code retryAfterMillis}.
   */
  public long getQueuedDelayMillis(long retryAfterMillis) {
    return retryAfterMillis + (long) Math.ceil(QUEUED_JITTER_MILLIS * random.getAsDouble());
  }

  /** Records a success. */
  public void reset() {
    failureCount = 0;
  }
}

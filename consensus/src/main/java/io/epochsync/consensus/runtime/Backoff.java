package io.epochsync.consensus.runtime;

/** The delays between the attempts of a task. Each delay doubles, up to a maximum. */
public enum Backoff {
  /** For a request whose caller waits. Its maximum adds little to a failover. */
  REQUEST(10, 80),

  /** For committed work that acknowledgements wait for, such as a delivery or a fence. */
  DELIVERY(50, 200),

  /** For work that can fail for minutes, such as a handoff to a full disk. */
  BACKGROUND(200, 1_000);

  private final long firstDelayMillis;
  private final long maxDelayMillis;

  Backoff(long firstDelayMillis, long maxDelayMillis) {
    this.firstDelayMillis = firstDelayMillis;
    this.maxDelayMillis = maxDelayMillis;
  }

  /** Returns the delay after {@code failureCount} consecutive failures, which is 0 after none. */
  public long getDelayMillis(int failureCount) {
    return failureCount == 0
        ? 0
        : Math.min(maxDelayMillis, firstDelayMillis << Math.min(failureCount - 1, Integer.SIZE));
  }
}

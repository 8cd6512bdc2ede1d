package io.epochsync.cluster.api;

/** One response or page inside the send gate. Any thread may call these methods. */
public interface Transmission {
  /** The remaining lease of a response without record data. */
  long NEEDS_NO_LEASE = Long.MAX_VALUE;

  /** How a transmission finished. In each case, none of its bytes can still leave this machine. */
  enum Outcome {
    /** The peer's TCP stack has acknowledged every byte. */
    DELIVERED,
    /** No byte was written, and the connection remains usable. */
    WITHDRAWN,
    /** The connection was reset or has failed. */
    RESET
  }

  GatedResponse getResponse();

  /**
   * Returns whether the serving lease is valid. The channel calls it directly before each socket
   * write. If it is false, the channel acts as after an abort without a drain period.
   */
  default boolean mayWrite() {
    return getRemainingLeaseMillis() > 0;
  }

  /**
   * Returns for how long bytes may leave the machine unless the lease is renewed. The channel must
   * discard its send queue by then, also if the process is paused.
   */
  long getRemainingLeaseMillis();

  /** Reports that the kernel has accepted every byte, so that the next page can be built. */
  void onWritten();

  /**
   * Reports the outcome, exactly once. Without an abort, it may be reported up to a second late.
   */
  void onFinished(Outcome outcome);
}

package io.epochsync.cluster.api;

import java.util.function.BooleanSupplier;

/**
 * When a request reached the cluster, and until when its caller waits. Both times are on this
 * node's monotonic clock. Work that has not started when the deadline passes is canceled.
 *
 * @param isAbandoned returns whether the caller has gone; it is called on the event loop
 */
public record RequestDeadline(long arrivalMillis, long expiryMillis, BooleanSupplier isAbandoned) {
  /** Returns the deadline of work that waits for as long as it takes. */
  public static RequestDeadline createUnlimited(long arrivalMillis) {
    return new RequestDeadline(arrivalMillis, Long.MAX_VALUE, () -> false);
  }

  public boolean hasPassed(long nowMillis) {
    return nowMillis >= expiryMillis || isAbandoned.getAsBoolean();
  }
}

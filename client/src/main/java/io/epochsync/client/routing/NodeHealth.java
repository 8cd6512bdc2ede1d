package io.epochsync.client.routing;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** Remembers the nodes that did not answer, for all routes of a client. Not thread-safe. */
public final class NodeHealth {
  /** How long a node is tried last after a failure. */
  public static final long FAILOVER_MILLIS = 60_000;

  private final LongSupplier monotonicMillis;
  private final Map<String, Long> failureMillisByBaseUrl = new HashMap<>();

  public NodeHealth(LongSupplier monotonicMillis) {
    this.monotonicMillis = monotonicMillis;
  }

  public void recordNoResponse(String baseUrl) {
    failureMillisByBaseUrl.put(baseUrl, monotonicMillis.getAsLong());
  }

  public void recordResponse(String baseUrl) {
    failureMillisByBaseUrl.remove(baseUrl);
  }

  public boolean isUnresponsive(String baseUrl) {
    Long failureMillis = failureMillisByBaseUrl.get(baseUrl);
    return failureMillis != null && monotonicMillis.getAsLong() - failureMillis < FAILOVER_MILLIS;
  }
}

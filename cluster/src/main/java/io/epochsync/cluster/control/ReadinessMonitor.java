package io.epochsync.cluster.control;

import io.epochsync.cluster.control.replica.ReplicaManager;
import io.epochsync.cluster.control.state.Placement;
import io.epochsync.cluster.runtime.Readiness;
import io.epochsync.consensus.runtime.EventLoop;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes a node's {@link Readiness} to any thread, and logs what the node waits for. It is
 * updated on the event loop.
 */
public final class ReadinessMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReadinessMonitor.class);
  private static final long FIRST_LOG_DELAY_MILLIS = 3_000;
  private static final long STARTUP_TIMEOUT_MILLIS = 60_000;
  private static final long LOG_INTERVAL_MILLIS = 10_000;

  private final EventLoop loop;
  private final int localNode;
  private volatile Readiness readiness = Readiness.createWaiting("the node is starting");
  private volatile boolean isIsolated;
  private long nextLogMillis;
  private long startupDeadlineMillis = Long.MAX_VALUE;

  public ReadinessMonitor(EventLoop loop, int localNode) {
    this.loop = loop;
    this.localNode = localNode;
    nextLogMillis = loop.getMonotonicMillis() + FIRST_LOG_DELAY_MILLIS;
  }

  public Readiness getReadiness() {
    return readiness;
  }

  /** See {@link io.epochsync.cluster.spi.ClusterView#isIsolated}. */
  public boolean isIsolated() {
    return isIsolated;
  }

  void setIsolated(boolean isIsolated) {
    this.isIsolated = isIsolated;
  }

  public void reportWaiting(String reason) {
    readiness = Readiness.createWaiting(reason);
    if (loop.getMonotonicMillis() >= nextLogMillis) {
      nextLogMillis = loop.getMonotonicMillis() + LOG_INTERVAL_MILLIS;
      LOGGER.warn("Node {} is not ready: {}", localNode, reason);
    }
  }

  /**
   * A node becomes ready when all its voters serve, or a minute after the first one does, and stays
   * ready while any does. One election, or one unavailable partition, must not take every node of
   * that partition out of service.
   */
  void reportVoters(ReplicaManager.VoterSummary voters) {
    int waitingCount = voters.waitReasons().size();
    long nowMillis = loop.getMonotonicMillis();
    boolean isServing = waitingCount < voters.voterCount();
    startupDeadlineMillis =
        isServing
            ? Math.min(startupDeadlineMillis, nowMillis + STARTUP_TIMEOUT_MILLIS)
            : Long.MAX_VALUE;
    if (waitingCount == 0
        || (isServing && (readiness.isReady() || nowMillis >= startupDeadlineMillis))) {
      if (!readiness.isReady()) {
        LOGGER.info("Node {} is ready with {} replicas", localNode, voters.voterCount());
      }
      readiness = Readiness.READY;
      nextLogMillis = loop.getMonotonicMillis() + FIRST_LOG_DELAY_MILLIS;
    } else {
      Map.Entry<Integer, String> example = voters.waitReasons().firstEntry();
      reportWaiting(
          waitingCount
              + " of "
              + voters.voterCount()
              + " replicas do not serve; "
              + Placement.describeGroup(example.getKey())
              + ": "
              + example.getValue());
    }
  }
}

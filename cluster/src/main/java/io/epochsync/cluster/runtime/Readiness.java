package io.epochsync.cluster.runtime;

/**
 * Whether a node should receive requests: it becomes ready when each of its voting partition
 * replicas serves with a known leader, or a minute after the first one does, and stays ready while
 * any of them does.
 *
 * @param reason what the node waits for, or "ready"
 */
public record Readiness(boolean isReady, String reason) {
  public static final Readiness READY = new Readiness(true, "ready");

  public static Readiness createWaiting(String reason) {
    return new Readiness(false, reason);
  }
}

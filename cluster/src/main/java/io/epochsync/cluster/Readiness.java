package io.epochsync.cluster;

/**
 * Whether a node should receive requests: it has a view of the cluster, and each of its replicas
 * that is not catching up as a learner serves with a known leader.
 *
 * @param reason what the node waits for, or "ready"
 */
public record Readiness(boolean isReady, String reason) {
  public static final Readiness READY = new Readiness(true, "ready");

  public static Readiness createWaiting(String reason) {
    return new Readiness(false, reason);
  }
}

package io.epochsync.client.routing;

import io.epochsync.client.wire.Problem;
import io.epochsync.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Chooses the node and the delay for one sequence of requests, such as the pulls of one team.
 *
 * <p>Requests go to the first replica, which is the leader, and to the next one after a transient
 * failure. A 421 replaces the replicas. Only the first 421 after a success is followed without a
 * delay, so nodes that name each other cannot cause a busy loop. A request that a node has queued
 * returns to that node. Not thread-safe.
 */
public final class Route {
  private final Backoff backoff;
  private List<String> replicas;
  private int replicaIndex;
  private int consecutiveFailureCount;
  private boolean wasRedirected;

  /**
   * Whether no request has followed the latest 421 yet. A new list must not discard its replicas.
   */
  private boolean isRedirectPending;

  /** Creates a route to {@code replicas}, a non-empty list of base URLs with the leader first. */
  public Route(List<String> replicas, Backoff backoff) {
    if (replicas.isEmpty()) {
      throw new IllegalArgumentException("replicas must contain at least one base URL");
    }
    this.replicas = new ArrayList<>(replicas);
    this.backoff = backoff;
  }

  /** Returns the base URL for the next request. */
  public String getBaseUrl() {
    return replicas.get(replicaIndex);
  }

  public List<String> getReplicas() {
    return replicas;
  }

  public String getLeaderUrl() {
    return replicas.get(0);
  }

  /**
   * Moves past the replicas that {@code isUnresponsive} accepts, unless each of the others has had
   * its attempt since the last success.
   */
  public void skipReplicas(Predicate<String> isUnresponsive) {
    if (consecutiveFailureCount <= replicas.stream().filter(isUnresponsive.negate()).count()) {
      for (int count = 0; count < replicas.size() && isUnresponsive.test(getBaseUrl()); count++) {
        replicaIndex = (replicaIndex + 1) % replicas.size();
      }
    }
  }

  /** Returns to the leader if {@code newReplicas} is not empty and differs from the known list. */
  public void updateReplicas(List<String> newReplicas) {
    if (!isRedirectPending && !newReplicas.isEmpty() && !newReplicas.equals(replicas)) {
      replicas = new ArrayList<>(newReplicas);
      replicaIndex = 0;
    }
  }

  public void returnToLeader() {
    replicaIndex = 0;
  }

  public void recordSuccess() {
    backoff.reset();
    consecutiveFailureCount = 0;
    wasRedirected = false;
    isRedirectPending = false;
  }

  /** Records that the request to {@code baseUrl} failed, and returns the delay in milliseconds. */
  public long recordFailure(String baseUrl, Problem problem) {
    if (problem.hasCode(ErrorCode.QUEUED)) {
      recordSuccess();
      return backoff.getQueuedDelayMillis(problem.retryAfterMillis());
    }
    isRedirectPending = false;
    updateReplicas(problem.replicas());
    isRedirectPending = !problem.replicas().isEmpty();
    consecutiveFailureCount++;
    if (problem.isTransient() && !problem.isLocal() && baseUrl.equals(getBaseUrl())) {
      replicaIndex = (replicaIndex + 1) % replicas.size();
    }
    if (!problem.replicas().isEmpty() && !wasRedirected) {
      wasRedirected = true;
      return 0;
    }
    return backoff.nextDelayMillis(problem.retryAfterMillis());
  }
}

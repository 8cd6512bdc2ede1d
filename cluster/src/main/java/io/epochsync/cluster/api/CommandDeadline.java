package io.epochsync.cluster.api;

import io.epochsync.consensus.UnavailableException;

/**
 * The last moment at which {@code node} may append a command to its log. The time is on the wall
 * clock of that node, so skew between nodes neither extends nor shortens it.
 */
public record CommandDeadline(int node, long wallMillis) {
  public static final CommandDeadline NONE = new CommandDeadline(0, Long.MAX_VALUE);

  public CommandDeadline extend(long durationMillis) {
    return new CommandDeadline(node, wallMillis + durationMillis);
  }

  /** A deadline on the clock of another node counts as passed. */
  public boolean hasPassed(int localNode, long nowMillis) {
    return wallMillis != NONE.wallMillis && (localNode != node || nowMillis >= wallMillis);
  }

  public static UnavailableException createFailure() {
    return new UnavailableException("the call did not reach the leader's log before its deadline");
  }
}

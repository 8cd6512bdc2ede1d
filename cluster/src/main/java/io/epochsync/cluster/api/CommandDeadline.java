package io.epochsync.cluster.api;

import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.EventLoop;

/**
 * The last moment at which {@code node} may append a command to its log. The times are on the
 * clocks of that node, so skew between nodes neither extends nor shortens it. Either clock ends it,
 * because the wall clock can be set back, and the monotonic one restarts with its machine.
 */
public record CommandDeadline(int node, long wallMillis, long monotonicMillis) {
  public static final CommandDeadline NONE = new CommandDeadline(0, Long.MAX_VALUE, 0);

  /** Returns the present time of {@code loop}, which runs on {@code node}. */
  public static CommandDeadline readClocks(int node, EventLoop loop) {
    return new CommandDeadline(node, loop.getWallMillis(), loop.getMonotonicMillis());
  }

  public CommandDeadline extend(long durationMillis) {
    return new CommandDeadline(node, wallMillis + durationMillis, monotonicMillis + durationMillis);
  }

  /** A deadline on the clocks of another node counts as passed. */
  public boolean hasPassed(int localNode, EventLoop loop) {
    return wallMillis != NONE.wallMillis
        && (localNode != node
            || loop.getWallMillis() >= wallMillis
            || loop.getMonotonicMillis() >= monotonicMillis);
  }

  public static UnavailableException createFailure() {
    return new UnavailableException("the call did not reach the leader's log before its deadline");
  }
}

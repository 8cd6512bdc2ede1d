package io.epochsync.consensus.mitigation;

import io.epochsync.consensus.log.GroupLog;
import io.epochsync.consensus.log.LogPosition;

/**
 * M5. MicroRaft 0.9 searches for the end of a follower's matching log by one entry per round trip.
 * A rejection names the index to try instead, which ends the search in at most two.
 */
public final class NextIndexHint {
  private NextIndexHint() {}

  /** Returns the next index for a follower whose {@code log} does not have {@code previous}. */
  public static long suggestNextIndex(GroupLog log, LogPosition previous) {
    return 1 + (previous.index() > log.getLastIndex() ? log.getLastIndex() : log.getCommitIndex());
  }
}

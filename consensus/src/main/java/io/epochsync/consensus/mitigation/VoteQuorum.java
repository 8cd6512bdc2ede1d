package io.epochsync.consensus.mitigation;

import io.epochsync.consensus.Member;
import io.epochsync.consensus.log.Configuration;
import java.util.Set;

/**
 * M2. MicroRaft 0.9 counts a candidate's own vote even if the candidate's log holds its removal, so
 * it can win without a majority. Granted votes reach the library only once they are a real
 * majority. Such a candidate must still be able to win, because it may hold the only up-to-date
 * log.
 */
public final class VoteQuorum {
  private VoteQuorum() {}

  /** Returns whether {@code candidate} is elected by its own vote and those of {@code grantors}. */
  public static boolean isReached(
      Configuration configuration, Member candidate, Set<Member> grantors) {
    return configuration.hasMajority(voter -> voter.equals(candidate) || grantors.contains(voter));
  }
}

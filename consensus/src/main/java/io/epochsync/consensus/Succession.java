package io.epochsync.consensus;

import java.util.List;

/**
 * The order in which a group's voters campaign. It differs between groups, so that a failed node's
 * groups are spread. Clients get the replicas in this order, so their next attempt reaches the new
 * leader, and only one node builds the pages of a team.
 */
public final class Succession {
  private Succession() {}

  /** Returns the position of {@code node} from 0, or the number of voters if it is not one. */
  public static int getRank(int group, List<Member> voters, int node) {
    int index = 0;
    boolean isVoter = false;
    for (Member voter : voters) {
      index += voter.node() < node ? 1 : 0;
      isVoter |= voter.node() == node;
    }
    if (!isVoter) {
      return voters.size();
    }
    int rank = (index + group / voters.size()) % voters.size();
    return group % 2 == 0 ? rank : voters.size() - 1 - rank;
  }
}

package io.epochsync.consensus;

import java.util.List;
import java.util.Map;

/**
 * The state of one replica at one instant.
 *
 * @param leaderNode the leader's node, or {@link RaftGroup#NO_LEADER}
 * @param voters the voters of the latest configuration in the log
 * @param learners the learners of that configuration
 * @param isConfigurationCommitted false while a membership change is in progress
 * @param followers the progress of every other member; empty unless this replica leads
 * @param awaitedNodes the nodes whose answers the restart guard waits for
 * @param waitReason why the replica is not serving, for operators; empty if it is
 */
public record ReplicaStatus(
    int group,
    Member member,
    Role role,
    int term,
    int leaderNode,
    List<Member> voters,
    List<Member> learners,
    boolean isConfigurationCommitted,
    long lastIndex,
    long commitIndex,
    long appliedIndex,
    Map<Member, Progress> followers,
    List<Integer> awaitedNodes,
    String waitReason) {

  /** What a replica does in its group. */
  public enum Role {
    /** The restart guard holds the replica. */
    RECOVERING,
    LEARNER,
    FOLLOWER,
    CANDIDATE,
    LEADER,
    STOPPED
  }

  /**
   * A leader's view of another member.
   *
   * @param lagEntries the number of committed entries that the member has not acknowledged
   * @param silenceMillis the time since the member's last response
   * @param isCaughtUp whether the member responds and is close enough to be promoted or to lead
   * @param hasSlowDisk whether its log syncs so much slower that, as leader, it would hand over
   * @param backlogBytes the size of the entries that are unsent because the member's disk is full
   *     or it lags, or 0 if it needs a snapshot or can store no entry
   */
  public record Progress(
      long matchIndex,
      long lagEntries,
      long silenceMillis,
      boolean isCaughtUp,
      boolean hasSlowDisk,
      long backlogBytes) {}
}

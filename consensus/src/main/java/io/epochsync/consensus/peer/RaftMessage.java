package io.epochsync.consensus.peer;

import io.epochsync.consensus.Member;
import io.epochsync.consensus.log.Configuration;
import io.epochsync.consensus.log.Entry;
import io.epochsync.consensus.log.LogPosition;
import java.util.List;

/** The body of a message between two replicas. */
public sealed interface RaftMessage {
  /**
   * Raft's AppendEntries.
   *
   * @param attempt echoed by a rejection, so that the leader can ignore those of earlier attempts
   */
  record Append(LogPosition previous, long commitIndex, int attempt, List<Entry> entries)
      implements RaftMessage {}

  /** The sender has synced the leader's entries up to {@code matchIndex}. */
  record AppendAccepted(long matchIndex) implements RaftMessage {}

  record AppendRejected(int attempt, long suggestedNextIndex) implements RaftMessage {}

  /**
   * Asserts leadership and tells the follower that {@code committed} is committed.
   *
   * @param sequence echoed by the response; 0 asks for no response
   * @param hasWithheldEntries whether committed entries are unsent and the follower's disk is full
   */
  record Heartbeat(LogPosition committed, long sequence, boolean hasWithheldEntries)
      implements RaftMessage {}

  /**
   * Sent without waiting for a sync, so it says nothing about durability.
   *
   * @param appliedIndex includes the entries that the follower has postponed, which are few
   * @param syncLatencyMillis how long the follower's log currently takes to sync
   */
  record HeartbeatResponse(
      long sequence,
      long lastIndex,
      long appliedIndex,
      long syncLatencyMillis,
      boolean isDiskFull,
      boolean isDiskExhausted,
      boolean isStoreHung)
      implements RaftMessage {
    /** Returns whether the log is applied up to its end at {@code index}, and has no fault. */
    public boolean permitsQuiescence(long index, long slowSyncMillis) {
      return lastIndex == index
          && appliedIndex == index
          && syncLatencyMillis < slowSyncMillis
          && !isDiskFull
          && !isDiskExhausted
          && !isStoreHung;
    }
  }

  /**
   * A request for a vote or a pre-vote.
   *
   * @param isSticky false if the leader asked for this election, so that its followers may vote
   */
  record VoteRequest(boolean isPreVote, boolean isSticky, LogPosition last)
      implements RaftMessage {}

  record VoteResponse(boolean isPreVote, boolean isGranted) implements RaftMessage {}

  /** Asks a follower whose log ends at {@code last} to take over the leadership. */
  record StartElection(LogPosition last) implements RaftMessage {}

  /**
   * A restart guard's question, which a node answers even if it has no replica of the group.
   *
   * @param roundId a random ID, so that no answer to an earlier question counts
   * @param hasLostMajority whether an earlier round has found most voters on copied logs or none
   */
  record Probe(long roundId, boolean hasLostMajority) implements RaftMessage {}

  /**
   * What a node durably knows about the group.
   *
   * @param committedConfiguration the configuration at {@code commitIndex}
   * @param lostNodes the declared-lost nodes that the sender blocks, in ascending order
   */
  record ProbeResponse(
      long roundId,
      ProbeStatus probeStatus,
      LogPosition last,
      long commitIndex,
      List<Member> initialVoters,
      Configuration committedConfiguration,
      Configuration configuration,
      List<Integer> lostNodes)
      implements RaftMessage {}

  /** How far the sender of a {@link ProbeResponse} can be trusted. Ordinals are on the wire. */
  enum ProbeStatus {
    /** The node has no replica of the group, or only its tombstone. */
    ABSENT,
    /** The node has started on copied files, and the replica or its group is still recovering. */
    COPIED,
    /** The replica is not running, or has not caught up since its start. */
    RECOVERING,
    /** The replica has caught up since its start. */
    CURRENT,
    /** The replica is current, won its present term and has committed an entry in it. */
    LEADER
  }
}

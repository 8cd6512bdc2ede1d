package io.epochsync.consensus;

import java.util.concurrent.CompletableFuture;

/**
 * The administration of a {@link RaftGroup}. Membership changes and leadership transfers need the
 * leader, run one at a time, and succeed at once if their result is already committed.
 */
public interface RaftReplica extends RaftGroup {
  Member getMember();

  /** Starts the restart guard of a result of {@link RaftHost#reopenInactiveGroup}, once. */
  void activate();

  /** Adds {@code member} without a vote. A group has at most two learners. */
  CompletableFuture<Void> addLearner(Member member);

  /** Makes the learner {@code member} a voter. Fails unless it has caught up. */
  CompletableFuture<Void> promoteLearner(Member member);

  /** Removes a voter or a learner, which can be this replica. */
  CompletableFuture<Void> removeMember(Member member);

  /**
   * Completes when this replica follows the voter on {@code node}. Fails unless that has caught up.
   */
  CompletableFuture<Void> transferLeadership(int node);

  /**
   * Records whether the disk of the state machine hangs. While it does, the replica hands its
   * leadership to a voter whose disk works, if there is one.
   */
  void setStoreHung(boolean isStoreHung);

  /** Stops the replica and keeps its log. It makes no further call to its state machine. */
  void close();
}

package io.epochsync.consensus;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * This node's replica of one Raft group. All methods and futures run on the event loop. Every
 * future completes within a bounded time, and fails only with {@link UnavailableException}.
 */
public interface RaftGroup {
  /** The node ID that stands for an unknown leader. */
  int NO_LEADER = -1;

  /** The largest payload of one entry. */
  int MAX_PAYLOAD_BYTES = 12 << 20;

  /**
   * Replicates {@code payload}. Completes with the state machine's result after a majority has
   * synced the entry and this replica has applied it. After a failure the entry may still commit.
   */
  CompletableFuture<Object> propose(byte[] payload);

  /**
   * Runs {@code task} just before a busy node sends its next frames, which then carry the entries
   * that it proposes. Returns false, and does not run it, if no frame waits for a sync.
   */
  boolean runBeforeNextFrames(Runnable task);

  /**
   * Makes a leader send what it proposes or confirms in this task as {@link PeerRpc#expediteFrame}
   * does. Returns whether that applies to any follower.
   */
  boolean expediteFrames();

  /**
   * Completes if a majority confirms, after this call, that this replica leads. The state machine
   * has then applied every entry that was committed before the call. Concurrent calls are batched.
   */
  CompletableFuture<Void> confirmLeadership();

  /** Returns whether this replica believes that it leads, and has applied its first entry. */
  boolean isLeader();

  /** Returns the node that this replica believes to lead, or {@link #NO_LEADER}. */
  int getLeaderNode();

  /** Returns whether the restart guard has released this replica and it has not stopped. */
  boolean isServing();

  /** Returns the nodes of the voters and learners in the latest configuration in the log. */
  List<Integer> getMemberNodes();

  /**
   * Returns the monotonic time at which this replica started or last saw its configuration change.
   */
  long getConfigurationChangeMillis();

  /**
   * Returns the monotonic time at which this replica first applied an entry of a current leader
   * after it had started, or after a member had restarted while no leader was known. Until then it
   * returns the current time.
   */
  long getRecoveryMillis();

  /** Returns whether no leader has been established since that restart. */
  boolean isRecovering();

  /**
   * Returns whether a restart guard has found a majority of the voters on copied logs or none, and
   * no leader has been established since. Committed entries can then be lost.
   */
  boolean hasLostMajority();

  /**
   * Returns whether the payload of a proposal that is in this replica's log and not yet applied
   * matches {@code predicate}. Fails while committed entries are replayed from the log's files.
   */
  CompletableFuture<Boolean> searchUnappliedEntries(Predicate<byte[]> predicate);

  ReplicaStatus getStatus();
}

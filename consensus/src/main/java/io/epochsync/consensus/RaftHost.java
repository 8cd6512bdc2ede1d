package io.epochsync.consensus;

import io.epochsync.consensus.runtime.Shard;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;

/**
 * The Raft replicas of one shard. All shards of a node share the write-ahead log and the
 * connections. All methods and futures run on the shard's loop, and take only its own groups. Every
 * replica starts under the restart guard.
 */
public interface RaftHost {
  /** The ID of the controller's group. Partitions use the IDs below it. */
  int CONTROLLER_GROUP = 4096;

  /**
   * The state of the write-ahead log.
   *
   * @param cachedBytes the size of this shard's entries in memory
   * @param syncMillis the total time from the start of each sync until the loop knew of its end
   * @param isDiskFull whether the node takes only the entries that cannot commit without it
   * @param isDiskExhausted whether the node refuses all new entries for lack of space
   * @param isReplaying whether a replica has committed entries to apply from the log's files
   */
  record LogStatus(
      long sizeBytes,
      long cachedBytes,
      long syncCount,
      long syncMillis,
      boolean isDiskFull,
      boolean isDiskExhausted,
      boolean isReplaying) {}

  Shard getShard();

  PeerRpc getRpc();

  LogStatus getLogStatus();

  /** Returns whether a write to the log has not returned for so long that no replica can serve. */
  boolean isLogHung();

  /** Returns whether a leader withholds committed entries because this node's disk is full. */
  boolean isMissingEntries();

  /**
   * Sets whether the full disk of {@code node} has space for the entries that leaders withhold from
   * it. Only then does it get them before their erasure.
   */
  void setBacklogSpace(int node, boolean hasSpace);

  /**
   * Returns the groups that have a replica in the write-ahead log, with that replica's identity.
   */
  SortedMap<Integer, Member> getStoredGroups();

  /**
   * Records that the stored replica of {@code group} cannot run until it is deleted. Its peers then
   * no longer wait for the uncommitted end of its log.
   */
  void markDamaged(int group);

  /**
   * Creates this node's replica of a new group. Every one of {@code voters} must do so with the
   * same list, and the group starts when all of them have.
   */
  RaftReplica bootstrapGroup(
      int group,
      List<Member> voters,
      ReplicatedStateMachine stateMachine,
      ReplicaListener listener);

  /** Starts a replica that is among {@link #getStoredGroups} and is not running. */
  RaftReplica reopenGroup(int group, ReplicatedStateMachine stateMachine, ReplicaListener listener);

  /**
   * As {@link #reopenGroup}, but until {@link RaftReplica#activate} the replica only applies its
   * committed entries. Its peers cannot tell it from one that is not running.
   */
  RaftReplica reopenInactiveGroup(
      int group, ReplicatedStateMachine stateMachine, ReplicaListener listener);

  /**
   * Creates a replica of an existing group with an empty log. It waits until a leader contacts it,
   * which happens once {@code member} is a learner. A member whose log was lost may also join under
   * its old identity, with no membership change.
   */
  RaftReplica joinGroup(
      int group, Member member, ReplicatedStateMachine stateMachine, ReplicaListener listener);

  /**
   * Stops this node's replica of {@code group}, if any, and deletes its log. Completes when the
   * deletion is durable. Its entries stay in shared files until {@link #eraseLog} or compaction.
   */
  CompletableFuture<Void> deleteGroup(int group);

  /**
   * Completes when no log file, heap entry or snapshot transfer of this node holds an entry of
   * {@code group} up to {@code index}, which the replica must have applied. For a group without a
   * stored replica it covers all entries. It calls {@code makeDurable} on every group with older
   * entries, so request the erasure of all groups together. Fails after a minute.
   */
  CompletableFuture<Void> eraseLog(int group, long index);

  /** Returns the nodes that this node knows to be declared lost, in ascending order. */
  List<Integer> getLostNodes();

  /**
   * Records that the keys of {@code groupsByNode} never return, and completes when that is durable.
   * The restart guards of the listed groups then wait only for the other voters, which fetch the
   * declaration. A lost node halts if it contacts one that has it. Entries that no remaining disk
   * holds are lost.
   */
  CompletableFuture<Void> declareLost(Map<Integer, List<Integer>> groupsByNode);

  /** Completes when this node and {@code node} have stored each other's lost nodes. */
  CompletableFuture<Void> exchangeLostNodes(int node);

  /** Stops this shard's replicas. The last shard closes the log. */
  CompletableFuture<Void> close();
}

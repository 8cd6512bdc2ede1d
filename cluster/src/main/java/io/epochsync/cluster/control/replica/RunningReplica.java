package io.epochsync.cluster.control.replica;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.control.state.DiskHealth;
import io.epochsync.cluster.control.state.Placement;
import io.epochsync.cluster.control.state.ReplicaReport;
import io.epochsync.cluster.spi.DataPlane;
import io.epochsync.consensus.Member;
import io.epochsync.consensus.RaftGroup;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.RaftReplica;
import io.epochsync.consensus.ReplicaStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A replica from its start until it is closed. Runs on the event loop. */
final class RunningReplica {
  private final boolean usesStore;
  private final RaftReplica raft;
  private final DataPlane.Replica data;
  private final ReplicaStorage storage;
  private final LoadMeter loadMeter;
  private CompletableFuture<Void> membershipChange = completedFuture(null);
  private int reportedTerm = -1;
  private long replayEndIndex;
  private boolean hasReplayedLog;

  RunningReplica(
      int group,
      RaftReplica raft,
      DataPlane.Replica data,
      ReplicaStorage storage,
      LoadMeter loadMeter) {
    this.storage = storage;
    usesStore = group != RaftHost.CONTROLLER_GROUP;
    this.raft = raft;
    this.data = data;
    this.loadMeter = loadMeter;
  }

  RaftReplica getRaft() {
    return raft;
  }

  /**
   * Records that the controller has answered a report of leadership in {@code term}. The cached
   * placement is then at least as new as the one on which any earlier leader acted.
   */
  void acknowledgeTerm(int term) {
    reportedTerm = term;
  }

  /** Takes the next step toward {@code placement}, if this replica leads. */
  void reconcileMembers(Placement placement) {
    if (raft.isLeader() && membershipChange.isDone()) {
      ReplicaStatus status = raft.getStatus();
      if (status.term() == reportedTerm) {
        MembershipStep.findNext(status, placement)
            .ifPresent(step -> membershipChange = step.applyTo(raft));
      }
    }
  }

  /** A hung store pauses the application of entries once the checkpoints lag. */
  void checkStore() {
    raft.setStoreHung(storage.isHung());
  }

  long getLoadCounter() {
    return data.getLoadCounter();
  }

  boolean hasDigestMismatch() {
    return data.findDigestMismatch() != null;
  }

  /** Returns what the replica waits for before it serves, or null. */
  @Nullable String findWaitReason(DiskHealth diskHealth) {
    if (hasDigestMismatch()) {
      return data.findDigestMismatch();
    }
    String diskReason = diskHealth.findWaitReason(usesStore);
    if (diskReason != null) {
      return diskReason;
    }
    if (!raft.isServing()) {
      return raft.getStatus().waitReason();
    }
    if (raft.getLeaderNode() == RaftGroup.NO_LEADER) {
      return "waiting for a majority of nodes " + raft.getMemberNodes() + " to elect a leader";
    }
    return hasReplayedLog ? null : describeReplay(raft.getStatus());
  }

  /** Returns null once the replica has applied the log that it had when it first found a leader. */
  private @Nullable String describeReplay(ReplicaStatus status) {
    replayEndIndex =
        replayEndIndex == 0 ? status.lastIndex() : Math.min(replayEndIndex, status.lastIndex());
    hasReplayedLog = status.appliedIndex() >= replayEndIndex;
    return hasReplayedLog
        ? null
        : "applying its log from index " + status.appliedIndex() + " to index " + replayEndIndex;
  }

  /** Returns the nodes that can take over leadership now. It is empty unless this replica leads. */
  List<Integer> getSuccessorNodes() {
    return getSuccessorNodes(raft.getStatus(), true);
  }

  private static List<Integer> getSuccessorNodes(ReplicaStatus status, boolean includesSlowDisks) {
    return status.voters().stream()
        .filter(voter -> MembershipStep.isCaughtUp(status, voter))
        .filter(
            voter ->
                includesSlowDisks || !requireNonNull(status.followers().get(voter)).hasSlowDisk())
        .map(Member::node)
        .toList();
  }

  ReplicaReport createReport(
      Placement placement, int shard, DiskHealth diskHealth, long nowMillis) {
    ReplicaStatus status = raft.getStatus();
    ReplicaReport.Leadership leadership =
        raft.isLeader()
            ? new ReplicaReport.Leadership(
                status.term(),
                MembershipStep.hasReached(status, placement) ? placement.revision() : -1,
                getSuccessorNodes(status, false))
            : null;
    return new ReplicaReport(
        placement.group(),
        shard,
        status.appliedIndex(),
        findWaitReason(diskHealth),
        loadMeter.measureLoad(data.getLoadCounter(), raft.isLeader(), nowMillis),
        leadership,
        false);
  }

  CompletableFuture<Void> saveCheckpoint() {
    return data.getStateMachine().makeDurable();
  }

  CompletableFuture<Void> close() {
    raft.close();
    return data.close();
  }
}

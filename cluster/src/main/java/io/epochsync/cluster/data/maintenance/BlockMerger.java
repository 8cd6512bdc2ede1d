package io.epochsync.cluster.data.maintenance;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.data.admission.BulkLoad;
import io.epochsync.cluster.data.admission.DecisionCounter;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.runtime.SchedulingDecision;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.team.SealedBlocks;
import io.epochsync.core.team.Team;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Merges the stored blocks of this shard's feeds into spans, on every replica and one span at a
 * time. It waits during a storm. Under longer bulk load it takes the feeds that have grown much, so
 * that an import leaves no backlog of merges. Owned by the event loop.
 */
public final class BlockMerger {
  private static final long PASS_INTERVAL_MILLIS = 1_000;

  /** The pause after a merge, as a multiple of its duration. Checkpoints start in the pauses. */
  private static final int PAUSE_FACTOR = 1;

  private static final long MAX_PAUSE_MILLIS = 1_000;

  private static final long MIN_CHANGES_UNDER_BULK_LOAD = 32_768;

  /** This many blocks of one feed are worth a checkpoint that is not otherwise due. */
  private static final int MIN_BLOCKS_TO_CHECKPOINT = 4;

  private final EventLoop loop;
  private final RaftHost host;
  private final PartitionTable<PartitionReplica> replicas;
  private final BulkLoad bulkLoad;
  private final DecisionCounter decisions;
  private final Deque<Target> remainingTargets = new ArrayDeque<>();

  private record Target(PartitionReplica replica, Partition state, Team team) {
    SealedBlocks getBlocks() {
      return team.getFeed().getSealedBlocks();
    }
  }

  public BlockMerger(
      EventLoop loop,
      RaftHost host,
      PartitionTable<PartitionReplica> replicas,
      BulkLoad bulkLoad,
      DecisionCounter decisions) {
    this.loop = loop;
    this.host = host;
    this.replicas = replicas;
    this.bulkLoad = bulkLoad;
    this.decisions = decisions;
  }

  public void schedule() {
    loop.schedule(PASS_INTERVAL_MILLIS, this::startPass);
  }

  private void startPass() {
    boolean isUnderBulkLoad = bulkLoad.storms.isInBurst();
    List<Target> due = new ArrayList<>();
    for (PartitionReplica replica : replicas.values()) {
      for (Team team : replica.getState().getTeams()) {
        Target target = new Target(replica, replica.getState(), team);
        if (isDue(target, isUnderBulkLoad)) {
          due.add(target);
        }
      }
    }
    due.sort(Comparator.comparing(target -> !target.replica.isLeader()));
    remainingTargets.addAll(due);
    visitNextTarget();
  }

  private void visitNextTarget() {
    Target target = remainingTargets.poll();
    if (target == null) {
      schedule();
    } else if (!isDue(target, bulkLoad.storms.isInBurst()) || !mayRewrite(target)) {
      loop.executeBulk(this::visitNextTarget);
    } else {
      CompletableFuture<?> checkpoint =
          needsCheckpoint(target, bulkLoad.storms.isInBurst())
              ? target.replica.getStateMachine().checkpoint()
              : completedFuture(true);
      Futures.onComplete(
          loop,
          checkpoint.thenCompose(_ -> planMerges(target)),
          merges -> runNextMerge(target, new ArrayDeque<>(merges)),
          _ -> visitNextTarget());
    }
  }

  private CompletableFuture<List<SealedBlocks.Merge>> planMerges(Target target) {
    return target.replica.loader.runOperation(
        EventLoop.Priority.BACKGROUND,
        prefetch ->
            target.replica.isServing(target.state)
                ? target.state.store.attempt(prefetch, target.team::planBlockMerges)
                : List.<SealedBlocks.Merge>of(),
        CompletableFuture::completedFuture);
  }

  /** A plan that is left unfinished is made again after the feed's next block. */
  private void runNextMerge(Target target, Deque<SealedBlocks.Merge> merges) {
    SealedBlocks.Merge merge = merges.poll();
    if (merge == null || !mayRewrite(target)) {
      loop.executeBulk(this::visitNextTarget);
      return;
    }
    decisions.countDecision(SchedulingDecision.MERGE_BLOCKS);
    long startMillis = loop.getMonotonicMillis();
    Futures.onComplete(
        loop,
        target.replica.getStateMachine().rewriteRows(target.state, merge::captureBatch),
        _ ->
            loop.schedule(
                Math.min(
                    MAX_PAUSE_MILLIS, PAUSE_FACTOR * (loop.getMonotonicMillis() - startMillis)),
                () -> runNextMerge(target, merges)),
        _ -> visitNextTarget());
  }

  private static boolean isDue(Target target, boolean isUnderBulkLoad) {
    return needsCheckpoint(target, isUnderBulkLoad)
        || target.getBlocks().countUnplannedChanges()
            >= (isUnderBulkLoad ? MIN_CHANGES_UNDER_BULK_LOAD : 1);
  }

  private static boolean needsCheckpoint(Target target, boolean isUnderBulkLoad) {
    return !isUnderBulkLoad && target.getBlocks().countUnstoredBlocks() >= MIN_BLOCKS_TO_CHECKPOINT;
  }

  /** A span takes more disk space until a compaction has dropped its blocks. */
  private boolean mayRewrite(Target target) {
    RaftHost.LogStatus log = host.getLogStatus();
    return target.replica.isServing(target.state)
        && !log.isReplaying()
        && !log.isDiskFull()
        && !bulkLoad.storms.isInStorm();
  }
}

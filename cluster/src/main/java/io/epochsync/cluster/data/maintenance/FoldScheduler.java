package io.epochsync.cluster.data.maintenance;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.data.admission.BulkLoad;
import io.epochsync.cluster.data.admission.DataPlaneConfig;
import io.epochsync.cluster.data.admission.DecisionCounter;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.runtime.SchedulingDecision;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.team.FoldPass;
import io.epochsync.core.team.Team;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs the due {@link FoldPass}es of a shard's replicas, leaders first, one checkpoint at a time
 * and never under bulk load. Followers also wait while the machine is busy. Nothing waits for it,
 * because a resync builds the states whose images are too old. See journal/stored-states.md. Owned
 * by the event loop.
 */
public final class FoldScheduler {
  private static final long INTERVAL_MILLIS = 1_000;

  private final EventLoop loop;
  private final RaftHost host;
  private final DataPlaneConfig config;
  private final PartitionTable<PartitionReplica> replicas;
  private final BulkLoad bulkLoad;
  private final DecisionCounter decisions;
  private final Deque<Target> dueTeams = new ArrayDeque<>();

  /** The pass of the first of {@link #dueTeams}, once it has started. */
  private @Nullable FoldPass pass;

  private record Target(PartitionReplica replica, Partition state, Team team) {}

  public FoldScheduler(
      EventLoop loop,
      RaftHost host,
      DataPlaneConfig config,
      PartitionTable<PartitionReplica> replicas,
      BulkLoad bulkLoad,
      DecisionCounter decisions) {
    this.loop = loop;
    this.host = host;
    this.config = config;
    this.replicas = replicas;
    this.bulkLoad = bulkLoad;
    this.decisions = decisions;
  }

  public void schedule() {
    loop.schedule(INTERVAL_MILLIS, this::checkTeams);
  }

  /** Lists the due teams again, because leaders can have changed. A leader's pass continues. */
  private void checkTeams() {
    Target started = pass == null ? null : dueTeams.getFirst();
    dueTeams.clear();
    if (started != null && started.replica.isServing(started.state) && started.replica.isLeader()) {
      dueTeams.add(started);
    } else {
      pass = null;
    }
    if (hasSpareCapacity()) {
      replicas.values().stream()
          .filter(PartitionReplica::isServing)
          .sorted(Comparator.comparing(replica -> !replica.isLeader()))
          .forEach(this::addDueTeams);
    }
    runStep();
  }

  private void addDueTeams(PartitionReplica replica) {
    Partition state = replica.getState();
    for (Team team : state.getTeams()) {
      if (team.isFoldPassDue()) {
        dueTeams.add(new Target(replica, state, team));
      }
    }
  }

  private boolean hasSpareCapacity() {
    return !bulkLoad.isUnderBulkLoad()
        && bulkLoad.resyncPages().getRunningWeight() == 0
        && !host.getLogStatus().isReplaying()
        && !host.getLogStatus().isDiskFull()
        && config.shortage().get().isEmpty();
  }

  private void runStep() {
    Target target = dueTeams.peek();
    if (target == null
        || !hasSpareCapacity()
        || (!target.replica.isLeader() && loop.getBatchingMillis() > 0)) {
      schedule();
    } else if (!target.replica.isServing(target.state)
        || (pass == null && !target.team.isFoldPassDue())) {
      continueAfterStep(true);
    } else {
      FoldPass current = pass == null ? target.team.startFoldPass() : pass;
      pass = current;
      Futures.onComplete(
          loop,
          target.replica.loader.runOperation(
              EventLoop.Priority.BULK_READ,
              prefetch -> target.state.store.attempt(prefetch, current::planStep),
              step -> foldCopies(target, current, step)),
          this::continueAfterStep,
          _ -> {
            pass = null;
            schedule();
          });
    }
  }

  /** Returns whether {@code step} is the last, once its folds are in the store. */
  private CompletableFuture<Boolean> foldCopies(
      Target target, FoldPass current, FoldPass.Step step) {
    if (!target.replica.isServing(target.state) || current.requestFolds(step) == 0) {
      return completedFuture(step.isLast());
    }
    decisions.countDecision(SchedulingDecision.FOLD);
    return target.replica.getStateMachine().checkpoint().thenApply(_ -> step.isLast());
  }

  private void continueAfterStep(boolean hasPassEnded) {
    if (hasPassEnded) {
      pass = null;
      dueTeams.removeFirst();
    }
    loop.executeBulk(this::runStep);
  }
}

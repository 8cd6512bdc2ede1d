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
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the due {@link FoldPass}es of a shard's replicas, one checkpoint at a time and never under
 * bulk load or heavy writes. It also waits while the node batches live writes, which more load
 * would prolong. Nothing waits for it, because a resync builds the states whose images are too old.
 * See journal/stored-states.md. Owned by the event loop.
 */
public final class FoldScheduler {
  private static final long INTERVAL_MILLIS = 1_000;

  /** A shard's queues empty repeatedly during a storm or an import, so those count this long. */
  private static final long LOAD_HOLD_MILLIS = 3_000;

  /** Above this rate, the images of a pass would be outdated again within minutes. */
  private static final double MAX_CHANGES_PER_PATIENT_SECOND = 1.0 / 30;

  /** Up to this rate, even continuous passes take little time. */
  private static final double MIN_LIMIT_CHANGES_PER_SECOND = 1_000;

  /** The pause between two passes of a team bounds their cost under repeated bursts of writes. */
  private static final long PAUSE_MILLIS_PER_PATIENT = 1_000;

  private static final long MAX_PAUSE_MILLIS = 600_000;

  /** Readers go to leaders, and a team's resyncs are as frequent as its members are many. */
  private static final Comparator<Target> PASS_ORDER =
      Comparator.comparing((Target target) -> !target.replica.isLeader())
          .thenComparingInt(target -> -target.team.getMemberCount());

  private final EventLoop loop;
  private final RaftHost host;
  private final DataPlaneConfig config;
  private final PartitionTable<PartitionReplica> replicas;
  private final BulkLoad bulkLoad;
  private final DecisionCounter decisions;
  private final Deque<Target> dueTeams = new ArrayDeque<>();

  private final Map<Team, Long> pauseEndMillisByTeam = new HashMap<>();
  private long loadEndMillis = Long.MIN_VALUE;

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
    scheduleLoadCheck();
    scheduleTeamCheck();
  }

  private void scheduleLoadCheck() {
    long startCount = sumOverTeams(team -> team.getFeed().getHeadOffset());
    loop.schedule(
        INTERVAL_MILLIS,
        () -> {
          long changeCount = sumOverTeams(team -> team.getFeed().getHeadOffset()) - startCount;
          double maxChangesPerSecond =
              Math.max(
                  MIN_LIMIT_CHANGES_PER_SECOND,
                  MAX_CHANGES_PER_PATIENT_SECOND * sumOverTeams(Team::getPatientCount));
          if (bulkLoad.isUnderBulkLoad()
              || changeCount > maxChangesPerSecond * INTERVAL_MILLIS / 1_000) {
            loadEndMillis = loop.getMonotonicMillis() + LOAD_HOLD_MILLIS;
          }
          scheduleLoadCheck();
        });
  }

  private long sumOverTeams(ToLongFunction<Team> measure) {
    return replicas.values().stream()
        .flatMap(replica -> replica.getState().getTeams().stream())
        .mapToLong(measure)
        .sum();
  }

  private void scheduleTeamCheck() {
    loop.schedule(INTERVAL_MILLIS, this::checkTeams);
  }

  /** Lists the due teams again, because leaders can have changed. A started pass continues. */
  private void checkTeams() {
    Target started = pass == null ? null : dueTeams.getFirst();
    dueTeams.clear();
    if (started != null && started.replica.isServing(started.state)) {
      dueTeams.add(started);
    } else {
      pass = null;
    }
    pauseEndMillisByTeam.values().removeIf(endMillis -> endMillis <= loop.getMonotonicMillis());
    if (hasSpareCapacity()) {
      replicas.values().stream()
          .filter(PartitionReplica::isServing)
          .flatMap(this::streamDueTeams)
          .sorted(PASS_ORDER)
          .forEach(dueTeams::add);
    }
    runStep();
  }

  private Stream<Target> streamDueTeams(PartitionReplica replica) {
    Partition state = replica.getState();
    return state.getTeams().stream()
        .filter(team -> !pauseEndMillisByTeam.containsKey(team) && team.isFoldPassDue())
        .map(team -> new Target(replica, state, team));
  }

  private boolean hasSpareCapacity() {
    return loop.getMonotonicMillis() >= loadEndMillis
        && loop.getBatchingMillis() == 0
        && !bulkLoad.isUnderBulkLoad()
        && bulkLoad.resyncPages().getRunningWeight() == 0
        && !host.getLogStatus().isReplaying()
        && !host.getLogStatus().isDiskFull()
        && config.shortage().get().isEmpty();
  }

  private void runStep() {
    Target target = dueTeams.peek();
    if (target == null || !hasSpareCapacity()) {
      scheduleTeamCheck();
    } else if (!target.replica.isServing(target.state)
        || (pass == null && !target.team.isFoldPassDue())) {
      pass = null;
      dueTeams.removeFirst();
      continueAfterStep(false);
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
            scheduleTeamCheck();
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
      Team team = dueTeams.removeFirst().team;
      pauseEndMillisByTeam.put(
          team,
          loop.getMonotonicMillis()
              + Math.min(MAX_PAUSE_MILLIS, PAUSE_MILLIS_PER_PATIENT * team.getPatientCount()));
    }
    loop.executeBulk(this::runStep);
  }
}

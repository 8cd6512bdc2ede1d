package io.epochsync.cluster.data.maintenance;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.data.admission.BulkLoad;
import io.epochsync.cluster.data.admission.DataPlaneConfig;
import io.epochsync.cluster.data.admission.DecisionCounter;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.runtime.SchedulingDecision;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.team.BundlePass;
import io.epochsync.core.team.StoredBundles;
import io.epochsync.core.team.StoredBundles.Staleness;
import io.epochsync.core.team.Team;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/**
 * Runs the due {@link BundlePass}es of a shard's replicas, one step at a time and never in a storm
 * or while pages wait. Under any other load it only keeps the bundles of leaders and successors
 * usable. That cost is proportional to the writes, and an import leaves no backlog of it. All other
 * passes wait for a quiet minute. A further replica deletes its outdated bundles instead, which
 * bounds their disk space. Nothing waits for a pass, because a resync builds the states that are
 * not stored. See journal/state-bundles.md. Owned by the event loop.
 */
public final class BundleScheduler {
  private static final long INTERVAL_MILLIS = 1_000;

  /** A shard's queues empty repeatedly during a storm, so waiting readers count this long. */
  private static final long PAGES_HOLD_MILLIS = 3_000;

  /** After bulk load, flushes, merges and compactions need the spare time first. */
  private static final long QUIET_MILLIS = 60_000;

  private static final long CHECKPOINT_BYTES = 8 << 20;

  /**
   * Readers go to leaders, outdated but usable bundles cost only bytes, and a team's resyncs are as
   * frequent as its members are many.
   */
  private static final Comparator<Target> PASS_ORDER =
      Comparator.comparing((Target target) -> !target.replica.isLeader())
          .thenComparing(target -> target.team.getBundles().isUsableByAllMembers())
          .thenComparingInt(target -> -target.team.getMemberCount());

  private final EventLoop loop;
  private final RaftHost host;
  private final ClusterView view;
  private final DataPlaneConfig config;
  private final PartitionTable<PartitionReplica> replicas;
  private final BulkLoad bulkLoad;
  private final CacheWarmer cacheWarmer;
  private final DecisionCounter decisions;
  private final Deque<Target> dueTeams = new ArrayDeque<>();
  private long listEndMillis;
  private long pagesEndMillis = Long.MIN_VALUE;
  private long quietStartMillis = Long.MIN_VALUE;

  private record Target(PartitionReplica replica, Partition state, Team team) {}

  public BundleScheduler(
      EventLoop loop,
      RaftHost host,
      ClusterView view,
      DataPlaneConfig config,
      PartitionTable<PartitionReplica> replicas,
      BulkLoad bulkLoad,
      CacheWarmer cacheWarmer,
      DecisionCounter decisions) {
    this.loop = loop;
    this.host = host;
    this.view = view;
    this.config = config;
    this.replicas = replicas;
    this.bulkLoad = bulkLoad;
    this.cacheWarmer = cacheWarmer;
    this.decisions = decisions;
  }

  public void schedule() {
    loop.schedule(INTERVAL_MILLIS, this::listDueTeams);
  }

  private void listDueTeams() {
    listEndMillis = loop.getMonotonicMillis() + INTERVAL_MILLIS;
    dueTeams.clear();
    if (checkLoad()) {
      replicas.values().stream()
          .flatMap(
              replica ->
                  replica.getState().getTeams().stream()
                      .map(team -> new Target(replica, replica.getState(), team)))
          .filter(this::isDue)
          .sorted(PASS_ORDER)
          .forEach(dueTeams::add);
    }
    startNextPass();
  }

  /** A long list takes minutes, so teams that have become due meanwhile can overtake it. */
  private void continuePasses() {
    if (loop.getMonotonicMillis() >= listEndMillis) {
      listDueTeams();
    } else {
      startNextPass();
    }
  }

  private void startNextPass() {
    while (!dueTeams.isEmpty() && checkLoad()) {
      Target target = dueTeams.removeFirst();
      if (!isDue(target)) {
        continue;
      }
      if (ReplicaRole.of(target.replica, view) == ReplicaRole.FOLLOWER) {
        target.team.getBundles().deleteBundles();
      } else {
        decisions.countDecision(SchedulingDecision.STORE_BUNDLES);
        runStep(target, target.team.getBundles().startPass(), 0);
        return;
      }
    }
    schedule();
  }

  private boolean isDue(Target target) {
    boolean isQuiet =
        loop.getMonotonicMillis() >= quietStartMillis && loop.getBatchingMillis() == 0;
    ReplicaRole role = ReplicaRole.of(target.replica, view);
    Staleness loadedStaleness =
        role == ReplicaRole.SUCCESSOR ? Staleness.UNUSABLE : Staleness.SEVERE;
    StoredBundles bundles = target.team.getBundles();
    return target.replica.isServing(target.state)
        && (role != ReplicaRole.FOLLOWER || bundles.hasFinishedPass())
        && bundles.isPassDue(isQuiet ? Staleness.MODERATE : loadedStaleness);
  }

  /** Records the current load, and returns whether it allows a step. */
  private boolean checkLoad() {
    long nowMillis = loop.getMonotonicMillis();
    if (bulkLoad.hasWaitingPages()) {
      pagesEndMillis = nowMillis + PAGES_HOLD_MILLIS;
    }
    if (bulkLoad.storms.isInBurst()) {
      quietStartMillis = nowMillis + QUIET_MILLIS;
    }
    return nowMillis >= pagesEndMillis
        && !bulkLoad.storms.isInStorm()
        // Every returning tablet needs the filtered blocks, and few need a bundle.
        && !cacheWarmer.hasBuildBacklog()
        && !host.getLogStatus().isReplaying()
        && !host.getLogStatus().isDiskFull()
        && config.shortage().get().isEmpty();
  }

  /** A started pass also continues on a follower, because it has deleted the old bundles. */
  private void runStep(Target target, BundlePass pass, long bufferedBytes) {
    if (pass.hasEnded() || !target.replica.isServing(target.state)) {
      continuePasses();
    } else if (!checkLoad()) {
      loop.schedule(INTERVAL_MILLIS, () -> runStep(target, pass, bufferedBytes));
    } else {
      Futures.onComplete(
          loop,
          buildBundles(target, pass)
              .thenCompose(byteCount -> saveBundles(target, pass, bufferedBytes + byteCount)),
          byteCount -> loop.executeBulk(() -> runStep(target, pass, byteCount)),
          _ -> schedule());
    }
  }

  /** Returns the size of the bundles that the step has added to the next checkpoint. */
  private static CompletableFuture<Long> buildBundles(Target target, BundlePass pass) {
    return target.replica.loader.runOperation(
        EventLoop.Priority.BACKGROUND,
        prefetch -> target.state.store.attempt(prefetch, pass::planStep),
        step ->
            target
                .replica
                .store
                .runJob(EventLoop.Priority.BACKGROUND, step::buildBundles)
                .thenApply(payloads -> pass.finishStep(step, payloads)));
  }

  /** Returns the size of the bundles that remain in memory. */
  private static CompletableFuture<Long> saveBundles(
      Target target, BundlePass pass, long bufferedBytes) {
    return target.replica.isServing(target.state)
            && (pass.hasEnded() || bufferedBytes >= CHECKPOINT_BYTES)
        ? target.replica.getStateMachine().checkpoint().thenApply(_ -> 0L)
        : completedFuture(bufferedBytes);
  }
}

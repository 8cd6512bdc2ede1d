package io.epochsync.cluster.data.maintenance;

import io.epochsync.cluster.data.DataContext;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.cursor.PagePlanner;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.team.SharedBuild;
import io.epochsync.core.team.Team;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Builds, while no page waits, what returning tablets will need from the teams that this node
 * leads: blocks without removed patients, and the states of gained ones. A reassignment wave is
 * then paid for before the tablets reconnect. Owned by the event loop.
 */
public final class CacheWarmer {
  private static final long PASS_INTERVAL_MILLIS = 1_000;
  private static final long BUSY_DELAY_MILLIS = 100;
  private static final int BUILDS_PER_STEP = 4;

  private final DataContext context;
  private final Deque<Target> remainingTeams = new ArrayDeque<>();
  private final Deque<SharedBuild<byte[]>> remainingBuilds = new ArrayDeque<>();

  private record Target(PartitionReplica replica, Partition state, Team team) {}

  public CacheWarmer(DataContext context) {
    this.context = context;
  }

  public void schedule() {
    context.loop.schedule(
        PASS_INTERVAL_MILLIS,
        () -> {
          for (PartitionReplica replica : context.replicas.values()) {
            if (replica.isLeader()) {
              replica
                  .getState()
                  .getTeams()
                  .forEach(
                      team -> remainingTeams.add(new Target(replica, replica.getState(), team)));
            }
          }
          visitNextTeam();
        });
  }

  private void visitNextTeam() {
    Target target = remainingTeams.poll();
    if (target == null) {
      schedule();
    } else {
      remainingBuilds.clear();
      PagePlanner.listCatchUpBuilds(target.team).stream()
          .filter(context.builds::isWorthPreparing)
          .forEach(remainingBuilds::add);
      runStep(target, target.team.getAccessEpoch());
    }
  }

  private void runStep(Target target, long accessEpoch) {
    // After another access change, the list can name a patient that has left.
    if (remainingBuilds.isEmpty()
        || target.team.getAccessEpoch() != accessEpoch
        || !target.replica.isServing(target.state)) {
      context.loop.execute(this::visitNextTeam);
    } else if (context.isUnderBulkLoad()) {
      context.loop.schedule(BUSY_DELAY_MILLIS, () -> runStep(target, accessEpoch));
    } else {
      List<SharedBuild<byte[]>> builds =
          Stream.generate(remainingBuilds::remove)
              .limit(Math.min(BUILDS_PER_STEP, remainingBuilds.size()))
              .toList();
      Futures.onComplete(
          context.loop,
          Futures.callAll(
              builds,
              build ->
                  context.builds.load(target.replica.store, build, EventLoop.Priority.BULK_READ)),
          _ -> context.loop.execute(() -> runStep(target, accessEpoch)),
          _ -> context.loop.execute(this::visitNextTeam));
    }
  }
}

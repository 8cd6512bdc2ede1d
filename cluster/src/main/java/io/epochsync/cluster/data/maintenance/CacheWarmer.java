package io.epochsync.cluster.data.maintenance;

import io.epochsync.cluster.data.BulkLoad;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.sync.SharedBuilds;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.cursor.PagePlanner;
import io.epochsync.core.memory.Payload;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.team.SharedBuild;
import io.epochsync.core.team.Team;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Builds, while no page waits, what returning tablets will need from the teams that this node
 * leads: blocks without removed patients, and the states of gained ones. A reassignment wave is
 * then paid for before the tablets reconnect. Blocks wait for the end of a wave, because each
 * further removal would make them stale again. No storm is expected after purges, so their teams
 * are rebuilt slowly. Owned by the event loop.
 */
public final class CacheWarmer {
  private static final long PASS_INTERVAL_MILLIS = 200;
  private static final long BUSY_DELAY_MILLIS = 100;
  private static final int BUILDS_PER_STEP = 16;

  /** The limit for all teams together that have had no access change other than purges. */
  private static final int PACED_BUILDS_PER_PASS = 8;

  /** Unchanged teams are checked this often, because the cache can lose their entries. */
  private static final long RECHECK_MILLIS = 30_000;

  /** A wave lasts while access changes in more than this part of the teams per second. */
  private static final double WAVE_TEAM_FRACTION_PER_SECOND = 0.15;

  private final EventLoop loop;
  private final RaftHost host;
  private final PartitionTable<PartitionReplica> replicas;
  private final SharedBuilds builds;
  private final BulkLoad bulkLoad;
  private final Deque<Target> remainingTeams = new ArrayDeque<>();
  private final Deque<SharedBuild<Payload>> remainingBuilds = new ArrayDeque<>();
  private Map<Team, Target> targets = new LinkedHashMap<>();
  private long lastPassMillis;
  private int remainingPacedBuilds;
  private boolean isInWave;

  /** A team, and its access epochs at the last pass and when its builds were last completed. */
  private static final class Target {
    final PartitionReplica replica;
    final Partition state;
    final Team team;
    long observedEpoch;
    long statesEpoch = -1;
    long blocksEpoch = -1;
    long completionMillis;

    /** Few tablets need the older half of a feed, so it waits for the newer halves of all teams. */
    boolean defersOldBlocks;

    Target(PartitionReplica replica, Team team) {
      this.replica = replica;
      this.team = team;
      state = replica.getState();
      observedEpoch = team.getAccessEpoch();
    }

    boolean isPaced() {
      return team.hasOnlyPurgesAfter(blocksEpoch);
    }
  }

  public CacheWarmer(
      EventLoop loop,
      RaftHost host,
      PartitionTable<PartitionReplica> replicas,
      SharedBuilds builds,
      BulkLoad bulkLoad) {
    this.loop = loop;
    this.host = host;
    this.replicas = replicas;
    this.builds = builds;
    this.bulkLoad = bulkLoad;
  }

  public void schedule() {
    loop.schedule(PASS_INTERVAL_MILLIS, this::startPass);
  }

  private void startPass() {
    updateTargets();
    long nowMillis = loop.getMonotonicMillis();
    int changedCount = 0;
    for (Target target : targets.values()) {
      changedCount += target.observedEpoch == target.team.getAccessEpoch() ? 0 : 1;
      target.observedEpoch = target.team.getAccessEpoch();
    }
    double elapsedSeconds = Math.min(1, (nowMillis - lastPassMillis) / 1e3);
    isInWave = changedCount > 1 + WAVE_TEAM_FRACTION_PER_SECOND * elapsedSeconds * targets.size();
    lastPassMillis = nowMillis;
    remainingPacedBuilds = PACED_BUILDS_PER_PASS;
    for (Target target : targets.values()) {
      if (target.observedEpoch != (isInWave ? target.statesEpoch : target.blocksEpoch)
          || nowMillis - target.completionMillis > RECHECK_MILLIS) {
        target.defersOldBlocks = !isInWave && !target.isPaced();
        remainingTeams.add(target);
      }
    }
    visitNextTeam();
  }

  private void updateTargets() {
    Map<Team, Target> previous = targets;
    targets = new LinkedHashMap<>();
    for (PartitionReplica replica : replicas.values()) {
      if (replica.isLeader()) {
        for (Team team : replica.getState().getTeams()) {
          targets.put(team, previous.computeIfAbsent(team, _ -> new Target(replica, team)));
        }
      }
    }
  }

  private void visitNextTeam() {
    Target target = remainingTeams.poll();
    while (target != null && getStepLimit(target) == 0) {
      target = remainingTeams.poll();
    }
    if (target == null) {
      schedule();
      return;
    }
    remainingBuilds.clear();
    remainingBuilds.addAll(PagePlanner.listGainedStates(target.team));
    if (!isInWave) {
      List<SharedBuild<Payload>> blocks = target.team.getFeed().listSealedBlocks();
      remainingBuilds.addAll(
          target.defersOldBlocks ? blocks.subList(0, blocks.size() / 2) : blocks);
    }
    remainingBuilds.removeIf(build -> !builds.isWorthPreparing(build));
    runStep(target, target.team.getAccessEpoch());
  }

  private int getStepLimit(Target target) {
    return target.isPaced() ? remainingPacedBuilds : BUILDS_PER_STEP;
  }

  private void runStep(Target target, long accessEpoch) {
    // After another access change, the list can name a patient that has left.
    if (target.team.getAccessEpoch() != accessEpoch || !target.replica.isServing(target.state)) {
      loop.executeBulk(this::visitNextTeam);
    } else if (remainingBuilds.isEmpty() && target.defersOldBlocks) {
      target.defersOldBlocks = false;
      remainingTeams.add(target);
      loop.executeBulk(this::visitNextTeam);
    } else if (remainingBuilds.isEmpty()) {
      target.statesEpoch = accessEpoch;
      target.blocksEpoch = isInWave ? target.blocksEpoch : accessEpoch;
      target.completionMillis = loop.getMonotonicMillis();
      loop.executeBulk(this::visitNextTeam);
    } else if (getStepLimit(target) == 0) {
      loop.executeBulk(this::visitNextTeam);
    } else if (bulkLoad.isUnderBulkLoad() || host.getLogStatus().isReplaying()) {
      loop.schedule(BUSY_DELAY_MILLIS, () -> runStep(target, accessEpoch));
    } else {
      List<SharedBuild<Payload>> stepBuilds =
          Stream.generate(remainingBuilds::remove)
              .limit(Math.min(getStepLimit(target), remainingBuilds.size()))
              .toList();
      remainingPacedBuilds -= target.isPaced() ? stepBuilds.size() : 0;
      Futures.onComplete(
          loop,
          Futures.callAll(
              stepBuilds,
              build -> builds.load(target.replica.store, build, EventLoop.Priority.BULK_READ)),
          _ -> loop.executeBulk(() -> runStep(target, accessEpoch)),
          _ -> loop.executeBulk(this::visitNextTeam));
    }
  }
}

package io.epochsync.cluster.data.maintenance;

import io.epochsync.cluster.data.admission.BulkLoad;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.replica.SharedBuilds;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.memory.Payload;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.core.page.PagePlanner;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.team.SharedBuild;
import io.epochsync.core.team.Team;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Builds, while no page waits, what returning tablets will need from the teams that this shard
 * leads: blocks without removed patients, and the states of gained ones. A reassignment wave is
 * then paid for before the tablets reconnect. Blocks wait for the end of a wave, because each
 * further removal would make them stale again. No storm is expected after purges, so their teams
 * are rebuilt slowly. Each team gets a share of the cache for its newest values, which displace
 * older ones. Owned by the event loop.
 */
public final class CacheWarmer {
  private static final long CHECK_INTERVAL_MILLIS = 200;

  /** Keeps the workers busy for an iteration of a saturated loop, which starts the next builds. */
  private static final int MAX_RUNNING_BUILDS = 16;

  /** The limit for all teams together that have had no access change other than purges. */
  private static final int PACED_BUILDS_PER_CHECK = 8;

  /** Bounds the duration of a task that finds nothing to build. */
  private static final int MAX_TEAMS_PER_TASK = 8;

  /** Unchanged teams are checked this often, because the cache can lose their entries. */
  private static final long RECHECK_MILLIS = 30_000;

  /** A wave lasts while access changes in more than this part of the teams per second. */
  private static final double BURST_TEAM_FRACTION_PER_SECOND = 0.15;

  /** States get this part of the cache in equal shares, and blocks the rest by feed length. */
  private static final double STATE_FRACTION = 0.25;

  private final EventLoop loop;
  private final RaftHost host;
  private final PartitionTable<PartitionReplica> replicas;
  private final SharedBuilds builds;
  private final BulkLoad bulkLoad;
  private final SequencedSet<Target> waitingTargets = new LinkedHashSet<>();
  private Map<Team, Target> targets = new LinkedHashMap<>();
  private @Nullable Visit visit;
  private long lastCheckMillis;
  private long totalChangeCount;
  private int remainingPacedBuilds;
  private int runningBuildCount;
  private boolean isInReassignmentBurst;
  private boolean isTaskScheduled;

  /** Few tablets need the older half of a feed, so it waits for the newer halves of all teams. */
  private enum Stage {
    STATES,
    NEWER_BLOCKS,
    ALL_BLOCKS
  }

  /** The builds that have yet to start for {@code target} to reach {@code stage}. */
  private record Visit(
      Target target, long accessEpoch, Stage stage, Deque<SharedBuild<Payload>> builds) {}

  /** A team, and its access epochs at the last check and when it last reached each stage. */
  private static final class Target {
    final PartitionReplica replica;
    final Partition state;
    final Team team;
    long observedEpoch;
    long statesEpoch = -1;
    long newerBlocksEpoch = -1;
    long blocksEpoch = -1;
    long completionMillis;

    Target(PartitionReplica replica, Team team) {
      this.replica = replica;
      this.team = team;
      state = replica.getState();
      observedEpoch = team.getAccessEpoch();
    }

    long countChanges() {
      return team.getFeed().getHeadOffset() - team.getFeed().getHorizon();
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

  public boolean isInReassignmentBurst() {
    return isInReassignmentBurst;
  }

  public void schedule() {
    loop.schedule(CHECK_INTERVAL_MILLIS, this::checkTeams);
  }

  /** Runs also while builds do, so that it detects the end of a wave within one interval. */
  private void checkTeams() {
    schedule();
    updateTargets();
    long nowMillis = loop.getMonotonicMillis();
    int changedCount = 0;
    for (Target target : targets.values()) {
      changedCount += target.observedEpoch == target.team.getAccessEpoch() ? 0 : 1;
      target.observedEpoch = target.team.getAccessEpoch();
    }
    double elapsedSeconds = Math.min(1, (nowMillis - lastCheckMillis) / 1e3);
    isInReassignmentBurst =
        changedCount > 1 + BURST_TEAM_FRACTION_PER_SECOND * elapsedSeconds * targets.size();
    lastCheckMillis = nowMillis;
    remainingPacedBuilds = PACED_BUILDS_PER_CHECK;
    for (Target target : targets.values()) {
      if (target.observedEpoch != (isInReassignmentBurst ? target.statesEpoch : target.blocksEpoch)
          || nowMillis - target.completionMillis > RECHECK_MILLIS) {
        waitingTargets.add(target);
      }
    }
    scheduleTask();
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
    totalChangeCount = targets.values().stream().mapToLong(Target::countChanges).sum();
  }

  private void scheduleTask() {
    if (!isTaskScheduled && (visit != null || !waitingTargets.isEmpty())) {
      isTaskScheduled = true;
      loop.executeBulk(this::runTask);
    }
  }

  private void runTask() {
    isTaskScheduled = false;
    // The builds of a resync have no priority over these.
    if (bulkLoad.isUnderBulkLoad()
        || bulkLoad.resyncPages().getRunningWeight() > 0
        || host.getLogStatus().isReplaying()) {
      return;
    }
    for (int count = 0; count < MAX_TEAMS_PER_TASK; count++) {
      if (visit == null && !waitingTargets.isEmpty()) {
        visit = createVisit(waitingTargets.removeFirst());
      }
      if (visit != null && !startBuilds(visit)) {
        return;
      }
      visit = null;
    }
    scheduleTask();
  }

  private @Nullable Visit createVisit(Target target) {
    Team team = target.team;
    if (!target.equals(targets.get(team)) || !mayStartBuild(target)) {
      return null;
    }
    Stage stage = Stage.ALL_BLOCKS;
    if (isInReassignmentBurst) {
      stage = Stage.STATES;
    } else if (!target.isPaced() && target.newerBlocksEpoch != team.getAccessEpoch()) {
      stage = Stage.NEWER_BLOCKS;
    }
    long budgetBytes = builds.getLongLivedBudgetBytes();
    long stateBytes = (long) (budgetBytes * STATE_FRACTION / targets.size());
    Deque<SharedBuild<Payload>> missing =
        new ArrayDeque<>(
            PagePlanner.listGainedStates(
                team, isInReassignmentBurst ? target.statesEpoch : -1, stateBytes));
    if (stage != Stage.STATES) {
      double share = Math.min(1, target.countChanges() / (totalChangeCount + 1.0));
      List<SharedBuild<Payload>> blocks =
          team.getFeed().listSealedBlocks((long) (budgetBytes * (1 - STATE_FRACTION) * share));
      missing.addAll(stage == Stage.ALL_BLOCKS ? blocks : blocks.subList(0, blocks.size() / 2));
    }
    missing.removeIf(builds::isCurrent);
    return new Visit(target, team.getAccessEpoch(), stage, missing);
  }

  private boolean mayStartBuild(Target target) {
    return target.replica.isServing(target.state)
        && (!target.isPaced() || remainingPacedBuilds > 0);
  }

  /** Returns false if {@code current} must continue when a running build ends. */
  private boolean startBuilds(Visit current) {
    Target target = current.target;
    while (!current.builds.isEmpty()) {
      // After another access change, the list can name a patient that has left.
      if (target.team.getAccessEpoch() != current.accessEpoch || !mayStartBuild(target)) {
        return true;
      }
      if (runningBuildCount >= MAX_RUNNING_BUILDS) {
        return false;
      }
      runningBuildCount++;
      remainingPacedBuilds -= target.isPaced() ? 1 : 0;
      Futures.onComplete(
          loop,
          builds.load(target.replica.store, current.builds.remove(), EventLoop.Priority.BULK_READ),
          _ -> finishBuild(),
          _ -> finishBuild());
    }
    target.statesEpoch = current.accessEpoch;
    target.completionMillis = loop.getMonotonicMillis();
    if (current.stage == Stage.NEWER_BLOCKS) {
      target.newerBlocksEpoch = current.accessEpoch;
      waitingTargets.addLast(target);
    } else if (current.stage == Stage.ALL_BLOCKS) {
      target.blocksEpoch = current.accessEpoch;
    }
    return true;
  }

  private void finishBuild() {
    runningBuildCount--;
    scheduleTask();
  }
}

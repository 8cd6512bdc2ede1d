package io.epochsync.cluster.data.maintenance;

import io.epochsync.cluster.data.admission.BulkLoad;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.replica.SharedBuilds;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.memory.Payload;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.core.page.GainedStates;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.team.SealedBlocks;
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
 * Builds, while no page waits, what returning tablets will need: the blocks after their cursors
 * without removed patients, and the states of gained ones. A burst of reassignments is then paid
 * for before the tablets reconnect. Owned by the event loop.
 *
 * <p>The teams that this shard leads come first. During a burst they get no blocks, which the next
 * removal would make stale, and their states one at a time unless the machine is saturated. No
 * storm is expected after purges, so their teams are rebuilt slowly. The other teams' blocks serve
 * a failover or readers who move. They get the remaining memory, and time only on a machine that is
 * not busy and outside a storm. Each team has a share of the cache for its newest values, which
 * displace older ones.
 */
public final class CacheWarmer {
  private static final long CHECK_INTERVAL_MILLIS = 200;

  /** Followed teams, and the sizes of all, are updated at one of this many checks. */
  private static final int CHECKS_PER_FULL_CHECK = 5;

  /** Keeps the workers busy for an iteration of a saturated loop, which starts the next builds. */
  private static final int MAX_RUNNING_BUILDS = 16;

  /** The limit for all teams together that have had no access change other than purges. */
  private static final int PACED_BUILDS_PER_CHECK = 8;

  /** Bounds the duration of a task that finds nothing to build. */
  private static final int MAX_TEAMS_PER_TASK = 8;

  /** Unchanged teams are checked this often, because the cache can lose their entries. */
  private static final long RECHECK_MILLIS = 30_000;

  /** A burst lasts while access changes in more than this part of the teams per second. */
  private static final double BURST_TEAM_FRACTION_PER_SECOND = 0.15;

  /**
   * Among few teams, a burst has checks without a change. It therefore ends only when the time
   * below its rate, multiplied by the number of teams, reaches this value, or after a second.
   */
  private static final long BURST_END_TEAM_MILLIS = 8_000;

  /** A machine batches for this long from about three quarters of its CPU time. */
  private static final long SATURATED_BATCHING_MILLIS = 5;

  /** States get this part of the cache in equal shares, and blocks the rest by their size. */
  private static final double STATE_FRACTION = 0.25;

  private final EventLoop loop;
  private final RaftHost host;
  private final PartitionTable<PartitionReplica> replicas;
  private final SharedBuilds builds;
  private final BulkLoad bulkLoad;
  private final Group led = new Group(true);
  private final Group followed = new Group(false);
  private @Nullable Visit visit;
  private long checkCount;
  private int remainingPacedBuilds;
  private int runningBuildCount;
  private boolean isTaskScheduled;

  /**
   * What a visit builds. Fewer tablets need the older half of a team's blocks, so it waits for the
   * newer halves of all teams.
   */
  private enum Extent {
    STATES,
    NEWER_BLOCKS,
    ALL_BLOCKS
  }

  /** The builds that have yet to start for {@code target}. */
  private record Visit(
      Target target,
      long accessEpoch,
      long blockRevision,
      Extent extent,
      Deque<SharedBuild<Payload>> builds) {}

  /** A team, and its access epochs at the last check and when each kind of value was built. */
  private static final class Target {
    final Group group;
    final PartitionReplica replica;
    final Partition state;
    final Team team;
    final SealedBlocks blocks;
    long observedEpoch;
    long statesEpoch = -1;
    long newerBlocksEpoch = -1;
    long blocksEpoch = -1;
    long blockRevision;
    long completionMillis;

    Target(Group group, PartitionReplica replica, Team team) {
      this.group = group;
      this.replica = replica;
      this.team = team;
      state = replica.getState();
      blocks = team.getFeed().getSealedBlocks();
      observedEpoch = team.getAccessEpoch();
    }

    boolean isPaced() {
      return team.hasOnlyPurgesAfter(blocksEpoch);
    }
  }

  /** The teams of the replicas that lead, or of those that do not. */
  private final class Group {
    final boolean isLed;
    final SequencedSet<Target> waitingTargets = new LinkedHashSet<>();
    Map<Team, Target> targets = new LinkedHashMap<>();
    long unreadBytes;
    long lastCheckMillis;
    long burstEndMillis = Long.MIN_VALUE;
    boolean isInReassignmentBurst;

    Group(boolean isLed) {
      this.isLed = isLed;
    }

    void updateTargets() {
      long nowMillis = loop.getMonotonicMillis();
      Map<Team, Target> previous = targets;
      targets = new LinkedHashMap<>();
      int changedCount = 0;
      for (PartitionReplica replica : replicas.values()) {
        if (replica.isLeader() != isLed) {
          continue;
        }
        for (Team team : replica.getState().getTeams()) {
          Target target = previous.computeIfAbsent(team, _ -> new Target(this, replica, team));
          targets.put(team, target);
          changedCount += target.observedEpoch == team.getAccessEpoch() ? 0 : 1;
          target.observedEpoch = team.getAccessEpoch();
          if (target.observedEpoch != target.blocksEpoch
              || target.blockRevision != target.blocks.getRevision()
              || nowMillis - target.completionMillis > RECHECK_MILLIS) {
            waitingTargets.add(target);
          }
        }
      }
      // A waiting target retains the whole state of its replica.
      waitingTargets.removeIf(target -> !target.equals(targets.get(target.team)));
      double elapsedSeconds = Math.min(1, (nowMillis - lastCheckMillis) / 1e3);
      if (changedCount > 1 + BURST_TEAM_FRACTION_PER_SECOND * elapsedSeconds * targets.size()) {
        burstEndMillis = nowMillis + Math.clamp(BURST_END_TEAM_MILLIS / targets.size(), 1, 1_000);
      }
      isInReassignmentBurst = nowMillis < burstEndMillis;
      lastCheckMillis = nowMillis;
    }

    void updateUnreadBytes() {
      unreadBytes =
          targets.values().stream().mapToLong(target -> target.blocks.estimateUnreadBytes()).sum();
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
    return led.isInReassignmentBurst;
  }

  /** Returns whether the led teams have enough builds to use several workers. */
  boolean hasBuildBacklog() {
    return runningBuildCount > 1;
  }

  public void schedule() {
    loop.schedule(CHECK_INTERVAL_MILLIS, this::checkTeams);
  }

  /** Runs also while builds do, so that it detects the end of a burst within one interval. */
  private void checkTeams() {
    schedule();
    led.updateTargets();
    if (checkCount++ % CHECKS_PER_FULL_CHECK == 0) {
      followed.updateTargets();
      led.updateUnreadBytes();
      followed.updateUnreadBytes();
    }
    remainingPacedBuilds = PACED_BUILDS_PER_CHECK;
    if (visit != null && !visit.target.group.isLed && selectGroup().isLed) {
      followed.waitingTargets.addFirst(visit.target);
      visit = null;
    }
    scheduleTask();
  }

  /** Returns the group whose next team may be visited now. */
  private Group selectGroup() {
    return led.waitingTargets.isEmpty()
            && !led.isInReassignmentBurst
            && !followed.isInReassignmentBurst
            && loop.getBatchingMillis() == 0
            && !bulkLoad.storms.isInStorm()
        ? followed
        : led;
  }

  private void scheduleTask() {
    if (!isTaskScheduled && (visit != null || !selectGroup().waitingTargets.isEmpty())) {
      isTaskScheduled = true;
      loop.executeBulk(this::runTask);
    }
  }

  private void runTask() {
    isTaskScheduled = false;
    // The builds of a resync have no priority over these.
    if (bulkLoad.isUnderBulkLoad()
        || bulkLoad.hasWaitingPages()
        || host.getLogStatus().isReplaying()
        || (led.isInReassignmentBurst && loop.getBatchingMillis() >= SATURATED_BATCHING_MILLIS)) {
      return;
    }
    for (int count = 0; count < MAX_TEAMS_PER_TASK; count++) {
      SequencedSet<Target> waitingTargets = selectGroup().waitingTargets;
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
    if (!mayStartBuild(target)
        || (led.isInReassignmentBurst && target.statesEpoch == team.getAccessEpoch())) {
      return null;
    }
    long budgetBytes = builds.getLongLivedBudgetBytes();
    Deque<SharedBuild<Payload>> missing = new ArrayDeque<>();
    if (target.group.isLed) {
      missing.addAll(
          GainedStates.listBuilds(
              team,
              led.isInReassignmentBurst ? target.statesEpoch : -1,
              (long) (budgetBytes * STATE_FRACTION / Math.max(1, led.targets.size()))));
    }
    Extent extent = selectExtent(target);
    if (extent != Extent.STATES) {
      List<SharedBuild<Payload>> blocks = listBlocks(target, budgetBytes * (1 - STATE_FRACTION));
      missing.addAll(extent == Extent.ALL_BLOCKS ? blocks : blocks.subList(0, blocks.size() / 2));
    }
    missing.removeIf(builds::isCurrent);
    return new Visit(target, team.getAccessEpoch(), target.blocks.getRevision(), extent, missing);
  }

  private Extent selectExtent(Target target) {
    if (led.isInReassignmentBurst) {
      return Extent.STATES;
    }
    return target.isPaced() || target.newerBlocksEpoch == target.team.getAccessEpoch()
        ? Extent.ALL_BLOCKS
        : Extent.NEWER_BLOCKS;
  }

  /** Returns the unread blocks of {@code target} that fit its share of {@code budgetBytes}. */
  private List<SharedBuild<Payload>> listBlocks(Target target, double budgetBytes) {
    // After a miss, an earlier update applies, which lists more blocks.
    var _ = target.state.store.findLoaded(target.team::updateUnreadBlocks);
    double groupBytes = budgetBytes - (target.group.isLed ? 0 : led.unreadBytes);
    double share =
        Math.min(1, target.blocks.estimateUnreadBytes() / (target.group.unreadBytes + 1.0));
    return target.blocks.listUnreadBlocks((long) (groupBytes * share));
  }

  private boolean mayStartBuild(Target target) {
    return target.replica.isServing(target.state)
        && (!target.isPaced() || remainingPacedBuilds > 0);
  }

  /** Returns false if {@code current} must continue when a running build ends. */
  private boolean startBuilds(Visit current) {
    Target target = current.target;
    int maxBuildCount = target.group.isLed && !led.isInReassignmentBurst ? MAX_RUNNING_BUILDS : 1;
    while (!current.builds.isEmpty()) {
      // After another access change, the list can name a patient that has left.
      if (target.team.getAccessEpoch() != current.accessEpoch || !mayStartBuild(target)) {
        return true;
      }
      if (runningBuildCount >= maxBuildCount) {
        return false;
      }
      runningBuildCount++;
      remainingPacedBuilds -= target.isPaced() ? 1 : 0;
      Futures.onComplete(
          loop,
          builds.load(target.replica.store, current.builds.remove(), EventLoop.Priority.BACKGROUND),
          _ -> finishBuild(),
          _ -> finishBuild());
    }
    target.statesEpoch = current.accessEpoch;
    if (current.extent == Extent.STATES) {
      return true;
    }
    target.newerBlocksEpoch = current.accessEpoch;
    target.completionMillis = loop.getMonotonicMillis();
    if (current.extent == Extent.ALL_BLOCKS) {
      target.blocksEpoch = current.accessEpoch;
      target.blockRevision = current.blockRevision;
    } else {
      target.group.waitingTargets.addLast(target);
    }
    return true;
  }

  private void finishBuild() {
    runningBuildCount--;
    scheduleTask();
  }
}

package io.epochsync.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.consensus.ConsensusConfig;
import io.epochsync.consensus.ReplicaStatus;
import java.util.IntSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 0 leads 30 idle groups. The nodes have one, two and three shards. */
final class QuiescenceTest {
  private static final int GROUP_COUNT = 30;
  private static final int LINK_COUNT = 4;
  private static final long HEARTBEAT_MILLIS = ConsensusConfig.DEFAULT.heartbeatMillis();

  private final TestCluster cluster =
      new TestCluster(1, 3, 0, GROUP_COUNT, ConsensusConfig.DEFAULT);
  private final TestNode leader = cluster.getNode(0);
  private final TestNode follower = cluster.getNode(2);

  @BeforeEach
  void awaitQuiescence() {
    cluster.scheduler.runFor(5 * HEARTBEAT_MILLIS);
  }

  @Test
  void idleGroupsShareOneSmallMessageInEachInterval() {
    assertQuiescence();
    assertThat(leader.getReplica().getStatus().term()).isEqualTo(1);
    assertThat(getProgress().isCaughtUp()).isTrue();
  }

  @Test
  void groupsAreQuiescentAgainAfterWritesAndARestart() {
    cluster.writeEntries(3);
    follower.machine.killProcess();
    follower.start();
    cluster.awaitConvergence();
    awaitQuiescence();

    assertQuiescence();
  }

  @Test
  void stoppedLeaderIsReplacedWhileItsNodeKeepsOtherGroupsAlive() {
    leader.getReplica().close();
    cluster.scheduler.runFor(
        ConsensusConfig.DEFAULT.electionTimeoutMillis() + 2 * HEARTBEAT_MILLIS);

    assertThat(cluster.findLeader(0)).isPresent();
    assertThat(leader.getReplica(1).isLeader()).isTrue();
  }

  @Test
  void leaderNoticesAStoppedFollowerWhoseNodeKeepsOtherGroupsAlive() {
    follower.getReplica().close();
    cluster.scheduler.runFor(ConsensusConfig.DEFAULT.electionTimeoutMillis() + HEARTBEAT_MILLIS);

    assertThat(getProgress().isCaughtUp()).isFalse();
  }

  @Test
  void leaderLearnsOfAFollowersFullDisk() {
    follower.machine.getDisk().limitFreeBytes(0);
    cluster.scheduler.runFor(3 * HEARTBEAT_MILLIS);

    assertThat(getProgress().isCaughtUp()).isFalse();
    assertThat(getProgress().silenceMillis()).isLessThanOrEqualTo(HEARTBEAT_MILLIS);
  }

  @Test
  void isolatedLeaderConfirmsNoReadAndStepsDown() {
    cluster.isolateNodes(leader.id);
    CompletableFuture<Void> read = cluster.read(leader, 0);
    cluster.scheduler.runFor(3 * ConsensusConfig.DEFAULT.electionTimeoutMillis());

    assertThat(read).isCompletedExceptionally();
    assertThat(leader.getReplica(1).isLeader()).isFalse();
  }

  @Test
  void readSurvivesTheLossOfItsHeartbeats() {
    cluster.isolateNodes(leader.id);
    CompletableFuture<Void> read = cluster.read(leader, 0);
    cluster.scheduler.runFor(10);
    cluster.network.unblockLinks();
    cluster.scheduler.runFor(2 * HEARTBEAT_MILLIS);

    assertThat(read).isCompleted();
  }

  private ReplicaStatus.Progress getProgress() {
    return leader.getReplica().getStatus().followers().get(follower.getMember());
  }

  private void assertQuiescence() {
    long intervalCount = 50;
    IntSummaryStatistics frameBytes = new IntSummaryStatistics();
    cluster.network.setFrameFilter(
        (_, _, frame) -> {
          frameBytes.accept(frame.length);
          return false;
        });
    cluster.scheduler.runFor(intervalCount * HEARTBEAT_MILLIS);

    assertThat(frameBytes.getCount()).isLessThanOrEqualTo(LINK_COUNT * (intervalCount + 2));
    assertThat(frameBytes.getMax()).isLessThan(8 * GROUP_COUNT);
  }
}

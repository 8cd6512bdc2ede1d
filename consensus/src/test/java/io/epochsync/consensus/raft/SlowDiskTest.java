package io.epochsync.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.consensus.ConsensusConfig;
import io.epochsync.consensus.ReplicaStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks whose syncs are slow but complete, under continuous writes. */
final class SlowDiskTest {
  private static final int SEED_COUNT = 10;
  private static final long WRITE_INTERVAL_MILLIS = 100;

  /** {@code delays} has each voter's sync delay in milliseconds, or -1 if it is killed. */
  @ParameterizedTest
  @CsvSource({
    "-1 1200 1200",
    "-1 2500 0",
    "-1 0 2500",
    "-1 4000 4000",
    "-1 -1 0 0 2500",
    "-1 -1 0 1200 4000",
    "-1 2500 2500 2500 2500"
  })
  void slowMajorityElectsLeaderAndKeepsIt(String delays) {
    String[] delayTexts = delays.split(" ", -1);
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      TestCluster cluster = startWithWriter(seed, delayTexts.length, 0);
      for (TestNode node : cluster.nodes) {
        long delayMillis = Long.parseLong(delayTexts[node.id]);
        if (delayMillis < 0) {
          node.machine.killProcess();
        } else {
          node.machine.getLoop().setSyncDelayMillis(delayMillis);
        }
      }

      cluster.scheduler.runFor(45_000);

      assertLeaderStaysAndCommits(cluster);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {700, 2_500, 4_000})
  void leaderStaysIfAllDisksAreSlow(int delayMillis) {
    TestCluster cluster = startWithWriter(1, 3, 0);
    cluster.nodes.forEach(node -> node.machine.getLoop().setSyncDelayMillis(delayMillis));

    assertLeaderStaysAndCommits(cluster);
  }

  @ParameterizedTest
  @ValueSource(ints = {700, 1_500, 2_500})
  void leaderHandsOverToVoterWithFasterDisk(int delayMillis) {
    TestCluster cluster = startWithWriter(1, 3, 0);
    cluster.getNode(0).machine.getLoop().setSyncDelayMillis(delayMillis);
    cluster.getNode(1).machine.getLoop().setSyncDelayMillis(delayMillis);

    cluster.scheduler.runFor(15_000);

    assertThat(cluster.awaitLeader().id).isEqualTo(2);
    assertLeaderStaysAndCommits(cluster);
  }

  @Test
  void leaderReportsSlowDiskOfVoterUntilItRecovers() {
    TestCluster cluster = TestCluster.start(3, 0);
    TestNode slow = cluster.getNode(2);
    slow.machine.getLoop().setSyncDelayMillis(1_500);
    cluster.writeEntries(1);
    cluster.scheduler.runFor(5_000);
    assertThat(getProgress(cluster, slow).lagEntries()).isZero();
    assertThat(getProgress(cluster, slow).hasSlowDisk()).isTrue();

    slow.machine.getLoop().setSyncDelayMillis(0);

    cluster.waitUntil(
        "the disk of node 2 is fast", () -> !getProgress(cluster, slow).hasSlowDisk());
  }

  @Test
  void plannedTransferCompletesOnSlowDisks() {
    TestCluster cluster = startWithWriter(1, 3, 0);
    cluster.nodes.forEach(node -> node.machine.getLoop().setSyncDelayMillis(1_500));
    cluster.scheduler.runFor(5_000);
    cluster.waitUntil(
        "node 1 has caught up", () -> getProgress(cluster, cluster.getNode(1)).isCaughtUp());

    cluster.await(cluster.getNode(0).getReplica().transferLeadership(1));

    assertThat(cluster.awaitLeader().id).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 2_500})
  void learnerOnSlowDiskIsPromoted(int delayMillis) {
    TestCluster cluster = startWithWriter(1, 3, 1);
    cluster.getNode(3).machine.getLoop().setSyncDelayMillis(delayMillis);

    cluster.addVoter(3);

    assertThat(cluster.awaitLeader().getReplica().getStatus().voters()).hasSize(4);
  }

  private static TestCluster startWithWriter(long seed, int voterCount, int spareCount) {
    TestCluster cluster = new TestCluster(seed, voterCount, spareCount, 1, ConsensusConfig.DEFAULT);
    scheduleWrite(cluster);
    return cluster;
  }

  private static void scheduleWrite(TestCluster cluster) {
    cluster.scheduler.scheduleMicros(
        1_000 * WRITE_INTERVAL_MILLIS,
        () -> {
          cluster.findLeader(0).ifPresent(leader -> cluster.propose(leader, 0, "entry"));
          scheduleWrite(cluster);
        });
  }

  private static ReplicaStatus.Progress getProgress(TestCluster cluster, TestNode follower) {
    return cluster.awaitLeader().getReplica().getStatus().followers().get(follower.getMember());
  }

  private static void assertLeaderStaysAndCommits(TestCluster cluster) {
    assertThat(cluster.findLeader(0)).isPresent();
    int term = cluster.awaitLeader().getReplica().getStatus().term();
    int acknowledgedCount = cluster.acknowledgedCount;

    cluster.scheduler.runFor(60_000);

    assertThat(cluster.awaitLeader().getReplica().getStatus().term()).isEqualTo(term);
    assertThat(cluster.acknowledgedCount - acknowledgedCount).isGreaterThan(400);
  }
}

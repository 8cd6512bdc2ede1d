package io.epochsync.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.consensus.ConsensusConfig;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three busy nodes, which have one, two and three shards, and lead two groups each. */
final class SyncCycleTest {
  private static final int GROUP_COUNT = 6;
  private static final long BATCHING_MILLIS = 5;
  private static final long INTERVAL_MILLIS = 10;
  private static final long DURATION_MILLIS = 6_000;

  private final TestCluster cluster =
      new TestCluster(1, 3, 0, GROUP_COUNT, ConsensusConfig.DEFAULT);
  private final LongSummaryStatistics commitMillis = new LongSummaryStatistics();
  private int frameCount;

  @BeforeEach
  void spreadLeaders() {
    for (int group = 0; group < GROUP_COUNT; group++) {
      int leader = group % 3;
      cluster.scheduler.runFor(1_000);
      if (cluster.awaitLeader(group).id != leader) {
        cluster.await(cluster.awaitLeader(group).getReplica(group).transferLeadership(leader));
      }
    }
    cluster.awaitConvergence();
    cluster.nodes.forEach(node -> node.machine.getLoop().setBatchingMillis(BATCHING_MILLIS));
    cluster.network.setFrameFilter(
        (_, _, _) -> {
          frameCount++;
          return false;
        });
  }

  @Test
  void eachPeerGetsOneFrameInEachInterval() {
    proposeEntries();

    assertThat(frameCount / 6.0).isLessThan(1.15 * DURATION_MILLIS / INTERVAL_MILLIS);
    // An entry waits half an interval at its leader, and at most as long at the faster follower.
    assertThat(commitMillis.getAverage()).isLessThan(1.4 * INTERVAL_MILLIS);
  }

  @Test
  void readOfALeaderDoesNotWaitForItsSlowSync() {
    proposeEntries();
    TestNode leader = cluster.getNode(0);
    leader.machine.getLoop().setSyncDelayMillis(1_500);
    cluster.propose(cluster.getNode(1), 1, "entry that the node must sync");
    cluster.scheduler.runFor(10 * INTERVAL_MILLIS);
    long startMillis = cluster.scheduler.getTimeMillis();

    cluster.await(cluster.read(leader, 0));

    assertThat(cluster.scheduler.getTimeMillis() - startMillis).isLessThan(3 * INTERVAL_MILLIS);
  }

  @Test
  void deferredProposalLeavesWithTheNextFrames() {
    cluster.nodes.forEach(node -> node.machine.getLoop().setSyncDelayMillis(6));
    LongSummaryStatistics deferredMillis = new LongSummaryStatistics();
    TestNode leader = cluster.getNode(0);
    for (int index = 0; index < DURATION_MILLIS; index++) {
      int group = index % GROUP_COUNT;
      cluster.propose(cluster.getNode(group % 3), group, "entry");
      leader
          .getReplica(0)
          .runBeforeNextFrames(
              () -> {
                long startMillis = cluster.scheduler.getTimeMillis();
                cluster
                    .propose(leader, 0, "deferred entry")
                    .thenRun(
                        () ->
                            deferredMillis.accept(cluster.scheduler.getTimeMillis() - startMillis));
              });
      cluster.scheduler.runFor(1);
    }

    assertThat(deferredMillis.getCount()).isGreaterThan(DURATION_MILLIS * 9 / 10);
    // A wait for the leader's own sync would add one interval.
    assertThat(deferredMillis.getAverage()).isLessThan(1.8 * INTERVAL_MILLIS);
  }

  @Test
  void deferredTaskDoesNotWaitForASlowSync() {
    proposeEntries();
    TestNode leader = cluster.getNode(0);
    leader.machine.getLoop().setSyncDelayMillis(1_500);
    for (int group = 0; group < GROUP_COUNT; group++) {
      cluster.propose(cluster.getNode(group % 3), group, "entry that the node must sync");
    }
    AtomicBoolean hasRun = new AtomicBoolean();

    assertThat(leader.getReplica(0).runBeforeNextFrames(() -> hasRun.set(true))).isTrue();
    cluster.scheduler.runFor(2 * INTERVAL_MILLIS);

    assertThat(hasRun).isTrue();
  }

  /** Proposes one entry in each millisecond. */
  private void proposeEntries() {
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < DURATION_MILLIS; index++) {
      int group = random.nextInt(GROUP_COUNT);
      long startMillis = cluster.scheduler.getTimeMillis();
      cluster
          .propose(cluster.getNode(group % 3), group, "entry")
          .thenRun(() -> commitMillis.accept(cluster.scheduler.getTimeMillis() - startMillis));
      cluster.scheduler.runFor(1);
    }
    cluster.waitUntil(
        "all entries have committed", () -> commitMillis.getCount() == DURATION_MILLIS);
  }
}

package io.epochsync.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.consensus.ConsensusConfig;
import org.junit.jupiter.api.Test;

final class CompactionTest {
  private final TestCluster cluster = new TestCluster(1, 3, 0, 2, TestCluster.SMALL_CONFIG);
  private final TestNode leader = cluster.getNode(0);
  private final TestNode follower = cluster.getNode(2);

  @Test
  void logStaysBoundedWithFewFlushes() {
    writeLogLimits(cluster, 10);
    assertThat(leader.getHost().getLogStatus().sizeBytes())
        .isLessThan(2 * cluster.config.maxLogBytes());
    assertThat(leader.getStateMachine().flushCount).isBetween(5, 15);
  }

  @Test
  void releasedSegmentsAreDeletedWhileAFlushIsBlocked() {
    follower.machine.cutPower();
    writeLogLimits(cluster, 1);
    cluster.await(leader.getStateMachine().makeDurable());
    leader.getStateMachine().isFlushBlocked = true;
    writeLogLimits(cluster, 2);
    assertThat(leader.machine.getDisk().listFiles()).contains("wal-0000000003");

    leader.getHost().eraseLog(0, leader.getStateMachine().getAppliedIndex());
    cluster.scheduler.runFor(8_000);
    assertThat(leader.machine.getDisk().listFiles()).doesNotContain("wal-0000000003");
  }

  @Test
  void followerCatchesUpFromRetainedLog() {
    follower.machine.cutPower();
    writeLogLimits(cluster, 2);
    follower.start();
    cluster.awaitConvergence();
    assertThat(follower.getStateMachine().installCount).isZero();
  }

  @Test
  void chunksOfASnapshotShareARoundTrip() {
    follower.machine.cutPower();
    writeLogLimits(cluster, 5);
    cluster.network.setMachineDelay(follower.machine, 100);
    follower.start();
    HashChainStateMachine receiver = follower.getStateMachine();
    cluster.waitUntil("a chunk has arrived", () -> receiver.receivedChunkCount > 0);

    cluster.scheduler.runFor(350);

    assertThat(receiver.installCount).isOne();
  }

  @Test
  void throttledSnapshotFinishesUnderWrites() {
    TestCluster throttled =
        new TestCluster(
            1,
            3,
            0,
            1,
            new ConsensusConfig(
                200,
                1_000,
                4_096,
                16_384,
                100_000,
                3,
                16,
                0,
                HashChainStateMachine.SNAPSHOT_CHUNK_BYTES,
                128 << 20));
    TestNode receiver = throttled.getNode(2);
    receiver.machine.cutPower();
    writeLogLimits(throttled, 5);
    receiver.start();

    writeLogLimits(throttled, 1);
    assertThat(receiver.getStateMachine().installCount)
        .as("installations before the rate allows one")
        .isZero();
    writeLogLimits(throttled, 3);
    assertThat(receiver.getStateMachine().installCount).isEqualTo(1);
    assertThat(receiver.getStateMachine().getAppliedIndex())
        .isGreaterThan(throttled.getNode(0).getStateMachine().getAppliedIndex() - 5);
  }

  @Test
  void erasureRemovesEntryFromAllFilesAndKeepsTheState() {
    long index = cluster.await(cluster.propose(leader, 0, "marker"));
    cluster.await(cluster.propose(leader, 1, "other group"));
    cluster.awaitConvergence();
    for (TestNode node : cluster.nodes) {
      assertThat(node.hasOnDisk("marker")).isTrue();
      cluster.await(node.getHost().eraseLog(0, index));
    }
    cluster.nodes.forEach(node -> node.machine.cutPower());
    assertThat(cluster.nodes).noneMatch(node -> node.hasOnDisk("marker"));
    cluster.nodes.forEach(TestNode::start);
    cluster.awaitConvergence();
  }

  @Test
  void erasureKeepsUncommittedEntryOfAnotherGroup() {
    long index = cluster.await(cluster.propose(leader, 0, "marker"));
    cluster.isolateNodes(0);
    cluster.propose(leader, 1, "uncommitted");
    long lastIndex = leader.getReplica(1).getStatus().lastIndex();
    cluster.await(leader.getHost().eraseLog(0, index));

    leader.machine.cutPower();
    leader.start();
    assertThat(leader.hasOnDisk("marker")).isFalse();
    assertThat(leader.getReplica(1).getStatus().lastIndex()).isEqualTo(lastIndex);
  }

  @Test
  void erasureCoversDeletedGroup() {
    cluster.await(cluster.propose(leader, 0, "marker"));
    cluster.awaitConvergence();
    cluster.await(follower.getHost().deleteGroup(0));
    assertThat(follower.hasOnDisk("marker")).isTrue();
    cluster.await(follower.getHost().eraseLog(0, Long.MAX_VALUE));
    assertThat(follower.hasOnDisk("marker")).isFalse();
  }

  @Test
  void erasureOfUnappliedIndexIsRefused() {
    assertThatThrownBy(leader.getHost().eraseLog(0, 100)::join)
        .hasMessageContaining("has not applied index 100");
  }

  /** Writes about {@code count} times {@code maxLogBytes}, each in about two seconds. */
  private static void writeLogLimits(TestCluster target, int count) {
    for (int entry = 0; entry < count * 110; entry++) {
      target.writeEntries(1);
      target.scheduler.runFor(15);
    }
  }
}

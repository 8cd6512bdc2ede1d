package io.epochsync.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.consensus.RaftReplica;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.store.Table;
import org.junit.jupiter.api.Test;

/** One replica loses its team's feed, so that it assigns other offsets than its peers. */
class DivergenceTest {
  private final SinglePartition partition = new SinglePartition(FeatureLevel.LATEST);
  private final TestCluster cluster = partition.cluster;

  @Test
  void divergedFollowerKeepsItsDataAcrossRestartsUntilItIsWiped() {
    TestNode node = partition.getFollowers().getFirst();
    corruptFeed(node);
    partition.assertWritable();
    cluster.runFor(3_000);
    assertOnlyDivergedNodeIs(node);

    node.killProcess();
    node.startProcess(false);
    cluster.runFor(60_000);
    assertThat(node.findPartition(0)).as("the replica after a restart").isNull();
    assertOnlyDivergedNodeIs(node);

    node.killProcess();
    node.wipeDisk();
    partition.startNode(node);
    partition.assertWritable();
    cluster.runFor(3_000);
    assertThat(cluster.getStatus().isSettled()).isTrue();
  }

  @Test
  void divergedLeaderStopsAndItsFollowersContinue() {
    TestNode node = partition.getFollowers().getFirst();
    corruptFeed(node);
    transferLeadership(node);
    partition.assertWritable();
    cluster.runFor(5_000);

    assertOnlyDivergedNodeIs(node);
  }

  @Test
  void twoDifferentReplicasDoNotServeUntilTheThirdDecides() {
    TestNode node = cluster.getNode(0);
    corruptFeed(node);
    cluster.stopNode(cluster.getNode(2));
    cluster.runFor(5_000);
    partition.assertWritable();
    cluster.runFor(3_000);
    for (TestNode running : cluster.getNodes().subList(0, 2)) {
      assertThat(running.getWaitReason()).contains("which replica has diverged");
      assertThat(running.findPartition(0).isServing()).isFalse();
      assertThat(running.findPartition(0).isServingLeader()).isFalse();
      assertThat(countMismatches(running)).isOne();
    }

    partition.startNode(cluster.getNode(2));
    assertOnlyDivergedNodeIs(node);
  }

  private void corruptFeed(TestNode node) {
    partition.corruptFeed(node);
    cluster.waitUntilSettled();
  }

  private void transferLeadership(TestNode node) {
    TestNode leader = partition.getLeader();
    RaftReplica raft = (RaftReplica) leader.findPartition(0).getGroup();
    cluster.awaitResult(
        SinglePartition.callOnLoop(leader, () -> raft.transferLeadership(node.getId())));
    cluster.runFor(1_000);
    assertThat(partition.getLeader()).isSameAs(node);
  }

  private void assertOnlyDivergedNodeIs(TestNode diverged) {
    assertThat(partition.getWaitReason(diverged)).contains("data kept", "it has diverged");
    assertThat(cluster.getStatus().isSettled()).isFalse();
    assertThat(diverged.openStore(0).get(Table.PARTITION.getPrefix())).isNotNull();
    for (TestNode node : cluster.getNodes()) {
      assertThat(countMismatches(node)).isEqualTo(node.equals(diverged) ? 1 : 0);
      PartitionReplica replica = node.findPartition(0);
      assertThat(replica != null && replica.isServing()).isEqualTo(!node.equals(diverged));
    }
    partition.assertWritable();
  }

  private int countMismatches(TestNode node) {
    return cluster.awaitResult(node.getClusterNode().collectStatistics()).digestMismatchCount();
  }
}

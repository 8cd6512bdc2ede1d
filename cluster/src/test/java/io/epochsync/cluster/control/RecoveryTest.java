package io.epochsync.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.ClusterStatus;
import io.epochsync.consensus.runtime.EventLoop;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecoveryTest {
  private final TestCluster cluster = TestCluster.createRunning(3, 6);

  @Test
  void stoppingNodeHandsOverEveryLeader() {
    for (TestNode node : cluster.getNodes()) {
      cluster.waitForStatus(
          status ->
              status.isSettled()
                  && status.nodes().stream().allMatch(entry -> entry.leaderCount() == 2));
      cluster.stopNode(node);
      cluster.assertWritable();
      cluster.runFor(5_000);
      node.startProcess(false);
      cluster.waitUntilSettled();
    }
    cluster.assertFullyReplicated();
  }

  @Test
  void nodeWithDiskFromBeforeReplicaMovesRejoins() {
    TestNode node = cluster.getNode(1);
    TestNode.DiskCopy oldDisk = node.copyDisk();
    cluster.startNewNode(false);
    cluster.waitUntilSettled();
    cluster.awaitResult(cluster.getService().drainNodes(AdminCall.of("admin"), 1));
    cluster.waitUntilSettled();
    cluster.awaitResult(cluster.getService().addNodes(AdminCall.of("admin"), 1));
    cluster.waitUntilSettled();

    node.killProcess();
    node.restoreDisk(oldDisk);
    node.startProcess(false);
    assertThat(cluster.assertFullyReplicated().nodes().get(1).replicaCount()).isBetween(4, 5);
  }

  @Test
  void nodeThatHasLostItsLogDeletesTheStoresOfMovedReplicas() {
    TestNode node = cluster.getNode(1);
    cluster.startNewNode(false);
    cluster.waitUntilSettled();
    cluster.stopNode(node);
    node.getMachine().getDisk().wipe();
    cluster.awaitResult(cluster.getService().drainNodes(AdminCall.of("admin"), 1));
    cluster.waitForStatus(status -> status.nodes().get(1).replicaCount() == 0);
    assertThat(IntStream.range(0, 6)).anyMatch(node::hasStoredState);

    node.startProcess(false);
    cluster.assertFullyReplicated();
    assertThat(IntStream.range(0, 6)).noneMatch(node::hasStoredState);
  }

  @Test
  void nodeThatReplaysItsLogIsNotReadyAndGetsNoLeaders() {
    TestNode node = cluster.getNode(0);
    node.killProcess();
    cluster.runFor(5_000);
    node.startProcess(false);
    cluster
        .getScheduler()
        .runUntil("the log is open", 60_000, () -> node.getWaitReason().contains("replicas"));
    node.getMachine().getLoop().setJobsSuspended(EventLoop.Priority.LOG_READ, true);
    cluster.runFor(10_000);
    assertThat(node.getWaitReason()).contains("applying its log");

    cluster.stopNode(cluster.getNode(1));
    cluster.assertWritable();
  }

  @Test
  void spareIsReadyOnlyWhileItReachesAnotherNode() {
    TestNode spare = cluster.startNewNode(true);
    cluster.waitUntilSettled();
    cluster.getNetwork().isolateMachines(List.of(spare.getMachine()));
    cluster.runFor(20_000);
    assertThat(spare.getWaitReason()).contains("no other node responds");

    cluster.getNodes().subList(0, 2).forEach(TestNode::killProcess);
    cluster.getNetwork().unblockLinks();
    cluster.runFor(20_000);
    assertThat(spare.isReady()).as("ready without a controller").isTrue();
  }

  @Test
  void statusShowsFollowerWithFullDiskAsNotCaughtUp() {
    cluster.getNode(2).getMachine().getDisk().limitFreeBytes(0);
    cluster.runFor(10_000);
    assertThat(cluster.getStatus().partitions())
        .flatMap(ClusterStatus.Group::replicas)
        .allSatisfy(replica -> assertThat(replica.isCaughtUp()).isEqualTo(replica.node() != 2));
  }

  @Test
  void nodeWithFullDiskIsNeitherReadyNorSettled() {
    TestNode node = cluster.getNode(2);
    node.getMachine().getDisk().limitFreeBytes(0);
    cluster.runFor(10_000);
    assertThat(node.getWaitReason()).contains("waiting for free disk space");
    assertThat(cluster.getStatus().isSettled()).isFalse();

    node.getMachine().getDisk().limitFreeBytes(1L << 40);
    cluster.assertFullyReplicated();
    assertThat(node.isReady()).isTrue();
  }

  @Test
  void nodeWithHungDiskIsNeitherReadyNorSettled() {
    TestNode node = cluster.getNode(2);
    node.getMachine().getLoop().setJobsSuspended(EventLoop.Priority.LOG_WRITE, true);
    cluster.runFor(15_000);
    assertThat(node.getWaitReason()).contains("disk does not respond");
    assertThat(cluster.getStatus().isSettled()).isFalse();

    node.getMachine().getLoop().setJobsSuspended(EventLoop.Priority.LOG_WRITE, false);
    cluster.assertFullyReplicated();
  }

  @Test
  void stoppingNodeSavesCheckpoints() {
    TestNode node = cluster.getNode(0);
    assertThat(IntStream.range(0, 6)).noneMatch(node::hasStoredState);
    cluster.stopNode(node);
    assertThat(IntStream.range(0, 6)).allMatch(node::hasStoredState);
  }

  @Test
  void wipedMajorityCopiesTheRemainingReplica() {
    cluster.assertFullyReplicated();
    List<TestNode> wipedNodes = cluster.getNodes().subList(0, 2);
    wipedNodes.forEach(TestNode::killProcess);
    wipedNodes.forEach(TestNode::wipeDisk);
    cluster.runFor(5_000);
    wipedNodes.forEach(node -> node.startProcess(false));
    cluster.assertFullyReplicated();
    cluster.assertWritable();
  }

  @Test
  void corruptReplicaIsRebuiltFromItsPeers() {
    TestNode node = cluster.findLeader(0).orElseThrow();
    CounterReplica damaged = node.getReplica(0);
    damaged.reportCorruption();
    cluster.assertFullyReplicated();
    assertThat(node.getReplica(0)).isNotSameAs(damaged);
  }

  @Test
  void damagedMajorityKeepsItsDataAndSaysWhy() {
    List<TestNode> damagedNodes = cluster.getNodes().subList(0, 2);
    for (TestNode node : damagedNodes) {
      node.getReplica(0).makeDurable();
      node.getReplica(0).reportCorruption();
    }
    cluster.runFor(30_000);
    assertThat(damagedNodes).allMatch(node -> node.hasStoredState(0) && node.isReady());
    assertThat(cluster.getStatus().partitions().getFirst().replicas())
        .filteredOn(replica -> replica.node() < 2)
        .hasSize(2)
        .allSatisfy(
            replica -> assertThat(replica.waitingFor()).contains("injected checksum mismatch"));
  }

  @Test
  void corruptCacheIsFetchedFromTheSeeds() {
    TestNode node = cluster.getNode(2);
    node.killProcess();
    node.getMachine().getDisk().flipBit("cluster-view", 20);
    node.startProcess(false);
    cluster.assertFullyReplicated();
  }
}

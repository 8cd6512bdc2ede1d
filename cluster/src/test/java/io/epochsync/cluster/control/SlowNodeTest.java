package io.epochsync.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.consensus.runtime.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SlowNodeTest {
  private static final int PARTITION_COUNT = 32;
  private static final long STEP_MILLIS = 100;

  private final TestCluster cluster =
      new TestCluster(1, 6, 3, PARTITION_COUNT, 3).formCluster().startWrites();

  @Test
  void nodeWithHalfTheCpuLeadsFewerPartitionsUntilItRecovers() {
    cluster.getNodes().forEach(node -> setSlowdown(node, 1));
    TestNode slowNode = cluster.getNode(2);
    setSlowdown(slowNode, 2);
    cluster.runFor(55_000);
    assertThat(countLeaders(slowNode)).isBetween(5, 6);
    cluster.runFor(20_000);
    assertThat(countLeaders(slowNode)).isLessThanOrEqualTo(3);

    cluster.runFor(300_000);
    assertThat(countLeaders(slowNode)).isBetween(2, 3);
    assertThat(observeLeaders(60_000)).hasSize(1);

    setSlowdown(slowNode, 1);
    cluster.runFor(250_000);
    assertThat(countLeaders(slowNode)).isBetween(4, 6);
  }

  @Test
  void slightlySlowerNodesGiveUpTheRemainder() {
    cluster.runFor(10_000);
    List<TestNode> slowNodes =
        cluster.getNodes().stream().filter(node -> countLeaders(node) == 6).toList();
    assertThat(slowNodes).hasSize(2);
    cluster.getNodes().forEach(node -> setSlowdown(node, slowNodes.contains(node) ? 1.25 : 1));
    cluster.runFor(200_000);
    assertThat(slowNodes).allMatch(node -> countLeaders(node) == 5);
    assertThat(observeLeaders(60_000)).hasSize(1);
  }

  @Test
  void overloadOfAllNodesAndShortSlowdownsMoveNoLeader() {
    cluster.runFor(10_000);
    cluster.getNodes().forEach(node -> node.setCpuPressure(() -> 900 + 20 * node.getId()));
    cluster.getNodes().forEach(node -> setSyncMillis(node, 60));
    Set<List<Integer>> assignments = observeLeaders(60_000);
    cluster.getNodes().forEach(node -> node.setCpuPressure(() -> 300));
    cluster.getNodes().forEach(node -> setSyncMillis(node, 1));
    assignments.addAll(observeLeaders(10_000));
    cluster.getNode(1).setCpuPressure(() -> 1_000);
    assignments.addAll(observeLeaders(50_000));
    cluster.getNode(1).setCpuPressure(() -> 300);
    assignments.addAll(observeLeaders(20_000));
    assertThat(assignments).hasSize(1);
  }

  @Test
  void nodeThatServesMoreIsNotSlow() {
    cluster.runFor(10_000);
    TestNode busyNode = cluster.getNode(1);
    List<Integer> leaders = listLeaders();
    cluster.getNodes().forEach(node -> node.setCpuPressure(() -> node == busyNode ? 900 : 300));
    for (long elapsedMillis = 0; elapsedMillis < 80_000; elapsedMillis += STEP_MILLIS) {
      // The pauses keep the sustained load at 0, so that the load planner moves nothing.
      busyNode
          .getReplica(leaders.indexOf(busyNode.getId()))
          .addLoad(elapsedMillis % 5_000 < 2_700 ? 100 : 0);
      cluster.runFor(STEP_MILLIS);
    }
    assertThat(listLeaders()).isEqualTo(leaders);
  }

  @Test
  void nodeWithASlowDiskLeadsNothingAcrossAControllerFailoverUntilItRecovers() {
    TestNode controller = cluster.getNode(cluster.getStatus().controller().leader());
    TestNode slowNode = cluster.getNode((controller.getId() + 1) % 6);
    setSyncMillis(slowNode, 100);
    cluster.runFor(30_000);
    assertThat(countLeaders(slowNode)).isZero();

    cluster.stopNode(controller);
    controller.startProcess(false);
    cluster.waitUntilSettled();
    cluster.runFor(5_000);
    assertThat(observeLeaders(20_000)).allMatch(leaders -> !leaders.contains(slowNode.getId()));

    setSyncMillis(slowNode, 1);
    cluster.runFor(80_000);
    assertThat(countLeaders(slowNode)).isBetween(5, 6);
    cluster.assertFullyReplicated();
  }

  @Test
  void restartedNodeGetsItsLeadersGraduallyAndNoneWhileItIsSlow() {
    cluster.getNodes().forEach(node -> setSlowdown(node, 1));
    cluster.runFor(60_000);
    TestNode restartedNode = cluster.getNode(2);
    cluster.stopNode(restartedNode);
    setSlowdown(restartedNode, 8);
    restartedNode.startProcess(false);
    cluster.waitUntilSettled();
    cluster.runFor(10_000);
    assertThat(countLeaders(restartedNode)).isZero();

    cluster.stopNode(cluster.getNode(3));
    assertThat(countLeaders(restartedNode)).isZero();

    setSlowdown(restartedNode, 1);
    cluster
        .getScheduler()
        .runUntil("the node leads", 10_000, () -> countLeaders(restartedNode) > 0);
    cluster.runFor(1_500);
    assertThat(countLeaders(restartedNode)).isOne();
    cluster.runFor(15_000);
    assertThat(countLeaders(restartedNode)).isBetween(6, 7);
  }

  @Test
  void bulkLoadIsNoEvidenceAndPostponesTransfers() {
    cluster.runFor(10_000);
    cluster.getNodes().forEach(node -> setSlowdown(node, node.getId() == 1 ? 3 : 1));
    TestNode restartedNode = cluster.getNode(2);
    cluster.getNodes().forEach(node -> node.setBulkLoad(true));
    cluster.runFor(400_000);
    cluster.stopNode(restartedNode);
    restartedNode.startProcess(false);
    cluster.waitUntilSettled();
    assertThat(observeLeaders(120_000)).hasSize(1);
    assertThat(countLeaders(restartedNode)).isZero();

    cluster.getNodes().forEach(node -> node.setBulkLoad(false));
    cluster.runFor(55_000);
    assertThat(cluster.getNodes()).allMatch(node -> countLeaders(node) >= 5);
  }

  @Test
  void bulkLoadDoesNotKeepMostLeadersOnOneNode() {
    cluster.getNodes().forEach(node -> node.setBulkLoad(true));
    cluster.runFor(2_000);
    TestNode remainingNode = cluster.getNode(0);
    for (int nodeId : List.of(1, 2, 1, 2)) {
      cluster.stopNode(cluster.getNode(nodeId));
      cluster.getNode(nodeId).startProcess(false);
      cluster.waitUntilSettled();
    }
    cluster.runFor(20_000);
    assertThat(countLeaders(remainingNode)).isLessThanOrEqualTo(9);
  }

  @Test
  void endlessBulkLoadPostponesTransfersForFiveMinutes() {
    cluster.getNodes().forEach(node -> node.setBulkLoad(true));
    cluster.runFor(2_000);
    TestNode restartedNode = cluster.getNode(2);
    cluster.stopNode(restartedNode);
    restartedNode.startProcess(false);
    cluster.runFor(320_000);
    assertThat(countLeaders(restartedNode)).isBetween(5, 6);
  }

  @Test
  void shortStallsOfTheDestinationDoNotRestartThePostponement() {
    cluster.getNodes().forEach(node -> setSlowdown(node, 1));
    cluster.getNodes().forEach(node -> node.setBulkLoad(true));
    cluster.runFor(2_000);
    TestNode restartedNode = cluster.getNode(2);
    cluster.stopNode(restartedNode);
    restartedNode.startProcess(false);
    for (int minute = 0; minute < 6; minute++) {
      restartedNode.setCpuPressure(() -> 1_000);
      cluster.runFor(5_000);
      setSlowdown(restartedNode, 1);
      cluster.runFor(55_000);
    }
    assertThat(countLeaders(restartedNode)).isBetween(5, 6);
  }

  @Test
  void followerWithASlowDiskDelaysNoCommit() {
    TestNode slowNode = cluster.getNode(2);
    setSyncMillis(slowNode, 400);
    cluster.runFor(40_000);
    long startMillis = cluster.getScheduler().getTimeMillis();
    for (int round = 0; round < 10; round++) {
      cluster.assertWritable();
    }
    assertThat(cluster.getScheduler().getTimeMillis() - startMillis).isLessThan(400);
  }

  /** A node's pressure has a constant part, and one for each partition that it leads. */
  private void setSlowdown(TestNode node, double slowdown) {
    node.setCpuPressure(() -> (int) (slowdown * (100 + 50 * countLeaders(node))));
  }

  private static void setSyncMillis(TestNode node, long meanMillis) {
    node.getMachine()
        .getLoop()
        .setJobDurationMicros(EventLoop.Priority.LOG_WRITE, 1_000 * meanMillis);
  }

  private static int countLeaders(TestNode node) {
    return (int) IntStream.range(0, PARTITION_COUNT).filter(node::isLeader).count();
  }

  private List<Integer> listLeaders() {
    return IntStream.range(0, PARTITION_COUNT)
        .mapToObj(partition -> cluster.findLeader(partition).map(TestNode::getId).orElse(-1))
        .toList();
  }

  /** Returns each assignment of leaders that occurs within {@code durationMillis}. */
  private Set<List<Integer>> observeLeaders(long durationMillis) {
    Set<List<Integer>> assignments = new HashSet<>();
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += STEP_MILLIS) {
      assignments.add(listLeaders());
      cluster.runFor(STEP_MILLIS);
    }
    return assignments;
  }
}

package io.epochsync.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.ClusterStatus;
import io.epochsync.cluster.runtime.CpuUsage;
import io.epochsync.consensus.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({"1.25, 4, 5", "1.4, 3, 4"})
  void slightlySlowerNodesLeadFewerPartitions(
      double slowdown, int minLeaderCount, int maxLeaderCount) {
    cluster.runFor(10_000);
    List<TestNode> slowNodes =
        cluster.getNodes().stream().filter(node -> countLeaders(node) == 6).toList();
    assertThat(slowNodes).hasSize(2);
    cluster.getNodes().forEach(node -> setSlowdown(node, slowNodes.contains(node) ? slowdown : 1));
    cluster.runFor(200_000);
    assertThat(slowNodes)
        .extracting(SlowNodeTest::countLeaders)
        .isSubsetOf(minLeaderCount, maxLeaderCount);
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

  @ParameterizedTest
  @CsvSource({"cores, 0", "pauses, 0", "disk, 0", "network, 0", "requests, 3"})
  void slowNodeGivesUpLeadersWithinSecondsInAStormAndTheOthersShareThem(
      String fault, int maxLeaderCount) {
    startStorm();
    TestNode slowNode = cluster.getNode(2);

    switch (fault) {
      case "cores" -> slowNode.setCpuUsage(new CpuUsage(4_000, 4, 600, true, 0, 0));
      case "pauses" -> slowNode.setCpuUsage(new CpuUsage(200, 4, 500, false, 750, 0));
      case "disk" -> setSyncMillis(slowNode, 400);
      case "network" -> cluster.getNetwork().setMachineDelay(slowNode.getMachine(), 150);
      default -> slowNode.setRequestMillis(2_000);
    }
    cluster.runFor(fault.equals("disk") || fault.equals("network") ? 7_000 : 3_500);

    assertThat(countLeaders(slowNode)).isLessThanOrEqualTo(maxLeaderCount);
    cluster.runFor(10_000);
    assertThat(cluster.getNodes()).allMatch(node -> countLeaders(node) <= 7);
    assertThat(cluster.getNodes()).allMatch(node -> node.getView().isSlow(2));
    assertThat(cluster.getStatus().nodes())
        .allMatch(node -> (node.slowReason() != null) == (node.id() == 2));
  }

  /** The other nodes get 2,200 thousandths of a core. */
  @ParameterizedTest
  @CsvSource({"800, 3500, 1, 1", "1500, 10000, 3, 4"})
  void nodeWithOverAThirdOfTheCoresKeepsItsShareInAStorm(
      int availableMillicores, long durationMillis, int minLeaderCount, int maxLeaderCount) {
    startStorm();
    TestNode slowerNode = cluster.getNode(2);

    slowerNode.setCpuUsage(new CpuUsage(4_000, 4, availableMillicores, true, 0, 0));
    cluster.runFor(durationMillis);

    assertThat(countLeaders(slowerNode)).isBetween(minLeaderCount, maxLeaderCount);
    assertThat(cluster.getNodes()).noneMatch(node -> node.getView().isSlow(2));
    cluster.runFor(5_000);
    assertThat(observeLeaders(40_000)).hasSize(1);
  }

  @Test
  void oneNodeMovesAtATimeAndAtMostAThirdAreSlow() {
    startStorm();
    List.of(0, 1)
        .forEach(
            node -> cluster.getNode(node).setCpuUsage(new CpuUsage(900, 4, 2_200, true, 900, 0)));
    cluster.runFor(4_000);
    assertThat(cluster.getNodes()).filteredOn(node -> countLeaders(node) == 0).hasSize(1);

    setSyncMillis(cluster.getNode(2), 400);
    cluster.runFor(60_000);

    assertThat(cluster.getNodes())
        .filteredOn(node -> node.getView().isSlow(node.getId()))
        .hasSize(2);
  }

  @Test
  void restartEndsAVerdict() {
    cluster.runFor(10_000);
    TestNode slowNode = cluster.getNode(1);
    slowNode.setCpuUsage(new CpuUsage(0, 4, 500, false, 800, 0));
    cluster.runFor(8_000);
    assertThat(cluster.getStatus().nodes().get(1).slowReason()).isNotNull();

    cluster.stopNode(slowNode);
    slowNode.startProcess(false);
    slowNode.setCpuUsage(CpuUsage.UNKNOWN);
    cluster.runFor(8_000);

    assertThat(cluster.getStatus().nodes()).allMatch(node -> node.slowReason() == null);
  }

  @Test
  void singleStallAndBusierNodesInAStormMoveNoLeader() {
    startStorm();
    Set<List<Integer>> assignments = observeLeaders(1_000);

    cluster.getNode(1).setCpuUsage(new CpuUsage(900, 4, 300, true, 900, 0));
    assignments.addAll(observeLeaders(1_200));
    cluster.getNode(1).setCpuUsage(new CpuUsage(1_500, 4, 1_900, true, 150, 0));
    cluster.getNode(1).setRequestMillis(400);
    assignments.addAll(observeLeaders(40_000));

    assertThat(assignments).hasSize(1);
  }

  @Test
  void nodeThatServesMoreIsNotSlow() {
    cluster.runFor(10_000);
    TestNode busyNode = cluster.getNode(1);
    List<Integer> leaders = listLeaders();
    cluster.getNodes().forEach(node -> node.setCpuPressure(() -> node == busyNode ? 900 : 300));
    cluster.getNodes().forEach(node -> node.setRequestMillis(node == busyNode ? 2_000 : 30));
    for (long elapsedMillis = 0; elapsedMillis < 80_000; elapsedMillis += STEP_MILLIS) {
      IntStream.range(0, PARTITION_COUNT)
          .filter(partition -> leaders.get(partition) == busyNode.getId())
          .forEach(partition -> busyNode.getReplica(partition).addLoad(100));
      cluster.runFor(STEP_MILLIS);
      assertThat(cluster.getNodes()).noneMatch(node -> node.getView().isSlow(busyNode.getId()));
    }
  }

  @Test
  void distantZoneIsNotSlow() {
    List.of(2, 5)
        .forEach(
            node -> cluster.getNetwork().setMachineDelay(cluster.getNode(node).getMachine(), 30));
    cluster.runFor(10_000);

    assertThat(observeLeaders(60_000)).hasSize(1);
  }

  @Test
  void eachRelapseDoublesTheTimeUntilLeadersReturn() {
    cluster.runFor(10_000);
    TestNode node = cluster.getNode(2);
    List<Long> recoverySeconds = new ArrayList<>();

    for (int relapse = 0; relapse < 3; relapse++) {
      node.setCpuUsage(new CpuUsage(0, 4, 500, false, 800, 0));
      cluster.runFor(5_000);
      assertThat(countLeaders(node)).isZero();
      node.setCpuUsage(CpuUsage.UNKNOWN);
      long startMillis = cluster.getScheduler().getTimeMillis();
      cluster.getScheduler().runUntil("the node leads", 200_000, () -> countLeaders(node) >= 5);
      recoverySeconds.add((cluster.getScheduler().getTimeMillis() - startMillis) / 10_000 * 10);
      cluster.runFor(5_000);
    }

    assertThat(recoverySeconds).containsExactly(30L, 60L, 120L);
  }

  @Test
  void statusHasTheLatencyOfTheLastMinutes() {
    cluster.getNode(1).setRequestMillis(300);
    cluster.runFor(20_000);
    cluster.getNode(1).setRequestMillis(7);
    cluster.runFor(20_000);

    ClusterStatus.Node node = cluster.getStatus().nodes().get(1);
    assertThat(node.requestMillis()).isEqualTo(7);
    assertThat(node.history())
        .extracting(ClusterStatus.Sample::requestMillis)
        .containsSequence(300L, 300L, 300L, 7L, 7L);

    cluster.runFor(400_000);
    assertThat(cluster.getStatus().nodes().get(1).history())
        .hasSize(60)
        .allMatch(sample -> sample.requestMillis() == 7);
  }

  @Test
  void longImportShowsWhichNodeShouldLeadFewerPartitions() {
    cluster.runFor(10_000);
    cluster.getNodes().forEach(node -> setSlowdown(node, node.getId() == 1 ? 1.8 : 1));
    cluster.getNodes().forEach(node -> node.setBulkLoad(true));

    cluster.runFor(400_000);

    assertThat(countLeaders(cluster.getNode(1))).isBetween(2, 4);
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

  @ParameterizedTest
  @CsvSource({"true, 20000", "false, 60000"})
  void restartedNodeGetsNoLeaderUntilAllItsReplicasServeOrAMinuteHasPassed(
      boolean endsLoad, long intakeMillis) {
    cluster.getNodes().forEach(node -> setSlowdown(node, 1));
    cluster.runFor(10_000);
    TestNode restartedNode = cluster.getNode(2);
    Runnable loadEnd = restartedNode.delayLoad(listLeaders().indexOf(restartedNode.getId()));
    cluster.stopNode(restartedNode);
    restartedNode.startProcess(false);
    cluster.runFor(20_000);
    assertThat(countLeaders(restartedNode)).isZero();

    if (endsLoad) {
      loadEnd.run();
    }
    cluster.runFor(intakeMillis);
    assertThat(countLeaders(restartedNode)).isBetween(4, 6);
  }

  @Test
  void restartedNodeGetsLeadersUnderBulkLoad() {
    cluster.runFor(10_000);
    cluster.getNodes().forEach(node -> setSlowdown(node, 1));
    cluster.getNodes().forEach(node -> node.setBulkLoad(true));
    TestNode restartedNode = cluster.getNode(2);

    cluster.stopNode(restartedNode);
    restartedNode.startProcess(false);
    cluster.waitUntilSettled();
    cluster.runFor(15_000);

    assertThat(countLeaders(restartedNode)).isBetween(4, 6);
    assertThat(observeLeaders(60_000)).hasSize(1);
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

  private void startStorm() {
    cluster.runFor(10_000);
    for (TestNode node : cluster.getNodes()) {
      node.setBulkLoad(true);
      node.setCpuUsage(new CpuUsage(900, 4, 2_200, true, 50, 0));
      node.setRequestMillis(30);
    }
    cluster.runFor(1_000);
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

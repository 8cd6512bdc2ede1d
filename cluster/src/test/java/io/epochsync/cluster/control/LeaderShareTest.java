package io.epochsync.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.runtime.CpuUsage;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A storm on 12 nodes in copysets, of which each shares its partitions with four others. */
final class LeaderShareTest {
  private static final int PARTITION_COUNT = 64;
  private static final int USUAL_MILLICORES = 2_800;
  private static final int USUAL_PROBE_NANOS = 50_000;

  private final TestCluster cluster = new TestCluster(1, 12, 3, PARTITION_COUNT, 3).formCluster();

  @BeforeEach
  void startStorm() {
    cluster.runFor(10_000);
    for (TestNode node : cluster.getNodes()) {
      node.setBulkLoad(true);
      setSpeed(node, 1);
    }
    cluster.runFor(1_000);
  }

  @Test
  void leadersFollowTheSpeedsAndReturnAfterTheStorm() {
    List<TestNode> first = List.of(cluster.getNode(1), cluster.getNode(5), cluster.getNode(6));
    first.forEach(node -> setSpeed(node, 0.6));
    cluster.runFor(7_000);
    assertShares(first);

    List<TestNode> second = List.of(cluster.getNode(0), cluster.getNode(7));
    first.forEach(node -> setSpeed(node, 1));
    second.forEach(node -> setSpeed(node, 0.6));
    cluster.runFor(20_000);
    assertThat(first).allMatch(node -> countLeaders(node) <= 4);
    assertThat(second).allMatch(node -> countLeaders(node) <= 4);

    cluster.getNodes().forEach(node -> node.setBulkLoad(false));
    cluster.runFor(15_000);
    assertShares(second);
    assertThat(cluster.getNodes()).noneMatch(node -> node.getView().isSlow(node.getId()));
    assertThat(cluster.getStatus().nodes())
        .filteredOn(node -> node.slowReason() != null)
        .hasSameSizeAs(second)
        .allMatch(node -> String.valueOf(node.slowReason()).endsWith("its speed is 60%"));
  }

  @Test
  void nodeWithTwoFifthsOfTheSpeedKeepsOneLeaderAfterThreeAndAHalfSeconds() {
    setSpeed(cluster.getNode(3), 0.38);
    cluster.runFor(3_500);

    assertThat(countLeaders(cluster.getNode(3))).isOne();
    assertThat(cluster.getNodes()).allMatch(node -> countLeaders(node) <= 7);
  }

  @Test
  void nodeThatIsConfinedToOneFastCoreIsSlow() {
    TestNode node = cluster.getNode(3);
    node.setCpuUsage(new CpuUsage(3_500, 1, 1_000, true, 50, USUAL_PROBE_NANOS * 4 / 5));
    cluster.runFor(4_000);

    assertThat(countLeaders(node)).isZero();
    assertThat(node.getView().isSlow(node.getId())).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"4400, 300, false", "4700, 160, true"})
  void onlyANodeWhosePushesFallFarBehindGivesUpLeaders(
      int pushCount, int pushesPerSecond, boolean isRelieved) {
    TestNode lastNode = cluster.getNode(3);
    int leaderCount = countLeaders(lastNode);
    for (int second = 0; second < 14; second++) {
      for (TestNode node : cluster.getNodes()) {
        node.setWaitingPushCount(Math.max(0, 3_600 - 300 * second));
      }
      lastNode.setWaitingPushCount(pushCount - pushesPerSecond * second);
      cluster.runFor(1_000);
    }

    assertThat(countLeaders(lastNode) < leaderCount).isEqualTo(isRelieved);
  }

  @Test
  void nodesThatFallBehindTogetherPassNoLeadersToEachOther() {
    List<Integer> copyset = cluster.getNode(0).getView().getVoterNodes(0);
    List<Integer> leaders = listLeaders();
    for (int index = 0; index < copyset.size(); index++) {
      cluster.getNode(copyset.get(index)).setWaitingPushCount(2_400 - 700 * index);
    }

    for (int round = 0; round < 24; round++) {
      cluster.runFor(500);
      List<Integer> newLeaders = listLeaders();
      assertThat(IntStream.range(0, PARTITION_COUNT).boxed())
          .filteredOn(partition -> copyset.contains(newLeaders.get(partition)))
          .allMatch(partition -> newLeaders.get(partition).equals(leaders.get(partition)));
    }
    assertThat(listLeaders()).isNotEqualTo(leaders);
  }

  @Test
  void slowerCoresCountLikeFewerCores() {
    TestNode node = cluster.getNode(3);
    node.setCpuUsage(
        new CpuUsage(900, 4, USUAL_MILLICORES * 9 / 10, true, 50, USUAL_PROBE_NANOS * 3 / 2));
    cluster.runFor(5_000);

    assertShares(List.of(node));
  }

  @Test
  void leadersOfALostZoneSpreadEvenly() {
    List<TestNode> lostNodes = IntStream.of(0, 3, 6, 9).mapToObj(cluster::getNode).toList();
    lostNodes.forEach(TestNode::killProcess);
    cluster.runFor(10_000);

    assertThat(cluster.getNodes())
        .filteredOn(node -> !lostNodes.contains(node))
        .allMatch(node -> countLeaders(node) <= 9);
  }

  @Test
  void noisyEqualSpeedsMoveNoLeader() {
    SplittableRandom random = new SplittableRandom(1);
    List<Integer> leaders = listLeaders();
    for (int round = 0; round < 120; round++) {
      cluster.getNodes().forEach(node -> setSpeed(node, random.nextDouble(0.65, 1.2)));
      cluster.runFor(500);
      assertThat(listLeaders()).isEqualTo(leaders);
    }
  }

  private void assertShares(List<TestNode> slowerNodes) {
    for (TestNode node : cluster.getNodes()) {
      if (slowerNodes.contains(node)) {
        assertThat(countLeaders(node)).isBetween(2, 3);
      } else {
        assertThat(countLeaders(node)).isBetween(5, 7);
      }
    }
  }

  private static void setSpeed(TestNode node, double speed) {
    node.setCpuUsage(
        new CpuUsage(900, 4, (int) (speed * USUAL_MILLICORES), true, 50, USUAL_PROBE_NANOS));
  }

  private static int countLeaders(TestNode node) {
    return (int) IntStream.range(0, PARTITION_COUNT).filter(node::isLeader).count();
  }

  private List<Integer> listLeaders() {
    return IntStream.range(0, PARTITION_COUNT)
        .mapToObj(partition -> cluster.findLeader(partition).map(TestNode::getId).orElse(-1))
        .toList();
  }
}

package io.epochsync.cluster.control.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.control.state.Placement;
import java.util.IntSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CopysetTest {
  @ParameterizedTest(name = "{0} nodes in {1} zones, {2} partitions")
  @CsvSource({
    "12, 3, 64, 4, 4",
    "12, 1, 64, 4, 4",
    "12, 3, 512, 4, 4",
    "72, 3, 288, 4, 4",
    "120, 3, 480, 4, 4",
    "200, 4, 1024, 3, 9",
    "1000, 3, 4096, 3, 9",
    "1000, 1000, 4096, 2, 9"
  })
  void newClusterHasFewPeersForEachNode(
      int nodeCount, int zoneCount, int partitionCount, int minPeerCount, int maxPeerCount) {
    IntSummaryStatistics peers =
        new PlannedCluster(nodeCount, zoneCount, partitionCount, 3).countPeers();

    assertThat(peers.getMin()).isGreaterThanOrEqualTo(minPeerCount);
    assertThat(peers.getMax()).isLessThanOrEqualTo(maxPeerCount);
  }

  @Test
  void newClusterOfAnyShapeIsBalanced() {
    for (int replicationFactor : new int[] {1, 3, 5}) {
      for (int nodeCount = replicationFactor; nodeCount <= 20; nodeCount++) {
        for (int zoneCount = 1; zoneCount <= 6; zoneCount++) {
          for (int partitionCount : new int[] {1, 2, 3, 7, 16, 45}) {
            PlannedCluster cluster =
                new PlannedCluster(nodeCount, zoneCount, partitionCount, replicationFactor);
            String shape =
                "%d nodes, %d zones, %d partitions, %d replicas"
                    .formatted(nodeCount, zoneCount, partitionCount, replicationFactor);
            for (Placement placement : cluster.state.getPlacements()) {
              assertThat(placement.getHostedNodes())
                  .as(shape)
                  .doesNotHaveDuplicates()
                  .hasSize(replicationFactor);
            }
            // With other zones, the greedy choice of the counts can miss by one.
            boolean isExact = zoneCount == 1 || zoneCount == replicationFactor;
            assertThat(cluster.finishMoves()).as(shape).isLessThanOrEqualTo(isExact ? 0 : 2);
          }
        }
      }
    }
  }

  @ParameterizedTest(name = "{0} nodes in {1} zones, {2} partitions")
  @CsvSource({"12, 3, 64", "24, 1, 128", "72, 3, 288", "30, 3, 512"})
  void repairAndGrowthKeepThePeersFew(int nodeCount, int zoneCount, int partitionCount) {
    PlannedCluster cluster = new PlannedCluster(nodeCount, zoneCount, partitionCount, 3);
    for (int node = 0; node < 6; node++) {
      cluster.removeNode(node);
      assertConsolidated(cluster);
      cluster.addNode(node % zoneCount);
      assertConsolidated(cluster);
    }
    IntStream.range(0, nodeCount).forEach(_ -> cluster.addNode());
    assertConsolidated(cluster);
  }

  @Test
  void replacementMovesOnlyTheReplicasOfItsNode() {
    PlannedCluster cluster = new PlannedCluster(72, 3, 288, 3);
    cluster.removeNode(4);
    cluster.addNode(1);

    assertThat(cluster.finishMoves()).isEqualTo(12);
    assertThat(cluster.countPeers().getMax()).isEqualTo(4);
  }

  @Test
  void randomPlacementIsConsolidatedWithLessThanOneMoveForEachReplica() {
    PlannedCluster cluster = new PlannedCluster(72, 3, 288, 3);
    cluster.scatterPartitions();
    assertThat(cluster.countPeers().getAverage()).isGreaterThan(18);

    assertThat(cluster.finishMoves()).isLessThan(3 * 288);
    assertConsolidated(cluster);
  }

  private static void assertConsolidated(PlannedCluster cluster) {
    cluster.finishMoves();
    IntSummaryStatistics peers = cluster.countPeers();
    assertThat(peers.getAverage()).isLessThanOrEqualTo(8);
    assertThat(peers.getMin()).isGreaterThanOrEqualTo(3);
    assertThat(peers.getMax()).isLessThanOrEqualTo(10);
    assertThat(cluster.getReplicaImbalance()).isLessThanOrEqualTo(1);
  }
}

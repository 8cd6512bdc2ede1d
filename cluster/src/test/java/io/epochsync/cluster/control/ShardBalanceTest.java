package io.epochsync.cluster.control;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ShardBalanceTest {
  private static final int NODE_COUNT = 12;
  private static final int PARTITION_COUNT = 64;

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void leadersSpreadOverNodesAndShardsAfterARollingRestartAndThenStay(int shardCount) {
    TestCluster cluster = new TestCluster(1, NODE_COUNT, 3, PARTITION_COUNT, 3).formCluster();
    for (TestNode node : cluster.getNodes()) {
      cluster.stopNode(node);
      node.setShardCount(shardCount);
      node.startProcess(false);
      cluster.waitUntilSettled();
    }
    cluster.runFor(20_000);
    List<List<Integer>> shards = listLeadingShards(cluster);

    assertThat(shards.stream().collect(groupingBy(List::getFirst, counting())).values())
        .containsOnly(5L, 6L);
    assertThat(shards.stream().collect(groupingBy(shard -> shard, counting())).values())
        .allMatch(count -> count <= 6 / shardCount);
    cluster.runFor(10_000);
    assertThat(listLeadingShards(cluster)).isEqualTo(shards);
  }

  /** Returns the node and the shard index of each partition's leader. */
  private static List<List<Integer>> listLeadingShards(TestCluster cluster) {
    return IntStream.range(0, PARTITION_COUNT)
        .mapToObj(
            partition -> {
              TestNode leader = cluster.findLeader(partition).orElseThrow();
              return List.of(leader.getId(), leader.getShardIndex(partition));
            })
        .toList();
  }
}

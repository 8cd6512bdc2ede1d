package io.epochsync.consensus.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.consensus.RaftHost;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ShardTest {
  private static final int GROUP_COUNT = 3;

  private final TestCluster cluster =
      new TestCluster(1, 3, 0, GROUP_COUNT, TestCluster.SMALL_CONFIG);

  /** It has each group on another shard, and follows node 0 in all. */
  private final TestNode follower = cluster.getNode(2);

  @Test
  void stallOfTheMainShardDoesNotCountAsSilenceOnAnother() {
    follower.machine.getLoop().stallFor(5_000);
    cluster.scheduler.runFor(4_000);

    assertThat(follower.getHost(0).getShard().isMain()).isFalse();
    assertThat(follower.getReplica(0).getLeaderNode()).isZero();
  }

  @Test
  void erasureOnOneShardMakesTheOthersReleaseTheirEntries() {
    cluster.await(cluster.propose(cluster.awaitLeader(1), 1, "older entry"));
    long index = cluster.await(cluster.propose(cluster.awaitLeader(0), 0, "purged entry"));
    cluster.awaitConvergence();
    assertThat(follower.hasOnDisk("purged entry")).isTrue();

    cluster.await(follower.getHost(0).eraseLog(0, index));

    assertThat(follower.hasOnDisk("purged entry")).isFalse();
    follower.machine.cutPower();
    follower.start();
    cluster.awaitConvergence();
    assertThat(follower.rebuildReasons).isEmpty();
  }

  @Test
  void requestReachesTheOwnerOfItsGroupOrEveryShard() {
    int type = 16;
    for (int group = 0; group < GROUP_COUNT; group++) {
      byte[] response = {(byte) group};
      follower.getHost(group).getRpc().registerHandler(type, (_, _) -> completedFuture(response));
    }

    for (RaftHost caller : List.of(cluster.getNode(1).getHost(0), follower.getHost(0))) {
      for (int group = 0; group < GROUP_COUNT; group++) {
        assertThat(cluster.await(caller.getRpc().call(follower.id, group, type, new byte[0], 500)))
            .containsExactly(group);
      }
      assertThat(cluster.await(caller.getRpc().callAllShards(follower.id, type, new byte[0], 500)))
          .map(response -> (int) response[0])
          .containsExactlyInAnyOrder(0, 1, 2);
    }
  }
}

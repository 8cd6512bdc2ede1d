package io.epochsync.core.team;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReplica;
import io.epochsync.protocol.Operation;
import org.junit.jupiter.api.Test;

final class HorizonSearchTest {
  private final TestCluster cluster = new TestCluster();
  private final TestReplica replica = cluster.getLeader(NORTH);

  @Test
  void findsAnOldChangeBetweenNewerOnesInALaterBlock() {
    cluster.assignPatient("p1", NORTH);
    long beforeMillis = cluster.getTimeMillis() + 1_800_000;
    cluster.advanceTime(3_600_000);
    writePhotos(5);
    cluster.advanceTime(-3_600_000);
    writePhotos(1);
    long expectedOffset = cluster.getTeam(NORTH).getFeed().getHeadOffset();
    cluster.advanceTime(3_600_000);
    writePhotos(5);
    replica.writeCheckpoint();
    replica.reloadPartition();

    Feed feed = cluster.getTeam(NORTH).getFeed();
    assertThat(feed.createHorizonSearch(beforeMillis).applyAsLong(replica.getStore()))
        .isEqualTo(expectedOffset);
  }

  /** Four of them fill a block. */
  private void writePhotos(int count) {
    for (int index = 0; index < count; index++) {
      cluster.writeRecords(
          NORTH, "p1", Operation.create("r", TestCluster.createField("jpeg", "x".repeat(100_000))));
    }
  }
}

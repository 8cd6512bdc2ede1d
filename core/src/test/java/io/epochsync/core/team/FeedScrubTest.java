package io.epochsync.core.team;

import static io.epochsync.core.testing.MarkerScanner.createMarkedField;
import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.testing.MarkerScanner;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReader;
import io.epochsync.core.testing.TestReplica;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Operation;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class FeedScrubTest {
  private static final int BLOCK_COUNT = 12;

  private final TestCluster cluster = new TestCluster();
  private final TestReplica replica = cluster.getLeader(NORTH);
  private final TestReader reader = cluster.createReader(NORTH);

  @BeforeEach
  void writeBlocks() {
    cluster.assignPatient("moved", NORTH);
    cluster.assignPatient("kept", NORTH);
    reader.pullAll();
    for (int block = 0; block < BLOCK_COUNT; block++) {
      cluster.writeRecords(
          NORTH,
          "kept",
          Operation.create("large", TestCluster.createField("text", "x".repeat(400_000))));
      cluster.writeRecords(NORTH, "moved", Operation.create("chart", createMarkedField("moved")));
      cluster.writeRecords(
          NORTH,
          "kept",
          Operation.create("chart", createMarkedField("kept")),
          Operation.create("visit", createMarkedField("purged")));
    }
    replica.writeCheckpoint();
    cluster.assignPatient("moved", SOUTH);
    cluster.purgePatient("kept", "visit");
  }

  @Test
  void removesEvictedPatientsAndPurgedRecordsFromStoredBlocks() {
    FeedScrub scrub = startScrub();
    // Only compressed blocks have the removed data now, so this also checks the scanner.
    assertThat(eraseAndScanStore()).containsExactly("kept", "moved", "purged");

    assertThat(finishScrub(scrub)).isEqualTo(2);

    assertThat(eraseAndScanStore()).containsExactly("kept");
    replica.reloadPartition();
    assertThat(finishScrub(startScrub())).as("the batches of a repeated scrub").isZero();
  }

  @Test
  void resumesAfterARestartAndKeepsOlderCursorsValid() {
    FeedScrub scrub = startScrub();
    cluster.purgePatient("kept", "large"); // The batch is ahead of the checkpoint by this removal.
    scrub.captureBatch().write(replica.getStore());
    replica.reloadPartition();

    assertThat(finishScrub(startScrub())).isEqualTo(1);

    assertThat(eraseAndScanStore()).containsExactly("kept");
    assertThat(reader.pullAll()).noneMatch(event -> event instanceof Event.Resync);
    assertThat(reader.getPatients().get("kept").getVersion()).isEqualTo(2 * BLOCK_COUNT + 2);
    assertThat(reader.getRecords("kept")).containsOnlyKeys("chart");
  }

  @Test
  void removesDataFromASpan() {
    runMerges();
    FeedScrub scrub = startScrub();
    assertThat(eraseAndScanStore()).containsExactly("kept", "moved", "purged");

    finishScrub(scrub);

    assertThat(eraseAndScanStore()).containsExactly("kept");
  }

  @Test
  void removesDataFromASpanThatJoinsRewrittenAndOtherBlocks() {
    FeedScrub scrub = startScrub();
    runBatch(scrub.captureBatch());
    cluster.purgePatient(
        "kept", "large"); // A merge that is ahead of the checkpoint filters nothing.
    runMerges();
    FeedBlock next = cluster.getTeam(NORTH).getFeed().getSealedBlocks().getBlock(3 * 8);
    assertThat(next.getStartOffset()).as("the span after eight blocks").isLessThan(3 * 8 - 2);

    finishScrub(scrub);

    assertThat(eraseAndScanStore()).containsExactly("kept");
  }

  private void runMerges() {
    assertThat(cluster.getTeam(NORTH).planBlockMerges())
        .isNotEmpty()
        .allSatisfy(merge -> runBatch(merge.captureBatch()));
  }

  private void runBatch(Checkpoint batch) {
    batch.write(replica.getStore());
    batch.finish();
  }

  private FeedScrub startScrub() {
    FeedScrub scrub = cluster.getTeam(NORTH).getFeed().startScrub();
    replica.writeCheckpoint();
    return scrub;
  }

  /** Returns the number of batches. */
  private int finishScrub(FeedScrub scrub) {
    int batchCount = 0;
    for (Checkpoint batch = scrub.captureBatch(); batch != null; batch = scrub.captureBatch()) {
      runBatch(batch);
      batchCount++;
    }
    return batchCount;
  }

  private Set<String> eraseAndScanStore() {
    replica.getStore().prepareErasure().run();
    return MarkerScanner.findMarkers(replica.getStore()::scanDisk);
  }
}

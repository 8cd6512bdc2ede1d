package io.epochsync.core.cursor;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.SOUTH;
import static io.epochsync.core.testing.TestCluster.createField;
import static io.epochsync.core.testing.TestReader.describeEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReader;
import io.epochsync.core.testing.TestReplica;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Operation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Changes that interrupt a resync. Each patient has three records, and a page holds one record. */
final class ResyncTest {
  private static final Field NOTE = createField("note", "x".repeat(1500));
  private static final Field PULSE = Field.of("pulse", "70");

  private final TestCluster cluster = new TestCluster();
  private final TestReader reader = createReader();

  @BeforeEach
  void createPatients() {
    for (String patient : List.of("p1", "p2", "p3")) {
      cluster.assignPatient(patient, NORTH);
      cluster.writeRecords(
          NORTH,
          patient,
          Operation.create("a", NOTE),
          Operation.create("b", NOTE),
          Operation.create("c", NOTE));
    }
  }

  @Test
  void scanSkipsAPatientThatIsAdmittedAfterItStarted() {
    pullFirstChunk();
    cluster.assignPatient("p2", SOUTH);
    cluster.writeRecords(SOUTH, "p2", Operation.delete("a"), Operation.delete("b"));
    cluster.assignPatient("p2", NORTH);
    assertThat(describeEvents(reader.pullAll()))
        .filteredOn(event -> event.contains("p2"))
        .containsExactly("remove p2 ACCESS_REVOKED", "resync p2 ACCESS_GAINED", "state p2 v2");
  }

  @Test
  void scanAbandonsAPatientThatIsEvictedBetweenChunks() {
    pullFirstChunk();
    cluster.assignPatient("p1", SOUTH);
    reader.pullAll();
    assertThat(reader.getPatients()).containsOnlyKeys("p2", "p3");
    assertThat(reader.getRecords("p2")).containsOnlyKeys("a", "b", "c");
  }

  @Test
  void patientThatIsAdmittedAgainBetweenChunksRestartsAtItsFirstChunk() {
    pullFirstChunk();
    cluster.purgePatient("p2");
    cluster.purgePatient("p3");
    cluster.assignPatient("p1", SOUTH);
    cluster.writeRecords(SOUTH, "p1", Operation.update("a", PULSE));
    cluster.assignPatient("p1", NORTH);
    reader.pullAll();
    assertThat(reader.getRecords("p1").get("a")).containsKey("pulse");
  }

  @Test
  void interruptedFirstSyncStillSendsUnchangedPatients() {
    pullFirstChunk();
    cluster.writeRecords(NORTH, "p1", Operation.update("a", PULSE));
    cluster.truncateFeed(NORTH);
    assertThat(describeEvents(reader.pullAll())).startsWith("resync TOMBSTONE_HORIZON_PASSED");
    assertThat(reader.getPatients()).containsOnlyKeys("p1", "p2", "p3");
    assertThat(reader.getRecords("p1").get("a")).containsKey("pulse");
  }

  @Test
  void interruptedHorizonResyncKeepsItsOriginalBaseline() {
    reader.pullAll();
    cluster.writeRecords(NORTH, "p1", Operation.update("a", PULSE));
    cluster.writeRecords(NORTH, "p3", Operation.update("a", PULSE));
    cluster.truncateFeed(NORTH);
    reader.pullPage();
    cluster.writeRecords(NORTH, "p1", Operation.update("b", PULSE));
    cluster.truncateFeed(NORTH);
    assertThat(describeEvents(reader.pullAll()))
        .containsOnly("resync TOMBSTONE_HORIZON_PASSED", "chunk p1 v3", "chunk p3 v2");
  }

  @Test
  void changesBetweenChunksAreReplayedOverTheState() {
    pullFirstChunk();
    cluster.writeRecords(NORTH, "p1", Operation.update("a", PULSE), Operation.update("c", PULSE));
    cluster.writeRecords(NORTH, "p1", Operation.delete("c"), Operation.create("0"));
    var lastChunk =
        (Event.State) reader.startPull(cluster.createReplica(0)).finishPage().events().getFirst();
    assertThat(lastChunk.version()).isEqualTo(1);
    assertThat(lastChunk.throughVersion()).isEqualTo(3);
    reader.pullAll();
    assertThat(reader.getRecords("p1")).containsOnlyKeys("0", "a", "b");
    assertThat(reader.getRecords("p1").get("a")).containsKey("pulse");
  }

  @Test
  void recordPurgeAppliesToEarlierAndLaterChunks() {
    pullFirstChunk();
    cluster.purgePatient("p1", "a", "c");
    reader.pullAll();
    assertThat(reader.getRecords("p1")).containsOnlyKeys("b");
  }

  /** A job reads the store, where a checkpoint can have put changes that are newer than the job. */
  @Test
  void laterChunkIsNeverOlderThanTheFirst() {
    TestReplica follower = cluster.createReplica(0);
    createReader().startPull(follower).finishPage();
    TestReplica leader = cluster.getLeader(NORTH);
    leader.writeCheckpoint();

    var firstPage = reader.startPull(leader);
    cluster.writeRecords(NORTH, "p1", Operation.update("b", PULSE));
    leader.writeCheckpoint();
    firstPage.finishPage();
    reader.startPull(follower).finishPage();
    reader.pullAll();
    assertThat(reader.getRecords("p1").get("b")).containsKey("pulse");
  }

  @Test
  void scansThatShareAnOffsetReplayTheChangesAfterTheirStates() {
    IntStream.range(0, 300).forEach(index -> cluster.assignPatient("q" + index, NORTH));
    createReader().pullAll();
    cluster.writeRecords(NORTH, "q1", Operation.create("a"));
    assertThat(describeEvents(reader.pullAll())).containsSubsequence("state q1 v0", "change q1 v1");
  }

  private TestReader createReader() {
    TestReader created = cluster.createReader(NORTH);
    created.setPageBytes(Limits.MIN_PAGE_BYTES);
    return created;
  }

  private void pullFirstChunk() {
    assertThat(describeEvents(reader.pullPage().events()))
        .containsExactly("resync INITIAL_SYNC", "chunk p1 v1");
  }
}

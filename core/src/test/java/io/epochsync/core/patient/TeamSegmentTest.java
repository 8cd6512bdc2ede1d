package io.epochsync.core.patient;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.store.Table;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReader;
import io.epochsync.core.testing.TestReplica;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Operation;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class TeamSegmentTest {
  private final TestCluster cluster = new TestCluster();
  private final TestReplica replica = cluster.getLeader(NORTH);
  private final TestReader reader = cluster.createReader(NORTH);

  @BeforeEach
  void admitPatients() {
    cluster.assignPatient("p1", NORTH);
    cluster.assignPatient("p2", NORTH);
    reader.pullAll();
    replica.writeCheckpoint();
  }

  @Test
  void largeRecordLeavesNoBufferBehind() {
    TeamSegments segments = replica.getPartition().getSegments();
    cluster.writeRecords(
        NORTH,
        "p1",
        Operation.create("photo", TestCluster.createField("jpeg", "x".repeat(1 << 19))));

    assertThat(segments.acquireScratch().getArray().length).isLessThan(1 << 16);
  }

  @Test
  void checkpointOnlyAppendsOneRow() {
    writeRecords("p1", "a", "b");
    replica.writeCheckpointWithoutFlush();
    Map<String, String> before =
        readRows(Table.SEGMENT, Table.MAP_PAGE, Table.PATIENT_CONTENT, Table.FEED_TAIL);

    writeRecords("p1", "c");
    writeRecords("p2", "d");
    replica.writeCheckpointWithoutFlush();

    assertThat(readRows(Table.SEGMENT, Table.MAP_PAGE, Table.PATIENT_CONTENT, Table.FEED_TAIL))
        .containsAllEntriesOf(before)
        .hasSize(before.size() + 1);
  }

  @Test
  void restartRestoresTheTailAndEntriesOnBothSidesOfAFlushOrAPageWrite() {
    writeRecords("p1", "flushed");
    replica.writeCheckpoint();
    writeRecords("p1", "counted");
    cluster.assignPatient("p3", NORTH);
    replica.writeCheckpointWithoutFlush();
    writeRecords("p1", "uncounted");
    replica.writeCheckpointWithoutFlush();

    replica.reloadPartition();
    replica.trimCaches();
    writeRecords("p1", "later");

    assertThat(reader.pullAll()).filteredOn(Event.Change.class::isInstance).hasSize(4);
    assertThat(readRecordIds("p1")).containsExactly("counted", "flushed", "later", "uncounted");
  }

  @Test
  void patientThatReturnsDoesNotGetItsEarlierEntriesAgain() {
    writeRecords("p1", "a");
    cluster.assignPatient("p1", SOUTH);
    cluster.writeRecords(SOUTH, "p1", Operation.delete("a"));
    cluster.assignPatient("p1", NORTH);
    writeRecords("p1", "b");
    replica.writeCheckpointWithoutFlush();

    replica.reloadPartition();

    assertThat(readRecordIds("p1")).containsExactly("b");
  }

  @Test
  void releaseLeavesNoMemoryAndNoRow() {
    writeRecords("p1", "a", "b", "c");
    replica.writeCheckpointWithoutFlush();
    assertThat(replica.getPartition().store.getChangedPageBytes()).isPositive();

    replica.getPartition().getSegments().releaseMemory(Long.MAX_VALUE);
    replica.writeCheckpointWithoutFlush();

    assertThat(replica.getPartition().getSegments().getMemoryBytes()).isZero();
    assertThat(replica.getPartition().store.getChangedPageBytes()).isZero();
    assertThat(readRows(Table.SEGMENT)).isEmpty();
    replica.reloadPartition();
    assertThat(reader.pullAll()).filteredOn(Event.Change.class::isInstance).hasSize(3);
    assertThat(readRecordIds("p1")).containsExactly("a", "b", "c");
  }

  @Test
  void secondReleaseFreesTheSlabThatAShortTailRetains() {
    TeamSegments segments = replica.getPartition().getSegments();
    for (int index = 0; index < 100; index++) {
      // The update of a missing record is held, so it is not in the tail.
      cluster.writeRecords(
          NORTH, "p1", Operation.update("none", TestCluster.createField("text", "x".repeat(300))));
    }
    writeRecords("p1", "a");
    segments.releaseMemory(Long.MAX_VALUE);
    replica.writeCheckpointWithoutFlush();
    assertThat(segments.getMemoryBytes()).isGreaterThan(4096);

    segments.releaseMemory(Long.MAX_VALUE);
    replica.writeCheckpointWithoutFlush();

    assertThat(segments.getMemoryBytes()).isZero();
    assertThat(reader.pullAll()).filteredOn(Event.Change.class::isInstance).hasSize(1);
  }

  private void writeRecords(String patient, String... records) {
    for (String record : records) {
      cluster.writeRecords(
          NORTH,
          patient,
          Operation.create(record, TestCluster.createField("text", "x".repeat(300))));
    }
  }

  /** Returns the records that a new reader gets with the patient's state. */
  private List<String> readRecordIds(String patient) {
    TestReader newReader = cluster.createReader(NORTH);
    newReader.pullAll();
    return newReader.getRecords(patient).keySet().stream().sorted().toList();
  }

  private Map<String, String> readRows(Table... tables) {
    Map<String, String> rows = new TreeMap<>();
    for (Table table : tables) {
      replica
          .getStore()
          .scanPrefix(
              table.getPrefix(),
              (key, value) -> rows.put(HexFormat.of().formatHex(key), Arrays.toString(value)));
    }
    return rows;
  }
}

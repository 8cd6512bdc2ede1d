package io.epochsync.core.page;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.SOUTH;
import static io.epochsync.core.testing.TestCluster.createField;
import static io.epochsync.core.testing.TestReader.describeEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.cursor.Cursor;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReader;
import io.epochsync.core.testing.TestReplica;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Operation;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a pull with priority patients gets, and that the ordinary pages after it lack nothing. */
final class PriorityPageTest {
  private static final Operation CHART = Operation.create("chart", Field.of("pulse", "60"));

  private final TestCluster cluster = new TestCluster();
  private final TestReader reader = cluster.createReader(NORTH);

  @BeforeEach
  void createPatients() {
    for (String patient : List.of("p1", "p2", "p3")) {
      cluster.assignPatient(patient, NORTH);
      cluster.writeRecords(NORTH, patient, CHART);
    }
  }

  @Test
  void firstSyncGetsResyncAndStatesAndScansEveryPatientLater() {
    assertPage(
        List.of("p3", "absent", "p1"),
        "resync INITIAL_SYNC",
        "state p3 v1",
        "state p1 v1",
        "priority [p3, p1] skipped [absent]");
    assertRest("state p1 v1", "state p2 v1", "state p3 v1");
  }

  @Test
  void sendsOnlyChangedAndGainedPatientsAndAdvancesOnlyTheAccessEpoch() {
    reader.pullAll();
    Cursor before = reader.getCursor();
    cluster.writeRecords(NORTH, "p2", CHART);
    cluster.assignPatient("p4", NORTH);
    cluster.assignPatient("p3", SOUTH);
    assertPage(
        List.of("p1", "p2", "p3", "p4"),
        "remove p3 ACCESS_REVOKED",
        "state p2 v2",
        "state p4 v0",
        "priority [p1, p2, p4] skipped [p3]");
    Cursor after = reader.getCursor();
    assertThat(List.of(after.offset(), after.gainEpoch(), after.accessEpoch()))
        .containsExactly(
            before.offset(), before.gainEpoch(), cluster.getTeam(NORTH).getAccessEpoch());
    assertThat(after.timeline().index()).isGreaterThan(before.timeline().index());
    assertRest("resync p4 ACCESS_GAINED", "state p4 v0", "change p2 v2");
  }

  @Test
  void isLastPageOnlyIfNothingFollowsTheCursor() {
    reader.pullAll();
    assertThat(reader.pullPriorityPage(List.of("p1")).hasMore()).isFalse();
    cluster.writeRecords(NORTH, "p1", CHART);
    assertThat(reader.pullPriorityPage(List.of("p1")).hasMore()).isTrue();
  }

  @Test
  void purgeAfterThePageInvalidatesItAndReachesTheNextPull() {
    TestReplica.BuiltPage page = reader.pullPriorityPage(List.of("p3"));
    assertThat(page.scope().isStillVisible()).isTrue();
    cluster.purgePatient("p3");
    assertThat(page.scope().isStillVisible()).isFalse();
    assertRest("remove p3 PURGED", "state p1 v1", "state p2 v1");
  }

  @Test
  void patientThatReturnsUnchangedGetsRemovalAndThenState() {
    reader.pullAll();
    cluster.assignPatient("p1", SOUTH);
    cluster.assignPatient("p1", NORTH);
    assertPage(
        List.of("p1"), "remove p1 ACCESS_REVOKED", "state p1 v1", "priority [p1] skipped []");
  }

  @Test
  void statesAndEventFollowOnlyCompleteRemovals() {
    reader.pullAll();
    cluster.writeRecords(NORTH, "p1", CHART);
    for (int index = 0; index < 60; index++) {
      cluster.assignPatient("moved" + index, NORTH);
      cluster.assignPatient("moved" + index, SOUTH);
    }
    reader.setPageBytes(Limits.MIN_PAGE_BYTES);
    assertThat(pullEvents(List.of("p1"))).isNotEmpty().allMatch(line -> line.startsWith("remove"));
    assertThat(pullEvents(List.of("p1"))).endsWith("state p1 v2", "priority [p1] skipped []");
  }

  @Test
  void stateIsNewerThanTheOneThatOtherReadersShare() {
    reader.pullAll();
    cluster.assignPatient("p4", NORTH);
    cluster.createReader(NORTH).pullAll();
    cluster.writeRecords(NORTH, "p4", CHART);
    cluster.writeRecords(NORTH, "p1", CHART);
    assertPage(List.of("p4", "p1"), "state p4 v1", "state p1 v2", "priority [p4, p1] skipped []");
  }

  @Test
  void skipsLargeAndPartialStatesAndKeepsThePartialOne() {
    writeLargeRecords("p1", 6);
    writeLargeRecords("p3", 6);
    reader.setPageBytes(Limits.MIN_PAGE_BYTES);
    assertThat(describeEvents(reader.pullPage().events())).endsWith("chunk p1 v7");
    assertPage(List.of("p3", "p2"), "state p2 v1", "priority [p2] skipped [p3]");
    reader.setPageBytes(Limits.DEFAULT_PAGE_BYTES);
    assertPage(List.of("p1"), "priority [] skipped [p1]");
    reader.pullAll();
    assertThat(reader.getRecords("p1")).hasSize(7);
  }

  @Test
  void leavesPatientsThatDoNotFitForTheNextPage() {
    writeLargeRecords("p1", 2);
    writeLargeRecords("p2", 2);
    reader.setPageBytes(Limits.MIN_PAGE_BYTES);
    assertThat(pullEvents(List.of("p2", "p1"))).endsWith("state p2 v3", "priority [p2] skipped []");
    assertPage(List.of("p1"), "state p1 v3", "priority [p1] skipped []");
  }

  @Test
  void patientThatTheScanHasSentIsCurrent() {
    writeLargeRecords("p1", 2);
    writeLargeRecords("p2", 2);
    reader.setPageBytes(Limits.MIN_PAGE_BYTES);
    assertThat(describeEvents(reader.pullPage().events())).endsWith("state p1 v3");
    assertPage(List.of("p1", "p2"), "state p2 v3", "priority [p1, p2] skipped []");
  }

  @Test
  void passedHorizonSendsOnlyPatientsThatHaveChanged() {
    reader.pullAll();
    cluster.writeRecords(NORTH, "p2", CHART);
    cluster.truncateFeed(NORTH);
    assertPage(
        List.of("p1", "p2"),
        "resync TOMBSTONE_HORIZON_PASSED",
        "state p2 v2",
        "priority [p1, p2] skipped []");
    assertRest("state p2 v2");
  }

  @Test
  void restoreSendsResyncBeforeStates() {
    long backupIndex = cluster.getLeader(NORTH).getPartition().getAppliedIndex();
    cluster.writeRecords(NORTH, "p1", CHART);
    reader.pullAll();
    cluster.restorePartition(NORTH.partition(), backupIndex);
    assertPage(List.of("p1"), "resync HISTORY_CHANGED", "state p1 v1", "priority [p1] skipped []");
  }

  private void writeLargeRecords(String patient, int count) {
    for (int index = 0; index < count; index++) {
      cluster.writeRecords(
          NORTH, patient, Operation.create("visit" + index, createField("note", "x".repeat(600))));
    }
  }

  private List<String> pullEvents(List<String> patients) {
    return describeEvents(reader.pullPriorityPage(patients).events());
  }

  private void assertPage(List<String> patients, String... expected) {
    assertThat(pullEvents(patients)).containsExactly(expected);
  }

  private void assertRest(String... expected) {
    assertThat(describeEvents(reader.pullAll())).containsExactly(expected);
  }
}

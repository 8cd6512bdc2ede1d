package io.epochsync.core.cursor;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.NURSE;
import static io.epochsync.core.testing.TestCluster.SOUTH;
import static io.epochsync.core.testing.TestReader.describeEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.command.Command;
import io.epochsync.core.model.Author;
import io.epochsync.core.page.PageScope;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReader;
import io.epochsync.core.testing.TestReplica;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The reply to each mismatch between a cursor and its team. */
final class CursorRulesTest {
  private static final Operation CHART = Operation.create("chart", Field.of("pulse", "60"));

  private final TestCluster cluster = new TestCluster();
  private final TestReader reader = cluster.createReader(NORTH);

  @BeforeEach
  void syncWithoutACursor() {
    cluster.assignPatient("p2", NORTH);
    cluster.assignPatient("p1", NORTH);
    cluster.writeRecords(NORTH, "p1", CHART);
    assertEvents("resync INITIAL_SYNC", "state p1 v1", "state p2 v0");
  }

  @Test
  void offsetBehindGetsEachChangeOnceInCommitOrder() {
    cluster.writeRecords(NORTH, "p1", CHART);
    cluster.writeRecords(NORTH, "p2", CHART);
    cluster.writeRecords(NORTH, "p1", CHART);
    assertEvents("change p1 v2", "change p2 v1", "change p1 v3");
    assertEvents();
  }

  @Test
  void startAtHeadGetsNoState() {
    cluster.writeRecords(NORTH, "p2", CHART);
    reader.setPosition(new StartPosition.Head());
    assertEvents();
    cluster.writeRecords(NORTH, "p1", CHART);
    assertEvents("change p1 v2");
  }

  @Test
  void lostMembershipInvalidatesPlannedPages() {
    PageScope scope = reader.pullPage().scope();
    assertThat(scope.isStillVisible()).isTrue();
    cluster.setMembership(NORTH, NURSE, false);
    assertThat(scope.isStillVisible()).isFalse();
  }

  @Test
  void removalInvalidatesOnlyPagesWithItsData() {
    cluster.writeRecords(NORTH, "p2", CHART);
    PageScope scope = reader.pullPage().scope();
    cluster.purgePatient("p1");
    assertThat(scope.isStillVisible()).isTrue();
    cluster.purgePatient("p2", "chart");
    assertThat(scope.isStillVisible()).isFalse();
  }

  @Test
  void invalidCursorResyncsTheTeam() {
    reader.setPosition(new StartPosition.Invalid());
    assertEvents("resync CURSOR_INVALID", "state p1 v1", "state p2 v0");
  }

  @Test
  void restoredHistoryIsDetectedAfterNewWritesReuseTheOffsets() {
    long backupIndex = cluster.getLeader(NORTH).getPartition().getAppliedIndex();
    Cursor earlierCursor = reader.getCursor();
    cluster.writeRecords(NORTH, "p1", CHART);
    reader.pullAll();
    cluster.restorePartition(NORTH.partition(), backupIndex);
    cluster.writeRecords(NORTH, "p2", CHART);
    cluster.writeRecords(NORTH, "p2", CHART);
    assertEvents("resync HISTORY_CHANGED", "state p1 v1", "state p2 v2");
    reader.setPosition(new StartPosition.At(earlierCursor));
    assertEvents("change p2 v1", "change p2 v2");
  }

  /** A resumed leader starts no term, so the new entries have the lost ones' positions. */
  @Test
  void resumedMemoryIsDetectedAfterNewWritesReuseThePositions() {
    long snapshotIndex = cluster.getLeader(NORTH).getPartition().getAppliedIndex();
    Cursor earlierCursor = reader.getCursor();
    cluster.writeRecords(NORTH, "p1", CHART);
    reader.pullAll();
    Cursor lostCursor = reader.getCursor();
    cluster.truncateLog(NORTH.partition(), snapshotIndex);
    cluster.advanceTime(600_000);
    cluster.writeRecords(NORTH, "p2", CHART);
    for (int index = 0; index < 200; index++) {
      cluster.advanceTime(2_000);
      cluster.commitCommand(NORTH.partition(), new Command.Trim(List.of()));
    }
    cluster.getLeader(NORTH).writeCheckpoint();
    cluster.getLeader(NORTH).reloadPartition();

    assertThat(cluster.getLeader(NORTH).getPartition().findDivergence("north", lostCursor))
        .isEqualTo(Timeline.TeamPosition.EMPTY);
    assertEvents("resync HISTORY_CHANGED", "state p1 v1", "state p2 v1");
    reader.setPosition(new StartPosition.At(earlierCursor));
    assertEvents("change p2 v1");
  }

  /** With later entries, the reused position is in a page that only the store has. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1_000})
  void resumedMemoryIsDetectedIfTheClockIsNotCorrected(int laterEntryCount) {
    long snapshotIndex = cluster.getLeader(NORTH).getPartition().getAppliedIndex();
    long snapshotMillis = cluster.getTimeMillis();
    Cursor earlierCursor = reader.getCursor();
    cluster.writeRecords(NORTH, "p1", CHART);
    reader.pullAll();
    cluster.truncateLog(NORTH.partition(), snapshotIndex);
    cluster.advanceTime(snapshotMillis - cluster.getTimeMillis());
    cluster.writeRecords(NORTH, "p2", CHART);
    for (int index = 0; index < laterEntryCount; index++) {
      cluster.commitCommand(NORTH.partition(), new Command.Trim(List.of()));
    }
    cluster.getLeader(NORTH).writeCheckpoint();
    cluster.getLeader(NORTH).reloadPartition();

    assertEvents("resync HISTORY_CHANGED", "state p1 v1", "state p2 v1");
    reader.setPosition(new StartPosition.At(earlierCursor));
    assertEvents("change p2 v1");
  }

  @Test
  void everyCursorSurvivesCheckpointsAndReloads() {
    List<Cursor> cursors = new ArrayList<>();
    for (int index = 1; index <= 1_100; index++) {
      cluster.commitCommand(NORTH.partition(), new Command.Trim(List.of()));
      reader.pullAll();
      cursors.add(reader.getCursor());
      // Some checkpoints fall on each side of the end of a page, and one covers two pages.
      if (index < 300 || index == 1_000) {
        cluster.getLeader(NORTH).writeCheckpoint();
      }
      if (index < 300 && index % 2 == 0) {
        cluster.getLeader(NORTH).reloadPartition();
      }
    }

    assertThat(cursors).allMatch(cluster.getLeader(NORTH).getPartition()::hasInHistory);
  }

  @Test
  void stepsOfTheLeadersClockLoseNoCursor() {
    List<Cursor> cursors = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      cluster.advanceTime(index % 3 == 0 ? -5_000 : 500L * (index % 11));
      cluster.commitCommand(NORTH.partition(), new Command.Trim(List.of()));
      reader.pullAll();
      cursors.add(reader.getCursor());
    }
    cluster.getLeader(NORTH).writeCheckpoint();
    cluster.getLeader(NORTH).reloadPartition();

    assertThat(cursors).allMatch(cluster.getLeader(NORTH).getPartition()::hasInHistory);
  }

  @Test
  void eachStampAheadOfTheTeamMeansThatHistoryChanged() {
    Cursor current = reader.getCursor();
    for (int stampIndex = 0; stampIndex < 4; stampIndex++) {
      long[] stamps = {
        current.membershipEpoch(), current.accessEpoch(), current.offset(), current.horizon()
      };
      stamps[stampIndex]++;
      reader.setPosition(
          new StartPosition.At(
              new Cursor(
                  current.timeline(),
                  stamps[0],
                  stamps[1],
                  current.gainEpoch(),
                  stamps[2],
                  stamps[3],
                  null,
                  null,
                  null,
                  null,
                  null,
                  null,
                  null,
                  null)));
      assertEvents("resync HISTORY_CHANGED", "state p1 v1", "state p2 v0");
    }
  }

  @Test
  void newLeaderAndOtherMembersDoNotInvalidateTheCursor() {
    cluster.commitCommand(NORTH.partition(), new Command.StartTerm(99));
    cluster.setMembership(NORTH, new Author("other", "tablet"), true);
    cluster.setMembership(NORTH, NURSE, true);
    assertEvents();
  }

  @Test
  void regainedMembershipResyncsTheTeam() {
    cluster.setMembership(NORTH, NURSE, false);
    cluster.writeRecords(NORTH, "p1", CHART);
    cluster.assignPatient("p2", SOUTH);
    cluster.setMembership(NORTH, NURSE, true);
    assertEvents("resync MEMBERSHIP_CHANGED", "state p1 v2");
  }

  @Test
  void accessEpochBehindGetsRemovalsThenGainsThenVisibleChanges() {
    cluster.writeRecords(NORTH, "p1", CHART);
    cluster.writeRecords(NORTH, "p2", CHART);
    cluster.assignPatient("p3", NORTH);
    cluster.assignPatient("p2", SOUTH);
    assertEvents(
        "remove p2 ACCESS_REVOKED", "resync p3 ACCESS_GAINED", "state p3 v0", "change p1 v2");
  }

  @Test
  void patientThatLeavesAndReturnsIsRemovedAndThenRestored() {
    cluster.writeRecords(NORTH, "p1", CHART);
    cluster.assignPatient("p1", SOUTH);
    cluster.writeRecords(SOUTH, "p1", CHART);
    cluster.assignPatient("p1", NORTH);
    assertEvents("remove p1 ACCESS_REVOKED", "resync p1 ACCESS_GAINED", "state p1 v3");
  }

  @Test
  void removalsThatExceedAPagePrecedeAllData() {
    cluster.writeRecords(NORTH, "p1", CHART);
    for (int index = 0; index < 120; index++) {
      cluster.assignPatient("q" + index, NORTH);
      cluster.assignPatient("q" + index, SOUTH);
    }
    reader.setPageBytes(Limits.MIN_PAGE_BYTES);
    List<Event> events = new ArrayList<>(reader.pullPage().events());
    assertThat(events).hasSizeBetween(1, 119);
    events.addAll(reader.pullAll());
    assertThat(events.removeLast()).isInstanceOf(Event.Change.class);
    assertThat(events)
        .hasSize(120)
        .doesNotHaveDuplicates()
        .hasOnlyElementsOfType(Event.RemovePatient.class);
  }

  @Test
  void recordPurgeLeavesChangesWithoutItsOperations() {
    cluster.writeRecords(NORTH, "p1", CHART);
    cluster.writeRecords(NORTH, "p1", CHART, Operation.create("visit"));
    cluster.purgePatient("p1", "chart");
    List<Event> events = reader.pullAll();
    assertThat(describeEvents(events))
        .containsExactly("remove p1/chart", "change p1 v2", "change p1 v3", "change p1 v4");
    assertThat(events.subList(1, 4))
        .extracting(event -> ((Event.Change) event).operations())
        .containsExactly(
            Operations.EMPTY, Operations.of(Operation.create("visit")), Operations.EMPTY);
  }

  @Test
  void horizonAtTheOffsetIsNoMismatch() {
    cluster.truncateFeed(NORTH);
    cluster.writeRecords(NORTH, "p1", CHART);
    assertEvents("change p1 v2");
  }

  @Test
  void horizonPastTheOffsetResyncsOnlyChangedPatients() {
    cluster.writeRecords(NORTH, "p1", Operation.delete("chart"));
    cluster.truncateFeed(NORTH);
    assertEvents("resync TOMBSTONE_HORIZON_PASSED", "state p1 v2");
    assertThat(reader.getRecords("p1")).isEmpty();
  }

  @Test
  void removalsHorizonAndGainsCombine() {
    cluster.writeRecords(NORTH, "p1", CHART);
    cluster.purgePatient("p2");
    cluster.assignPatient("p0", NORTH);
    cluster.truncateFeed(NORTH);
    assertEvents(
        "remove p2 PURGED",
        "resync TOMBSTONE_HORIZON_PASSED",
        "state p1 v2",
        "resync p0 ACCESS_GAINED",
        "state p0 v0");
  }

  @Test
  void storedAndCachedBlocksAreFilteredAfterEachRemoval() {
    StartPosition start = new StartPosition.At(reader.getCursor());
    for (int index = 0; index < 5000; index++) {
      cluster.writeRecords(NORTH, index % 2 == 0 ? "p1" : "p2", CHART);
    }
    cluster.getLeader(NORTH).writeCheckpoint();
    cluster.getLeader(NORTH).reloadPartition();
    cluster.assignPatient("p2", SOUTH);
    assertThat(reader.pullAll()).hasSize(1 + 2500);
    cluster.purgePatient("p1", "chart");
    reader.setPosition(start);
    List<Event> events = reader.pullAll();
    assertThat(events.subList(2, events.size()))
        .hasSize(2501)
        .allMatch(event -> ((Event.Change) event).operations().isEmpty());
  }

  @Test
  void horizonSearchFindsTheOffsetAfterEarlierChanges() {
    long startMillis = cluster.getTimeMillis();
    for (int index = 0; index < 3000; index++) {
      cluster.advanceTime(1);
      cluster.writeRecords(NORTH, "p1", CHART);
    }
    TestReplica leader = cluster.getLeader(NORTH);
    leader.writeCheckpoint();
    for (int offset : List.of(0, 1, 2047, 2048, 2500, 3001)) {
      var search = cluster.getTeam(NORTH).getFeed().createHorizonSearch(startMillis + offset);
      assertThat(search.applyAsLong(leader.getStore())).isEqualTo(offset);
    }
  }

  private void assertEvents(String... expected) {
    assertThat(describeEvents(reader.pullAll())).containsExactly(expected);
  }
}

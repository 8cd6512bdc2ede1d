package io.epochsync.core.partition;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.NURSE;
import static io.epochsync.core.testing.TestCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.command.Command;
import io.epochsync.core.cursor.Cursor;
import io.epochsync.core.cursor.Timeline;
import io.epochsync.core.cursor.VersionSearch;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.team.Feed;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReader;
import io.epochsync.core.testing.TestReplica;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A backup has version 1. A reader sees version 2, which a restore loses and gives out again. */
final class DivergenceTest {
  private static final long HOUR_MILLIS = 3_600_000;

  private final TestCluster cluster = new TestCluster();
  private long lastTimelineId = 1_000_000;

  @ParameterizedTest
  @CsvSource({
    // Whether the cursor is of a mirror, the terms after the backup, the clock after the restore
    // in hours since the backup, and the restored version.
    "false, 0, 2, 1",
    "false, 0, -1, 1",
    "true, 0, 0, 1",
    "true, 1, -1, 1",
    "true, 3, 0, 1",
    "false, 100, 2, 0"
  })
  void restoredVersionDoesNotDependOnClocks(
      boolean isMirror, int lostTermCount, int clockHours, long expectedVersion) {
    TeamRef team = isMirror ? SOUTH : NORTH;
    List<Long> backup = createBackup(team);
    cluster.advanceTime(HOUR_MILLIS);
    startTerms(team, lostTermCount);
    writeDose("p1", "2");
    Cursor cursor = pullCursor(team);
    assertThat(cluster.getLeader(team).getPartition().findDivergence(team.name(), cursor)).isNull();

    cluster.advanceTime((clockHours - 1) * HOUR_MILLIS);
    restoreBackup(backup);
    writeDose("p1", "3");
    writeDose("p1", "4");
    startTerms(team, 2);
    cluster.getLeader(team).writeCheckpoint();
    cluster.getLeader(team).reloadPartition();

    assertThat(findVersion(team, cursor, "p1")).isEqualTo(expectedVersion);
    assertThat(findVersion(team, cursor, "unchanged")).isEqualTo(expectedVersion);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "2, false", "2, true"})
  void patientThatLeftTheTeamKeepsItsRestoredVersion(int writeCount, boolean hasReturned) {
    List<Long> backup = createBackup(NORTH);
    writeDose("p1", "2");
    Cursor cursor = pullCursor(NORTH);

    restoreBackup(backup);
    writeDose("unchanged", "2");
    for (int index = 0; index < writeCount; index++) {
      writeDose("p1", "3" + index);
    }
    cluster.assignPatient("unchanged", SOUTH);
    cluster.assignPatient("p1", SOUTH);
    if (hasReturned) {
      cluster.assignPatient("p1", NORTH);
      writeDose("p1", "4");
    }

    assertThat(findVersion(NORTH, cursor, "p1")).isOne();
  }

  @Test
  void changesThatTheFeedHasErasedDoNotCountAsRestored() {
    List<Long> backup = createBackup(NORTH);
    writeDose("p1", "2");
    Cursor cursor = pullCursor(NORTH);

    restoreBackup(backup);
    writeDose("p1", "3");
    writeDose("unchanged", "2");
    writeDose("p1", "4");
    cluster.assignPatient("p1", SOUTH);
    cluster.assignPatient("p1", NORTH);
    writeDose("p1", "5");
    cluster.getTeam(NORTH).getFeed().startScrub();
    cluster.getLeader(NORTH).writeCheckpoint();

    Feed.Range range = cluster.getTeam(NORTH).getFeed().selectRange(0);
    assertThat(range.reader().apply(cluster.getLeader(NORTH).getStore())).hasSize(3);
    assertThat(findVersion(NORTH, cursor, "p1")).isOne();
    assertThat(findVersion(NORTH, cursor, "unchanged")).isOne();
  }

  @Test
  void patientThatJoinedTheTeamAfterTheRestoreHasNoRestoredVersion() {
    List<Long> backup = createBackup(NORTH);
    cluster.assignPatient("p2", NORTH);
    writeDose("p2", "1");
    Cursor cursor = pullCursor(NORTH);

    restoreBackup(backup);
    cluster.assignPatient("p2", SOUTH);
    cluster.writeRecords(SOUTH, "p2", Operation.create("visit"));
    cluster.assignPatient("p2", NORTH);
    assertThat(findVersion(NORTH, cursor, "p2")).isZero();

    cluster.assignPatient("p2", SOUTH);
    assertThat(findVersion(NORTH, cursor, "p2")).isZero();
  }

  @Test
  void entryThatOnlyTheRestoredHistoryHasCommittedIsNotShared() {
    createBackup(NORTH);
    startTerms(NORTH, 1);
    long sharedTimelineId = lastTimelineId;
    long termStartIndex = listAppliedIndexes().get(NORTH.partition());
    startTerms(NORTH, 1);
    Cursor cursor = pullCursor(NORTH);

    // The restored leader keeps an entry of the shared term that the lost leader had dropped.
    cluster.truncateLog(NORTH.partition(), termStartIndex);
    writeDose("p1", "3");
    startTerms(NORTH, 1);

    assertThat(cursor.ancestors())
        .contains(new Timeline.Ancestor(sharedTimelineId, termStartIndex));
    assertThat(findVersion(NORTH, cursor, "p1")).isOne();
  }

  @ParameterizedTest
  @CsvSource({"7, 1,", "7, 2, BASE_LOST", "8, 1, BASE_LOST"})
  void recordedVersionDecidesAfterALogicalRestore(
      long restoreId, long baseVersion, MutationResult.Reason expected) {
    createBackup(NORTH);
    writeDose("p1", "2");
    cluster.getTeam(NORTH).findCopy("p1").getView().getImage().getLedger().recordRestore(7, 1);
    Mutation mutation =
        PatientFixture.createDependent("k", baseVersion, List.of(), Operation.create("visit"));

    assertThat(cluster.writeMutation(NORTH, NURSE, mutation.withRestoreId(restoreId)).reason())
        .isEqualTo(expected);
  }

  private List<Long> createBackup(TeamRef team) {
    cluster.setMembership(team, NURSE, true);
    for (String patient : List.of("p1", "unchanged")) {
      cluster.assignPatient(patient, NORTH, SOUTH);
      writeDose(patient, "1");
    }
    return listAppliedIndexes();
  }

  private List<Long> listAppliedIndexes() {
    return IntStream.range(0, TestCluster.PARTITION_COUNT)
        .mapToObj(index -> cluster.getLeader(index).getPartition().getAppliedIndex())
        .toList();
  }

  private void restoreBackup(List<Long> indexes) {
    for (int partition = 0; partition < indexes.size(); partition++) {
      cluster.restorePartition(partition, indexes.get(partition));
    }
  }

  private void startTerms(TeamRef team, int termCount) {
    for (int index = 0; index < termCount; index++) {
      cluster.commitCommand(team.partition(), new Command.StartTerm(++lastTimelineId));
    }
  }

  private void writeDose(String patient, String dose) {
    cluster.writeRecords(NORTH, patient, Operation.create("chart", Field.of("dose", dose)));
    cluster.deliverAll();
  }

  private Cursor pullCursor(TeamRef team) {
    TestReader reader = cluster.createReader(team);
    reader.pullAll();
    return reader.getCursor();
  }

  private long findVersion(TeamRef team, Cursor cursor, String patient) {
    TestReplica leader = cluster.getLeader(team);
    VersionSearch search =
        new VersionSearch(
            cluster.getTeam(team),
            leader.getPartition().findDivergence(team.name(), cursor),
            List.of(patient));
    for (Feed.Range range = search.selectNextRange();
        range != null;
        range = search.selectNextRange()) {
      search.addChanges(range, range.reader().apply(leader.getStore()));
    }
    return search.getVersion(patient);
  }
}

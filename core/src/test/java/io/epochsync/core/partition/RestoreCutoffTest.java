package io.epochsync.core.partition;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.NURSE;
import static io.epochsync.core.testing.TestCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.command.Command;
import io.epochsync.core.cursor.Cursor;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReader;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A backup has version 1. An author sees version 2, which a restore loses and gives out again. */
final class RestoreCutoffTest {
  private static final long HOUR_MILLIS = 3_600_000;

  private final TestCluster cluster = new TestCluster();
  private long lastTimelineId = 1_000_000;

  @ParameterizedTest
  @CsvSource({
    // Whether the cursor is of a mirror, the terms after the backup, the clock after the restore
    // in hours since the backup, and whether version 1 is known to have survived.
    "false, 0, 2, true",
    "false, 0, 0, true",
    "true, 0, 0, true",
    "false, 1, 0, true",
    "true, 4, 0, true",
    "false, 100, 2, false",
    "false, 0, -1, false",
    "true, 1, -1, false"
  })
  void reissuedVersionNeverPassesAsTheBase(
      boolean isMirror, int lostTermCount, int clockHours, boolean isSurvivorKnown) {
    TeamRef team = isMirror ? SOUTH : NORTH;
    cluster.assignPatient("p1", NORTH, SOUTH);
    cluster.setMembership(team, NURSE, true);
    cluster.writeRecords(NORTH, "p1", Operation.create("chart", Field.of("dose", "1")));
    cluster.deliverAll();
    long backupMillis = cluster.getTimeMillis();
    List<Long> backupIndexes =
        IntStream.range(0, TestCluster.PARTITION_COUNT)
            .mapToObj(index -> cluster.getLeader(index).getPartition().getAppliedIndex())
            .toList();

    cluster.advanceTime(HOUR_MILLIS);
    startTerms(team, lostTermCount);
    writeDose("2");
    TestReader reader = cluster.createReader(team);
    reader.pullAll();
    Cursor cursor = reader.getCursor();
    assertThat(cluster.getLeader(team).getPartition().findRestoreCutoff(cursor)).isNull();

    cluster.advanceTime(backupMillis + clockHours * HOUR_MILLIS + 1_000 - cluster.getTimeMillis());
    for (int index = 0; index < backupIndexes.size(); index++) {
      cluster.restorePartition(index, backupIndexes.get(index));
    }
    writeDose("3");
    startTerms(team, 2);
    cluster.getLeader(team).writeCheckpoint();
    cluster.getLeader(team).reloadPartition();
    long cutoffMillis = cluster.getLeader(team).getPartition().findRestoreCutoff(cursor);

    assertThat(writeField("dose", 2, cutoffMillis)).isEqualTo(Reason.BASE_LOST);
    assertThat(writeField("bed", 1, cutoffMillis))
        .isEqualTo(isSurvivorKnown ? null : Reason.BASE_LOST);
  }

  private void startTerms(TeamRef team, int termCount) {
    for (int index = 0; index < termCount; index++) {
      cluster.commitCommand(team.partition(), new Command.StartTerm(++lastTimelineId));
    }
  }

  private void writeDose(String dose) {
    cluster.writeRecords(NORTH, "p1", Operation.update("chart", Field.of("dose", dose)));
    cluster.deliverAll();
  }

  /** Returns the reason for which the write is held, or null if it is applied. */
  private Reason writeField(String field, long baseVersion, long cutoffMillis) {
    Operation update = Operation.update("chart", Field.of(field, "9"));
    Mutation mutation = PatientFixture.createDependent(field, baseVersion, List.of(), update);
    return cluster.writeMutation(NORTH, NURSE, mutation.withRestoreCutoff(cutoffMillis)).reason();
  }
}

package io.epochsync.core.audit;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.Target;
import io.epochsync.core.command.Command;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReplica;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

final class AuditLogTest {
  private static final Target PATIENT = Target.ofPatient("p1");

  private final TestCluster cluster = new TestCluster();
  private final TestReplica replica = cluster.getLeader(cluster.getDirectoryPartition("p1"));

  @Test
  void recordsOnlyChangesAndNewPurgesAndKeepsThemAcrossARestart() {
    cluster.assignPatient("p1", NORTH);
    cluster.assignPatient("p1", NORTH);
    cluster.purgePatient("p1", "visit");
    replica.writeCheckpoint();
    cluster.purgePatient("p1");
    var second = new AccessOperation.PurgePatient("second", List.of(), "case-2");
    cluster.runOperation(PATIENT, second);
    cluster.runOperation(PATIENT, second);
    cluster.assignPatient("p1", SOUTH);
    replica.reloadPartition();

    assertThat(searchEntries(new AuditLog.Query(0, 0, null, 10)))
        .extracting(entry -> entry.sequence() + " " + entry.event().action())
        .containsExactly(
            "0 PATIENT_ASSIGNED", "1 RECORDS_PURGED", "2 PATIENT_PURGED", "3 PATIENT_PURGED");
  }

  @Test
  void unstoredEventsAreBufferedChanges() {
    replica.writeCheckpoint();

    cluster.commitCommand(
        cluster.getDirectoryPartition("p1"), new Command.SetLateNotes("north", true, "admin"));

    assertThat(replica.getPartition().getBufferedBytes()).isPositive();
  }

  @Test
  void pagesInOrderWhenTheClockGoesBack() {
    for (int index = 0; index < 20; index++) {
      cluster.advanceTime(index % 5 == 4 ? -25 : 10);
      cluster.assignPatient("p1", index % 2 == 0 ? NORTH : SOUTH);
      if (index == 12) {
        replica.writeCheckpoint();
      }
    }
    List<AuditLog.Entry> entries = searchEntries(new AuditLog.Query(0, 0, null, 100));
    assertThat(entries).hasSize(20);
    assertThat(entries.getLast().event().timeMillis()).isEqualTo(cluster.getTimeMillis());
    for (int index = 0; index < 18; index++) {
      for (Target target : Arrays.asList(null, PATIENT)) {
        assertThat(
                searchEntries(
                    new AuditLog.Query(entries.get(index).orderMillis(), index, target, 3)))
            .isEqualTo(entries.subList(index, index + 3));
      }
    }
    assertThat(searchEntries(new AuditLog.Query(0, 0, Target.ofUser("p1"), 100))).isEmpty();
  }

  @Test
  void ordersByTimeAgainAfterAClockThatWasAhead() {
    cluster.advanceTime(3_600_000);
    cluster.assignPatient("p1", NORTH);
    cluster.advanceTime(-3_600_000);
    cluster.assignPatient("p1", SOUTH);
    replica.writeCheckpoint();
    replica.reloadPartition();
    cluster.advanceTime(10);
    long sinceMillis = cluster.getTimeMillis();
    cluster.assignPatient("p1", NORTH);

    for (Target target : Arrays.asList(null, PATIENT)) {
      assertThat(searchEntries(new AuditLog.Query(0, 0, target, 10)))
          .extracting(AuditLog.Entry::sequence)
          .containsExactly(1L, 2L, 0L);
      assertThat(searchEntries(new AuditLog.Query(sinceMillis, 0, target, 10)))
          .extracting(AuditLog.Entry::sequence)
          .containsExactly(2L, 0L);
    }
  }

  @Test
  void returnsEachEntryOnceIfACheckpointPrecedesTheSearchJob() {
    cluster.assignPatient("p1", NORTH);
    var search =
        replica.getPartition().getAuditLog().createSearch(new AuditLog.Query(0, 0, PATIENT, 10));
    replica.writeCheckpoint();

    assertThat(search.apply(replica.getStore())).hasSize(1);
  }

  private List<AuditLog.Entry> searchEntries(AuditLog.Query query) {
    return replica
        .getPartition()
        .getAuditLog()
        .createSearch(query)
        .apply(replica.getStore())
        .toList();
  }
}

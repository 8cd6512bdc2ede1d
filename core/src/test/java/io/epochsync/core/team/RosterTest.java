package io.epochsync.core.team;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.store.Cache;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReplica;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class RosterTest {
  private static final int PATIENT_COUNT = 16;
  private static final int RECORD_COUNT = 1_000;

  private final TestCluster cluster = new TestCluster();
  private final TestReplica replica = cluster.getLeader(NORTH);

  @Test
  void discardsViewsWhoseAdmissionsAreNotInMemory() {
    cluster.assignPatient("p1", NORTH);
    replica.writeCheckpoint();
    replica.reloadPartition();
    Team team = cluster.getTeam(NORTH);
    PatientCopy copy = team.findCopy("p1").getView().getCopy();
    assertThat(team.streamLoadedAdmissions()).isEmpty();

    team.discardViews();

    assertThat(copy.hasView()).isFalse();
  }

  @Test
  void lookupDoesNotLoadThePurgedRecordsOfOtherPatients() {
    String[] records =
        IntStream.range(0, RECORD_COUNT).mapToObj("r%d"::formatted).toArray(String[]::new);
    IntStream.range(0, PATIENT_COUNT).forEach(number -> cluster.assignPatient("p" + number, NORTH));
    IntStream.range(0, PATIENT_COUNT)
        .forEach(number -> cluster.purgePatient("p" + number, records));
    replica.writeCheckpoint();
    replica.reloadPartition();
    Cache pages = replica.getPartition().store.caches.pages();
    long initialBytes = pages.getUsedBytes();

    assertThat(cluster.getTeam(NORTH).findCopy("p7").getPurgedRecords()).hasSize(RECORD_COUNT);

    assertThat(pages.getUsedBytes() - initialBytes).isBetween(100_000L, 128L << 10);
  }
}

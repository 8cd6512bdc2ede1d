package io.epochsync.core.page;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.NURSE;
import static io.epochsync.core.testing.TestCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.page.CursorExplanation.Action;
import io.epochsync.core.page.CursorExplanation.Backlog;
import io.epochsync.core.page.CursorExplanation.NextPull;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReader;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Operation;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class CursorExplanationTest {
  private final TestCluster cluster = new TestCluster();
  private final TestReader reader = cluster.createReader(NORTH);

  @BeforeEach
  void createBacklog() {
    List.of("p1", "p2", "p3").forEach(patient -> cluster.assignPatient(patient, NORTH));
    reader.pullAll();
    for (String patient : List.of("p1", "p1", "p2")) {
      cluster.writeRecords(
          NORTH,
          patient,
          Operation.create("chart", TestCluster.createField("note", "x".repeat(3000))));
    }
    cluster.assignPatient("p3", SOUTH);
    cluster.assignPatient("p4", NORTH);
    cluster.assignPatient("p5", NORTH);
  }

  @Test
  void countsTheBacklogUntilTheReaderIsCurrent() {
    assertThat(explainPull())
        .isEqualTo(new NextPull(Action.CATCH_UP, null, null, new Backlog(1, 2, 3)));
    reader.pullAll();
    assertThat(explainPull().action()).isEqualTo(Action.NONE);
  }

  @Test
  void predictsTheResyncThatThePullGets() {
    cluster.truncateFeed(NORTH);
    NextPull predicted = explainPull();
    reader.setPageBytes(Limits.MIN_PAGE_BYTES);
    Event.Resync resync = (Event.Resync) reader.pullPage().events().get(1);

    assertThat(predicted)
        .isEqualTo(
            new NextPull(
                Action.RESYNC, "tombstone_horizon_passed", resync.detail(), new Backlog(1, 2, 0)));
    assertThat(explainPull().action()).isEqualTo(Action.CONTINUE_RESYNC);
  }

  @Test
  void namesALostAndARegainedMembership() {
    cluster.setMembership(NORTH, NURSE, false);
    assertThat(explainPull())
        .isEqualTo(new NextPull(Action.REMOVE_TEAM, "membership_revoked", null, Backlog.EMPTY));
    cluster.setMembership(NORTH, NURSE, true);
    assertThat(explainPull().reason()).isEqualTo("membership_changed");
    assertThat(explainPull().backlog()).isEqualTo(Backlog.EMPTY);
  }

  private NextPull explainPull() {
    return CursorExplanation.create(
            cluster.getLeader(NORTH).getPartition(), NORTH.name(), NURSE, reader.getCursor())
        .nextPull();
  }
}

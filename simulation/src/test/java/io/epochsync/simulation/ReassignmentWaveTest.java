package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.model.Author;
import io.epochsync.core.testing.TestReader;
import io.epochsync.protocol.Limits;
import io.epochsync.simulation.workload.Tablet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A wave of reassignments costs each reconnecting tablet only the patients that moved. */
final class ReassignmentWaveTest {
  private static final int TABLET_COUNT = 100;
  private static final int PATIENT_COUNT = 60;
  private static final int MOVED_COUNT = 15;

  private final Scenario scenario = new Scenario(3);

  @Test
  void massReconnectAfterAWaveCausesNoTeamWideResync() {
    for (int index = 0; index < PATIENT_COUNT; index++) {
      scenario.importPatient("n" + index, "north");
      scenario.importPatient("s" + index, "south");
    }
    List<Tablet> tablets = IntStream.range(0, TABLET_COUNT).mapToObj(this::createTablet).toList();
    syncAtOnce(tablets);
    tablets.forEach(Tablet::takeNotices);

    List<String> expectedNotices = new ArrayList<>();
    List<CompletableFuture<?>> wave = new ArrayList<>();
    for (int index = 0; index < PATIENT_COUNT; index++) {
      wave.add(scenario.pushRecord(scenario.otherNode, "n" + index, "visit"));
      if (index < MOVED_COUNT) {
        wave.add(scenario.administrator.assignPatient("n" + index, List.of("south")));
        wave.add(scenario.administrator.assignPatient("s" + index, List.of("north")));
        expectedNotices.add("remove n" + index + " ACCESS_REVOKED");
        expectedNotices.add("resync s" + index + " ACCESS_GAINED");
      }
    }
    wave.forEach(scenario::awaitResult);
    long stateCountBefore = getSentStateCount();
    syncAtOnce(tablets);

    assertThat(getSentStateCount() - stateCountBefore).isEqualTo(TABLET_COUNT * MOVED_COUNT);
    for (Tablet tablet : tablets) {
      assertThat(TestReader.describeEvents(tablet.takeNotices()))
          .containsExactlyInAnyOrderElementsOf(expectedNotices);
      assertThat(tablet.getClient().listPatients("north")).hasSize(PATIENT_COUNT);
      tablet.checkConvergence();
    }
    scenario.scheduler.runFor(0);
  }

  private Tablet createTablet(int index) {
    scenario.awaitResult(scenario.administrator.setMembership("north", "user" + index, true));
    return new Tablet(
        scenario.cluster, new Author("user" + index, "tablet"), Limits.DEFAULT_PAGE_BYTES);
  }

  private void syncAtOnce(List<Tablet> tablets) {
    tablets.stream().map(Tablet::syncAndCheck).toList().forEach(scenario::awaitResult);
    scenario.scheduler.runFor(1);
  }

  private long getSentStateCount() {
    return scenario.cluster.getCheckers().statistics().getCounts().get("states");
  }
}

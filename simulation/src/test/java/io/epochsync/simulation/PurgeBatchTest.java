package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.consensus.simulated.SimulatedNetwork;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Compares the order in which a batch of purges and a later revoke finish. */
final class PurgeBatchTest {
  private static final int PURGE_COUNT = 60;

  private final Scenario scenario = new Scenario(1);

  @BeforeEach
  void importPatients() {
    IntStream.range(0, PURGE_COUNT).forEach(index -> scenario.importPatient("p" + index, "north"));
    scenario.scheduler.runFor(5_000); // Earlier fences wait for the leases of a former leader.
    scenario.cluster.getNetwork().setConditions(new SimulatedNetwork.Conditions(5_000, 0, 0, 0, 0));
  }

  @Test
  void purgesWaitForAdmissionWhileThereAreLiveWrites() {
    scenario.awaitResult(scenario.pushRecord(scenario.leader, "p0", "visit"));

    assertThat(countPurgesFinishedBeforeRevoke()).isLessThan(PURGE_COUNT / 4);
  }

  @Test
  void purgesRunTogetherWithoutLiveWrites() {
    assertThat(countPurgesFinishedBeforeRevoke()).isEqualTo(PURGE_COUNT);
  }

  private long countPurgesFinishedBeforeRevoke() {
    List<CompletableFuture<String>> purges =
        IntStream.range(0, PURGE_COUNT)
            .mapToObj(index -> scenario.administrator.purgePatient("p" + index, List.of()))
            .toList();
    scenario.awaitResult(scenario.administrator.setMembership("south", "visitor", true));
    scenario.awaitResult(scenario.administrator.setMembership("south", "visitor", false));
    long finishedCount = purges.stream().filter(CompletableFuture::isDone).count();
    purges.forEach(scenario::awaitResult);
    return finishedCount;
  }
}

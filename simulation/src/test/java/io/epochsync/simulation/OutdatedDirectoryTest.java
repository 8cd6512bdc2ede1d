package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A push arrives at a node whose replica of the directory lacks the latest reassignment. */
final class OutdatedDirectoryTest {
  private final Scenario scenario = new Scenario(1);

  @Test
  void writeToAGainedPatientIsNotRejected() {
    scenario.importPatient("p1", "south");

    assertThat(pushAfterPostponedMove("north")).isEqualTo(MutationResult.Status.APPLIED);
  }

  @Test
  void writeToARegainedPatientIsNotHeld() {
    scenario.importPatient("p1", "south", "north");
    scenario.awaitResult(scenario.administrator.assignPatient("p1", List.of("south")));

    assertThat(pushAfterPostponedMove("south", "north")).isEqualTo(MutationResult.Status.APPLIED);
  }

  @Test
  void writeToALostPatientIsNotApplied() {
    scenario.importPatient("p1", "south", "north");

    assertThat(pushAfterPostponedMove("south")).isEqualTo(MutationResult.Status.HELD);
  }

  private MutationResult.Status pushAfterPostponedMove(String... teams) {
    scenario.scheduler.runFor(5_000);
    scenario.overloadNode(scenario.otherNode, 10_000);
    scenario.awaitResult(scenario.administrator.assignPatient("p1", List.of(teams)));
    Mutation mutation = Mutation.of("key", "p1", Operations.of(Operation.delete("chart")));
    return scenario
        .awaitResult(
            scenario.cluster.pushMutations(scenario.otherNode, Scenario.NURSE, List.of(mutation)))
        .getFirst()
        .status();
  }
}

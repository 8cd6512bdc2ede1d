package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.Edit;
import io.epochsync.consensus.simulated.SimulatedNetwork;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.workload.DirectReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A tablet of north writes to a patient whose home is south, which another node leads. */
final class ForwardedWriteTest {
  private static final int WRITE_COUNT = 60;

  private final Scenario scenario = new Scenario(3);
  private final DirectReader reader = new DirectReader(scenario.cluster, Scenario.NURSE, "north");
  private int keyCount;

  @BeforeEach
  void sharePatient() {
    scenario.awaitResult(
        scenario.administrator.setMembership("south", Scenario.NURSE.user(), true));
    scenario.importPatient("p1", "south", "north");
    scenario.scheduler.runFor(20_000);
    assertThat(scenario.findLeader("north")).isNotEqualTo(scenario.findLeader("south"));
    scenario
        .cluster
        .getNetwork()
        .setConditions(new SimulatedNetwork.Conditions(50_000, 0, 0, 0, 0));
  }

  /** A further round trip to the home would make it 1.4 times as long. */
  @Test
  void forwardedWriteTakesAsLongAsOneAtTheHome() {
    assertThat(measureWrites("north")).isLessThan(1.2 * measureWrites("south"));
  }

  @Test
  void mirrorHasTheWriteAtItsAcknowledgement() {
    SimulatedNode mirror = scenario.findLeader("north");
    scenario.pullEvents(reader, mirror);

    for (int index = 0; index < WRITE_COUNT; index++) {
      scenario.awaitResult(pushRecord(mirror, "north"));
      assertThat(scenario.pullEvents(reader, mirror)).hasSize(1);
    }
  }

  /**
   * The last write's message is queued while the deliveries of the others are in flight. Waiting
   * for one would make it at least 1.4 times as long.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void deliveryDoesNotWaitForEarlierOnes(int earlierCount) {
    SimulatedNode home = scenario.findLeader("south");
    long totalMicros = 0;
    for (int index = 0; index < WRITE_COUNT; index++) {
      List<CompletableFuture<?>> earlierWrites = new ArrayList<>();
      while (earlierWrites.size() < earlierCount) {
        earlierWrites.add(pushRecord(home, "south"));
        scenario.scheduler.runFor(25);
      }
      long startMicros = scenario.scheduler.getTimeMicros();
      scenario.awaitResult(pushRecord(home, "south"));
      totalMicros += scenario.scheduler.getTimeMicros() - startMicros;
      earlierWrites.forEach(scenario::awaitResult);
    }

    assertThat(totalMicros / measureWrites("south")).isLessThan(1.2);
  }

  private double measureWrites(String team) {
    SimulatedNode leader = scenario.findLeader(team);
    long startMicros = scenario.scheduler.getTimeMicros();
    IntStream.range(0, WRITE_COUNT).forEach(_ -> scenario.awaitResult(pushRecord(leader, team)));
    return scenario.scheduler.getTimeMicros() - startMicros;
  }

  private CompletableFuture<?> pushRecord(SimulatedNode node, String team) {
    String key = "note-" + keyCount++;
    Operations operations = Operations.of(Operation.create(key, Edit.createTextField("text", key)));
    return scenario
        .cluster
        .pushMutations(
            node,
            Scenario.NURSE,
            List.of(
                new Mutation(key, "p1", operations, Mutation.NO_BASE_VERSION, team, false, false)))
        .thenApply(
            results ->
                assertThat(results.getFirst().status()).isEqualTo(MutationResult.Status.APPLIED));
  }
}

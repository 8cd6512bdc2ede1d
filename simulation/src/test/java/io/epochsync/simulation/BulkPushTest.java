package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.Edit;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.simulated.SimulatedNetwork;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class BulkPushTest {
  private static final int PUSH_COUNT = 60;
  private static final int MUTATIONS_PER_PUSH = 10;

  /** The pushes need several times as long as a forwarded request waits for its first answer. */
  @Test
  void forwardedPushesThatWaitForAdmissionAreExecutedOnce() {
    Scenario scenario = createScenarioWithSlowNetwork();

    List<CompletableFuture<List<MutationResult>>> pushes =
        IntStream.range(0, PUSH_COUNT)
            .mapToObj(
                index ->
                    scenario.cluster.pushMutations(
                        scenario.otherNode, Scenario.NURSE, createMutations("p" + index)))
            .toList();

    assertThat(pushes.stream().flatMap(push -> scenario.awaitResult(push).stream()))
        .hasSize(PUSH_COUNT * MUTATIONS_PER_PUSH)
        .allMatch(result -> result.status() == MutationResult.Status.APPLIED)
        .noneMatch(MutationResult::duplicate);
  }

  @Test
  void pushesWhoseCallersHaveGoneAreCanceled() {
    Scenario scenario = createScenarioWithSlowNetwork();
    setFollowerLogsSuspended(scenario, true);
    long closeMillis = scenario.scheduler.getTimeMillis() + 500;
    for (int index = 0; index < PUSH_COUNT; index++) {
      var _ =
          scenario.cluster.pushMutations(
              scenario.otherNode,
              Scenario.NURSE,
              createMutations("p" + index),
              () -> scenario.scheduler.getTimeMillis() > closeMillis);
    }
    // The leader needs about 4 s to learn that a caller has gone, so nothing commits before that.
    scenario.scheduler.runFor(6_000);
    setFollowerLogsSuspended(scenario, false);
    scenario.scheduler.runFor(12_000);

    // The network reorders the pushes, so any of them can have started first.
    scenario.cluster.getNetwork().setConditions(SimulatedNetwork.Conditions.RELIABLE);
    int startedCount = 0;
    for (int index = 0; index < PUSH_COUNT; index++) {
      List<MutationResult> results =
          scenario.awaitResult(
              scenario.cluster.pushMutations(
                  scenario.otherNode, Scenario.NURSE, createMutations("p" + index)));
      assertThat(results).allMatch(result -> result.status() == MutationResult.Status.APPLIED);
      startedCount += results.stream().anyMatch(MutationResult::duplicate) ? 1 : 0;
    }
    assertThat(startedCount).isLessThanOrEqualTo(PUSH_COUNT / 5);
  }

  /** At the smallest limit, each push takes a round trip of 50 ms by itself. */
  @Test
  void distantReplicasDoNotKeepTheLimitAtItsMinimum() {
    Scenario scenario = new Scenario(1);
    IntStream.range(0, PUSH_COUNT).forEach(index -> scenario.importPatient("p" + index, "north"));
    scenario.cluster.getNetwork().setMachineDelay(scenario.leader.getMachine(), 25);
    scenario.scheduler.runFor(60_000);
    for (int index = 0; index < 300; index++) {
      String record = "live" + index;
      scenario.scheduler.scheduleMillis(
          20L * index, () -> scenario.pushRecord(scenario.leader, "p0", record));
    }
    scenario.scheduler.runFor(500);
    long startMillis = scenario.scheduler.getTimeMillis();

    IntStream.range(0, PUSH_COUNT)
        .mapToObj(
            index ->
                scenario.cluster.pushMutations(
                    scenario.leader, Scenario.NURSE, createMutations("p" + index).subList(0, 3)))
        .toList()
        .forEach(scenario::awaitResult);

    assertThat(scenario.scheduler.getTimeMillis() - startMillis)
        .isLessThan(PUSH_COUNT * 50 * 2 / 3);
  }

  private static void setFollowerLogsSuspended(Scenario scenario, boolean isSuspended) {
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      if (node != scenario.leader) {
        node.getMachine().getLoop().setJobsSuspended(EventLoop.Priority.LOG_WRITE, isSuspended);
      }
    }
  }

  private static Scenario createScenarioWithSlowNetwork() {
    Scenario scenario = new Scenario(1);
    IntStream.range(0, PUSH_COUNT).forEach(index -> scenario.importPatient("p" + index, "north"));
    scenario
        .cluster
        .getNetwork()
        .setConditions(new SimulatedNetwork.Conditions(200_000, 0, 0, 0, 0));
    return scenario;
  }

  private static List<Mutation> createMutations(String patient) {
    return IntStream.range(0, MUTATIONS_PER_PUSH)
        .mapToObj(
            index ->
                Mutation.of(
                    patient + "-" + index,
                    patient,
                    Operations.of(
                        Operation.create(
                            "visit" + index, Edit.createTextField("note", "x".repeat(25_000))))))
        .toList();
  }
}

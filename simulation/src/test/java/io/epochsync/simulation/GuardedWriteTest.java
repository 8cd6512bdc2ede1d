package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.consensus.simulated.SimulatedNetwork;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.check.Statistics;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.workload.Administrator;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The write rules of {@code write-policy.yaml} in a cluster with faults. */
final class GuardedWriteTest {
  private static final int SEED_COUNT = 20;

  @Test
  void seedsWithAPolicyPassAndReachEveryViolation() {
    Statistics statistics = new Statistics();
    LongStream.range(0, SEED_COUNT)
        .parallel()
        .mapToObj(index -> Simulator.runSeed(Simulator.FIRST_POLICY_SEED + index))
        .forEach(result -> statistics.addCounts(result.statistics()));
    assertThat(statistics.getCounts())
        .containsKeys(
            "violations of roles.create",
            "violations of roles.update",
            "violations of roles.delete",
            "violations of fields",
            "violations of lockedWhen",
            "releases refused for a violation of a write with another reason");
  }

  /** The home moves from south to east, and south loses its leader after {@code killMillis}. */
  @ParameterizedTest
  @ValueSource(ints = {0, 50, 100, 150, 200, 300})
  void guardsSurviveAForwardDuringAHandoffAndALeaderChange(int killMillis) {
    Scenario scenario = new Scenario(3);
    SimulatedCluster cluster = scenario.cluster;
    cluster.getCheckers().writes().getRules().enablePolicy();
    scenario.awaitResult(scenario.administrator.createTeam("east"));
    scenario.importPatient("p1", "south", "north");
    Operations signature = Operations.of(Operation.create("visit2", Field.of("flag", "false")));
    scenario.awaitResult(
        cluster.pushMutations(
            scenario.leader,
            SimulatedCluster.ADMINISTRATOR,
            List.of(Mutation.of("sign", "p1", signature))));
    scenario.scheduler.runFor(20_000);
    SimulatedNode victim = scenario.findLeader("south");
    SimulatedNode mirror = scenario.findLeader("north");
    assertThat(mirror).isNotEqualTo(victim);
    cluster.getNetwork().setConditions(new SimulatedNetwork.Conditions(10_000, 0, 0, 0, 0));

    Administrator caller = new Administrator(cluster, List.of(mirror));
    CompletableFuture<?> move = caller.assignPatient("p1", List.of("east", "north"));
    List<Mutation> edits = new ArrayList<>();
    List<CompletableFuture<?>> pushes = new ArrayList<>();
    for (int millis = 0; millis < 400; millis += 10) {
      if (millis == killMillis) {
        victim.killProcess();
      }
      Operations edit = Operations.of(Operation.update("visit2", Field.of("flag", "true")));
      edits.add(
          new Mutation(
              "edit" + millis, "p1", edit, Mutation.NO_BASE_VERSION, "north", false, false));
      pushes.add(cluster.pushMutations(mirror, Scenario.NURSE, List.of(edits.getLast())));
      scenario.scheduler.runFor(10);
    }
    scenario.awaitResult(move);
    pushes.forEach(scenario::awaitResult);

    assertThat(scenario.awaitResult(cluster.pushMutations(mirror, Scenario.NURSE, edits)))
        .containsOnly(MutationResult.refused(MutationResult.Reason.RULE_VIOLATION));
  }
}

package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.Edit;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Revokes on nodes that batch their syncs and frames for live writes, in virtual time. */
final class BusyAccessLatencyTest {
  private static final int TEAM_COUNT = 6;
  private static final int REVOKE_COUNT = 20;
  private static final int REVOKE_INTERVAL_MILLIS = 200;
  private static final long BATCHING_MILLIS = 5;

  private final Scenario scenario = new Scenario(TEAM_COUNT);
  private final LongSummaryStatistics writeMillis = new LongSummaryStatistics();
  private final LongSummaryStatistics revokeMillis = new LongSummaryStatistics();

  @Test
  void stepsOfARevokeDoNotWaitForTheSyncCycle() {
    for (int team = 0; team < TEAM_COUNT; team++) {
      scenario.awaitResult(scenario.administrator.createTeam("t" + team));
      scenario.awaitResult(
          scenario.administrator.setMembership("t" + team, Scenario.NURSE.user(), true));
      scenario.importPatient("p" + team, "t" + team);
    }
    for (int index = 0; index < REVOKE_COUNT; index++) {
      scenario.awaitResult(scenario.administrator.setMembership("north", "u" + index, true));
    }
    scenario.scheduler.runFor(20_000);
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      node.getMachine().getLoop().setBatchingMillis(BATCHING_MILLIS);
    }

    for (int millis = 0; millis < REVOKE_COUNT * REVOKE_INTERVAL_MILLIS; millis++) {
      recordLatency(writeMillis, pushNote(millis % TEAM_COUNT, "note-" + millis));
      if (millis % REVOKE_INTERVAL_MILLIS == REVOKE_INTERVAL_MILLIS / 4) {
        String user = "u" + millis / REVOKE_INTERVAL_MILLIS;
        recordLatency(revokeMillis, scenario.administrator.setMembership("north", user, false));
      }
      scenario.scheduler.runFor(1);
    }

    assertThat(revokeMillis.getCount()).isEqualTo(REVOKE_COUNT);
    // Its four commits and six messages take 6.5 times as long as a write if they wait.
    assertThat(revokeMillis.getAverage()).isLessThan(5 * writeMillis.getAverage());
  }

  private CompletableFuture<?> pushNote(int teamIndex, String key) {
    String team = "t" + teamIndex;
    Operations operations = Operations.of(Operation.create(key, Edit.createTextField("text", key)));
    Mutation mutation =
        new Mutation(
            key, "p" + teamIndex, operations, Mutation.NO_BASE_VERSION, team, false, false);
    return scenario.cluster.pushMutations(
        scenario.findLeader(team), Scenario.NURSE, List.of(mutation));
  }

  private void recordLatency(LongSummaryStatistics latencies, CompletableFuture<?> call) {
    long startMillis = scenario.scheduler.getTimeMillis();
    call.thenRun(() -> latencies.accept(scenario.scheduler.getTimeMillis() - startMillis));
  }
}

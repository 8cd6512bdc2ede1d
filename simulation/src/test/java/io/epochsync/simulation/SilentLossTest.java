package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedNode;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SilentLossTest {
  private static final int NODE_COUNT = 6;
  private static final int TEAM_COUNT = 24;

  /** The second row fails if a node still calls the leader that answered its last call. */
  @ParameterizedTest
  @CsvSource({"0, 3500", "10000, 500"})
  void revokesCompleteSoonAfterAMachineLosesPower(long delayMillis, long maxLatencyMillis) {
    for (int offset = 1; offset < NODE_COUNT; offset++) {
      Scenario scenario =
          new Scenario(
              new ClusterShape(NODE_COUNT, 12, 3, 1 << 20, 1L << 30, Long.MAX_VALUE, 300_000));
      for (int team = 0; team < TEAM_COUNT; team++) {
        scenario.awaitResult(scenario.administrator.createTeam("team" + team));
      }
      setMemberships(scenario, true);
      SimulatedNode lostNode =
          scenario.cluster.getNodes().get((scenario.leader.getId() + offset) % NODE_COUNT);
      lostNode.cutPower();
      scenario.scheduler.runFor(delayMillis);

      long startMillis = scenario.scheduler.getTimeMillis();
      setMemberships(scenario, false);
      assertThat(scenario.scheduler.getTimeMillis() - startMillis)
          .as("latency after the loss of %s", lostNode)
          .isLessThan(maxLatencyMillis);
    }
  }

  private static void setMemberships(Scenario scenario, boolean isMember) {
    scenario.awaitResult(
        CompletableFuture.allOf(
            IntStream.range(0, TEAM_COUNT)
                .mapToObj(
                    team ->
                        scenario.administrator.setMembership(
                            "team" + team, "user" + team, isMember))
                .toArray(CompletableFuture<?>[]::new)));
  }
}

package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.model.Lists;
import io.epochsync.protocol.TeamRoute;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SuccessionTest {
  private final Scenario scenario = new Scenario(12);

  @Test
  void secondListedReplicaSucceedsAKilledLeader() {
    for (int index = 0; index < 12; index++) {
      scenario.awaitResult(scenario.administrator.createTeam("team" + index));
      scenario.awaitResult(
          scenario.administrator.setMembership("team" + index, Scenario.NURSE.user(), true));
    }
    scenario.scheduler.runFor(5_000);
    List<TeamRoute> before = listRoutes();
    String killedUrl =
        before.getFirst().replicas().stream().sorted().toList().get(scenario.leader.getId());
    assertThat(before).anyMatch(route -> route.replicas().getFirst().equals(killedUrl));

    scenario.leader.killProcess();
    scenario.scheduler.runFor(1_500);

    assertThat(listRoutes())
        .zipSatisfy(
            before,
            (route, previous) ->
                assertThat(route.replicas().getFirst())
                    .isEqualTo(Lists.subtract(previous.replicas(), List.of(killedUrl)).getFirst()));
  }

  private List<TeamRoute> listRoutes() {
    return scenario.awaitResult(scenario.cluster.listTeams(scenario.otherNode, Scenario.NURSE));
  }
}

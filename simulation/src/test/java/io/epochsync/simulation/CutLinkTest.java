package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.protocol.MutationResult;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.workload.Administrator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One link between two of three nodes is cut, so each partition keeps its leader. */
final class CutLinkTest {
  private static final List<String> TEAMS = List.of("north", "south", "east");

  private final Scenario scenario = new Scenario(3);

  @ParameterizedTest
  @CsvSource({"0, true", "1, true", "2, true", "0, false", "1, false", "2, false"})
  void revokesAndSharedWritesContinue(int connectedIndex, boolean isCutBothWays) {
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    SimulatedNode connected = nodes.get(connectedIndex);
    Administrator administrator = new Administrator(scenario.cluster, List.of(connected));
    List<String> users = IntStream.range(0, 6).mapToObj(index -> "nurse-" + index).toList();
    scenario.awaitResult(scenario.administrator.createTeam("east"));
    for (String team : TEAMS) {
      users.forEach(user -> scenario.awaitResult(administrator.setMembership(team, user, true)));
    }
    scenario.importPatient("p1", TEAMS.toArray(String[]::new));
    scenario.scheduler.runFor(20_000);
    assertThat(nodes).allMatch(SimulatedNode::isLeader);
    var first = nodes.get((connectedIndex + 1) % 3).getMachine();
    var second = nodes.get((connectedIndex + 2) % 3).getMachine();

    scenario.cluster.getNetwork().blockLink(first, second);
    if (isCutBothWays) {
      scenario.cluster.getNetwork().blockLink(second, first);
    }
    scenario.scheduler.runFor(3_000);

    for (String team : TEAMS) {
      users.forEach(user -> scenario.awaitResult(administrator.setMembership(team, user, false)));
      assertThat(scenario.awaitResult(scenario.pushRecord(connected, "p1", team)).status())
          .isEqualTo(MutationResult.Status.APPLIED);
    }
  }
}

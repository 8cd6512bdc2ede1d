package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.data.admission.Shortage;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.TeamRoute;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One node is down, so a partition requires another, whose disk all its partitions share. */
final class RequiredDiskTest {
  private static final int PARTITION_COUNT = 10;

  private final Scenario scenario =
      new Scenario(
          new ClusterShape(5, PARTITION_COUNT, 3, 1 << 20, 1 << 30, Long.MAX_VALUE, 3_600_000));

  @ParameterizedTest
  @EnumSource
  void partitionsThatCanFillTheRequiredDiskRefuseNewData(Shortage.Kind kind) {
    for (int index = 0; index < PARTITION_COUNT; index++) {
      String team = "t" + index;
      scenario.awaitResult(scenario.administrator.createTeam(team));
      scenario.awaitResult(scenario.administrator.setMembership(team, Scenario.NURSE.user(), true));
      scenario.importPatient("patient-" + team, team);
    }
    List<TeamRoute> routes =
        scenario.awaitResult(scenario.cluster.listTeams(scenario.leader, Scenario.NURSE)).stream()
            .filter(route -> !route.team().equals("north"))
            .toList();
    SimulatedNode shortNode = findNode(routes.getFirst().replicas().get(0));
    SimulatedNode stoppedNode = findNode(routes.getFirst().replicas().get(1));
    stoppedNode.killProcess();
    shortNode.setShortage(new Shortage(kind, "lacks a resource"));
    scenario.scheduler.runFor(10_000);

    assertThat(routes.stream().map(route -> isOn(route, shortNode) && !isOn(route, stoppedNode)))
        .contains(true);
    assertThat(routes.stream().map(route -> isOn(route, shortNode))).contains(false);
    for (TeamRoute route : routes) {
      CompletableFuture<MutationResult> push =
          scenario.pushRecord(shortNode, "patient-" + route.team(), "visit");
      scenario.scheduler.runUntil("the push ends", 60_000, push::isDone);
      boolean isApplied =
          !push.isCompletedExceptionally() && push.join().status() == MutationResult.Status.APPLIED;
      assertThat(isApplied)
          .as("%s", route)
          .isEqualTo(
              switch (kind) {
                case MEMORY -> true;
                case DISK -> !isOn(route, shortNode);
                case DISK_RESERVE -> false;
              });
    }
  }

  private static boolean isOn(TeamRoute route, SimulatedNode node) {
    return route.replicas().contains(node.getClientUrl());
  }

  private SimulatedNode findNode(String url) {
    return scenario.cluster.getNodes().stream()
        .filter(node -> node.getClientUrl().equals(url))
        .findFirst()
        .orElseThrow();
  }
}

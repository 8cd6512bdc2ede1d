package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.protocol.MutationResult;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** How long a node holds a call that it cannot take to a leader. */
final class RoutedCallTest {
  private final Scenario scenario =
      new Scenario(new ClusterShape(3, 1, 3, 1 << 20, 1L << 30, Long.MAX_VALUE, 300_000));
  private final SimulatedNode follower = scenario.otherNode;

  RoutedCallTest() {
    scenario.importPatient("p1", "north");
  }

  @Test
  void callIsRepeatedWhenTheLeaderChanges() {
    scenario.leader.cutPower();
    scenario.scheduler.runFor(700);

    CompletableFuture<MutationResult> push = scenario.pushRecord(follower, "p1", "visit");
    scenario.scheduler.runUntil(
        "a follower leads",
        5_000,
        () ->
            scenario.cluster.getNodes().stream()
                .anyMatch(node -> node != scenario.leader && node.isLeader()));

    assertThat(measureMillis(() -> scenario.awaitResult(push))).isLessThan(200);
    assertThat(push.join().status()).isEqualTo(MutationResult.Status.APPLIED);
  }

  @Test
  void isolatedNodeEndsItsCallsAndRefusesNewOnes() {
    scenario.isolateNode(follower);

    CompletableFuture<MutationResult> push = scenario.pushRecord(follower, "p1", "visit");

    assertThat(measureMillis(() -> scenario.awaitResult(push))).isLessThan(3_000);
    assertThat(push.join().status()).isEqualTo(MutationResult.Status.RETRY);
    long refusalMillis =
        measureMillis(
            () ->
                assertThatThrownBy(
                        () -> scenario.awaitResult(scenario.pushRecord(follower, "p1", "visit")))
                    .hasMessageContaining("replicas do not serve"));
    assertThat(refusalMillis).isLessThan(10);

    scenario.cluster.getNetwork().unblockLinks();
    scenario.scheduler.runFor(500);

    assertThat(scenario.awaitResult(scenario.pushRecord(follower, "p1", "visit")).status())
        .isEqualTo(MutationResult.Status.APPLIED);
  }

  @Test
  void callToSilentReplicasEndsAtItsDeadline() {
    Scenario large =
        new Scenario(new ClusterShape(7, 1, 3, 1 << 20, 1L << 30, Long.MAX_VALUE, 300_000));
    List<SimulatedNode> replicas = large.listNodesOfNorth();
    SimulatedNode entryNode =
        large.cluster.getNodes().stream()
            .filter(node -> !replicas.contains(node))
            .findFirst()
            .orElseThrow();
    large.scheduler.runFor(2_000);
    replicas.forEach(SimulatedNode::pauseProcess);
    long startMillis = large.scheduler.getTimeMillis();

    assertThatThrownBy(() -> large.awaitResult(large.cluster.listTeams(entryNode, Scenario.NURSE)))
        .hasMessageMatching(".*(no reachable leader|did not respond).*");

    assertThat(large.scheduler.getTimeMillis() - startMillis).isBetween(7_900L, 8_100L);
  }

  private long measureMillis(Runnable action) {
    long startMillis = scenario.scheduler.getTimeMillis();
    action.run();
    return scenario.scheduler.getTimeMillis() - startMillis;
  }
}

package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.Edit;
import io.epochsync.cluster.runtime.CpuUsage;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class SlowNodePushTest {
  private static final CpuUsage PAUSED = new CpuUsage(0, 4, 0, false, 800, 0);

  private final Scenario scenario = new Scenario(1);
  private final SimulatedNode slowNode = scenario.leader;

  @BeforeEach
  void importPatient() {
    scenario.importPatient("p1", "north");
  }

  @Test
  void waitingBulkPushIsReturnedWithItsNewLeader() {
    // Each of these occupies the window for half a second.
    for (int count = 0; count < 16; count++) {
      OverloadInjector.overloadNode(scenario.cluster, slowNode, 60_000, 0);
    }
    scenario.scheduler.runFor(100);
    CompletableFuture<List<MutationResult>> push = pushRecords(slowNode, 200);
    scenario.scheduler.runFor(100);
    assertThat(push).isNotDone();

    slowNode.setCpuUsage(PAUSED);
    scenario.scheduler.runFor(4_500);

    assertThat(scenario.awaitResult(pushRecords(findRedirectionTarget(push), 200)))
        .allMatch(
            result -> result.status() == MutationResult.Status.APPLIED && !result.duplicate());
  }

  @Test
  void busyFollowerOfUsualSpeedReturnsAWaitingBulkPushOnce() {
    SimulatedNode follower =
        scenario.cluster.getNodes().stream()
            .filter(node -> !node.equals(scenario.leader))
            .findFirst()
            .orElseThrow();
    for (int count = 0; count < 8; count++) {
      OverloadInjector.overloadNode(scenario.cluster, follower, 60_000, 0);
    }
    scenario.scheduler.runFor(100);
    CompletableFuture<List<MutationResult>> push = pushRecords(follower, 200);
    scenario.scheduler.runFor(1_100);

    assertThat(((ApiException) push.exceptionNow()).getReplicas())
        .startsWith(scenario.leader.getClientUrl());
    assertThat(scenario.awaitResult(pushRecords(follower, 200)))
        .allMatch(
            result -> result.status() == MutationResult.Status.APPLIED && !result.duplicate());
  }

  @Test
  void deviceThatReturnsToASlowNodeIsServed() {
    slowNode.setCpuUsage(PAUSED);
    scenario.scheduler.runFor(4_000);

    CompletableFuture<List<MutationResult>> push = pushRecords(slowNode, 1);
    scenario.scheduler.runFor(100);

    assertThat(findRedirectionTarget(push).isLeader()).isTrue();
    assertThat(scenario.awaitResult(pushRecords(slowNode, 1)))
        .allMatch(result -> result.status() == MutationResult.Status.APPLIED);
  }

  private SimulatedNode findRedirectionTarget(CompletableFuture<?> push) {
    ApiException refusal = (ApiException) push.exceptionNow();
    assertThat(refusal.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(refusal.getReplicas()).hasSize(3).endsWith(slowNode.getClientUrl());
    return scenario.cluster.getNodes().stream()
        .filter(node -> node.getClientUrl().equals(refusal.getReplicas().getFirst()))
        .findFirst()
        .orElseThrow();
  }

  private CompletableFuture<List<MutationResult>> pushRecords(SimulatedNode node, int count) {
    return scenario.cluster.pushMutations(
        node, Scenario.NURSE, IntStream.range(0, count).mapToObj(this::createMutation).toList());
  }

  private Mutation createMutation(int index) {
    return new Mutation(
        "key" + index,
        "p1",
        Operations.of(Operation.create("record" + index, Edit.createTextField("note", "a note"))),
        Mutation.NO_BASE_VERSION,
        "north",
        false,
        false);
  }
}

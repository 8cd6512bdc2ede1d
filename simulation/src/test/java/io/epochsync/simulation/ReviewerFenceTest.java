package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.Edit;
import io.epochsync.cluster.api.HeldWriteService;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.FenceTest.PageStage;
import io.epochsync.simulation.FenceTest.ServingReplica;
import io.epochsync.simulation.check.Checkers;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.cluster.SimulatedSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The revoke of a membership races a review, which leaves through another team's partition. */
final class ReviewerFenceTest {
  private static final String REVIEWER = "reviewer";

  private record Reader(CompletableFuture<Boolean> hasArrived) implements ArrivalReceiver {
    @Override
    public String findAdministrator() {
      return REVIEWER;
    }
  }

  private final Scenario scenario = new Scenario(3);
  private final Reader reader = new Reader(new CompletableFuture<>());

  static Stream<Arguments> listCases() {
    List<Arguments> cases = new ArrayList<>();
    for (PageStage stage : PageStage.values()) {
      for (ServingReplica replica : ServingReplica.values()) {
        cases.add(Arguments.of(stage, replica));
      }
    }
    return cases.stream();
  }

  @BeforeEach
  void holdWrite() {
    scenario.importPatient("p1", "south", "north");
    Operations update = Operations.of(Operation.update("visit", Edit.createTextField("note", "a")));
    scenario.awaitResult(
        scenario.cluster.pushMutations(
            scenario.leader,
            SimulatedCluster.ADMINISTRATOR,
            List.of(Mutation.of("k", "p1", update))));
    setMembership(REVIEWER, true);
    // The leases that the first leaders have to assume end here.
    scenario.scheduler.runFor(5_000);
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void reviewNeverArrivesAfterTheRevoke(PageStage stage, ServingReplica replica) {
    SimulatedNode node = replica == ServingReplica.LEADER ? scenario.leader : scenario.otherNode;
    SimulatedSocket socket = startStalledReview(node, stage);
    if (replica == ServingReplica.ISOLATED_FOLLOWER) {
      scenario.isolateNode(node);
    } else if (replica == ServingReplica.PAUSED_FOLLOWER) {
      node.pauseProcess();
      socket.setSpeed(SimulatedSocket.Speed.FAST);
    }

    setMembership(REVIEWER, false);

    assertThat(resumeReview(node, socket)).isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void reviewOfANonMemberEndsAfterAGrantAndItsRevoke(PageStage stage) {
    String team = "south";
    SimulatedSocket socket = startStalledReview(scenario.otherNode, stage, team);

    scenario.awaitResult(scenario.administrator.setMembership(team, REVIEWER, true));
    scenario.awaitResult(scenario.administrator.setMembership(team, REVIEWER, false));

    assertThat(resumeReview(scenario.otherNode, socket)).isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void reviewOfANonMemberEndsAfterAVersionedRevoke(PageStage stage) {
    SimulatedSocket socket = startStalledReview(scenario.otherNode, stage, "south");

    scenario.awaitResult(
        scenario.administrator.repeatChange(
            "revoke",
            (node, call) ->
                node.getAdminService().setMembership(call, "south", REVIEWER, false, 2L),
            _ -> {}));

    assertThat(resumeReview(scenario.otherNode, socket)).isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void reviewArrivesAfterTheRevokeOfAnotherUser(PageStage stage) {
    SimulatedSocket socket = startStalledReview(scenario.otherNode, stage);

    setMembership(Scenario.NURSE.user(), false);

    assertThat(resumeReview(scenario.otherNode, socket)).isTrue();
  }

  private void setMembership(String user, boolean isMember) {
    scenario.awaitResult(scenario.administrator.setMembership("north", user, isMember));
  }

  private SimulatedSocket startStalledReview(SimulatedNode node, PageStage stage) {
    return startStalledReview(node, stage, "north");
  }

  private SimulatedSocket startStalledReview(SimulatedNode node, PageStage stage, String team) {
    Checkers checkers = scenario.cluster.getCheckers();
    var socket =
        new SimulatedSocket(
            checkers,
            node,
            checkers.createReadChecker("p1"),
            SimulatedSocket.Speed.STALLED,
            reader);
    var reviewer = new HeldWriteService.Reviewer(REVIEWER, List.of(team));
    var loop = node.getMachine().getLoop();
    loop.setJobsSuspended(EventLoop.Priority.READ, stage == PageStage.BEING_BUILT);
    loop.execute(
        () -> node.getProcess().getHeldWriteService().readHeldWrite("p1", "k", reviewer, socket));
    if (stage == PageStage.HALF_SENT) {
      socket.setSpeed(new SimulatedSocket.Speed(4, 1));
      scenario.scheduler.runUntil("some bytes arrive", 200, () -> socket.getDeliveredBytes() > 0);
      socket.setSpeed(SimulatedSocket.Speed.STALLED);
    }
    scenario.scheduler.runFor(200);
    assertThat(socket.getUnfinishedBytes() > socket.getDeliveredBytes())
        .isEqualTo(stage != PageStage.BEING_BUILT);
    return socket;
  }

  private boolean resumeReview(SimulatedNode node, SimulatedSocket socket) {
    socket.setSpeed(SimulatedSocket.Speed.FAST);
    node.getMachine().getLoop().setJobsSuspended(EventLoop.Priority.READ, false);
    node.getMachine().getLoop().resume();
    return scenario.awaitResult(reader.hasArrived);
  }
}

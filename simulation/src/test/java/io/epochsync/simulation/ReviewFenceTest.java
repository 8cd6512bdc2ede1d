package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.Edit;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.HeldWriteService;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.check.Checkers;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.cluster.SimulatedSocket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A purge races the review of a discarded write. The purged data must never arrive. */
final class ReviewFenceTest {
  enum PurgeScope {
    KEY,
    RECORD,
    PATIENT,
    OTHER_PATIENT
  }

  private final Scenario scenario = new Scenario(1);

  static Stream<Arguments> listCases() {
    return Stream.of(PurgeScope.values())
        .flatMap(scope -> Stream.of(Arguments.of(scope, false), Arguments.of(scope, true)));
  }

  @BeforeEach
  void discardWrite() {
    scenario.importPatient("p1", "north");
    scenario.importPatient("p2", "north");
    Operations update = Operations.of(Operation.update("visit", Edit.createTextField("note", "a")));
    scenario.awaitResult(
        scenario.cluster.pushMutations(
            scenario.leader,
            SimulatedCluster.ADMINISTRATOR,
            List.of(Mutation.of("k", "p1", update))));
    scenario.awaitResult(
        scenario.administrator.repeatChange(
            "discard",
            (node, call) ->
                node.getHeldWriteService().discardHeldWrites(call, "p1", List.of("k"), null),
            _ -> {}));
    scenario.scheduler.runFor(5_000);
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void reviewArrivesOnlyIfItsWriteIsNotPurged(PurgeScope scope, boolean isBuilt) {
    var loop = scenario.otherNode.getMachine().getLoop();
    loop.setJobsSuspended(EventLoop.Priority.READ, !isBuilt);
    CompletableFuture<Boolean> hasArrived = new CompletableFuture<>();
    SimulatedSocket socket = startReview(hasArrived);
    socket.setSpeed(SimulatedSocket.Speed.STALLED);
    scenario.scheduler.runFor(100);
    assertThat(socket.getUnfinishedBytes() > 0).isEqualTo(isBuilt);

    scenario.awaitResult(startPurge(scope));
    socket.setSpeed(SimulatedSocket.Speed.FAST);
    loop.setJobsSuspended(EventLoop.Priority.READ, false);

    assertThat(scenario.awaitResult(hasArrived)).isEqualTo(scope == PurgeScope.OTHER_PATIENT);
  }

  @Test
  void reviewThatOutlastsTheLastHeldWriteEndsWhenATeamLosesThePatient() {
    scenario.importPatient("shared", "north", "south");
    Operations update = Operations.of(Operation.update("visit", Edit.createTextField("note", "b")));
    scenario.awaitResult(
        scenario.cluster.pushMutations(
            scenario.leader,
            SimulatedCluster.ADMINISTRATOR,
            List.of(Mutation.of("last", "shared", update))));
    CompletableFuture<Boolean> hasArrived = new CompletableFuture<>();
    ArrivalReceiver receiver = () -> hasArrived;
    SimulatedSocket socket =
        scenario.cluster.startRead(scenario.otherNode, "shared", "last", receiver);
    socket.setSpeed(SimulatedSocket.Speed.STALLED);
    scenario.scheduler.runFor(100);
    assertThat(socket.getUnfinishedBytes()).isPositive();

    var release = new HeldWriteService.Release(List.of("last"), null, false, null, false);
    scenario.awaitResult(
        scenario.administrator.repeatChange(
            "release",
            (node, call) ->
                node.getHeldWriteService().releaseHeldWrites(call, "shared", release, null),
            _ -> {}));
    scenario.awaitResult(scenario.administrator.assignPatient("shared", List.of("north")));
    socket.setSpeed(SimulatedSocket.Speed.FAST);

    assertThat(scenario.awaitResult(hasArrived)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void teamsReviewThatRacesAnAssignmentArrivesOnlyAfterADischarge(boolean isDischarge) {
    SimulatedNode node = scenario.otherNode;
    Checkers checkers = scenario.cluster.getCheckers();
    CompletableFuture<Boolean> hasArrived = new CompletableFuture<>();
    ArrivalReceiver receiver = () -> hasArrived;
    var socket =
        new SimulatedSocket(
            checkers, node, checkers.createReadChecker("p1"), SimulatedSocket.Speed.FAST, receiver);
    var reviewer = new HeldWriteService.Reviewer("reviewer", List.of("north"));
    var loop = node.getMachine().getLoop();
    loop.setJobsSuspended(EventLoop.Priority.READ, true);
    loop.execute(
        () -> node.getProcess().getHeldWriteService().readHeldWrite("p1", "k", reviewer, socket));
    scenario.scheduler.runFor(100);

    scenario.awaitResult(
        scenario.administrator.assignPatient("p1", isDischarge ? List.of() : List.of("south")));
    loop.setJobsSuspended(EventLoop.Priority.READ, false);

    assertThat(scenario.awaitResult(hasArrived)).isEqualTo(isDischarge);
  }

  private SimulatedSocket startReview(CompletableFuture<Boolean> hasArrived) {
    ArrivalReceiver receiver = () -> hasArrived;
    return scenario.cluster.startRead(scenario.otherNode, "p1", "k", receiver);
  }

  private CompletableFuture<?> startPurge(PurgeScope scope) {
    return switch (scope) {
      case KEY -> {
        scenario.cluster.getCheckers().writes().recordKeyPurge("k");
        var request =
            new AdminService.PurgeRequest("p1", List.of(HeldWrite.createPurgeId("k")), null);
        yield scenario.administrator.repeatChange(
            "purge", (node, call) -> node.getAdminService().purge(call, request), _ -> {});
      }
      case RECORD -> scenario.administrator.purgePatient("p1", List.of("visit"));
      case PATIENT -> scenario.administrator.purgePatient("p1", List.of());
      case OTHER_PATIENT -> scenario.administrator.purgePatient("p2", List.of());
    };
  }
}

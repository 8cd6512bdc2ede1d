package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.ApiCalls;
import io.epochsync.cluster.api.ExportService;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.simulation.FenceTest.PageStage;
import io.epochsync.simulation.FenceTest.ServingReplica;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.cluster.SimulatedSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A suspension races a read with the token of an administrator or a reviewer. */
final class SuspensionFenceTest {
  private static final String LEAVER = "leaver";

  /** A review is a read of the patient. */
  enum ReadKind {
    PATIENT,
    EXPORT
  }

  private record Reader(String user, CompletableFuture<Boolean> hasArrived)
      implements ArrivalReceiver {
    @Override
    public String findAdministrator() {
      return user;
    }
  }

  private final Scenario scenario = new Scenario(3);
  private final Reader reader = new Reader(LEAVER, new CompletableFuture<>());

  static Stream<Arguments> listCases() {
    List<Arguments> cases = new ArrayList<>();
    for (ReadKind kind : ReadKind.values()) {
      for (PageStage stage : PageStage.values()) {
        for (ServingReplica replica : ServingReplica.values()) {
          cases.add(Arguments.of(kind, stage, replica));
        }
      }
    }
    return cases.stream();
  }

  @BeforeEach
  void createPatient() {
    scenario.awaitResult(
        scenario.leader.getProcess().getExportService().startExport(AdminCall.of("operator")));
    scenario.importPatient("p1", "north");
    // The leases that the first leaders have to assume end here.
    scenario.scheduler.runFor(5_000);
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void responseNeverArrivesAfterTheSuspension(
      ReadKind kind, PageStage stage, ServingReplica replica) {
    SimulatedNode node = replica == ServingReplica.LEADER ? scenario.leader : scenario.otherNode;
    SimulatedSocket socket = startStalledRead(node, kind, stage);
    if (replica == ServingReplica.ISOLATED_FOLLOWER) {
      scenario.isolateNode(node);
    } else if (replica == ServingReplica.PAUSED_FOLLOWER) {
      node.pauseProcess();
      socket.setSpeed(SimulatedSocket.Speed.FAST);
    }
    scenario.awaitResult(scenario.administrator.setSuspension(LEAVER, true));
    assertThat(resumeRead(node, socket)).isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void responseArrivesAfterTheSuspensionOfAnotherUser(PageStage stage) {
    SimulatedSocket socket = startStalledRead(scenario.otherNode, ReadKind.PATIENT, stage);
    scenario.awaitResult(scenario.administrator.setSuspension("other", true));
    assertThat(resumeRead(scenario.otherNode, socket)).isTrue();
  }

  @Test
  void isolatedNodeUsesItsCacheOnlyUntilTheSuspensionIsAcknowledged() {
    scenario.cluster.startRead(scenario.otherNode, "p1", null, reader);
    assertThat(scenario.awaitResult(reader.hasArrived)).isTrue();
    assertThat(authorizeLeaver(scenario.otherNode)).isNull();
    scenario.isolateNode(scenario.otherNode);
    assertThat(authorizeLeaver(scenario.otherNode)).isNull();

    scenario.awaitResult(scenario.administrator.setSuspension(LEAVER, true));

    assertThat(authorizeLeaver(scenario.otherNode)).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(authorizeLeaver(scenario.leader)).isEqualTo(ErrorCode.FORBIDDEN);
  }

  /** Returns the code of the refusal, or null. */
  private ErrorCode authorizeLeaver(SimulatedNode node) {
    return scenario.awaitResult(
        node.getProcess()
            .getAdminService()
            .authorizeUser(LEAVER)
            .handle(
                (_, failure) ->
                    failure == null ? null : ApiCalls.toApiException(failure).getCode()));
  }

  private SimulatedSocket startStalledRead(SimulatedNode node, ReadKind kind, PageStage stage) {
    node.getMachine()
        .getLoop()
        .setJobsSuspended(EventLoop.Priority.READ, stage == PageStage.BEING_BUILT);
    SimulatedSocket socket =
        kind == ReadKind.PATIENT
            ? scenario.cluster.startRead(node, "p1", null, reader)
            : scenario.cluster.startExportRead(
                node,
                (service, channel) ->
                    service.readPatient("p1", ExportService.BINARY_ENCODER, channel),
                reader);
    if (stage == PageStage.HALF_SENT) {
      socket.setSpeed(new SimulatedSocket.Speed(4, 1));
      scenario.scheduler.runUntil("some bytes arrive", 200, () -> socket.getDeliveredBytes() > 0);
    }
    socket.setSpeed(SimulatedSocket.Speed.STALLED);
    scenario.scheduler.runFor(200);
    assertThat(socket.getUnfinishedBytes() > socket.getDeliveredBytes())
        .isEqualTo(stage != PageStage.BEING_BUILT);
    return socket;
  }

  private boolean resumeRead(SimulatedNode node, SimulatedSocket socket) {
    socket.setSpeed(SimulatedSocket.Speed.FAST);
    node.getMachine().getLoop().setJobsSuspended(EventLoop.Priority.READ, false);
    node.getMachine().getLoop().resume();
    return scenario.awaitResult(reader.hasArrived);
  }
}

package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.Edit;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.cluster.SimulatedSocket;
import io.epochsync.simulation.workload.Administrator;
import io.epochsync.simulation.workload.DirectReader;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A revoke or a purge races a page that has the removed data. The page must never arrive. */
final class FenceTest {

  enum RemovalKind {
    REASSIGNMENT,
    MOVE,
    MEMBERSHIP_REVOKE,
    DEVICE_REVOKE,
    SHARED_DEVICE_REVOKE,
    SUSPENSION,
    PATIENT_PURGE,
    RECORD_PURGE
  }

  enum PageStage {
    BEING_BUILT,
    BUILT_BUT_UNSENT,
    HALF_SENT
  }

  enum ServingReplica {
    LEADER,
    FOLLOWER,
    ISOLATED_FOLLOWER,
    PAUSED_FOLLOWER
  }

  private final Scenario scenario = new Scenario(1);
  private final DirectReader reader = new DirectReader(scenario.cluster, Scenario.NURSE, "north");

  static Stream<Arguments> listCases() {
    return Stream.of(RemovalKind.values())
        .flatMap(
            kind ->
                Stream.of(PageStage.values())
                    .flatMap(
                        stage ->
                            Stream.of(ServingReplica.values())
                                .map(replica -> Arguments.of(kind, stage, replica))));
  }

  @BeforeEach
  void createBacklog() {
    scenario.importPatient("p1", "south", "north");
    scenario.importPatient("p2", "north");
    scenario.pullEvents(reader, scenario.leader);
    // The leases that the first leader has to assume end here, so the fence relies on its grants.
    scenario.scheduler.runFor(5_000);
    scenario.awaitResult(scenario.pushRecord(scenario.leader, "p1", "visit"));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void pageWithRemovedDataNeverArrives(RemovalKind kind, PageStage stage, ServingReplica replica) {
    if (kind == RemovalKind.MOVE) {
      scenario.awaitResult(scenario.administrator.assignPatient("p1", List.of("north")));
    }
    SimulatedNode node = replica == ServingReplica.LEADER ? scenario.leader : scenario.otherNode;
    DirectReader.Pull pull = suspendPage(node, stage);
    if (replica == ServingReplica.ISOLATED_FOLLOWER) {
      scenario.isolateNode(node);
    } else if (replica == ServingReplica.PAUSED_FOLLOWER) {
      node.pauseProcess();
      // The write is then the first task after the pause, ahead of the news of the removal.
      pull.socket().setSpeed(SimulatedSocket.Speed.FAST);
    }
    scenario.awaitResult(startRemoval(kind));
    assertThat(resumePage(node, pull)).doesNotContain("visit");
  }

  @ParameterizedTest
  @EnumSource
  void pageWithoutRemovedDataArrives(PageStage stage) {
    DirectReader.Pull pull = suspendPage(scenario.otherNode, stage);
    scenario.awaitResult(scenario.administrator.purgePatient("p2", List.of()));
    assertThat(resumePage(scenario.otherNode, pull)).containsExactly("visit");
  }

  private DirectReader.Pull suspendPage(SimulatedNode node, PageStage stage) {
    if (stage == PageStage.BEING_BUILT) {
      // A page with fewer bytes of changes needs no job.
      Operations note =
          Operations.of(Operation.create("note", Edit.createTextField("text", "x".repeat(20_000))));
      scenario.awaitResult(
          scenario.cluster.pushMutations(
              scenario.leader,
              SimulatedCluster.ADMINISTRATOR,
              List.of(Mutation.of("p2-note", "p2", note))));
    }
    node.getMachine().getLoop().setPageBuildsSuspended(stage == PageStage.BEING_BUILT);
    DirectReader.Pull pull = scenario.startPull(reader, node);
    SimulatedSocket socket = pull.socket();
    if (stage == PageStage.HALF_SENT) {
      socket.setSpeed(new SimulatedSocket.Speed(80, 1));
      scenario.scheduler.runUntil("some bytes arrive", 100, () -> socket.getDeliveredBytes() > 0);
    }
    socket.setSpeed(SimulatedSocket.Speed.STALLED);
    scenario.scheduler.runFor(100);
    assertThat(socket.getUnfinishedBytes() > socket.getDeliveredBytes())
        .isEqualTo(stage != PageStage.BEING_BUILT);
    return pull;
  }

  /** Returns the records in the changes that arrive. */
  private List<String> resumePage(SimulatedNode node, DirectReader.Pull pull) {
    pull.socket().setSpeed(SimulatedSocket.Speed.FAST);
    node.getMachine().getLoop().setPageBuildsSuspended(false);
    node.getMachine().getLoop().resume();
    scenario.awaitResult(pull.end());
    return reader.takeEvents().stream()
        .flatMap(
            event ->
                event instanceof Event.Change change
                    ? change.operations().decode().stream()
                    : Stream.empty())
        .map(Operation::record)
        .toList();
  }

  private CompletableFuture<?> startRemoval(RemovalKind kind) {
    Administrator administrator = scenario.administrator;
    return switch (kind) {
      case REASSIGNMENT, MOVE -> administrator.assignPatient("p1", List.of("south"));
      case MEMBERSHIP_REVOKE -> administrator.setMembership("north", Scenario.NURSE.user(), false);
      case DEVICE_REVOKE -> administrator.revokeDevice(Scenario.NURSE);
      case SHARED_DEVICE_REVOKE ->
          administrator.revokeSharedDevice(Scenario.NURSE.device(), List.of(Scenario.NURSE));
      case SUSPENSION -> administrator.setSuspension(Scenario.NURSE.user(), true);
      case PATIENT_PURGE -> administrator.purgePatient("p1", List.of());
      case RECORD_PURGE -> administrator.purgePatient("p1", List.of("visit"));
    };
  }
}

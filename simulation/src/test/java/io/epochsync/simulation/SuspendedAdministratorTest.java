package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.backup.archive.BackupState;
import io.epochsync.backup.restore.Restorer;
import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.ApiCalls;
import io.epochsync.cluster.api.ClusterService;
import io.epochsync.consensus.simulated.SimulatedNetwork;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.workload.Administrator;
import io.epochsync.simulation.workload.Choices;
import io.epochsync.simulation.workload.DirectReader;
import io.epochsync.simulation.workload.SimulatedBackup;
import io.epochsync.simulation.workload.SimulatedRestore;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A suspension ends an administrator's scopes, whatever happens to its caller or directory. */
final class SuspendedAdministratorTest {
  private static final String LEAVER = "leaver";

  private final Scenario scenario = new Scenario(1);
  private final SimulatedNode thirdNode =
      scenario.cluster.getNodes().get((scenario.otherNode.getId() + 1) % 3);
  private final AdminService service = scenario.otherNode.getProcess().getAdminService();

  @Test
  void suspensionClearsTheCachesAfterTheCalledNodeHasDied() {
    DirectReader tablet = new DirectReader(scenario.cluster, Scenario.NURSE, "north");
    scenario.pullEvents(tablet, scenario.otherNode);
    assertThat(findRefusal(service.authorizeUser(LEAVER))).isNull();
    // Reading the leader's clock takes 200 ms, and the command arrives 100 ms later.
    scenario
        .cluster
        .getNetwork()
        .setConditions(new SimulatedNetwork.Conditions(100_000, 0, 0, 0, 0));
    thirdNode.getProcess().getAdminService().setSuspension(AdminCall.of("admin"), LEAVER, true);
    scenario.scheduler.runFor(350);
    thirdNode.killProcess();
    scenario.scheduler.runFor(10_000);

    // The cache is used only while a gate is open.
    scenario.pullEvents(tablet, scenario.otherNode);
    assertThat(findRefusal(service.authorizeUser(LEAVER))).isEqualTo(ErrorCode.FORBIDDEN);
  }

  @Test
  void requestThatWasAdmittedBeforeTheSuspensionNeitherImportsNorResumes() {
    scenario.awaitResult(scenario.administrator.setSuspension(LEAVER, true));
    var patient = new AdminService.ImportedPatient("p1", List.of("north"), Operations.EMPTY);

    assertThat(findRefusal(service.importPatients(AdminCall.of(LEAVER), List.of(patient))))
        .isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(findRefusal(service.setSuspension(AdminCall.of(LEAVER), LEAVER, false)))
        .isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(findRefusal(service.setSuspension(AdminCall.of("other"), "other", false))).isNull();
  }

  @Test
  void suspensionsFromABackupOutlastTheLossOfTheirDirectory() throws IOException {
    List<String> users = IntStream.range(0, 20).mapToObj(index -> LEAVER + index).toList();
    users.forEach(user -> scenario.awaitResult(scenario.administrator.setSuspension(user, true)));
    SimulatedCluster cluster = scenario.cluster;
    cluster.getCheckers().disableChecks();
    SimulatedBackup backup = new SimulatedBackup(cluster);
    backup.restartProcess();
    scenario.scheduler.runUntil("the backup is complete", 60_000, backup::isComplete);
    backup.killProcess();
    BackupState state = Restorer.selectBackup(backup.getArchive(), null);
    cluster.replaceNodes(
        new ClusterShape(3, 3, 1, 1 << 20, 1L << 30, Long.MAX_VALUE, 300_000), state.dataId());
    new SimulatedRestore(
            cluster,
            new Administrator(cluster, cluster.getNodes()),
            new Choices(scenario.scheduler.createRandom()))
        .restoreBackup(backup.getArchive(), state);
    scenario.scheduler.runFor(10_000);

    cluster.getNodes().getLast().killProcess();

    AdminService survivor = cluster.getNodes().getFirst().getProcess().getAdminService();
    assertThat(
            users.stream().map(user -> findRefusal(survivor.authorizeOperator(user, 1_000, false))))
        .containsOnly(ErrorCode.FORBIDDEN);
    assertThat(findRefusal(survivor.authorizeOperator("operator", 1_000, false))).isNull();
  }

  @Test
  void operatorIsRefusedWhileNoReplicaAnswers() {
    Scenario single =
        new Scenario(new ClusterShape(3, 1, 1, 1 << 20, 1L << 30, Long.MAX_VALUE, 300_000));
    single.awaitResult(single.administrator.setSuspension(LEAVER, true));
    single.leader.pauseProcess();

    CompletableFuture<Void> check =
        single.otherNode.getProcess().getAdminService().authorizeOperator(LEAVER, 1_000, false);

    String refusal = single.awaitResult(check.handle((_, failure) -> String.valueOf(failure)));
    assertThat(refusal).contains("no replica has answered");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void suspensionOutlastsACrashOfAllNodesAtItsAcknowledgement(int partitionCount) {
    Scenario crashed = new Scenario(partitionCount);
    List<SimulatedNode> nodes = crashed.cluster.getNodes();
    // The first fence of a new leader waits until its commit index is saved.
    crashed.awaitResult(crashed.administrator.setSuspension("other", true));
    crashed.scheduler.runFor(10_000);
    crashed.awaitResult(crashed.administrator.setSuspension(LEAVER, true));
    nodes.forEach(SimulatedNode::cutPower);

    nodes.subList(0, 2).forEach(SimulatedNode::startProcess);
    crashed.scheduler.runFor(10_000);

    AdminService survivor = nodes.getFirst().getProcess().getAdminService();
    assertThatThrownBy(() -> crashed.awaitResult(survivor.authorizeOperator(LEAVER, 1_000, false)))
        .hasMessageEndingWith(": user leaver is suspended");
    crashed.awaitResult(survivor.authorizeOperator("operator", 1_000, false));
  }

  @Test
  void nodeThatWasCutOffDuringTheSuspensionAcceptsNoChange() {
    scenario.isolateNode(scenario.otherNode);
    scenario.scheduler.runFor(10_000);
    scenario.awaitResult(scenario.administrator.setSuspension(LEAVER, true));

    assertThat(findRefusal(service.authorizeOperator(LEAVER, 1_000, true)))
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(findRefusal(service.authorizeOperator("operator", 1_000, false))).isNull();
    assertThat(findRefusal(declareLost(thirdNode))).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void declarationAsksTheNodesThatReturnDuringItsAssessment() {
    scenario.isolateNode(scenario.otherNode);
    scenario.scheduler.runFor(10_000);
    scenario.awaitResult(scenario.administrator.setSuspension(LEAVER, true));
    thirdNode.killProcess();
    scenario.awaitResult(service.authorizeOperator(LEAVER, 1_000, false));

    scenario.cluster.getNetwork().unblockLinks();
    scenario.scheduler.runFor(2_000);

    assertThat(findRefusal(declareLost(thirdNode))).isEqualTo(ErrorCode.FORBIDDEN);
  }

  private CompletableFuture<Boolean> declareLost(SimulatedNode node) {
    ClusterService cluster = scenario.otherNode.getProcess().getClusterService();
    String confirmation = scenario.awaitResult(cluster.assessLoss(node.getId())).confirmation();
    return cluster.declareLost(
        AdminCall.of(LEAVER),
        node.getId(),
        confirmation,
        () -> service.authorizeOperator(LEAVER, 0, false));
  }

  private ErrorCode findRefusal(CompletableFuture<?> call) {
    return scenario.awaitResult(
        call.handle(
            (_, failure) -> failure == null ? null : ApiCalls.toApiException(failure).getCode()));
  }
}

package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.cluster.ClusterNode;
import io.epochsync.cluster.api.AdminCall;
import io.epochsync.consensus.ReplicaStatus;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.workload.DirectReader;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts nodes on files that they recognize as copies. */
final class CopiedFilesTest {
  @Test
  void emptyNodeNeitherServesNorHidesARestore() {
    Scenario scenario = createScenario(9);
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    List<SimulatedNode> firstNodes = scenario.listNodesOfNorth();
    restoreBeforePurge(scenario);
    SimulatedNode emptyNode = firstNodes.getLast();
    emptyNode.wipeDisks();
    firstNodes.forEach(node -> node.startProcess(!node.equals(emptyNode)));
    scenario.scheduler.runFor(20_000);
    assertThat(emptyNode.isReady()).isFalse();

    nodes.forEach(node -> node.startProcess(/* hasCopiedFiles= */ true));

    assertClosure(scenario, true);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 12})
  void nodesThatWereDownSinceTheCopyHideNoRestore(int nodeCount) {
    Scenario scenario = createScenario(nodeCount);
    restoreBeforePurge(scenario);

    scenario.cluster.getNodes().forEach(node -> node.startProcess(node.getId() >= nodeCount / 2));

    assertClosure(scenario, true);
  }

  @Test
  void copyThatHasNotCaughtUpHidesNoRestore() {
    Scenario scenario = createScenario(3);
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    List<SimulatedNode.Backup> copies = nodes.stream().map(SimulatedNode::createBackup).toList();
    scenario.awaitResult(scenario.administrator.purgePatient("p1", List.of()));
    scenario.cluster.getCheckers().disableChecks();

    for (SimulatedNode node : nodes) {
      node.restoreBackup(copies.get(node.getId()));
      node.startProcess(/* hasCopiedFiles= */ true);
      scenario.scheduler.runUntil(
          "the node has decided",
          60_000,
          () -> node.getProcess().findOpenHistoryId() != null || node.getProcess().isClosed());
    }

    assertClosure(scenario, true);
    assertThat(
            scenario.awaitResult(
                nodes
                    .getFirst()
                    .getProcess()
                    .getClusterService()
                    .openCluster(AdminCall.of("operator"))))
        .isTrue();
  }

  @Test
  void clusterClosesAgainIfHalfOfTheCopiesStartAfterTheOpening() {
    Scenario scenario = createScenario(6);
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    restoreBeforePurge(scenario);
    nodes.subList(0, 3).forEach(node -> node.startProcess(/* hasCopiedFiles= */ true));
    scenario.scheduler.runFor(20_000);
    ClusterNode process = nodes.getFirst().getProcess();
    scenario.awaitResult(process.getClusterService().openCluster(AdminCall.of("operator")));
    scenario.scheduler.runFor(5_000);
    assertThat(process.isClosed()).isFalse();

    nodes.forEach(node -> node.startProcess(/* hasCopiedFiles= */ true));

    assertClosure(scenario, true);
  }

  /** Expected to fail: see docs/operations/known-issues.md. */
  @Test
  void restoreIsNotYetDetectedIfMostNodesWereDownSinceTheCopy() {
    Scenario scenario = createScenario(5);
    restoreBeforePurge(scenario);

    scenario.cluster.getNodes().forEach(node -> node.startProcess(node.getId() < 2));

    assertThatThrownBy(() -> assertClosure(scenario, true))
        .hasMessageContaining("to match given predicate");
  }

  /** The nodes stop before those outside the removal's partitions have heard of it. */
  @ParameterizedTest
  @ValueSource(
      strings = {"purge", "revoke", "device", "move", "sharing", "discharge", "suspension"})
  void restoreInPlaceOfManyNodesIsDetectedRightAfterARemoval(String removal) {
    Scenario scenario = createScenario(16);
    scenario.awaitResult(scenario.administrator.createTeam("east"));
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    List<SimulatedNode> teamNodes = scenario.listNodesOfNorth();
    List<SimulatedNode.Backup> copies = nodes.stream().map(SimulatedNode::createBackup).toList();
    String user = Scenario.NURSE.user();
    CompletableFuture<?> call =
        switch (removal) {
          case "purge" -> scenario.administrator.purgePatient("p1", List.of());
          case "revoke" -> scenario.administrator.setMembership("north", user, false);
          case "device" -> scenario.administrator.revokeDevice(Scenario.NURSE);
          case "sharing" -> scenario.administrator.assignPatient("p1", List.of("south", "east"));
          case "discharge" -> scenario.administrator.assignPatient("p1", List.of());
          case "move" -> scenario.administrator.assignPatient("p1", List.of("south"));
          default -> scenario.administrator.setSuspension(user, true);
        };
    scenario.awaitResult(call);
    scenario.cluster.getCheckers().disableChecks();
    nodes.forEach(node -> node.restoreBackup(copies.get(node.getId())));

    // The team must refuse the pull by itself, without the nodes of the directory.
    teamNodes.forEach(node -> node.startAfterRestoreInPlace(copies.get(node.getId())));
    scenario.scheduler.runFor(20_000);
    for (SimulatedNode node : teamNodes) {
      DirectReader reader = new DirectReader(scenario.cluster, Scenario.NURSE, "north");
      assertThat(scenario.pullEvents(reader, node)).isEmpty();
    }
    nodes.forEach(node -> node.startAfterRestoreInPlace(copies.get(node.getId())));

    assertClosure(scenario, true);
  }

  @Test
  void everyNodeRenewsItsMarkerSoonAfterARemoval() {
    Scenario scenario = createScenario(16);
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    List<Long> versions = nodes.stream().map(SimulatedNode::getMarkerVersion).toList();
    scenario.scheduler.runFor(5_000);
    assertThat(nodes).allMatch(node -> node.getMarkerVersion() == versions.get(node.getId()));

    scenario.awaitResult(scenario.administrator.setMembership("north", "nurse", false));
    scenario.scheduler.runFor(1_100);

    assertThat(nodes).allMatch(node -> node.getMarkerVersion() > versions.get(node.getId()));
  }

  @Test
  void restoreInPlaceOfOneReplicaClosesNothing() {
    Scenario scenario = createScenario(16);
    SimulatedNode node = scenario.listNodesOfNorth().getFirst();
    SimulatedNode.Backup copy = node.createBackup();
    scenario.awaitResult(scenario.administrator.purgePatient("p1", List.of()));
    scenario.scheduler.runFor(2_000);

    node.restoreBackup(copy);
    node.startAfterRestoreInPlace(copy);

    assertClosure(scenario, false);
  }

  @Test
  void undecidedCopiesAnswerTheSuspensionCheck() {
    Scenario scenario = createScenario(3);
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    List<SimulatedNode> copiedNodes = nodes.subList(0, 2);
    scenario.awaitResult(scenario.administrator.setSuspension("leaver", true));
    restoreBeforePurge(scenario);
    copiedNodes.forEach(node -> node.startProcess(/* hasCopiedFiles= */ true));
    scenario.scheduler.runFor(20_000);

    ClusterNode process = nodes.getFirst().getProcess();
    scenario.awaitResult(process.authorizeOperator("operator", 1_000, false));
    assertThatThrownBy(
            () -> scenario.awaitResult(process.authorizeOperator("leaver", 1_000, false)))
        .hasStackTraceContaining("user leaver is suspended");

    nodes.getLast().startProcess();
    assertClosure(scenario, true);
  }

  @Test
  void movesOfOneNodeAfterTheOtherCloseNothing() {
    Scenario scenario = createScenario(3);

    for (SimulatedNode node : scenario.cluster.getNodes()) {
      node.killProcess();
      node.startProcess(/* hasCopiedFiles= */ true);
      scenario.scheduler.runUntil("the node is ready", 60_000, node::isReady);
    }

    assertClosure(scenario, false);
  }

  /** In each cluster, the largest minority is moved, or one node of it is wiped instead. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 7, 12})
  void minorityOfCopiedOrEmptyDisksClosesNothing(int nodeCount) {
    Scenario scenario = createScenario(nodeCount);
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    int minorityCount = (nodeCount - 1) / 2;
    nodes.forEach(SimulatedNode::killProcess);
    if (minorityCount > 1) {
      nodes.getFirst().wipeDisks();
      nodes.getFirst().startProcess();
    }

    nodes.forEach(node -> node.startProcess(node.getId() < minorityCount));

    assertClosure(scenario, false);
    DirectReader reader = new DirectReader(scenario.cluster, Scenario.NURSE, "north");
    assertThat(scenario.pullEvents(reader, scenario.listNodesOfNorth().getFirst()))
        .anyMatch(event -> event.startsWith("state p1"));
  }

  /** The partitions with both nodes wait for the dead one, as they do after a plain restart. */
  @Test
  void undecidedCopyRepairsThePartitionsWithAMajorityOfCurrentVoters() {
    Scenario scenario =
        new Scenario(new ClusterShape(4, 4, 3, 1 << 20, 1L << 30, Long.MAX_VALUE, 5_000));
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    scenario.scheduler.runFor(5_000);
    // The controller is on nodes 0 to 2, and keeps its majority.
    SimulatedNode movedNode = nodes.get(3);
    SimulatedNode deadNode = nodes.get(0);
    movedNode.killProcess();
    deadNode.killProcess();

    movedNode.startProcess(/* hasCopiedFiles= */ true);
    scenario.scheduler.runFor(60_000);

    // One partition never had the dead node, and one has replaced it.
    assertThat(movedNode.listReplicas())
        .filteredOn(replica -> replica.role() != ReplicaStatus.Role.RECOVERING)
        .hasSize(2)
        .allMatch(replica -> replica.waitReason().isEmpty())
        .allMatch(replica -> replica.voters().stream().noneMatch(voter -> voter.node() == 0));
    // The others have not even probed their running peer.
    assertThat(movedNode.listReplicas())
        .filteredOn(replica -> replica.role() == ReplicaStatus.Role.RECOVERING)
        .hasSize(2)
        .allMatch(replica -> replica.awaitedNodes().size() == 2);
    deadNode.startProcess();
    assertClosure(scenario, false);
  }

  private static Scenario createScenario(int nodeCount) {
    int partitionCount = nodeCount == 9 ? 3 : nodeCount;
    Scenario scenario =
        new Scenario(
            new ClusterShape(
                nodeCount, partitionCount, 3, 1 << 20, 1L << 30, Long.MAX_VALUE, 300_000));
    scenario.importPatient("p1", "north");
    scenario.scheduler.runFor(5_000);
    return scenario;
  }

  private static void restoreBeforePurge(Scenario scenario) {
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    List<SimulatedNode.Backup> copies = nodes.stream().map(SimulatedNode::createBackup).toList();
    scenario.awaitResult(scenario.administrator.purgePatient("p1", List.of()));
    scenario.cluster.getCheckers().disableChecks();
    nodes.forEach(node -> node.restoreBackup(copies.get(node.getId())));
  }

  private static void assertClosure(Scenario scenario, boolean isClosed) {
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    scenario.scheduler.runUntil(
        "the nodes are ready", 60_000, () -> nodes.stream().allMatch(SimulatedNode::isReady));
    scenario.scheduler.runFor(5_000);
    assertThat(nodes).allMatch(node -> node.getProcess().isClosed() == isClosed);
  }
}

package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.ClusterService;
import io.epochsync.consensus.runtime.EventLoop.Priority;
import io.epochsync.core.directory.Target;
import io.epochsync.core.model.Author;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.cluster.SimulatedSocket;
import io.epochsync.simulation.workload.DirectReader;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Loses committed entries without a declaration. */
final class LostHistoryTest {
  private static final int USER_COUNT = 24;

  @Test
  void lostCursorClosesEveryNodeBeforeItsPullIsAnswered() {
    Scenario scenario = new Scenario(4);
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    scenario.importPatient("p1", "north");
    List<SimulatedNode.Backup> copies = nodes.stream().map(SimulatedNode::createBackup).toList();
    scenario.awaitResult(scenario.administrator.purgePatient("p1", List.of()));
    DirectReader reader = new DirectReader(scenario.cluster, Scenario.NURSE, "north");
    scenario.pullEvents(reader, scenario.leader);
    scenario.cluster.getCheckers().disableChecks();
    nodes.forEach(node -> node.restoreBackup(copies.get(node.getId())));
    startNodes(scenario, nodes);

    assertThat(scenario.pullEvents(reader, scenario.otherNode)).isEmpty();

    assertThat(reader.getLastRefusal()).hasMessageContaining("closed to tablets");
    assertThat(nodes).allMatch(node -> node.getProcess().isClosed());
    scenario.scheduler.runFor(2_000);
    nodes.forEach(SimulatedNode::killProcess);
    startNodes(scenario, nodes);
    assertThat(nodes).allMatch(node -> node.getProcess().isClosed());
  }

  @Test
  void keepalivePageDoesNotMoveALostCursorIntoTheDeclaredHistory() {
    Scenario scenario = new Scenario(1);
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    scenario.importPatient("p1", "north");
    List<SimulatedNode.Backup> copies = nodes.stream().map(SimulatedNode::createBackup).toList();
    scenario.awaitResult(scenario.pushRecord(scenario.leader, "p1", "visit"));
    DirectReader reader = new DirectReader(scenario.cluster, Scenario.NURSE, "north");
    scenario.pullEvents(reader, scenario.leader);
    scenario.cluster.getCheckers().disableChecks();
    nodes.forEach(node -> node.restoreBackup(copies.get(node.getId())));
    startNodes(scenario, nodes);
    ClusterService service = scenario.leader.getProcess().getClusterService();
    scenario.awaitResult(service.declareRestore(AdminCall.of("operator"), "restore"));
    scenario.awaitResult(service.openCluster(AdminCall.of("operator")));
    scenario.scheduler.runFor(2_000);

    for (Priority priority : List.of(Priority.READ, Priority.BULK_READ)) {
      scenario.leader.getMachine().getLoop().setJobsSuspended(priority, true);
    }
    SimulatedSocket socket = scenario.startPull(reader, scenario.leader).socket();
    scenario.scheduler.runUntil(
        "a keepalive page arrives", 15_000, () -> socket.getDeliveredBytes() > 0);
    scenario.scheduler.runFor(100);
    socket.resetConnection();
    assertThat(reader.takeEvents()).isEmpty();

    assertThat(scenario.pullEvents(reader, scenario.otherNode)).contains("resync HISTORY_CHANGED");
    assertThat(nodes).noneMatch(node -> node.getProcess().isClosed());
  }

  /** Of four nodes, some partitions have both wiped ones, and the others only one. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lossOfAMajorityClosesTheClusterOnlyIfPartitionsDisagree(boolean isRemainingReplicaBehind) {
    Scenario scenario =
        new Scenario(new ClusterShape(4, 4, 3, 1 << 20, 1L << 30, Long.MAX_VALUE, 300_000));
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    SimulatedNode remainingNode = scenario.otherNode;
    List<SimulatedNode> wipedNodes =
        nodes.stream().filter(node -> !node.equals(remainingNode)).limit(2).toList();
    scenario.scheduler.runFor(2_000);
    if (isRemainingReplicaBehind) {
      remainingNode.killProcess();
    }
    for (int user = 0; user < USER_COUNT; user++) {
      for (String team : List.of("north", "south")) {
        scenario.awaitResult(scenario.administrator.setMembership(team, "user" + user, true));
      }
    }
    scenario.scheduler.runFor(2_000);
    scenario.cluster.getCheckers().disableChecks();
    remainingNode.killProcess();
    wipedNodes.forEach(SimulatedNode::wipeDisks);
    remainingNode.startProcess();
    startNodes(scenario, wipedNodes);

    assertThat(nodes).allMatch(node -> node.getProcess().isClosed() == isRemainingReplicaBehind);
    if (isRemainingReplicaBehind) {
      AdminService admin = remainingNode.getProcess().getAdminService();
      assertThatThrownBy(
              () ->
                  scenario.awaitResult(
                      admin.setMembership(AdminCall.of("operator"), "north", "user0", false, null)))
          .hasStackTraceContaining("has lost committed entries");
      assertThatThrownBy(
              () -> scenario.awaitResult(admin.startErasureSweep(AdminCall.of("operator"))))
          .hasStackTraceContaining("has lost committed entries");
      assertThatThrownBy(
              () -> scenario.awaitResult(admin.createTeam(AdminCall.of("operator"), "east")))
          .hasStackTraceContaining("has lost committed entries");
      scenario.awaitResult(admin.authorizeUser("operator"));
      assertThatThrownBy(
              () ->
                  scenario.awaitResult(
                      remainingNode
                          .getProcess()
                          .getClusterService()
                          .openCluster(AdminCall.of("operator"))))
          .hasStackTraceContaining("closed permanently");
    }
  }

  /** Untrimmed answers to lost requests wait in the outboxes of the other nodes. */
  @Test
  void partitionOnAnOldDiskAppliesNoAnswerToALostRequest() {
    Scenario scenario =
        new Scenario(new ClusterShape(3, 6, 1, 1 << 20, 1L << 30, Long.MAX_VALUE, 300_000));
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    for (int index = 0; index < USER_COUNT; index++) {
      scenario.importPatient("p" + index, "north");
    }
    scenario.scheduler.runFor(2_000);
    List<SimulatedNode.Backup> oldCopies = nodes.stream().map(SimulatedNode::createBackup).toList();
    for (int index = 0; index < USER_COUNT; index++) {
      scenario.awaitResult(scenario.administrator.assignPatient("p" + index, List.of("south")));
    }
    scenario.cluster.getCheckers().disableChecks();
    nodes.forEach(SimulatedNode::killProcess);
    nodes.getLast().restoreBackup(oldCopies.getLast());

    startNodes(scenario, nodes);

    assertThat(nodes).allMatch(node -> node.getProcess().isClosed() && node.isReady());
  }

  /** Expected to fail: see the known issues in the README. */
  @Test
  void lossIsNotYetDetectedWhileThePeerIsUnreachable() {
    Scenario scenario =
        new Scenario(new ClusterShape(3, 6, 1, 1 << 20, 1L << 30, Long.MAX_VALUE, 300_000));
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    scenario.importPatient("p1", "north");
    List<String> teamUrls =
        scenario
            .awaitResult(scenario.cluster.listTeams(scenario.leader, Scenario.NURSE))
            .getFirst()
            .replicas();
    SimulatedNode teamNode =
        nodes.stream()
            .filter(node -> teamUrls.contains(node.getClientUrl()))
            .findFirst()
            .orElseThrow();
    SimulatedNode directoryNode = nodes.get((teamNode.getId() + 1) % nodes.size());
    String user = findUserWithDirectoryOn(directoryNode);
    scenario.scheduler.runFor(2_000);
    SimulatedNode.Backup oldCopy = directoryNode.createBackup();
    scenario.awaitResult(scenario.administrator.setMembership("north", user, true));
    scenario.scheduler.runFor(2_000);
    scenario.cluster.getCheckers().disableChecks();
    scenario.isolateNode(teamNode);
    directoryNode.restoreBackup(oldCopy);
    directoryNode.startProcess();
    scenario.scheduler.runFor(10_000);

    scenario.awaitResult(
        scenario.cluster.callNode(
            directoryNode,
            process ->
                process
                    .getAdminService()
                    .setMembership(AdminCall.of("operator"), "north", user, false, null)));

    DirectReader reader = new DirectReader(scenario.cluster, new Author(user, "tablet"), "north");
    List<String> events = scenario.pullEvents(reader, teamNode);
    assertThatThrownBy(() -> assertThat(events).as("events after the revoke").isEmpty())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("state p1");
    scenario.cluster.getNetwork().unblockLinks();
    scenario.scheduler.runFor(10_000);
    assertThat(nodes).allMatch(node -> node.getProcess().isClosed());
  }

  private static String findUserWithDirectoryOn(SimulatedNode node) {
    AdminService admin = node.getProcess().getAdminService();
    int partition = node.listPartitionReplicas().getFirst().partition;
    return IntStream.range(0, 1_000)
        .mapToObj(index -> "user" + index)
        .filter(user -> admin.getDirectoryPartition(Target.ofUser(user)) == partition)
        .findFirst()
        .orElseThrow();
  }

  private static void startNodes(Scenario scenario, List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::startProcess);
    scenario.scheduler.runUntil(
        "the nodes are ready", 60_000, () -> nodes.stream().allMatch(SimulatedNode::isReady));
    scenario.scheduler.runFor(5_000);
  }
}

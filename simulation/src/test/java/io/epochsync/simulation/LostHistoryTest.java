package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.ClusterService;
import io.epochsync.consensus.runtime.EventLoop.Priority;
import io.epochsync.core.access.Target;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.Lists;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.cluster.SimulatedSocket;
import io.epochsync.simulation.workload.DirectReader;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
  void closureShowsInTheStatusAndCanBeOpenedBeforeTheControllerHasCommittedIt() {
    Scenario scenario = new Scenario(4);
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    scenario.importPatient("p1", "north");
    List<SimulatedNode.Backup> copies = nodes.stream().map(SimulatedNode::createBackup).toList();
    scenario.awaitResult(scenario.pushRecord(scenario.leader, "p1", "visit"));
    DirectReader reader = new DirectReader(scenario.cluster, Scenario.NURSE, "north");
    scenario.pullEvents(reader, scenario.leader);
    scenario.cluster.getCheckers().disableChecks();
    nodes.forEach(node -> node.restoreBackup(copies.get(node.getId())));
    startNodes(scenario, nodes);
    ClusterService service = scenario.otherNode.getProcess().getClusterService();

    scenario.startPull(reader, scenario.otherNode);
    scenario.scheduler.runUntil(
        "the node is closed", 15_000, () -> scenario.otherNode.getProcess().isClosed());

    assertThat(scenario.awaitResult(service.getStatus()).isClosed()).isTrue();
    assertThat(scenario.awaitResult(service.openCluster(AdminCall.of("operator")))).isTrue();
    scenario.scheduler.runFor(10_000);
    assertThat(nodes).noneMatch(node -> node.getProcess().isClosed());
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

    for (Priority priority : List.of(Priority.LIVE_READ, Priority.READ, Priority.BULK_READ)) {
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

  /** Nothing but the comparison after the restart makes the two partitions exchange a message. */
  @Test
  void rollbackOfAMajorityClosesALargeClusterWhoseOtherNodesKeepRunning() {
    Scenario scenario =
        new Scenario(new ClusterShape(12, 48, 3, 1 << 20, 1L << 30, Long.MAX_VALUE, 300_000));
    List<SimulatedNode> teamNodes = scenario.listNodesOfNorth();
    List<SimulatedNode> followers = Lists.subtract(teamNodes, List.of(scenario.leader));
    SimulatedNode remainingNode = followers.getLast();
    List<SimulatedNode> restoredNodes = Lists.subtract(teamNodes, List.of(remainingNode));
    // The checkers observe a process until it ends.
    scenario.cluster.getCheckers().disableChecks();
    teamNodes.forEach(SimulatedNode::killProcess);
    startNodes(scenario, teamNodes);
    List<SimulatedNode.Backup> copies =
        restoredNodes.stream().map(SimulatedNode::createBackup).toList();
    scenario.isolateNode(remainingNode);
    scenario.awaitResult(scenario.administrator.setMembership("north", "locum", true));
    scenario.scheduler.runFor(2_000);

    restoredNodes.forEach(node -> node.restoreBackup(copies.get(restoredNodes.indexOf(node))));
    scenario.cluster.getNetwork().unblockLinks();
    restoredNodes.forEach(SimulatedNode::startProcess);
    scenario.scheduler.runFor(10_000);

    assertThat(scenario.cluster.getNodes())
        .filteredOn(node -> !teamNodes.contains(node))
        .allMatch(node -> node.getProcess().isClosed());
  }

  /** Untrimmed answers to lost requests wait in the outboxes of the other nodes. */
  @Test
  void partitionOnAnOldDiskAppliesNoAnswerToALostRequest() {
    Scenario scenario = loseMovesOnNode(2);
    List<SimulatedNode> nodes = scenario.cluster.getNodes();

    startNodes(scenario, nodes);

    assertThat(nodes).allMatch(node -> node.getProcess().isClosed() && node.isReady());
    nodes.forEach(SimulatedNode::killProcess);
    nodes.forEach(node -> node.startProcess(/* hasCopiedFiles= */ true));
    scenario.scheduler.runUntil(
        "copies of the closed cluster are ready",
        60_000,
        () -> nodes.stream().allMatch(SimulatedNode::isReady));
  }

  /** The new home reports a move, whose loss only the comparison with the old home can prove. */
  @ParameterizedTest
  @CsvSource({"0, 1", "0, 2", "1, 0", "1, 2", "2, 0", "2, 1"})
  void answerThatPrecedesTheEvidenceOfALossStopsNoReplica(int restoredNode, int lateNode) {
    Scenario scenario = loseMovesOnNode(restoredNode);
    List<SimulatedNode> nodes = scenario.cluster.getNodes();

    Lists.subtract(nodes, List.of(nodes.get(lateNode))).forEach(SimulatedNode::startProcess);
    scenario.scheduler.runFor(10_000);
    startNodes(scenario, List.of(nodes.get(lateNode)));

    assertThat(nodes).allMatch(node -> node.getProcess().isClosed() && node.isReady());
  }

  @ParameterizedTest
  @ValueSource(strings = {"membership", "device"})
  void revokeOfALostGrantIsNotAcknowledgedWhileTheTeamIsUnreachable(String revokedAccess) {
    SplitCluster split = new SplitCluster();
    Scenario scenario = split.scenario;
    String user = findUserWithDirectoryOn(split.directoryNode);
    split.loseChange(
        split.directoryNode,
        /* hasCopiedFiles= */ false,
        split.teamNode,
        () -> scenario.administrator.setMembership("north", user, true));
    // The next leader must know that the comparison is missing.
    split.directoryNode.killProcess();
    split.directoryNode.startProcess();
    scenario.scheduler.runFor(10_000);
    AdminCall call = AdminCall.of("operator");

    split.assertRefusal(
        admin ->
            revokedAccess.equals("device")
                ? admin.revokeDevice(call, user, "tablet")
                : admin.setMembership(call, "north", user, false, null));

    split.assertClosureAfterReconnection();
  }

  @Test
  void assignmentThatUndoesALostOneIsNotAcknowledgedWhileTheHomeIsUnreachable() {
    SplitCluster split = new SplitCluster();
    Scenario scenario = split.scenario;
    String patient = findUserWithDirectoryOn(split.directoryNode);
    scenario.importPatient(patient, "north");
    split.loseChange(
        split.directoryNode,
        /* hasCopiedFiles= */ false,
        split.teamNode,
        () -> scenario.administrator.assignPatient(patient, List.of("north", "south")));

    split.assertRefusal(
        admin -> admin.assignPatient(AdminCall.of("operator"), patient, List.of("north"), null));

    split.assertClosureAfterReconnection();
  }

  @Test
  void teamOnCopiedFilesServesNoRevokedUserWhileThePeerIsUnreachable() {
    // Three of five nodes answer from current files, so the copy counts as moved.
    SplitCluster split = new SplitCluster(5);

    assertThat(split.pullAfterLostRevoke(/* hasCopiedFiles= */ true)).isEmpty();

    split.assertClosureAfterReconnection();
  }

  /** Expected to fail: see docs/operations/known-issues.md. */
  @Test
  void blockSnapshotIsNotYetDetectedWhileThePeerIsUnreachable() {
    SplitCluster split = new SplitCluster();

    List<String> events = split.pullAfterLostRevoke(/* hasCopiedFiles= */ false);

    assertThatThrownBy(() -> assertThat(events).as("events after the revoke").isEmpty())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("state p1");
    split.assertClosureAfterReconnection();
  }

  /**
   * The partitions on the other nodes cannot answer, so nothing shows whether entries were lost.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void partitionWaitsForUnreachablePeersOnlyIfMostOfItsDisksAreEmpty(int wipedCount) {
    Scenario scenario =
        new Scenario(new ClusterShape(7, 7, 3, 1 << 20, 1L << 30, Long.MAX_VALUE, 300_000));
    scenario.importPatient("p1", "north");
    scenario.scheduler.runFor(2_000);
    List<SimulatedNode> teamNodes = scenario.listNodesOfNorth();
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    scenario.cluster.getCheckers().disableChecks();
    nodes.forEach(SimulatedNode::killProcess);
    teamNodes.stream().limit(wipedCount).forEach(SimulatedNode::wipeDisks);
    DirectReader reader = new DirectReader(scenario.cluster, Scenario.NURSE, "north");

    // The second start finds no empty disk.
    for (int startCount = 0; startCount < 2; startCount++) {
      teamNodes.forEach(SimulatedNode::killProcess);
      teamNodes.forEach(SimulatedNode::startProcess);
      scenario.scheduler.runFor(20_000);
      DirectReader newReader = new DirectReader(scenario.cluster, Scenario.NURSE, "north");
      assertThat(scenario.pullEvents(newReader, teamNodes.getLast()).isEmpty())
          .isEqualTo(wipedCount == 2);
    }

    startNodes(scenario, nodes);
    assertThat(scenario.pullEvents(reader, teamNodes.getLast())).contains("state p1 v0");
    assertThat(nodes).noneMatch(node -> node.getProcess().isClosed());
  }

  /** Two other nodes are down, and one partition with them. Most nodes have current files. */
  @ParameterizedTest
  @CsvSource({"1, 0", "2, 0", "1, 1"})
  void partitionWaitsForUnreachablePeersOnlyIfMostOfItsDisksAreCopiedOrEmpty(
      int copiedCount, int wipedCount) {
    Scenario scenario =
        new Scenario(new ClusterShape(9, 9, 3, 1 << 20, 1L << 30, Long.MAX_VALUE, 300_000));
    scenario.importPatient("p1", "north");
    scenario.scheduler.runFor(2_000);
    List<SimulatedNode> teamNodes = scenario.listNodesOfNorth();
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    List<SimulatedNode> downNodes =
        nodes.stream()
            .flatMap(node -> node.listReplicas().stream())
            .map(replica -> replica.voters().stream().map(voter -> nodes.get(voter.node())))
            .map(voters -> voters.filter(node -> !teamNodes.contains(node)).toList())
            .filter(voters -> voters.size() >= 2)
            .findFirst()
            .orElseThrow()
            .subList(0, 2);
    scenario.cluster.getCheckers().disableChecks();
    downNodes.forEach(SimulatedNode::killProcess);
    teamNodes.forEach(SimulatedNode::killProcess);
    teamNodes.stream().skip(copiedCount).limit(wipedCount).forEach(SimulatedNode::wipeDisks);
    teamNodes.stream()
        .limit(copiedCount)
        .forEach(node -> node.startProcess(/* hasCopiedFiles= */ true));

    // The second start finds no copied files and no empty disk.
    for (int startCount = 0; startCount < 2; startCount++) {
      teamNodes.forEach(SimulatedNode::startProcess);
      scenario.scheduler.runFor(20_000);
      assertThat(teamNodes).allMatch(node -> node.getProcess().findOpenHistoryId() != null);
      DirectReader reader = new DirectReader(scenario.cluster, Scenario.NURSE, "north");
      assertThat(scenario.pullEvents(reader, teamNodes.getLast()).isEmpty())
          .isEqualTo(copiedCount + wipedCount == 2);
      teamNodes.forEach(SimulatedNode::killProcess);
    }

    startNodes(scenario, nodes);
    DirectReader reader = new DirectReader(scenario.cluster, Scenario.NURSE, "north");
    assertThat(scenario.pullEvents(reader, teamNodes.getLast())).contains("state p1 v0");
    assertThat(nodes).noneMatch(node -> node.getProcess().isClosed());
  }

  /** Has one replica for each partition, so one old disk is a majority. */
  private static final class SplitCluster {
    final Scenario scenario;
    final SimulatedNode teamNode;
    final SimulatedNode directoryNode;

    SplitCluster() {
      this(3);
    }

    SplitCluster(int nodeCount) {
      scenario =
          new Scenario(
              new ClusterShape(
                  nodeCount, 2 * nodeCount, 1, 1 << 20, 1L << 30, Long.MAX_VALUE, 300_000));
      scenario.importPatient("p1", "north");
      teamNode = scenario.listNodesOfNorth().getFirst();
      List<SimulatedNode> nodes = scenario.cluster.getNodes();
      directoryNode = nodes.get((teamNode.getId() + 1) % nodes.size());
    }

    /** Starts {@code restoredNode} on its disk from before {@code change}. */
    void loseChange(
        SimulatedNode restoredNode,
        boolean hasCopiedFiles,
        SimulatedNode isolatedNode,
        Supplier<CompletableFuture<?>> change) {
      scenario.scheduler.runFor(2_000);
      SimulatedNode.Backup oldCopy = restoredNode.createBackup();
      scenario.cluster.getCheckers().disableChecks();
      scenario.awaitResult(change.get());
      scenario.scheduler.runFor(2_000);
      scenario.isolateNode(isolatedNode);
      restoredNode.restoreBackup(oldCopy);
      restoredNode.startProcess(hasCopiedFiles);
      scenario.scheduler.runFor(10_000);
    }

    /** Returns the events of a user whose revoke only the isolated directory has kept. */
    List<String> pullAfterLostRevoke(boolean hasCopiedFiles) {
      String user = findUserWithDirectoryOn(directoryNode);
      scenario.awaitResult(scenario.administrator.setMembership("north", user, true));
      loseChange(
          teamNode,
          hasCopiedFiles,
          directoryNode,
          () ->
              callAdmin(
                  admin ->
                      admin.setMembership(AdminCall.of("operator"), "north", user, false, null)));
      assertThat(teamNode.getProcess().findOpenHistoryId()).isNotNull();
      return scenario.pullEvents(
          new DirectReader(scenario.cluster, new Author(user, "tablet"), "north"), teamNode);
    }

    CompletableFuture<?> callAdmin(Function<AdminService, CompletableFuture<?>> call) {
      return scenario.cluster.callNode(
          directoryNode, process -> call.apply(process.getAdminService()));
    }

    void assertRefusal(Function<AdminService, CompletableFuture<?>> call) {
      assertThatThrownBy(() -> scenario.awaitResult(callAdmin(call)))
          .rootCause()
          .isInstanceOfSatisfying(
              ApiException.class,
              error -> assertThat(error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
    }

    void assertClosureAfterReconnection() {
      scenario.cluster.getNetwork().unblockLinks();
      scenario.scheduler.runFor(10_000);
      assertThat(scenario.cluster.getNodes()).allMatch(node -> node.getProcess().isClosed());
    }
  }

  /** Returns a stopped cluster in which {@code restoredNode} has its disk from before the moves. */
  private static Scenario loseMovesOnNode(int restoredNode) {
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
    nodes.get(restoredNode).restoreBackup(oldCopies.get(restoredNode));
    return scenario;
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

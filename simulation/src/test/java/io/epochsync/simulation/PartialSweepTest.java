package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.core.directory.Purge;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A sweep waits for the nodes that have ever had an affected partition, and for no other. */
final class PartialSweepTest {
  /** Longer than the interval between two checks for old disks. */
  private static final long CHECK_MILLIS = 70_000;

  private static final long SWEEP_MILLIS = 15_000;

  /** Two of the nodes have no partition, so each patient has a node that it does not affect. */
  private final Scenario scenario =
      new Scenario(new ClusterShape(8, 2, 3, 1 << 20, 1L << 30, Long.MAX_VALUE, 3_600_000));

  @Test
  void sweepsFinishWithoutAnUnaffectedNodeWhichLaterCausesNoFullSweep() {
    SimulatedNode unaffected = findNodeWithoutReplicas();
    unaffected.killProcess();
    String first = purgeAndSweep("p1");
    SimulatedNode coordinator = findCoordinator();
    coordinator.killProcess();
    scenario.scheduler.runFor(3_000);
    coordinator.startProcess();
    scenario.scheduler.runFor(5_000);
    String second = purgeAndSweep("p2");

    assertErased(first);
    assertErased(second);

    // A full sweep would wait for this node.
    findFollowerOfNorth().killProcess();
    unaffected.startProcess();
    scenario.scheduler.runFor(CHECK_MILLIS);

    assertErased(first);
  }

  @Test
  void sweepWaitsForANodeWhoseReplicaHasMovedAway() {
    scenario.importPatient("p1", "north");
    SimulatedNode formerHost = findFollowerOfNorth();
    formerHost.killProcess();
    drainNode(formerHost);

    String purge = purgeAndSweep("p1");

    assertThat(scenario.listNodesOfNorth()).doesNotContain(formerHost);
    assertThat(readStatus(purge).pendingReplicas()).containsExactly(formerHost.getId());
    assertThat(readStatus(purge).purge().stage()).isNotEqualTo(Purge.Stage.ERASED);
  }

  @Test
  void exemptionDoesNotHideTheOldDiskOfALaterSweep() {
    SimulatedNode node = findNodeWithoutReplicas();
    node.killProcess();
    assertErased(purgeAndSweep("p1"));
    node.startProcess();
    scenario.scheduler.runFor(5_000);
    while (node.listReplicas().isEmpty()) {
      drainNode(findFollowerOfNorth());
    }
    scenario.importPatient("p2", "north", "south");
    SimulatedNode.Backup backup = node.createBackup();
    String purge = purgeAndSweep("p2");
    assertErased(purge);

    node.restoreBackup(backup);
    node.startProcess();
    scenario.scheduler.runFor(100);

    assertThat(readStatus(purge).pendingReplicas()).containsExactly(node.getId());
  }

  @Test
  void sweepDoesNotForgetAnOldDiskThatItHasNotCovered() {
    SimulatedNode node = findNodeWithoutReplicas();
    SimulatedNode.Backup backup = node.createBackup();
    String first = purgeAndSweep("p1");
    node.restoreBackup(backup);
    scenario.isolateNode(node);
    node.startProcess();
    String second = startSweep("p2");
    while (!readStatus(second).pendingReplicas().isEmpty()) {
      scenario.scheduler.runFor(50);
    }
    // The sweep now waits for the timeout of its call to the node.
    scenario.scheduler.runFor(500);
    scenario.cluster.getNetwork().unblockLinks();
    assertThat(readStatus(first).pendingReplicas()).containsExactly(node.getId());

    node.killProcess();
    scenario.scheduler.runFor(SWEEP_MILLIS);

    assertThat(readStatus(first).pendingReplicas()).containsExactly(node.getId());
    node.startProcess();
    scenario.scheduler.runFor(CHECK_MILLIS + SWEEP_MILLIS);
    assertErased(first);
    assertErased(second);
  }

  /** The first nodes have the controller. */
  private SimulatedNode findNodeWithoutReplicas() {
    return scenario.cluster.getNodes().reversed().stream()
        .filter(node -> node.listReplicas().isEmpty())
        .findFirst()
        .orElseThrow();
  }

  private SimulatedNode findCoordinator() {
    return scenario.cluster.getNodes().stream()
        .filter(
            node ->
                node.listPartitionReplicas().stream()
                    .anyMatch(replica -> replica.partition == 0 && replica.isLeader()))
        .findFirst()
        .orElseThrow();
  }

  private SimulatedNode findFollowerOfNorth() {
    return scenario.listNodesOfNorth().stream()
        .filter(node -> node != scenario.leader && !node.isLeader())
        .findFirst()
        .orElseThrow();
  }

  private void drainNode(SimulatedNode node) {
    scenario.awaitResult(
        scenario.cluster.callNode(
            scenario.leader,
            process ->
                process.getClusterService().drainNodes(AdminCall.of("admin"), node.getId())));
    scenario.scheduler.runFor(20_000);
  }

  private String purgeAndSweep(String patient) {
    String purge = startSweep(patient);
    scenario.scheduler.runFor(SWEEP_MILLIS);
    return purge;
  }

  /** Returns the ID of the purge of a new {@code patient}. */
  private String startSweep(String patient) {
    scenario.importPatient(patient, "north");
    String purge = scenario.awaitResult(scenario.administrator.purgePatient(patient, List.of()));
    callService(service -> service.startErasureSweep(AdminCall.of("admin")));
    return purge;
  }

  private void assertErased(String purge) {
    assertThat(readStatus(purge).pendingReplicas()).isEmpty();
    assertThat(readStatus(purge).purge().stage()).isEqualTo(Purge.Stage.ERASED);
  }

  private AdminService.PurgeStatus readStatus(String purge) {
    return callService(service -> service.getPurge(purge));
  }

  private <T> T callService(Function<AdminService, CompletableFuture<T>> call) {
    return scenario.awaitResult(
        scenario.cluster.callNode(
            scenario.leader, process -> call.apply(process.getAdminService())));
  }
}

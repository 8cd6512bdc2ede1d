package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.consensus.simulated.SimulatedDisk;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.workload.DirectReader;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Bugs that random seeds have found, each reduced to the steps that cause it. */
final class RegressionTest {
  private final Scenario scenario = new Scenario(1);
  private final DirectReader reader = new DirectReader(scenario.cluster, Scenario.NURSE, "north");

  @Test
  void clusterRestartsAfterOneNodeHasLostItsLogButNotItsStore() {
    scenario.importPatient("p1", "north");
    scenario.awaitResult(scenario.administrator.purgePatient("p1", List.of("chart")));
    // The sweep makes every replica write a checkpoint.
    scenario.awaitResult(scenario.leader.getProcess().getAdminService().startErasureSweep());
    scenario.scheduler.runFor(10_000);
    scenario.awaitResult(scenario.pushRecord(scenario.leader, "p1", "visit"));

    scenario.cluster.getNodes().forEach(SimulatedNode::cutPower);
    SimulatedDisk disk = scenario.otherNode.getMachine().getDisk();
    disk.listFiles().stream().filter(name -> name.startsWith("wal-")).forEach(disk::deleteFile);
    scenario.cluster.getNodes().forEach(SimulatedNode::startProcess);

    scenario.scheduler.runUntil("the node is ready", 60_000, scenario.otherNode::isReady);
    assertThat(scenario.pullEvents(reader, scenario.otherNode)).endsWith("state p1 v2");
  }

  @Test
  void nodeWithAnOldDiskAcceptsACursorOfANewerKey() {
    SimulatedNode node = scenario.otherNode;
    scenario.importPatient("p1", "north");
    scenario.scheduler.runFor(2_000);
    SimulatedNode.Backup backup = node.createBackup();
    scenario.awaitResult(scenario.leader.getProcess().getClusterService().rotateCursorKey());
    scenario.scheduler.runFor(5_000);
    scenario.pullEvents(reader, scenario.leader);
    scenario.awaitResult(scenario.pushRecord(scenario.leader, "p1", "visit"));

    node.restoreBackup(backup);
    scenario.isolateNode(node);
    node.startProcess();
    scenario.scheduler.runFor(100);
    DirectReader.Pull pull = scenario.startPull(reader, node);
    scenario.scheduler.runFor(100);
    assertThat(pull.end()).as("the pull waits for the controller's keys").isNotDone();

    scenario.cluster.getNetwork().unblockLinks();
    scenario.awaitResult(pull.end());
    scenario.scheduler.runUntil("the node is ready", 10_000, node::isReady);
    assertThat(scenario.pullEvents(reader, node)).containsExactly("change p1 v1");
  }
}

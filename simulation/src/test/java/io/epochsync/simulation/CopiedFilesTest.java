package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.workload.DirectReader;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts nodes on files that they recognize as copies. */
final class CopiedFilesTest {
  @Test
  void emptyNodeNeitherServesNorHidesARestore() {
    Scenario scenario = createScenario(6);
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

  @Test
  void nodeThatWasDownSinceTheCopyHidesNoRestore() {
    Scenario scenario = createScenario(3);
    restoreBeforePurge(scenario);

    scenario.cluster.getNodes().forEach(node -> node.startProcess(node.getId() > 0));

    assertClosure(scenario, true);
  }

  /** In each cluster, the largest minority is moved, or one node of it is wiped instead. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 7})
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

  private static Scenario createScenario(int nodeCount) {
    int partitionCount = nodeCount == 6 ? 2 : nodeCount;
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

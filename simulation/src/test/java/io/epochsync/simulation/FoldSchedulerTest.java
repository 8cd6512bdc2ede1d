package io.epochsync.simulation;

import static io.epochsync.core.testing.MarkerScanner.createMarkedField;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.patient.ContentSizes;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.workload.DirectReader;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A first sync shows whether a replica has folded: its states then precede a replayed change. */
final class FoldSchedulerTest {
  private static final int PATIENT_COUNT = 16;

  private final Scenario scenario =
      new Scenario(
          new ClusterShape(
              3, 1, 3, 1 << 20, 1L << 30, Long.MAX_VALUE, 300_000, new ContentSizes(16 << 10), 1));

  @BeforeEach
  void importPatients() {
    IntStream.range(0, PATIENT_COUNT)
        .forEach(index -> scenario.importPatient("p" + index, "north"));
  }

  @Test
  void everyIdleReplicaFoldsAndKeepsItsImagesAcrossARestart() {
    writeToPatients(PATIENT_COUNT, "first");
    scenario.scheduler.runFor(3_000);
    writeToPatients(1, "second");
    scenario.otherNode.killProcess();
    scenario.otherNode.startProcess();
    scenario.scheduler.runFor(10_000);

    for (SimulatedNode node : List.of(scenario.leader, scenario.otherNode)) {
      assertThat(pullFirstPatient(node)).containsExactly("state p0 v1", "change p0 v2");
    }
  }

  @Test
  void overloadedReplicaDoesNotFold() {
    scenario.overloadNode(scenario.leader, 10_000);
    writeToPatients(PATIENT_COUNT, "first");
    scenario.scheduler.runFor(3_000);
    writeToPatients(1, "second");

    assertThat(pullFirstPatient(scenario.leader)).containsExactly("state p0 v2");
  }

  @Test
  void replicaDoesNotFoldWhileWritesWouldOutdateTheImagesAtOnce() {
    for (int round = 0; round < 140; round++) {
      writeToPatients(PATIENT_COUNT, "round" + round + "-");
    }
    scenario.scheduler.runFor(2_000);
    assertThat(getFoldedVersion()).isZero();

    scenario.scheduler.runFor(4_000);
    assertThat(getFoldedVersion()).isEqualTo(140);
  }

  @Test
  void teamPausesBetweenItsPasses() {
    writeToPatients(PATIENT_COUNT, "first");
    scenario.scheduler.runFor(3_000);
    writeToPatients(PATIENT_COUNT, "second");
    scenario.scheduler.runFor(10_000);
    assertThat(getFoldedVersion()).isEqualTo(1);

    scenario.scheduler.runFor(10_000);
    assertThat(getFoldedVersion()).isEqualTo(2);
  }

  private long getFoldedVersion() {
    return scenario
        .leader
        .listPartitionReplicas()
        .getFirst()
        .getState()
        .findCopy("north", "p0")
        .getImageVersion();
  }

  private void writeToPatients(int patientCount, String marker) {
    Operations operations = Operations.of(Operation.update("chart", createMarkedField(marker)));
    scenario.awaitResult(
        scenario.cluster.pushMutations(
            scenario.leader,
            SimulatedCluster.ADMINISTRATOR,
            IntStream.range(0, patientCount)
                .mapToObj(index -> Mutation.of(marker + index, "p" + index, operations))
                .toList()));
  }

  private List<String> pullFirstPatient(SimulatedNode node) {
    return scenario
        .pullEvents(new DirectReader(scenario.cluster, Scenario.NURSE, "north"), node)
        .stream()
        .filter(event -> event.contains(" p0 "))
        .toList();
  }
}

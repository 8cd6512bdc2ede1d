package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.patient.RecordStatus;
import io.epochsync.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

final class WarmFollowerTest {
  private final Scenario scenario = new Scenario(1);

  @Test
  void everyReplicaHasACurrentIndexWithoutALoad() {
    scenario.importPatient("p1", "north");
    scenario.scheduler.runFor(3_000);
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      node.getMachine().getLoop().setJobsSuspended(EventLoop.Priority.BACKGROUND, true);
    }
    scenario.awaitResult(scenario.pushRecord(scenario.leader, "p1", "visit"));
    scenario.scheduler.runFor(1_000);

    for (SimulatedNode node : scenario.cluster.getNodes()) {
      Partition state = node.listPartitionReplicas().getFirst().getState();
      long recordHash = state.getHashes().hashText("visit");
      assertThat(
              state.store.findLoaded(
                  () -> state.findCopy("north", "p1").getView().getIndex().getStatus(recordHash)))
          .as("status on %s", node)
          .isEqualTo(RecordStatus.LIVE);
    }
  }
}

package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.Edit;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A follower whose checkpoints lag keeps committed entries in its log, and not in its heap. */
final class CheckpointBacklogTest {
  private static final int HEAP_BYTES = 4 << 20;
  private static final int NOTE_BYTES = 20_000;
  private static final int WRITE_COUNT = 150;

  @Test
  void followerAppliesEntriesOnlyAsFastAsItsCheckpointsStoreThem() {
    Scenario scenario =
        new Scenario(new ClusterShape(3, 1, 3, 16 << 20, HEAP_BYTES, Long.MAX_VALUE, 300_000));
    SimulatedNode follower = scenario.otherNode;
    scenario.importPatient("patient", "north");
    long startIndex = getAppliedIndex(scenario.leader);
    follower.getMachine().getLoop().setJobsSuspended(EventLoop.Priority.MAINTENANCE, true);

    for (int index = 0; index < WRITE_COUNT; index++) {
      Operation creation =
          Operation.create("visit" + index, Edit.createTextField("note", "a".repeat(NOTE_BYTES)));
      scenario.awaitResult(
          scenario.cluster.pushMutations(
              scenario.leader,
              SimulatedCluster.ADMINISTRATOR,
              List.of(Mutation.of("key" + index, "patient", Operations.of(creation)))));
    }
    scenario.scheduler.runFor(2_000);

    assertThat((getAppliedIndex(follower) - startIndex) * NOTE_BYTES).isLessThan(HEAP_BYTES / 4);
    follower.getMachine().getLoop().setJobsSuspended(EventLoop.Priority.MAINTENANCE, false);
    scenario.scheduler.runFor(5_000);
    assertThat(getAppliedIndex(follower)).isEqualTo(getAppliedIndex(scenario.leader));
  }

  private static long getAppliedIndex(SimulatedNode node) {
    return node.listReplicas().getFirst().appliedIndex();
  }
}

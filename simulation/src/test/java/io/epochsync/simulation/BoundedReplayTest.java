package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node keeps the log that a restart replays short, except while tablets wait to catch up. */
final class BoundedReplayTest {
  private static final int WRITE_COUNT = 600;

  /** The log is never compacted, and the replay bound is about 250 entries. */
  private final Scenario scenario =
      new Scenario(new ClusterShape(3, 1, 3, 1 << 20, 1L << 20, Long.MAX_VALUE, 300_000));

  private final SimulatedNode node = scenario.otherNode;

  @BeforeEach
  void importPatient() {
    scenario.importPatient("patient", "north");
  }

  @Test
  void restartReplaysOnlyRecentEntries() {
    writeRecords(WRITE_COUNT);
    assertThat(restartAndGetStoredIndex()).isGreaterThan(WRITE_COUNT - 250);
  }

  @Test
  void overloadedNodeDoesNotSyncCheckpoints() {
    scenario.overloadNode(node, 60_000);
    writeRecords(WRITE_COUNT / 2);
    assertThat(restartAndGetStoredIndex()).isLessThan(50);
  }

  private void writeRecords(int count) {
    for (int index = 0; index < count; index++) {
      scenario.awaitResult(scenario.pushRecord(scenario.leader, "patient", "visit-" + index));
    }
    scenario.scheduler.runFor(1_000);
  }

  private long restartAndGetStoredIndex() {
    node.cutPower();
    node.startProcess();
    node.getMachine().getLoop().setJobsSuspended(EventLoop.Priority.LOG_READ, true);
    scenario.scheduler.runFor(2_000);
    return node.listReplicas().getFirst().appliedIndex();
  }
}

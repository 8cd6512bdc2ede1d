package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.consensus.ReplicaStatus;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.protocol.MutationResult;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.workload.DirectReader;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A slow commit never lands behind a cursor that has moved meanwhile. */
final class SlowCommitTest {
  private final Scenario scenario = new Scenario(1);
  private final DirectReader reader = new DirectReader(scenario.cluster, Scenario.NURSE, "north");

  @BeforeEach
  void syncReader() {
    scenario.importPatient("fast", "north");
    scenario.importPatient("slow", "north");
    assertThat(scenario.pullEvents(reader, scenario.leader)).hasSize(3);
  }

  @Test
  void writeThatWaitsForFsyncFollowsTheCursor() {
    scenario.awaitResult(scenario.pushRecord(scenario.leader, "fast", "visit"));
    setSyncsSuspended(true);
    CompletableFuture<MutationResult> slowWrite = appendSlowWrite();

    assertThat(scenario.pullEvents(reader, scenario.leader)).containsExactly("change fast v1");
    assertThat(slowWrite).isNotDone();

    setSyncsSuspended(false);
    assertThat(scenario.awaitResult(slowWrite).version()).isEqualTo(1);
    assertThat(scenario.pullEvents(reader, scenario.otherNode)).containsExactly("change slow v1");
  }

  @Test
  void writeThatALaterWriteOvertakesFollowsTheCursor() {
    // The isolated node can also lead the controller, so the others must have cached the team.
    scenario.scheduler.runFor(1_000);
    scenario.isolateNode(scenario.leader);
    CompletableFuture<MutationResult> slowWrite = appendSlowWrite();
    scenario.awaitResult(scenario.pushRecord(scenario.otherNode, "fast", "visit"));

    assertThat(scenario.pullEvents(reader, scenario.otherNode)).containsExactly("change fast v1");
    assertThat(slowWrite).isNotDone();

    scenario.cluster.getNetwork().unblockLinks();
    assertThat(scenario.awaitResult(slowWrite).version()).isEqualTo(1);
    assertThat(scenario.pullEvents(reader, scenario.leader)).containsExactly("change slow v1");
  }

  private CompletableFuture<MutationResult> appendSlowWrite() {
    CompletableFuture<MutationResult> write = scenario.pushRecord(scenario.leader, "slow", "visit");
    scenario.scheduler.runFor(50);
    ReplicaStatus status = scenario.leader.listReplicas().getFirst();
    assertThat(status.lastIndex()).isGreaterThan(status.commitIndex());
    return write;
  }

  private void setSyncsSuspended(boolean isSuspended) {
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      node.getMachine().getLoop().setJobsSuspended(EventLoop.Priority.LOG_WRITE, isSuspended);
    }
  }
}

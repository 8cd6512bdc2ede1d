package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.Edit;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.consensus.simulated.SimulatedEventLoop;
import io.epochsync.core.team.Feed;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.workload.DirectReader;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class CacheWarmerTest {
  /** Four full blocks, so that the feed has no tail. */
  private static final int CHANGE_COUNT = 8_192;

  private static final int PUSH_SIZE = 128;

  /** More than the warmer builds at once. */
  private static final int GAIN_COUNT = 40;

  private final Scenario scenario = new Scenario(1);
  private final DirectReader reader = new DirectReader(scenario.cluster, Scenario.NURSE, "north");

  @Test
  void catchUpAfterABurstNeedsNoJob() {
    List<String> gained = IntStream.range(0, GAIN_COUNT).mapToObj(index -> "g" + index).toList();
    gained.forEach(patient -> scenario.importPatient(patient, "south"));
    writeBlocks();
    scenario.awaitResult(scenario.administrator.assignPatient("p0", List.of("south")));
    scenario.awaitResult(
        Futures.callAll(
            gained, patient -> scenario.administrator.assignPatient(patient, List.of("north"))));
    scenario.scheduler.runFor(2_000);

    scenario.leader.getMachine().getLoop().setPageBuildsSuspended(true);

    // One removal, a resync and a state for each gain, and the changes of p1.
    assertThat(scenario.pullEvents(reader, scenario.leader))
        .hasSize(1 + 2 * GAIN_COUNT + CHANGE_COUNT / 2);
  }

  @Test
  void leaderFiltersNoBlockDuringABurst() {
    scenario.importPatient("p2", "south");
    writeBlocks();
    scenario.scheduler.runFor(10_000);
    for (int index = 0; index < 20; index++) {
      scenario.awaitResult(
          scenario.administrator.assignPatient("p2", List.of(index % 2 == 0 ? "north" : "south")));
      if (index == 10) {
        scenario.awaitResult(scenario.administrator.assignPatient("p0", List.of("south")));
      }
      scenario.scheduler.runFor(300);
    }

    scenario.leader.getMachine().getLoop().setPageBuildsSuspended(true);
    DirectReader.Pull pull = scenario.startPull(reader, scenario.leader);
    scenario.scheduler.runFor(500);

    assertThat(pull.end()).isNotDone();
  }

  @Test
  void followerServesChangesWithoutAJob() {
    writeBlocks();
    scenario.awaitResult(scenario.administrator.assignPatient("p0", List.of("south")));
    scenario.scheduler.runFor(10_000);

    scenario.otherNode.getMachine().getLoop().setPageBuildsSuspended(true);

    assertThat(scenario.pullEvents(reader, scenario.otherNode)).hasSize(1 + CHANGE_COUNT / 2);
  }

  @Test
  void busyFollowerFiltersNoBlockInAdvance() {
    writeBlocks();
    scenario.scheduler.runFor(10_000);
    SimulatedEventLoop loop = scenario.otherNode.getMachine().getLoop();
    loop.setBatchingMillis(1);
    scenario.awaitResult(scenario.administrator.assignPatient("p0", List.of("south")));
    scenario.scheduler.runFor(10_000);

    loop.setPageBuildsSuspended(true);
    DirectReader.Pull pull = scenario.startPull(reader, scenario.otherNode);
    scenario.scheduler.runFor(2_000);

    assertThat(pull.end()).isNotDone();
  }

  @Test
  void everyReplicaKeepsItsSpanAcrossARestart() {
    writeBlocks();
    scenario.scheduler.runFor(10_000);
    assertOneSpanOnEachNode();

    for (SimulatedNode node : scenario.cluster.getNodes()) {
      node.stopProcess();
      scenario.scheduler.runFor(10_000);
      node.startProcess();
      scenario.scheduler.runFor(500);
    }

    assertOneSpanOnEachNode();
  }

  private void assertOneSpanOnEachNode() {
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      Feed feed = node.listPartitionReplicas().getFirst().getState().findTeam("north").getFeed();
      assertThat(feed.selectRange(0).endOffset()).isEqualTo(CHANGE_COUNT);
    }
  }

  /** Leaves the reader before all changes. */
  private void writeBlocks() {
    scenario.importPatient("p0", "north");
    scenario.importPatient("p1", "north");
    scenario.pullEvents(reader, scenario.leader);
    for (int start = 0; start < CHANGE_COUNT; start += PUSH_SIZE) {
      scenario.awaitResult(
          scenario.cluster.pushMutations(
              scenario.leader,
              SimulatedCluster.ADMINISTRATOR,
              IntStream.range(start, start + PUSH_SIZE).mapToObj(this::createMutation).toList()));
    }
  }

  private Mutation createMutation(int index) {
    return Mutation.of(
        "key-" + index,
        "p" + index % 2,
        Operations.of(Operation.update("chart", Edit.createTextField("note", "n" + index))));
  }
}

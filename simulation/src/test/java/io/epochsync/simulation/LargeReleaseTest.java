package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.Edit;
import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.HeldWriteService;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.partition.Partition;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A release that exceeds the budget of checkpoints is applied in parts, which no reader sees. */
final class LargeReleaseTest {
  private static final int HEAP_BYTES = 4 << 20;
  private static final int NOTE_BYTES = 20_000;
  private static final int WRITE_COUNT = 100;

  private final Scenario scenario =
      new Scenario(new ClusterShape(3, 1, 3, 16 << 20, HEAP_BYTES, Long.MAX_VALUE, 300_000));
  private final SimulatedNode follower = scenario.otherNode;
  private final List<String> keys =
      IntStream.range(0, WRITE_COUNT).mapToObj(index -> "key" + index).toList();

  @BeforeEach
  void holdWrites() {
    scenario.importPatient("patient", "north", "south");
    for (String key : keys) {
      Operation update =
          Operation.update(key, Edit.createTextField("note", "a".repeat(NOTE_BYTES)));
      scenario.awaitResult(
          scenario.cluster.pushMutations(
              scenario.leader,
              SimulatedCluster.ADMINISTRATOR,
              List.of(Mutation.of(key, "patient", Operations.of(update)))));
    }
    scenario.scheduler.runFor(2_000);
  }

  @Test
  void queryDuringAReleaseWaitsForItsLastPart() {
    releaseWithStalledFollower();

    var version =
        getReplica(follower)
            .loader
            .runQuery(state -> state.findCopy("north", "patient").getVersion());
    scenario.scheduler.runFor(1_000);
    assertThat(version).isNotDone();

    setCheckpointsSuspended(false);
    assertThat(scenario.awaitResult(version)).isEqualTo(WRITE_COUNT);
  }

  @Test
  void leaderSendsNoPartOfAReleaseToAMirror() {
    var _ = startRelease();
    scenario.scheduler.runUntil(
        "the first part", 5_000, () -> getReplica(scenario.leader).getState().store.isIncomplete());
    scenario.leader.getMachine().getLoop().setJobsSuspended(EventLoop.Priority.MAINTENANCE, true);
    scenario.scheduler.runFor(2_000);

    assertThat(getReplica(scenario.leader).getState().store.isIncomplete()).isTrue();
    Partition state = getReplica(follower).getState();
    assertThat(state.findCopy("north", "patient").getVersion()).isEqualTo(WRITE_COUNT);
    assertThat(state.findCopy("south", "patient").getVersion()).isZero();
  }

  @Test
  void followerContinuesAReleaseAfterARestart() {
    releaseWithStalledFollower();
    var checkpoint = getReplica(follower).getStateMachine().makeDurable();
    setCheckpointsSuspended(false);
    scenario.awaitResult(checkpoint);
    assertThat(getReplica(follower).getState().store.isIncomplete()).isTrue();

    follower.killProcess();
    follower.startProcess();
    scenario.scheduler.runFor(10_000);

    Partition state = getReplica(follower).getState();
    long index = state.getAppliedIndex();
    assertThat(state.findCopy("south", "patient").getVersion()).isEqualTo(WRITE_COUNT);
    assertThat(state.findDigest(index))
        .isNotNull()
        .isEqualTo(getReplica(scenario.leader).getState().findDigest(index));
  }

  private void releaseWithStalledFollower() {
    setCheckpointsSuspended(true);
    HeldWriteService.ReleaseResult result = scenario.awaitResult(startRelease());
    assertThat(result).isInstanceOf(HeldWriteService.ReleaseResult.Released.class);
    scenario.scheduler.runFor(1_000);
    Partition state = getReplica(follower).getState();
    assertThat(state.store.isIncomplete()).isTrue();
    assertThat(state.getBufferedBytes() + state.getSegments().getMemoryBytes())
        .isLessThan(HEAP_BYTES / 4);
  }

  private CompletableFuture<HeldWriteService.ReleaseResult> startRelease() {
    var release = new HeldWriteService.Release(keys, null, false, null, false);
    return scenario.cluster.callNode(
        scenario.leader,
        process ->
            process
                .getHeldWriteService()
                .releaseHeldWrites(AdminCall.of("admin"), "patient", release, null));
  }

  private void setCheckpointsSuspended(boolean isSuspended) {
    follower.getMachine().getLoop().setJobsSuspended(EventLoop.Priority.MAINTENANCE, isSuspended);
  }

  private static PartitionReplica getReplica(SimulatedNode node) {
    return node.listPartitionReplicas().getFirst();
  }
}

package io.epochsync.cluster.control;

import static io.epochsync.cluster.control.SinglePartition.callOnLoop;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.consensus.ReplicatedStateMachine;
import io.epochsync.core.command.LogEntry;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.store.RowChunk;
import io.epochsync.core.store.Table;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replicas meet what only a later release could have written. */
class UnknownFormatTest {
  private static final byte[] HEADER_KEY = Table.PARTITION.getPrefix();
  private static final byte[] FUTURE_HEADER = {99};

  private final SinglePartition partition = new SinglePartition(FeatureLevel.LATEST);
  private final TestCluster cluster = partition.cluster;
  private final TestNode follower = partition.getFollowers().getFirst();
  private byte[] header;

  @BeforeEach
  void saveCheckpoint() {
    cluster.runFor(1_000);
    cluster.awaitResult(callOnLoop(follower, getStateMachine()::makeDurable));
    header = follower.openStore(0).get(HEADER_KEY);
  }

  @Test
  void entryOfAnUnknownLevelStopsTheReplica() {
    applyEntry(LogEntry.encode(99, 0, List.of()));
    assertStoppedWithData("log entry has feature level 99");
  }

  @Test
  void unknownCommandStopsTheReplica() {
    applyEntry(LogEntry.encode(FeatureLevel.LATEST, 0, List.of(new byte[] {0, 7})));
    assertStoppedWithData("unknown tag 7 of Command");
  }

  @Test
  void storeOfAnUnknownLevelIsNotOpened() {
    header = FUTURE_HEADER;
    partition.replaceRow(follower, HEADER_KEY, header);
    assertStoppedWithData("partition store has feature level 99");
  }

  @Test
  void snapshotOfAnUnknownLevelIsNotInstalled() {
    RowChunk chunk = new RowChunk();
    chunk.addRow(HEADER_KEY, FUTURE_HEADER);
    installSnapshot(chunk.takeBytes());
    assertStoppedWithData("partition store has feature level 99");
  }

  @Test
  void snapshotChunkOfAnUnknownVersionIsNotInstalled() {
    installSnapshot(new byte[] {99});
    assertStoppedWithData("row chunk has format version 99");
  }

  private ReplicatedStateMachine getStateMachine() {
    return follower.findPartition(0).getStateMachine();
  }

  /** Only the follower gets the entry, so its peers keep a leader that could rebuild it. */
  private void applyEntry(byte[] payload) {
    ReplicatedStateMachine machine = getStateMachine();
    cluster.awaitFailure(
        callOnLoop(
            follower,
            () -> completedFuture(machine.applyEntry(machine.getAppliedIndex() + 1, payload))));
  }

  private void installSnapshot(byte[] chunk) {
    cluster.awaitFailure(
        callOnLoop(
            follower,
            () -> {
              ReplicatedStateMachine.SnapshotSink sink = getStateMachine().receiveSnapshot();
              return sink.writeChunk(chunk).thenCompose(_ -> sink.install());
            }));
  }

  private void assertStoppedWithData(String expectedReason) {
    cluster.runFor(30_000);
    assertThat(partition.getWaitReason(follower)).contains("data kept", expectedReason);
    assertThat(
            cluster
                .awaitResult(follower.getClusterNode().collectStatistics())
                .stoppedReplicaCount())
        .isOne();
    partition.assertWritable();
    cluster.stopNode(follower);
    assertThat(follower.openStore(0).get(HEADER_KEY)).isNotNull().isEqualTo(header);
  }
}

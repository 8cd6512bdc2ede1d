package io.epochsync.core.directory;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.Target;
import io.epochsync.core.command.Command;
import io.epochsync.core.store.ObservedStore;
import io.epochsync.core.store.Store;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReplica;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class PurgeLedgerTest {
  @Test
  void sweepRewritesStoredPurgesInBoundedBatchesThatAReplayRepeats() {
    TestCluster cluster = new TestCluster();
    int partition = cluster.getDirectoryPartition("p1");
    TestReplica replica = cluster.getLeader(partition);
    cluster.assignPatient("p1", NORTH);
    List<String> records = IntStream.range(0, 2_000).mapToObj("%0128d"::formatted).toList();
    List<String> ids = IntStream.range(0, 24).mapToObj(index -> "purge" + index).toList();
    for (String id : ids) {
      cluster.runOperation(
          Target.ofPatient("p1"), new AccessOperation.PurgePatient(id, records, null));
    }
    replica.writeCheckpoint();
    cluster.commitCommand(partition, new Command.AdvancePurges(ids.size(), Purge.Stage.SWEEPING));
    cluster.commitCommand(partition, new Command.AdvancePurges(ids.size(), Purge.Stage.ERASED));
    Store crashingStore =
        new ObservedStore(
            replica.getStore(),
            () -> {},
            batch -> {
              assertThat(batch.getByteCount()).isLessThan(5 << 20);
              throw new IllegalStateException("crash");
            });

    assertThatThrownBy(() -> replica.getPartition().captureCheckpoint().write(crashingStore))
        .hasMessage("crash");

    replica.reloadPartition();
    replica.writeCheckpoint();
    PurgeLedger ledger = replica.getPartition().getDirectory().getPurgeLedger();
    assertThat(ledger.getUnerasedPurges()).isEmpty();
    assertThat(ledger.createReader(ids).apply(replica.getStore()).map(Purge::stage))
        .hasSameSizeAs(ids)
        .containsOnly(Purge.Stage.ERASED);
  }

  @Test
  void restartLoadsTheOldDiskNodes() {
    TestCluster cluster = new TestCluster();
    TestReplica replica = cluster.getLeader(0);
    for (List<Integer> nodes : List.of(List.of(1, 3), List.<Integer>of())) {
      cluster.commitCommand(0, new Command.SetOldDisks(nodes));
      replica.writeCheckpoint();
      replica.reloadPartition();

      assertThat(replica.getPartition().getDirectory().getPurgeLedger().getOldDiskNodes())
          .isEqualTo(nodes);
    }
  }

  @Test
  void restartLoadsOnlyUnerasedPurgesAndListsAll() {
    TestCluster cluster = new TestCluster();
    int partition = cluster.getDirectoryPartition("p1");
    TestReplica replica = cluster.getLeader(partition);
    cluster.assignPatient("p1", NORTH);
    for (String id : List.of("b", "c", "a")) {
      cluster.advanceTime(1_000);
      cluster.runOperation(
          Target.ofPatient("p1"), new AccessOperation.PurgePatient(id, List.of(id), null));
    }
    replica.writeCheckpoint();
    cluster.commitCommand(partition, new Command.AdvancePurges(2, Purge.Stage.SWEEPING));
    cluster.commitCommand(partition, new Command.AdvancePurges(2, Purge.Stage.ERASED));
    replica.writeCheckpoint();
    replica.reloadPartition();

    PurgeLedger ledger = replica.getPartition().getDirectory().getPurgeLedger();
    List<String> ids = ledger.streamIdsAfter(Long.MAX_VALUE, "").toList();
    assertThat(ids).containsExactly("a", "c", "b");
    assertThat(ledger.getPurgeCount()).isEqualTo(3);
    assertThat(ledger.getUnerasedPurges()).extracting(Purge::id).containsExactly("a");
    assertThat(ledger.createReader(ids).apply(replica.getStore()))
        .extracting(Purge::stage)
        .containsExactly(Purge.Stage.FENCED, Purge.Stage.ERASED, Purge.Stage.ERASED);
    assertThat(ledger.createReader(ids).apply(replica.getStore()).map(Purge::records))
        .containsExactly(List.of("a"), List.of("c"), List.of("b"));
  }
}

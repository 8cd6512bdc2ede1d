package io.epochsync.core.directory;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.command.Command;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReplica;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PurgeLedgerTest {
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

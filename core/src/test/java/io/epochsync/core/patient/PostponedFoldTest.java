package io.epochsync.core.patient;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.createField;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.store.Table;
import io.epochsync.core.testing.MarkerScanner;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReplica;
import io.epochsync.protocol.Operation;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Flushes of a replica whose pages wait. */
final class PostponedFoldTest {
  private final TestCluster cluster = new TestCluster();
  private final TestReplica replica = cluster.getLeader(NORTH);

  @BeforeEach
  void createRecord() {
    cluster.assignPatient("p1", NORTH);
    cluster.writeRecords(
        NORTH, "p1", Operation.create("note", MarkerScanner.createMarkedField("first")));
    replica.writeCheckpoint();
  }

  @Test
  void longJournalIsFoldedByTheNextOrdinaryFlush() {
    overwriteNote(2);
    writePostponingCheckpoint();
    assertThat(hasJournalRows()).isTrue();

    overwriteNote(1);
    replica.writeCheckpoint();
    assertThat(hasJournalRows()).isFalse();
  }

  @Test
  void muchLongerJournalIsFoldedAtOnce() {
    overwriteNote(5);
    writePostponingCheckpoint();

    assertThat(hasJournalRows()).isFalse();
  }

  @Test
  void purgedDataIsFoldedAtOnce() {
    assertThat(findContentMarkers()).contains("first");
    cluster.purgePatient("p1", "note");
    writePostponingCheckpoint();

    assertThat(findContentMarkers()).isEmpty();
  }

  /** Adds {@code multiple} times the smallest size that is folded to the journal. */
  private void overwriteNote(int multiple) {
    for (int index = 0; index < 8 * multiple; index++) {
      String text = Integer.toString(index % 10).repeat(ContentSizes.DEFAULT.getMinFoldBytes() / 8);
      cluster.writeRecords(NORTH, "p1", Operation.update("note", createField("text", text)));
    }
  }

  private void writePostponingCheckpoint() {
    replica.getPartition().postponeRewrites();
    replica.writeCheckpoint();
  }

  private boolean hasJournalRows() {
    return cluster.getTeam(NORTH).findCopy("p1").content.hasJournalRows();
  }

  private Set<String> findContentMarkers() {
    return MarkerScanner.findMarkers(
        visitor ->
            replica
                .getStore()
                .scanPrefix(Table.PATIENT_CONTENT.getPrefix(), (_, row) -> visitor.accept(row)));
  }
}

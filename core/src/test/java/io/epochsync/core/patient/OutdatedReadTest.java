package io.epochsync.core.patient;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.SOUTH;
import static io.epochsync.core.testing.TestCluster.createField;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.epochsync.core.store.MissingRowException;
import io.epochsync.core.store.ObservedStore;
import io.epochsync.core.store.RowBatch;
import io.epochsync.core.store.Store;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReplica;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Workers that read a patient with pages after checkpoints have changed its rows. */
final class OutdatedReadTest {
  private final TestCluster cluster = new TestCluster();
  private final TestReplica north = cluster.getLeader(NORTH);

  @BeforeEach
  void createPatient() {
    cluster.assignPatient("p1", NORTH);
    for (int index = 0; index < 8; index++) {
      writePhoto("photo" + index, 200_000);
    }
    north.writeCheckpoint();
  }

  @Test
  void readOfReceivedPiecesFindsNoContentAfterTheirDeletion() {
    cluster.assignPatient("p1", SOUTH);
    ContentSnapshot snapshot = cluster.getTeam(SOUTH).findCopy("p1").createSnapshot();
    cluster.assignPatient("p1", NORTH);
    cluster.getLeader(SOUTH).writeCheckpoint();

    assertThat(readRecords(snapshot, cluster.getLeader(SOUTH).getStore())).isNull();
  }

  @Test
  void missingPageIsCorruptionUntilASnapshotReplacesTheRows() {
    ContentSnapshot snapshot = getCopy().createSnapshot();
    RowBatch deletion = new RowBatch();
    north
        .getStore()
        .scanPrefix(
            snapshot.rows().createPrefix(),
            (key, _) -> {
              if (ContentRows.readPosition(key) < 0) {
                deletion.delete(key);
              }
            });
    north.getStore().write(deletion);

    MissingRowException failure =
        catchThrowableOfType(
            MissingRowException.class, () -> readRecords(snapshot, north.getStore()));

    assertThat(failure.isStateCurrent()).isTrue();
    north.getPartition().store.markReplaced();
    assertThat(failure.isStateCurrent()).isFalse();
  }

  @Test
  void indexIsBuiltAgainIfAFoldReplacesAPage() {
    ContentSnapshot snapshot = getCopy().createSnapshot();
    cluster.purgePatient(
        "p1", IntStream.range(0, 8).mapToObj(index -> "photo" + index).toArray(String[]::new));
    Store store = new ObservedStore(north.getStore(), north::writeCheckpoint, _ -> {});

    assertThat(snapshot.loadIndex(store).hasRecords()).isFalse();
  }

  private void writePhoto(String record, int byteCount) {
    cluster.writeRecords(
        NORTH, "p1", Operation.create(record, createField("jpeg", "x".repeat(byteCount))));
  }

  private PatientCopy getCopy() {
    return cluster.getTeam(NORTH).findCopy("p1");
  }

  private static Operations readRecords(ContentSnapshot snapshot, Store store) {
    return snapshot.readImage(
        store, PatientImage.Scope.RECORDS, image -> image.getRecords().encodeAll());
  }
}

package io.epochsync.core.patient;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.createField;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.ObservedStore;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import io.epochsync.core.testing.MarkerScanner;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReader;
import io.epochsync.core.testing.TestReplica;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Operation;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A checkpoint that folds several patients, each of which exceeds its atomic batch. */
final class JournalFoldTest {
  private static final List<String> PATIENTS = List.of("p1", "p2", "p3");
  private static final int RECORD_COUNT = 9;
  private static final int PHOTO_BYTES = 750_000;

  private final TestCluster cluster = new TestCluster();
  private final TestReplica replica = cluster.getLeader(NORTH);

  @BeforeEach
  void updateEveryRecord() {
    Random random = new Random(1);
    byte[] photo = new byte[PHOTO_BYTES];
    for (String patient : PATIENTS) {
      cluster.assignPatient(patient, NORTH);
      for (int index = 0; index < RECORD_COUNT; index++) {
        random.nextBytes(photo);
        Field field = createField("jpeg", Base64.getEncoder().encodeToString(photo));
        cluster.writeRecords(NORTH, patient, Operation.create("photo" + index, field));
      }
    }
    replica.writeCheckpoint();
    for (String patient : PATIENTS) {
      for (int index = 0; index < RECORD_COUNT; index++) {
        cluster.writeRecords(
            NORTH, patient, Operation.update("photo" + index, Field.of("isSeen", "true")));
      }
      cluster.writeRecords(
          NORTH, patient, Operation.create("note", MarkerScanner.createMarkedField(patient)));
      cluster.purgePatient(patient, "note");
    }
    replica.getPartition().getSegments().requestFlush();
  }

  @Test
  void eachBatchHasAtMostOnePatient() {
    List<Long> batchSizes = new ArrayList<>();
    Checkpoint checkpoint = replica.getPartition().captureCheckpoint();

    checkpoint.write(
        new ObservedStore(
            replica.getStore(), () -> {}, batch -> batchSizes.add(batch.getByteCount())));
    checkpoint.finish();

    assertThat(batchSizes).allMatch(size -> size < 3L * RECORD_COUNT * PHOTO_BYTES / 2);
    assertFolded();
  }

  @Test
  void largeFoldsCanWaitForTheirMemoryAfterTheAtomicBatch() {
    Store store = replica.getStore();
    Checkpoint checkpoint = replica.getPartition().captureCheckpoint();
    List<Checkpoint.LateStep> folds = checkpoint.takeLargeSteps(RECORD_COUNT * PHOTO_BYTES);
    checkpoint.write(store);
    assertThat(findContentMarkers()).containsAll(PATIENTS);

    folds.forEach(fold -> store.write(fold.work().apply(store)));
    checkpoint.finish();

    assertFolded();
  }

  @Test
  void loadCompletesTheFoldsThatACrashHasOmitted() {
    Store crashingStore =
        new ObservedStore(
            replica.getStore(),
            () -> {},
            _ -> {
              throw new IllegalStateException("crash");
            });
    assertThatThrownBy(() -> replica.getPartition().captureCheckpoint().write(crashingStore))
        .hasMessage("crash");
    assertThat(findContentMarkers()).containsAll(PATIENTS);

    replica.reloadPartition();

    assertFolded();
  }

  private void assertFolded() {
    assertThat(findContentMarkers()).isEmpty();
    List<byte[]> markerKeys = new ArrayList<>();
    replica.getStore().scanPrefix(Table.PENDING_FOLD.getPrefix(), (key, _) -> markerKeys.add(key));
    assertThat(markerKeys).isEmpty();
    TestReader reader = cluster.createReader(NORTH);
    reader.pullAll();
    for (String patient : PATIENTS) {
      assertThat(reader.getRecords(patient).values().stream().map(Map::keySet))
          .hasSize(RECORD_COUNT)
          .containsOnly(Set.of("jpeg", "isSeen"));
    }
  }

  private Set<String> findContentMarkers() {
    return MarkerScanner.findMarkers(
        visitor ->
            replica
                .getStore()
                .scanPrefix(Table.PATIENT_CONTENT.getPrefix(), (_, row) -> visitor.accept(row)));
  }
}

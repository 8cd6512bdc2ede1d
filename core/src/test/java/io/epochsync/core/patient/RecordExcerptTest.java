package io.epochsync.core.patient;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.store.Prefetch;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReplica;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Lookups that name a few records in each page of a patient with many small records. */
final class RecordExcerptTest {
  private static final int RECORD_COUNT = 60_000;
  private static final int RECORDS_PER_WRITE = 10_000;
  private static final List<String> SPREAD_IDS =
      IntStream.range(0, RECORD_COUNT / 500).mapToObj(index -> formatId(index * 500)).toList();

  private final TestCluster cluster = new TestCluster();
  private final TestReplica replica = cluster.getLeader(NORTH);

  @BeforeEach
  void createRecords() {
    cluster.assignPatient("p1", NORTH);
    for (int start = 0; start < RECORD_COUNT; start += RECORDS_PER_WRITE) {
      writeOperations(
          IntStream.range(start, start + RECORDS_PER_WRITE)
              .mapToObj(index -> createRecord(formatId(index), "60"))
              .toArray(Operation[]::new));
    }
    replica.writeCheckpoint();
    replica.reloadPartition();
  }

  @Test
  void pushAndPurgeKeepOnlyTheNamedRecordsInMemory() {
    writeOperations(
        SPREAD_IDS.stream()
            .map(id -> Operation.update(id, Field.of("pulse", "70")))
            .toArray(Operation[]::new));
    assertThat(getImageBytes()).isBetween(1L, 1L << 20);
    assertThat(getImage().encodeRecords(SPREAD_IDS).decode())
        .isEqualTo(SPREAD_IDS.stream().map(id -> createRecord(id, "70")).toList());
    replica.writeCheckpoint();
    replica.reloadPartition();

    cluster.purgePatient("p1", SPREAD_IDS.toArray(String[]::new));

    assertThat(getImageBytes()).isBetween(1L, 1L << 20);
    assertThat(SPREAD_IDS).allMatch(id -> getImage().getStatus(id) == RecordStatus.PURGED);
  }

  @Test
  void excerptGetsTheEntriesThatArriveDuringAndAfterItsLoad() {
    PatientImage image = getImage();
    Prefetch prefetch = new Prefetch();
    replica.getPartition().store.attempt(prefetch, () -> image.encodeRecords(SPREAD_IDS));
    Prefetch.Installation installation =
        prefetch.takeLoads().getFirst().job().apply(replica.getStore());
    applyEntry(image, Operation.delete(SPREAD_IDS.get(0)));
    installation.install();
    applyEntry(image, Operation.update(SPREAD_IDS.get(1), Field.of("pulse", "70")));

    Operations records =
        replica
            .getPartition()
            .store
            .findLoaded(() -> image.encodeRecords(SPREAD_IDS.subList(0, 3)));

    assertThat(records.decode())
        .containsExactly(
            createRecord(SPREAD_IDS.get(1), "70"), createRecord(SPREAD_IDS.get(2), "60"));
  }

  @Test
  void sizeOfChangedPagesIsExactWithoutKeepingThem() {
    PatientImage image = getImage();
    long recordBytes = image.getRecords().getBytesBound() / RECORD_COUNT;
    SPREAD_IDS.forEach(id -> applyEntry(image, Operation.delete(id)));

    image.pageLoader.accept(image.getRecords().listSizeLoads());

    assertThat(image.getRecords().listSizeLoads()).isEmpty();
    assertThat(image.getRecords().getBytesBound())
        .isEqualTo(recordBytes * (RECORD_COUNT - SPREAD_IDS.size()));
    assertThat(getImageBytes()).isLessThan(1L << 20);
  }

  private void writeOperations(Operation... operations) {
    assertThat(cluster.writeRecords(NORTH, "p1", operations).reason()).isNull();
  }

  private PatientImage getImage() {
    return cluster.getTeam(NORTH).findCopy("p1").getImage();
  }

  private long getImageBytes() {
    return replica.getPartition().store.caches.images().getUsedBytes();
  }

  private static void applyEntry(PatientImage image, Operation operation) {
    image.apply(JournalEntry.ofMirrored(image.getVersion() + 1, Operations.of(operation)));
  }

  private static Operation createRecord(String id, String pulse) {
    return Operation.create(id, Field.of("pulse", pulse));
  }

  private static String formatId(int index) {
    return "reading-%07d".formatted(index);
  }
}

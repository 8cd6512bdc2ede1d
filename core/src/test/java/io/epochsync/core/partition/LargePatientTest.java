package io.epochsync.core.partition;

import static io.epochsync.core.testing.TestCluster.EAST;
import static io.epochsync.core.testing.TestCluster.NURSE;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.patient.IdempotencyKeys;
import io.epochsync.core.store.Cache;
import io.epochsync.core.store.StateCaches;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReader;
import io.epochsync.core.testing.TestReplica;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A patient whose records and keys are stored in pages, and are too many for an index. */
final class LargePatientTest extends PatientFixture {
  private static final int WRITE_COUNT = 3000;
  private static final int RECORDS_PER_WRITE = 6;

  private final List<Mutation> mutations = new ArrayList<>();

  @BeforeEach
  void writeRecords() {
    for (int index = 0; index < WRITE_COUNT; index++) {
      List<Operation> creations =
          IntStream.range(index * RECORDS_PER_WRITE, (index + 1) * RECORDS_PER_WRITE)
              .mapToObj(number -> Operation.create("r" + number, Field.of("pulse", "60")))
              .toList();
      String key = index % 2 == 0 ? "text" + index : createTimestampedKey(WRITE_COUNT - index);
      mutations.add(Mutation.of(key, "p1", Operations.encode(creations)));
    }
    cluster.commitCommand(home.partition(), createPush(mutations));
    cluster.getLeader(home).writeCheckpoint();
  }

  @Test
  void archivedKeysKeepTheirOutcomesUntilAPurgeErasesTheirHashes() {
    for (int index : List.of(10, 11, WRITE_COUNT - 1)) {
      MutationResult duplicate = MutationResult.applied(index + 2, true, List.of());
      String key = mutations.get(index).key();
      assertThat(writeMutation(NURSE, mutations.get(index))).isEqualTo(duplicate);
      assertThat(writeOperations(key, CREATE_CHART).reason()).isEqualTo(Reason.KEY_REUSED);

      cluster.purgePatient("p1", "r" + index * RECORDS_PER_WRITE);
      assertThat(writeOperations(key, CREATE_CHART)).isEqualTo(duplicate);
    }
  }

  @Test
  void archivedKeysExpire() {
    cluster.advanceTime(2 * IdempotencyKeys.RETENTION_MILLIS);
    writeOperations(createTimestampedKey(0), createLongNote("chart"));
    cluster.getLeader(home).writeCheckpoint();

    assertThat(writeMutation(NURSE, mutations.get(11)).reason()).isEqualTo(Reason.KEY_EXPIRED);
    assertThat(writeMutation(NURSE, mutations.get(10)).duplicate()).isTrue();
  }

  @Test
  void writesMeetTheHistoryOfTheirPages() {
    long base = WRITE_COUNT + 1;
    Operation update = Operation.update("r9000", Field.of("pulse", "70"));
    writeOperations("change", update, Operation.delete("r1"));

    assertThat(writeAtVersion("equal", OTHER_DEVICE, base, update).reason()).isNull();
    assertThat(writeAtVersion("a", OTHER_DEVICE, base, Operation.delete("r9000")).reason())
        .isEqualTo(Reason.CONFLICT);
    assertThat(writeAtVersion("b", OTHER_DEVICE, base, Operation.create("r1")).reason())
        .isEqualTo(Reason.RECORD_DELETED);
    assertThat(writeOperations("c", Operation.update("r5x")).reason())
        .isEqualTo(Reason.RECORD_NOT_FOUND);
    assertThat(readRecords())
        .hasSize(WRITE_COUNT * RECORDS_PER_WRITE)
        .containsEntry("r9000", Map.of("pulse", "70"));
    cluster.assignPatient("p1", home, EAST);
    TestReader mirrorReader = cluster.createReader(EAST);
    mirrorReader.setPageBytes(32 << 10);
    mirrorReader.pullAll();
    assertThat(mirrorReader.getRecords("p1")).isEqualTo(readRecords());
  }

  @Test
  void writeLoadsOnlyItsPages() {
    applyInterruption();
    TestReplica leader = cluster.getLeader(home);
    leader.writeCheckpoint();
    leader.reloadPartition();
    Mutation update = Mutation.of("key", "p1", Operations.of(updateChart("pulse", 70)));

    leader.prepareCommand(createPush(List.of(mutations.get(10), update)), cluster.getTimeMillis());

    StateCaches caches = leader.getPartition().store.caches;
    assertThat(caches.images().getUsedBytes()).isBetween(1L, 3L << 19);
    assertThat(caches.indexes().getUsedBytes()).isBetween(1L, 32L << 10);
  }

  @Test
  void cachedImageSurvivesTheReplacementOfItsPages() {
    writeOperations("note", createLongNote("r9000"));
    TestReplica leader = cluster.getLeader(home);
    leader.trimCaches();
    cluster.writeMutation(home, NURSE, mutations.get(10));
    leader.getPartition().getSegments().requestFlush();
    leader.getPartition().captureCheckpoint().write(leader.getStore());

    assertThat(cluster.writeRecords(home, "p1", Operation.delete("r9000")))
        .isEqualTo(createApplied(WRITE_COUNT + 3));
  }

  @Test
  void imageOfALongBufferStaysCachedUntilItsCheckpoint() {
    TestReplica leader = cluster.getLeader(home);
    Cache images = leader.getPartition().store.caches.images();
    cluster.writeRecords(home, "p1", createLongNote("chart"));
    cluster.writeRecords(home, "p1", createLongNote("chart"));

    leader.trimCaches();
    assertThat(images.getItemCount()).isEqualTo(1);
    leader.writeCheckpoint();
    leader.trimCaches();
    assertThat(images.getItemCount()).isZero();
  }

  private Command createPush(List<Mutation> pushed) {
    return new Command.Push(home.name(), NURSE, new Authority.AsAdministrator(), pushed);
  }

  /** Returns an update after which a checkpoint folds the journal. */
  private static Operation createLongNote(String record) {
    return Operation.update(record, TestCluster.createField("note", "x".repeat(1_000_000)));
  }
}

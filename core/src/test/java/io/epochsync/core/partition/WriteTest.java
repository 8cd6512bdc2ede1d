package io.epochsync.core.partition;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.NURSE;
import static io.epochsync.core.testing.TestCluster.SOUTH;
import static io.epochsync.core.testing.TestCluster.createField;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.model.Author;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.IdempotencyKeys;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReader;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Conflict;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Versions, keys, conflicts and held writes. Each test runs with every kind of interruption. */
@ParameterizedClass
@EnumSource(WriteTest.Interruption.class)
final class WriteTest {
  private static final Author OTHER_DEVICE = new Author("nurse", "phone");
  private static final Operation CREATE_CHART = Operation.create("chart", Field.of("pulse", "60"));

  /** What happens before each write. None may change a result. */
  enum Interruption {
    NONE,
    RESTART,
    HANDOFF
  }

  private final TestCluster cluster = new TestCluster();
  private final Interruption interruption;
  private TeamRef home = NORTH;

  WriteTest(Interruption interruption) {
    this.interruption = interruption;
    cluster.assignPatient("p1", home);
    assertThat(writeOperations("create", CREATE_CHART)).isEqualTo(createApplied(1));
  }

  @Test
  void mutationChangesOnlyItsFields() {
    writeOperations("a", Operation.update("chart", Field.of("note", "1"), Field.of("alert", "2")));
    writeOperations("b", Operation.create("chart", Field.of("weight", "1.00")));
    writeOperations(
        "c", new Operation(Operation.Kind.UPDATE, "chart", List.of(), List.of("alert")));
    assertThat(readRecords())
        .isEqualTo(Map.of("chart", Map.of("pulse", "60", "note", "1", "weight", "1.00")));
  }

  @Test
  void repeatedKeyReturnsTheFirstVersionAndChangesNothing() {
    writeOperations("a", Operation.update("chart", Field.of("pulse", "70")));
    assertThat(writeOperations("create", CREATE_CHART))
        .isEqualTo(MutationResult.applied(1, true, List.of()));
    assertThat(readRecords().get("chart")).containsEntry("pulse", "70");
  }

  @Test
  void repeatedKeyIsFoundBehindFewAndManyLaterWrites() {
    Operation update = Operation.update("chart", Field.of("pulse", "70"));
    IntStream.rangeClosed(2, 600).forEach(version -> writeOperations("key" + version, update));

    for (int version : List.of(600, 300, 2)) {
      assertThat(writeOperations("key" + version, update))
          .isEqualTo(MutationResult.applied(version, true, List.of()));
    }
  }

  @Test
  void keyWithOtherContentIsRejected() {
    assertThat(writeOperations("create", Operation.delete("chart")).reason())
        .isEqualTo(Reason.KEY_REUSED);
    assertThat(readRecords()).containsKey("chart");
  }

  @Test
  void conflictNamesFieldsThatAnotherDeviceChangedAfterTheBaseVersion() {
    List<Conflict> pulse = List.of(new Conflict("chart", "pulse"));
    assertThat(updatePulse("a", OTHER_DEVICE, 1, false).conflicts()).isEmpty();
    assertThat(updatePulse("b", OTHER_DEVICE, 1, false).conflicts()).isEmpty();
    assertThat(updatePulse("c", NURSE, 1, false).conflicts()).isEqualTo(pulse);
    assertThat(updatePulse("d", NURSE, 2, false).conflicts()).isEqualTo(pulse);
    assertThat(updatePulse("e", NURSE, 3, false).conflicts()).isEmpty();
    assertThat(updatePulse("c", NURSE, 1, false)).isEqualTo(MutationResult.applied(4, true, pulse));
  }

  @Test
  void conflictIsHeldOnRequest() {
    assertThat(updatePulse("a", OTHER_DEVICE, 0, true).reason()).isEqualTo(Reason.CONFLICT);
    assertThat(readRecords().get("chart")).containsEntry("pulse", "60");
  }

  @Test
  void mutationWithAMissingRecordIsHeldWhole() {
    assertThat(
            writeOperations("a", Operation.create("visit"), Operation.update("missing")).reason())
        .isEqualTo(Reason.RECORD_NOT_FOUND);
    assertThat(readRecords()).containsOnlyKeys("chart");
  }

  @Test
  void deleteOfAMissingRecordTakesAVersionAndLeavesNoTombstone() {
    assertThat(writeOperations("a", Operation.delete("visit"))).isEqualTo(createApplied(2));
    assertThat(writeOperations("b", Operation.create("visit"))).isEqualTo(createApplied(3));
  }

  @Test
  void releaseRecreatesADeletedRecordOnce() {
    Operation update = Operation.update("chart", Field.of("note", "1"));
    writeOperations("a", Operation.delete("chart"));
    assertThat(writeOperations("b", update).reason()).isEqualTo(Reason.RECORD_DELETED);
    assertThat(resolveHeldWrite("b", true)).isEqualTo(createApplied(3));
    MutationResult duplicate = MutationResult.applied(3, true, List.of());
    assertThat(resolveHeldWrite("b", true)).isEqualTo(duplicate);
    assertThat(writeOperations("b", update)).isEqualTo(duplicate);
    assertThat(readRecords()).isEqualTo(Map.of("chart", Map.of("note", "1")));
  }

  @Test
  void discardedWriteIsNeverApplied() {
    writeOperations("a", Operation.update("missing"));
    assertThat(cluster.getLeader(home).getPartition().getHomesWithHeldWrites())
        .containsOnlyKeys("p1");
    assertThat(resolveHeldWrite("a", false).reason()).isEqualTo(Reason.DISCARDED);
    assertThat(resolveHeldWrite("a", true).reason()).isEqualTo(Reason.DISCARDED);
    assertThat(writeOperations("a", Operation.update("missing")).reason())
        .isEqualTo(Reason.DISCARDED);
    assertThat(cluster.getLeader(home).getPartition().getHomesWithHeldWrites()).isEmpty();
  }

  @Test
  void forgottenKeyIsHeldAndCannotBeReleasedEvenIfTheClockGoesBack() {
    String oldKey = createTimestampedKey();
    writeOperations(oldKey, Operation.create("visit"));
    cluster.advanceTime(IdempotencyKeys.RETENTION_MILLIS + 1);
    writeOperations(createTimestampedKey(), Operation.create("later"));
    cluster.advanceTime(-IdempotencyKeys.RETENTION_MILLIS);
    assertThat(writeOperations(oldKey, Operation.create("visit")).reason())
        .isEqualTo(Reason.KEY_EXPIRED);
    assertThat(resolveHeldWrite(oldKey, true).reason()).isEqualTo(Reason.KEY_EXPIRED);
    assertThat(writeOperations("create", CREATE_CHART).duplicate()).isTrue();
  }

  @Test
  void recordPurgeRefusesWritesAndRetriesAndErasesHeldOperations() {
    writeOperations("held", CREATE_CHART, Operation.update("visit"));
    cluster.purgePatient("p1", "chart");
    assertThat(writeOperations("create", CREATE_CHART).reason()).isEqualTo(Reason.PURGED);
    assertThat(writeOperations("new", CREATE_CHART).reason()).isEqualTo(Reason.PURGED);
    assertThat(resolveHeldWrite("held", true)).isEqualTo(createApplied(3));
    assertThat(readRecords()).containsOnlyKeys("visit");
  }

  @Test
  void recordLimitCountsOnlyLiveFields() {
    String value = "x".repeat(1_000_000);
    for (int index = 0; index < 6; index++) {
      assertThat(
              writeOperations(
                  "key" + index, Operation.update("chart", createField("f" + index % 4, value))))
          .isEqualTo(createApplied(index + 2L));
    }
    assertThat(
            writeOperations("last", Operation.update("chart", createField("f4", value))).reason())
        .isEqualTo(Reason.TOO_LARGE);
  }

  private static MutationResult createApplied(long version) {
    return MutationResult.applied(version, false, List.of());
  }

  private String createTimestampedKey() {
    return new UUID(cluster.getTimeMillis() << 16 | 0x7000, Long.MIN_VALUE).toString();
  }

  private MutationResult updatePulse(
      String key, Author author, long baseVersion, boolean holdOnConflict) {
    Operations operations =
        Operations.of(Operation.update("chart", Field.of(key, "0"), createField("pulse", key)));
    applyInterruption();
    return cluster.writeMutation(
        home,
        author,
        new Mutation(key, "p1", operations, baseVersion, null, holdOnConflict, false));
  }

  private MutationResult writeOperations(String key, Operation... operations) {
    applyInterruption();
    return cluster.writeMutation(home, NURSE, Mutation.of(key, "p1", Operations.of(operations)));
  }

  private MutationResult resolveHeldWrite(String key, boolean release) {
    applyInterruption();
    return cluster.resolveHeldWrite(home, "p1", key, release);
  }

  private void applyInterruption() {
    switch (interruption) {
      case RESTART -> {
        cluster.getLeader(home).writeCheckpoint();
        cluster.getLeader(home).reloadPartition();
      }
      case HANDOFF -> {
        home = home.equals(NORTH) ? SOUTH : NORTH;
        cluster.assignPatient("p1", home);
      }
      case NONE -> {}
    }
  }

  private Map<String, Map<String, String>> readRecords() {
    TestReader reader = cluster.createReader(home);
    reader.pullAll();
    return reader.getRecords("p1");
  }
}

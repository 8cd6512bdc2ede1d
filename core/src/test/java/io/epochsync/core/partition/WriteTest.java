package io.epochsync.core.partition;

import static io.epochsync.core.testing.TestCluster.NURSE;
import static io.epochsync.core.testing.TestCluster.createField;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.model.Author;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.IdempotencyKeys;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Conflict;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Versions, keys and held writes. */
final class WriteTest extends PatientFixture {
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
    assertThat(
            cluster
                .getLeader(home)
                .getPartition()
                .getHeldListing()
                .streamEntriesFrom(home.name(), "")
                .map(HeldListing.Entry::patient))
        .containsExactly("p1");
    assertThat(resolveHeldWrite("a", false).reason()).isEqualTo(Reason.DISCARDED);
    assertThat(resolveHeldWrite("a", true).reason()).isEqualTo(Reason.DISCARDED);
    assertThat(writeOperations("a", Operation.update("missing")).reason())
        .isEqualTo(Reason.DISCARDED);
    assertThat(cluster.getTeam(home).findCopy("p1").listHeldWrites())
        .extracting(HeldWrite::reason)
        .containsExactly(Reason.DISCARDED);
  }

  @Test
  void forgottenKeyIsHeldAndCannotBeReleasedEvenIfTheClockGoesBack() {
    String oldKey = createTimestampedKey(0);
    writeOperations(oldKey, Operation.create("visit"));
    cluster.advanceTime(IdempotencyKeys.RETENTION_MILLIS + 1);
    writeOperations(createTimestampedKey(0), Operation.create("later"));
    cluster.advanceTime(-IdempotencyKeys.RETENTION_MILLIS);

    assertThat(writeOperations(oldKey, Operation.create("visit")).reason())
        .isEqualTo(Reason.KEY_EXPIRED);
    assertThat(resolveHeldWrite(oldKey, true).reason()).isEqualTo(Reason.KEY_EXPIRED);
    assertThat(writeOperations("create", CREATE_CHART).duplicate()).isTrue();
  }

  @Test
  void repeatOfAnExpiredKeyKeepsOlderKeysExpired() {
    String older = createTimestampedKey(1);
    String repeated = createTimestampedKey(0);
    writeOperations(repeated, updateChart("bed", 1));
    cluster.advanceTime(2 * IdempotencyKeys.RETENTION_MILLIS);
    writeOperations(createTimestampedKey(0), updateChart("bed", 2));
    writeOperations(repeated, updateChart("bed", 1));

    assertThat(writeOperations(older, updateChart("bed", 3)).reason())
        .isEqualTo(Reason.KEY_EXPIRED);
  }

  @Test
  void keyCommittedBehindTheHorizonIsRemembered() {
    writeOperations(createTimestampedKey(0), updateChart("bed", 1));
    cluster.advanceTime(-2 * IdempotencyKeys.RETENTION_MILLIS);
    String key = createTimestampedKey(0);

    assertThat(writeOperations(key, updateChart("bed", 2))).isEqualTo(createApplied(3));
    assertThat(writeOperations(key, updateChart("bed", 2)))
        .isEqualTo(MutationResult.applied(3, true, List.of()));
  }

  @Test
  void oldKeyIsAppliedOnceAndRememberedFromItsCommit() {
    writeMutation(
        OTHER_DEVICE,
        Mutation.of(createTimestampedKey(0), "p1", Operations.of(updateChart("bed", 1))));
    String oldKey = createTimestampedKey(4 * IdempotencyKeys.RETENTION_MILLIS);
    assertThat(writeOperations(oldKey, updateChart("pulse", 70))).isEqualTo(createApplied(3));

    cluster.advanceTime(IdempotencyKeys.RETENTION_MILLIS);
    writeOperations(createTimestampedKey(0), updateChart("pulse", 80));

    assertThat(writeOperations(oldKey, updateChart("pulse", 70)))
        .isEqualTo(MutationResult.applied(3, true, List.of()));
  }

  @Test
  void expiredKeysAffectOnlyOlderKeysOfTheirDevice() {
    String older = createTimestampedKey(3);
    String otherOlder = createTimestampedKey(2);
    writeOperations(createTimestampedKey(1), updateChart("pulse", 70));
    String newer = createTimestampedKey(0);
    cluster.advanceTime(2 * IdempotencyKeys.RETENTION_MILLIS);
    writeOperations(createTimestampedKey(0), updateChart("pulse", 80));

    assertThat(writeOperations(older, updateChart("bed", 1)).reason())
        .isEqualTo(Reason.KEY_EXPIRED);
    assertThat(writeOperations(newer, updateChart("bed", 2))).isEqualTo(createApplied(4));
    assertThat(writeAtVersion(otherOlder, OTHER_DEVICE, 4, updateChart("bed", 3)))
        .isEqualTo(createApplied(5));
  }

  @Test
  void recordPurgeKeepsOutcomesAndErasesHeldOperations() {
    writeOperations("held", CREATE_CHART, Operation.update("visit"));
    writeAtVersion("emptied", OTHER_DEVICE, 0, updateChart("pulse", 70));
    cluster.purgePatient("p1", "chart");

    MutationResult purged =
        MutationResult.refused(Reason.PURGED).withPurgedRecords(List.of("chart"));
    assertThat(writeOperations("create", Operation.delete("chart")))
        .isEqualTo(MutationResult.applied(1, true, List.of()).withPurgedRecords(List.of("chart")));
    assertThat(writeOperations("new", CREATE_CHART)).isEqualTo(purged);
    assertThat(writeOperations("emptied", updateChart("pulse", 70))).isEqualTo(purged);
    assertThat(resolveHeldWrite("held", true)).isEqualTo(createApplied(3));
    assertThat(readRecords()).containsOnlyKeys("visit");
  }

  @Test
  void mutationLosesOnlyItsOperationsOnPurgedRecords() {
    Operation visit = Operation.create("visit", Field.of("note", "1"));
    cluster.purgePatient("p1", "chart");

    MutationResult held = MutationResult.refused(Reason.RECORD_PURGED);
    assertThat(writeOperations("a", updateChart("pulse", 70), visit))
        .isEqualTo(held.withPurgedRecords(List.of("chart")));
    assertThat(writeOperations("a", visit)).isEqualTo(held);
    assertThat(resolveHeldWrite("a", true)).isEqualTo(createApplied(3));
    assertThat(readRecords()).isEqualTo(Map.of("visit", Map.of("note", "1")));
  }

  @Test
  void retryWithoutItsPurgedOperationsIsADuplicate() {
    writeOperations("a", updateChart("pulse", 70), Operation.create("visit"));
    cluster.purgePatient("p1", "chart");

    assertThat(writeOperations("a", Operation.create("visit")))
        .isEqualTo(MutationResult.applied(2, true, List.of()));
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

  private MutationResult updatePulse(
      String key, Author author, long baseVersion, boolean holdOnConflict) {
    Operations operations =
        Operations.of(Operation.update("chart", Field.of(key, "0"), createField("pulse", key)));
    return writeMutation(
        author, new Mutation(key, "p1", operations, baseVersion, null, holdOnConflict, false));
  }
}

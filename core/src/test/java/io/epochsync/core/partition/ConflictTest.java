package io.epochsync.core.partition;

import static io.epochsync.core.testing.TestCluster.NURSE;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.model.Author;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Conflict;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No write replaces a value that its author has not seen. */
final class ConflictTest extends PatientFixture {
  private static final Operation DELETE_CHART = Operation.delete("chart");
  private static final Operation UNSET_PULSE =
      new Operation(Operation.Kind.UPDATE, "chart", List.of(), List.of("pulse"));

  @Test
  void equalValueIsNoConflict() {
    assertThat(writeAtVersion("a", OTHER_DEVICE, 0, updateChart("pulse", 60)))
        .isEqualTo(createApplied(2));
    writeOperations("b", UNSET_PULSE);
    assertThat(writeAtVersion("c", OTHER_DEVICE, 0, UNSET_PULSE)).isEqualTo(createApplied(4));
  }

  @Test
  void stringDiffersFromTheNumberWithItsDigits() {
    assertThat(
            writeAtVersion(
                    "a", OTHER_DEVICE, 0, Operation.update("chart", Field.of("pulse", "\"60\"")))
                .reason())
        .isEqualTo(Reason.CONFLICT);
  }

  @Test
  void deleteConflictsWithAnyLaterChangeByAnotherWriter() {
    writeOperations("a", updateChart("allergy", 1));

    assertThat(writeAtVersion("b", OTHER_DEVICE, 1, DELETE_CHART).reason())
        .isEqualTo(Reason.CONFLICT);
    assertThat(readRecords()).containsKey("chart");
    assertThat(writeAtVersion("c", NURSE, 1, DELETE_CHART)).isEqualTo(createApplied(3));
  }

  @Test
  void overwritingDeleteAndItsRepeatNameTheRecord() {
    writeOperations("a", Operation.create("visit", Field.of("note", "1")));
    Mutation mutation =
        new Mutation(
            "b",
            "p1",
            Operations.of(Operation.delete("visit"), updateChart("pulse", 70)),
            0,
            null,
            false,
            false);
    List<Conflict> expected = List.of(new Conflict("chart", "pulse"), new Conflict("visit", null));

    assertThat(writeMutation(OTHER_DEVICE, mutation))
        .isEqualTo(MutationResult.applied(3, false, expected));
    assertThat(writeMutation(OTHER_DEVICE, mutation))
        .isEqualTo(MutationResult.applied(3, true, expected));
  }

  @Test
  void writesOfOneAdministratorConflictWithEachOther() {
    Author administrator = new Author("billing", "");
    writeAtVersion("a", administrator, 1, updateChart("pulse", 70));

    assertThat(writeAtVersion("b", administrator, 1, updateChart("pulse", 80)).reason())
        .isEqualTo(Reason.CONFLICT);
  }

  @Test
  void baseVersionAboveThePatientsIsLost() {
    assertThat(writeAtVersion("a", OTHER_DEVICE, 9, updateChart("bed", 1)).reason())
        .isEqualTo(Reason.BASE_LOST);
  }

  @Test
  void createAppliesOnlyAfterADeleteThatItsAuthorHasSeen() {
    writeOperations("a", DELETE_CHART);
    writeOperations("repeated", DELETE_CHART);

    assertThat(writeAtVersion("b", OTHER_DEVICE, 1, CREATE_CHART).reason())
        .isEqualTo(Reason.RECORD_DELETED);
    resolveHeldWrite("b", false);
    assertThat(writeAtVersion("c", OTHER_DEVICE, 3, updateChart("bed", 1)).reason())
        .isEqualTo(Reason.RECORD_DELETED);
    resolveHeldWrite("c", false);
    assertThat(writeAtVersion("d", OTHER_DEVICE, 2, Operation.create("chart")))
        .isEqualTo(createApplied(4));
    assertThat(writeAtVersion("e", OTHER_DEVICE, 0, updateChart("pulse", 70)))
        .isEqualTo(createApplied(5));
  }

  @Test
  void deletionConflictsAlsoAfterAnotherWriterHasCreatedTheRecordAgain() {
    writeOperations("a", DELETE_CHART);
    writeOperations("b", Operation.create("chart", Field.of("weight", "70")));

    assertThat(writeAtVersion("c", OTHER_DEVICE, 1, updateChart("bed", 1)).reason())
        .isEqualTo(Reason.CONFLICT);
    assertThat(writeAtVersion("d", new Author("doctor", "phone"), 2, updateChart("bed", 1)))
        .isEqualTo(createApplied(4));
  }

  @Test
  void deviceHasSeenItsOwnDelete() {
    assertThat(writeOperations("a", DELETE_CHART, CREATE_CHART)).isEqualTo(createApplied(2));
    writeAtVersion("b", NURSE, 1, DELETE_CHART);

    assertThat(writeAtVersion("c", NURSE, 1, CREATE_CHART)).isEqualTo(createApplied(4));
  }

  @Test
  void creationConflictsOnlyInItsFields() {
    Operation otherField = Operation.create("chart", Field.of("weight", "70"));
    Operation sameField = Operation.create("chart", Field.of("pulse", "70"));

    assertThat(writeAtVersion("a", OTHER_DEVICE, 0, otherField)).isEqualTo(createApplied(2));
    assertThat(writeAtVersion("b", OTHER_DEVICE, 0, sameField).reason())
        .isEqualTo(MutationResult.Reason.CONFLICT);
  }

  @Test
  void recordWithTooManyStampsConflictsInEveryField() {
    List<String> names = IntStream.range(0, 17_000).mapToObj(number -> "f" + number).toList();
    writeOperations("wide", new Operation(Operation.Kind.UPDATE, "chart", List.of(), names));

    assertThat(writeAtVersion("a", OTHER_DEVICE, 1, updateChart("weight", 70)).reason())
        .isEqualTo(MutationResult.Reason.CONFLICT);
    resolveHeldWrite("a", false);
    assertThat(writeAtVersion("b", NURSE, 1, updateChart("f1", 1))).isEqualTo(createApplied(3));
    assertThat(writeAtVersion("c", OTHER_DEVICE, 2, updateChart("weight", 70)))
        .isEqualTo(createApplied(4));
  }
}

package io.epochsync.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.patient.ConflictFinder;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.protocol.ConflictPolicies;
import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Conflict;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operation;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConflictPolicyTest extends PatientFixture {
  private static final ConflictPolicies LAST_VISIT =
      new ConflictPolicies(List.of(new Dependency.RecordField("chart", "lastVisit")), List.of());
  private static final ConflictPolicies WHOLE_CHART =
      new ConflictPolicies(List.of(), List.of("chart"));

  @Test
  void overwriteFieldWaivesOnlyItsOwnConflictAlsoInTheReview() {
    writeAtVersion(
        "colleague", OTHER_DEVICE, 1, updateChart("lastVisit", 1), updateChart("dose", 1));

    assertThat(writeWithPolicies("a", 1, LAST_VISIT, List.of(), updateChart("lastVisit", 2)))
        .isEqualTo(createApplied(3));
    assertThat(
            writeWithPolicies(
                    "b",
                    1,
                    LAST_VISIT,
                    List.of(),
                    updateChart("lastVisit", 3),
                    updateChart("dose", 2))
                .reason())
        .isEqualTo(Reason.CONFLICT);
    assertThat(listConflicts("b")).containsExactly(new Conflict("chart", "dose"));
    assertThat(
            writeWithPolicies(
                    "c",
                    1,
                    LAST_VISIT,
                    List.of(dependOn("b", "lastVisit")),
                    updateChart("lastVisit", 4))
                .reason())
        .isEqualTo(Reason.DEPENDS_ON_HELD);
  }

  @Test
  void wholeRecordConflictsWithAChangeOfAnotherField() {
    writeAtVersion("colleague", OTHER_DEVICE, 1, updateChart("drug", 1));

    assertThat(writeWithPolicies("a", 1, WHOLE_CHART, List.of(), updateChart("dose", 1)).reason())
        .isEqualTo(Reason.CONFLICT);
    assertThat(listConflicts("a")).containsExactly(new Conflict("chart", "drug"));
    assertThat(writeWithPolicies("b", 2, WHOLE_CHART, List.of(), updateChart("dose", 2)))
        .isEqualTo(createApplied(3));
  }

  @Test
  void wholeRecordConflictsWithTheRemovalOfAnotherField() {
    writeAtVersion(
        "colleague",
        OTHER_DEVICE,
        1,
        new Operation(Operation.Kind.UPDATE, "chart", List.of(), List.of("pulse")));

    assertThat(writeWithPolicies("a", 1, WHOLE_CHART, List.of(), updateChart("dose", 1)).reason())
        .isEqualTo(Reason.CONFLICT);
    assertThat(listConflicts("a")).containsExactly(new Conflict("chart", null));
  }

  @Test
  void wholeRecordAcceptsStatedOwnWritesEqualValuesAndOtherRecords() {
    writeAfter("a", 1, List.of(), updateChart("drug", 1));
    writeAtVersion("colleague", OTHER_DEVICE, 2, updateChart("dose", 1), Operation.create("visit"));

    assertThat(
            writeWithPolicies(
                "b", 1, WHOLE_CHART, List.of(dependOn("a", "drug")), updateChart("dose", 1)))
        .isEqualTo(createApplied(4));
  }

  @Test
  void wholeRecordWithoutAnOperationConflictsAlsoInTheReview() {
    writeAtVersion("colleague", OTHER_DEVICE, 1, updateChart("drug", 1));

    assertThat(writeWithPolicies("a", 1, WHOLE_CHART, List.of(), Operation.create("dose")).reason())
        .isEqualTo(Reason.CONFLICT);
    assertThat(listConflicts("a")).containsExactly(new Conflict("chart", "drug"));
    assertThat(findReview("a").plan().streamRecords().map(ReleasePlan.RecordChange::record))
        .containsExactly("chart", "dose");
    assertThat(findReview("a").plan().getSteps().getFirst().isCopy()).isFalse();
    assertThat(writeWithPolicies("b", 2, WHOLE_CHART, List.of(), Operation.create("dose")))
        .isEqualTo(createApplied(3));
  }

  @Test
  void deletionOfAWholeRecordWithoutAnOperationConflicts() {
    writeAtVersion("colleague", OTHER_DEVICE, 1, Operation.delete("chart"));

    assertThat(writeWithPolicies("a", 1, WHOLE_CHART, List.of(), Operation.create("dose")).reason())
        .isEqualTo(Reason.CONFLICT);
    assertThat(listConflicts("a")).containsExactly(new Conflict("chart", null));
  }

  private MutationResult writeWithPolicies(
      String key,
      long baseVersion,
      ConflictPolicies policies,
      List<Dependency> after,
      Operation... operations) {
    return writeMutation(
        TestCluster.NURSE,
        createDependent(key, baseVersion, after, operations).withPolicies(policies));
  }

  private List<Conflict> listConflicts(String key) {
    return findReview(key).plan().getSteps().getFirst().conflicts().stream()
        .map(ConflictFinder.Finding::conflict)
        .toList();
  }
}

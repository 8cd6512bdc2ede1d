package io.epochsync.core.partition;

import static io.epochsync.core.testing.TestCluster.NURSE;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.patient.IdempotencyKeys;
import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A write takes effect only after the writes that it was built on. */
final class DependencyTest extends PatientFixture {
  private static final List<Dependency> NONE = List.of();

  @Test
  void writeIsHeldUnlessItsDependencyIsApplied() {
    writeAtVersion("colleague", OTHER_DEVICE, 1, updateChart("drug", 1));
    assertThat(writeAfter("a", 1, NONE, updateChart("drug", 2)).reason())
        .isEqualTo(Reason.CONFLICT);

    for (String key : List.of("a", "unknown")) {
      Mutation unchecked =
          createDependent(
              "after-" + key,
              Mutation.NO_BASE_VERSION,
              List.of(dependOn(key)),
              updateChart("dose", 1));
      assertThat(writeMutation(NURSE, unchecked).reason()).isEqualTo(Reason.DEPENDS_ON_HELD);
    }
    assertThat(writeAfter("independent", 2, NONE, updateChart("dose", 1)))
        .isEqualTo(createApplied(3));
  }

  @Test
  void onePushDecidesLikeSeparateOnes() {
    writeAtVersion("colleague", OTHER_DEVICE, 1, updateChart("drug", 1));
    List<Mutation> mutations =
        List.of(
            createDependent("a", 1, NONE, updateChart("dose", 1)),
            createDependent("a", 1, NONE, updateChart("dose", 1)),
            createDependent("b", 1, List.of(dependOn("a", "dose")), updateChart("dose", 2)),
            createDependent("c", 1, List.of(dependOn("unknown")), updateChart("bed", 2)),
            createDependent("d", 1, List.of(dependOn("b")), updateChart("drug", 2)),
            createDependent("e", 1, List.of(dependOn("d")), updateChart("bed", 2)),
            createDependent("f", 1, null, updateChart("bed", 3)));

    assertThat(commitPreparedPush(mutations))
        .map(outcome -> ((WriteOutcome.Decided) outcome).result().reason())
        .containsExactly(
            null,
            null,
            null,
            Reason.DEPENDS_ON_HELD,
            Reason.CONFLICT,
            Reason.DEPENDS_ON_HELD,
            Reason.DEPENDS_ON_HELD);
  }

  @Test
  void deviceHasSeenOnlyTheFieldsThatItStates() {
    writeAfter("a", 1, NONE, updateChart("dose", 1), updateChart("bed", 1));

    assertThat(writeAfter("b", 1, List.of(dependOn("a", "dose")), updateChart("dose", 2)))
        .isEqualTo(createApplied(3));
    assertThat(writeAfter("c", 1, List.of(dependOn("a", "dose")), updateChart("bed", 2)).reason())
        .isEqualTo(Reason.CONFLICT);
    assertThat(writeAfter("d", 1, NONE, updateChart("dose", 3)).reason())
        .isEqualTo(Reason.CONFLICT);
  }

  @Test
  void valueThatAnOwnWriteCoveredConflictsAlsoBelowTheBaseVersion() {
    writeAfter("a", 1, NONE, updateChart("dose", 1));
    writeAtVersion("colleague", OTHER_DEVICE, 2, updateChart("dose", 0));

    assertThat(writeAfter("b", 3, List.of(dependOn("a", "dose")), updateChart("dose", 2)).reason())
        .isEqualTo(Reason.CONFLICT);
  }

  @Test
  void createFollowsOnlyADeletionThatItStates() {
    writeAfter("a", 1, NONE, Operation.delete("chart"));
    Dependency deletion = new Dependency("a", 2, List.of(), List.of("chart"));

    assertThat(writeAfter("b", 1, NONE, CREATE_CHART).reason()).isEqualTo(Reason.RECORD_DELETED);
    assertThat(writeAfter("c", 1, List.of(deletion), CREATE_CHART)).isEqualTo(createApplied(3));
    assertThat(
            writeAfter("d", 1, List.of(deletion, dependOn("c", "pulse")), updateChart("pulse", 70)))
        .isEqualTo(createApplied(4));
  }

  @Test
  void checkedWriteWithoutAfterDependsOnItsDevicesHeldWritesToItsRecords() {
    writeAtVersion("a", NURSE, 1, updateChart("drug", 1), Operation.update("missing"));

    assertThat(writeAtVersion("b", NURSE, 1, updateChart("dose", 1)).reason())
        .isEqualTo(Reason.DEPENDS_ON_HELD);
    assertThat(writeAtVersion("c", NURSE, 1, Operation.create("visit")))
        .isEqualTo(createApplied(2));
    assertThat(writeAtVersion("d", OTHER_DEVICE, 1, updateChart("bed", 1)))
        .isEqualTo(createApplied(3));
    assertThat(writeOperations("e", updateChart("weight", 1))).isEqualTo(createApplied(4));
  }

  @Test
  void acknowledgedVersionCountsOnlyIfItsKeyHasExpired() {
    String key = createTimestampedKey(0);
    writeAfter(key, 1, NONE, updateChart("dose", 1));
    cluster.advanceTime(2 * IdempotencyKeys.RETENTION_MILLIS);
    writeOperations(createTimestampedKey(1), updateChart("bed", 1));
    List<Dependency.RecordField> fields = dependOn(key, "dose").fields();

    assertThat(
            writeAfter(
                    "a",
                    1,
                    List.of(new Dependency(createTimestampedKey(0), 2, fields, List.of())),
                    updateChart("dose", 2))
                .reason())
        .isEqualTo(Reason.DEPENDENCY_LOST);
    assertThat(
            writeAfter(
                "a", 1, List.of(new Dependency(key, 2, fields, List.of())), updateChart("dose", 2)))
        .isEqualTo(createApplied(4));
  }

  @Test
  void duplicateStaysAppliedForItsPushAlthoughItsKeyExpires() {
    Mutation first = createDependent(createTimestampedKey(0), 1, NONE, updateChart("dose", 1));
    writeMutation(NURSE, first);
    cluster.advanceTime(2 * IdempotencyKeys.RETENTION_MILLIS);
    List<Mutation> mutations =
        List.of(
            first,
            createDependent(createTimestampedKey(1), 1, NONE, updateChart("bed", 1)),
            createDependent(
                createTimestampedKey(0),
                1,
                List.of(dependOn(first.key(), "dose")),
                updateChart("dose", 2)));

    assertThat(commitPreparedPush(mutations))
        .last()
        .isEqualTo(new WriteOutcome.Decided(createApplied(4)));
  }

  @Test
  void latestPendingOutcomeOfADependencyCounts() {
    Mutation first = createDependent(createTimestampedKey(0), 1, NONE, updateChart("dose", 1));
    Command earlier = preparePush(home.name(), List.of(first));
    cluster.advanceTime(2 * IdempotencyKeys.RETENTION_MILLIS);
    Command later =
        preparePush(
            home.name(),
            List.of(createDependent(createTimestampedKey(0), 1, NONE, updateChart("bed", 1))));
    Command repeat =
        preparePush(
            home.name(),
            List.of(
                first,
                createDependent(
                    "a", 1, List.of(dependOn(first.key(), "dose")), updateChart("dose", 2))));
    cluster.commitCommand(home.partition(), earlier);
    cluster.commitCommand(home.partition(), later);

    assertThat(((CommandResult.Written) cluster.commitCommand(home.partition(), repeat)).outcomes())
        .extracting(outcome -> ((WriteOutcome.Decided) outcome).result().reason())
        .containsExactly(Reason.KEY_EXPIRED, Reason.DEPENDS_ON_HELD);
  }

  @Test
  void baseOfALostHistoryWithoutARestoredVersionIsLost() {
    cluster.purgePatient("p1", "visit");
    writeAtVersion("colleague", OTHER_DEVICE, 2, updateChart("dose", 0));

    assertThat(
            writeMutation(
                    NURSE, createDependent("a", 3, NONE, updateChart("dose", 1)).withRestoreId(7))
                .reason())
        .isEqualTo(Reason.BASE_LOST);
    assertThat(findReview("a").plan().getSteps())
        .singleElement()
        .matches(step -> step.isCopy() && step.conflicts().size() == 1);
  }

  private List<WriteOutcome> commitPreparedPush(List<Mutation> mutations) {
    return commitDecision(team -> preparePush(team, mutations));
  }

  private Command preparePush(String team, List<Mutation> mutations) {
    return cluster
        .getLeader(home)
        .prepareCommand(
            new Command.Push(team, NURSE, new Authority.AsAdministrator(), mutations),
            cluster.getTimeMillis());
  }
}

package io.epochsync.core.partition;

import static io.epochsync.core.testing.TestCluster.NURSE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.Command.Review.Action;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.Decision;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.patient.Basis;
import io.epochsync.core.patient.CommitLog;
import io.epochsync.core.patient.ConflictFinder;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.IdempotencyKeys;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.protocol.ConflictPolicies;
import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Conflict;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checked releases of held writes. */
final class ReleaseTest extends PatientFixture {
  private static final List<Conflict> DOSE = List.of(new Conflict("chart", "dose"));

  private long lastCallId;

  @Test
  void correctionByTheSameAuthorPreventsTheRelease() {
    holdOperations("a", updateChart("dose", 100));
    writeOperations("b", updateChart("dose", 10));

    assertThat(releaseWrites(null, "a")).containsExactly(new WriteOutcome.Conflicting(2, DOSE));
    assertThat(readRecords().get("chart")).containsEntry("dose", "10");
  }

  @Test
  void laterDeleteOfTheAbsentRecordPreventsTheReleaseOfItsCreate() {
    holdOperations("a", Operation.create("order"));
    writeOperations("b", Operation.delete("order"));

    assertThat(releaseWrites(null, "a"))
        .containsExactly(new WriteOutcome.Conflicting(2, List.of(new Conflict("order", null))));
  }

  @Test
  void refusedCallStaysRefusedAfterItsConflictDisappears() {
    holdOperations("a", updateChart("dose", 100));
    writeOperations("b", updateChart("dose", 10));
    Supplier<Command> release =
        () ->
            new Command.Review(
                home.name(), "p1", Action.RELEASE, List.of("a"), null, "admin", null, -7);
    cluster.commitCommand(home.partition(), release.get());
    writeOperations("c", updateChart("dose", 100));
    applyInterruption();

    var repeat = (CommandResult.Written) cluster.commitCommand(home.partition(), release.get());
    assertThat(repeat.outcomes()).containsExactly(new WriteOutcome.Conflicting(3, List.of()));
    assertThat(releaseWrites(null, "a")).containsExactly(createReleased(4));
  }

  @Test
  void releaseOfFeatureLevel2IsReplayedByItsRules() {
    cluster.setFeatureLevel(FeatureLevel.CHECKED_WRITES);
    holdOperations("a", updateChart("dose", 100), updateChart("bed", 4), Operation.create("order"));
    writeOperations("b", updateChart("dose", 10), Operation.delete("order"));

    assertThat(
            commitDecision(
                team ->
                    new Command.ReleaseHeld(
                        team,
                        "p1",
                        List.of("a"),
                        Command.ReleaseHeld.OnConflict.KEEP,
                        null,
                        false,
                        "admin",
                        1L)))
        .containsExactly(createReleased(3));
    assertThat(readRecords())
        .isEqualTo(Map.of("chart", Map.of("pulse", "60", "dose", "10", "bed", "4")));
  }

  @Test
  void writesThatAnEarlierReleaseHeldFormAGroupForEachRecord() {
    cluster.setFeatureLevel(FeatureLevel.INITIAL);
    holdOperations("a", Operation.create("visit", Field.of("note", "1")));
    holdOperations("b", Operation.update("visit", Field.of("note", "2")));
    holdOperations("other", Operation.create("order"));
    cluster.setFeatureLevel(FeatureLevel.LATEST);

    assertThat(releaseWrites(null, "a")).containsExactly(new WriteOutcome.Incomplete(List.of("b")));
    assertThat(releaseWrites(null, "a", "b")).containsExactly(createReleased(2), createReleased(3));
  }

  @Test
  void groupIsReleasedOnlyAsAWhole() {
    holdGroup();

    assertThat(releaseWrites(2L, "a")).containsExactly(new WriteOutcome.Incomplete(List.of("b")));
    assertThat(releaseWrites(2L, "b")).containsExactly(new WriteOutcome.Incomplete(List.of("a")));
    assertThat(releaseWrites(2L, "b", "a")).containsExactly(createReleased(4), createReleased(3));
    assertThat(readRecords().get("chart")).containsEntry("dose", "500");
  }

  @Test
  void reviewShowsTheGroupWholeRecordsAndTheLastWriter() {
    long commitMillis = cluster.getTimeMillis();
    holdGroup();
    cluster.advanceTime(1000);

    HeldReview review = findReview("b");
    assertThat(review.plan().getSteps())
        .extracting(
            ReleasePlan.Step::getKey, ReleasePlan.Step::dependsOn, ReleasePlan.Step::conflicts)
        .containsExactly(
            tuple("a", List.of(), List.of(new ConflictFinder.Finding(DOSE.getFirst(), 2))),
            tuple("b", List.of("a"), List.of()));
    assertThat(review.commits()).containsEntry(2L, new CommitLog.Commit("doctor", commitMillis));
    assertThat(review.plan().streamRecords())
        .containsExactly(
            new ReleasePlan.RecordChange("chart", describeChart(1), describeChart(500), false));
  }

  @Test
  void twoAuthorsInOneReleaseConflict() {
    holdOperations("a", updateChart("dose", 100));
    holdOperations(OTHER_DEVICE, "b", updateChart("dose", 10));

    assertThat(releaseWrites(null, "a", "b"))
        .containsExactly(
            new WriteOutcome.Conflicting(1, List.of()), new WriteOutcome.Conflicting(1, DOSE));
    assertThat(releaseWrites(1L, "a", "b")).containsExactly(createReleased(2), createReleased(3));
  }

  @Test
  void dependentOfADiscardedWriteCanOnlyBeCopied() {
    holdGroup();
    resolveHeldWrite("a", false);

    assertThat(findReview("b").plan().getSteps().getFirst().missingDependencies())
        .containsExactly("a");
    assertOnlyCopySucceeds("b", 2L, 3);
    assertThat(writeAfter("b", 1, List.of(), updateChart("dose", 500)).reason())
        .isEqualTo(Reason.DISCARDED);
  }

  @Test
  void copiedWriteSaysSoAndStaysReadableUntilItIsPurged() {
    List<Dependency> after = List.of(dependOn("unknown"));
    writeAfter("a", 1, after, updateChart("dose", 5));
    decideWrites(Action.COPY, null, "a");

    assertThat(writeAfter("a", 1, after, updateChart("dose", 5)))
        .isEqualTo(HeldWrite.COPIED_RESULT);
    assertThat(
            WriteStatus.read(
                cluster.getTeam(home).findCopy("p1").getImage(), 0, NURSE, "a", Stream.empty()))
        .isEqualTo(new WriteStatus(HeldWrite.COPIED_RESULT, List.of()));
    assertThat(findReview("a").held().operations())
        .isEqualTo(Operations.of(updateChart("dose", 5)));
    assertThat(cluster.getTeam(home).findCopy("p1").getHeldTotals().discardedCount()).isEqualTo(1);
    cluster.purgePatient("p1", HeldWrite.createPurgeId("a"));
    assertThat(findReview("a")).isNull();
    assertThat(readRecords().get("chart")).containsEntry("dose", "5");
  }

  @Test
  void copiedWriteCanBeNeitherDiscardedNorWithdrawn() {
    writeAfter("a", 1, List.of(dependOn("unknown")), updateChart("dose", 5));
    decideWrites(Action.COPY, null, "a");
    holdOperations("b", Operation.create("visit"));

    for (Action action : List.of(Action.DISCARD, Action.WITHDRAW)) {
      assertThat(
              commitDecision(
                  team ->
                      new Command.Review(
                          team, "p1", action, List.of("a", "b"), null, NURSE.user(), null, 0)))
          .containsExactly(
              new WriteOutcome.Decided(MutationResult.applied(2, true, List.of())),
              new WriteOutcome.Conflicting(2, List.of()));
    }
  }

  @Test
  void purgeOfAWholeRecordWithoutAnOperationIsAChange() {
    ConflictPolicies policies = new ConflictPolicies(List.of(), List.of("chart"));
    Function<String, Mutation> createDose =
        key -> createDependent(key, 1, List.of(), Operation.create(key)).withPolicies(policies);
    long epoch = cluster.getTeam(home).findCopy("p1").getAssignment().epoch();
    cluster.pushMutation(
        home, NURSE, new Authority.Denied(Reason.ACCESS_REVOKED, epoch), createDose.apply("a"));
    cluster.purgePatient("p1", "chart");
    var refusal = new WriteOutcome.Conflicting(2, List.of(new Conflict("chart", null)));

    assertThat(writeMutation(NURSE, createDose.apply("b")).reason()).isEqualTo(Reason.CONFLICT);
    assertThat(releaseWrites(null, "a")).containsExactly(refusal);
    assertThat(releaseWrites(1L, "a")).containsExactly(refusal);
    assertThat(releaseWrites(2L, "a")).containsExactly(createReleased(3));
  }

  @Test
  void purgeOfAWholeRecordWithAnOperationIsAChange() {
    Function<String, Mutation> createDose =
        key ->
            createDependent(key, 1, List.of(), Operation.create(key), updateChart("dose", 7))
                .withPolicies(new ConflictPolicies(List.of(), List.of("chart")));
    long epoch = cluster.getTeam(home).findCopy("p1").getAssignment().epoch();
    cluster.pushMutation(
        home, NURSE, new Authority.Denied(Reason.ACCESS_REVOKED, epoch), createDose.apply("a"));
    cluster.purgePatient("p1", "chart");
    var refusal = new WriteOutcome.Conflicting(2, List.of(new Conflict("chart", null)));

    assertThat(writeMutation(NURSE, createDose.apply("b")).reason())
        .isEqualTo(Reason.RECORD_PURGED);
    assertThat(releaseWrites(null, "a")).containsExactly(refusal);
    assertThat(releaseWrites(null, "b")).containsExactly(refusal);
    assertThat(releaseWrites(2L, "a")).containsExactly(createReleased(3));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeOfAWholeRecordIsAChangeForAWriteThatHasOnlyItsHash(boolean hasOperation) {
    holdWithHashes("a", hasOperation ? updateChart("dose", 7) : Operation.create("note"));
    cluster.purgePatient("p1", "chart");
    var refusal = new WriteOutcome.Conflicting(2, List.of(new Conflict("chart", null)));

    assertThat(findReview("a").plan().streamRecords().map(ReleasePlan.RecordChange::record))
        .contains("chart");
    assertThat(releaseWrites(null, "a")).containsExactly(refusal);
    assertThat(releaseWrites(1L, "a")).containsExactly(refusal);
    assertThat(releaseWrites(2L, "a")).containsExactly(createReleased(3));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeThatHasOnlyTheHashesOfItsWholeRecordsConflictsWithTheirChanges(boolean isFolded) {
    Operation[] fillers =
        IntStream.range(0, 200)
            .mapToObj(
                index ->
                    Operation.create(
                        "f" + index, TestCluster.createField("text", "x".repeat(5_000))))
            .toArray(Operation[]::new);
    // These records are in another page than the whole ones.
    holdWithHashes("f150-a", Operation.create("f150-c"));
    holdWithHashes("f150-b", Operation.create("f150-d"));
    writeOperations("fillers", fillers);
    cluster.getLeader(home).writeCheckpoint();
    cluster.getLeader(home).reloadPartition();
    assertThat(releaseWrites(null, "f150-a")).containsExactly(createReleased(3));

    writeOperations("b", updateChart("dose", 1), Operation.create("order", Field.of("dose", "2")));
    if (isFolded) {
      writeOperations("more", fillers);
      cluster.getLeader(home).writeCheckpoint();
      cluster.getLeader(home).reloadPartition();
    }

    assertThat(releaseWrites(null, "f150-b"))
        .containsExactly(
            new WriteOutcome.Conflicting(
                isFolded ? 5 : 4,
                List.of(new Conflict("chart", "dose"), new Conflict("order", "dose"))));
  }

  @Test
  void writeAfterASeenPurgeIsNoChangeOfTheWholeRecord() {
    ConflictPolicies policies = new ConflictPolicies(List.of(), List.of("chart"));
    cluster.purgePatient("p1", "chart");

    assertThat(
            Stream.of(
                    createDependent("a", 2, List.of(), Operation.create("a")),
                    createDependent("b", 2, List.of(dependOn("a")), Operation.create("b")),
                    createDependent("c", 2, List.of(dependOn("b")), Operation.create("c")),
                    createDependent("d", 2, null, Operation.create("d")),
                    createDependent("stale", 1, List.of(dependOn("d")), Operation.create("stale")))
                .map(mutation -> writeMutation(NURSE, mutation.withPolicies(policies)).reason()))
        .containsExactly(null, null, null, null, Reason.CONFLICT);
  }

  @Test
  void writeThatArrivedBeforeItsDependencyIsReleasedAfterIt() {
    writeAfter("b", 1, List.of(dependOn("a", "dose")), updateChart("dose", 500));
    holdOperations("a", updateChart("dose", 100));

    assertThat(releaseWrites(null, "a", "b")).containsExactly(createReleased(2), createReleased(3));
  }

  @Test
  void writesThatDependOnEachOtherNeedACopy() {
    writeAfter("a", 1, List.of(dependOn("b")), updateChart("dose", 1));
    writeAfter("b", 1, List.of(dependOn("a")), updateChart("bed", 2));

    assertThat(findReview("a").plan().getSteps()).hasSize(2).allMatch(ReleasePlan.Step::isCopy);
  }

  @Test
  void deviceHasNotSeenItsReleasedWrite() {
    holdOperations("a", updateChart("dose", 100));
    releaseWrites(null, "a");

    assertThat(writeAtVersion("b", NURSE, 1, updateChart("dose", 10)).reason())
        .isEqualTo(Reason.CONFLICT);
  }

  @Test
  void discardedWriteStaysReadableUntilItsKeyOrRecordIsPurged() {
    holdOperations("a", Operation.create("visit"));
    holdOperations("b", Operation.create("order"));
    commitDecision(
        team ->
            new Command.Review(
                team, "p1", Action.DISCARD, List.of("a", "b"), null, "admin", null, 0));

    assertThat(findReview("a").held().operations())
        .isEqualTo(Operations.of(Operation.create("visit")));
    assertThat(findReview("a").held().discard().user()).isEqualTo("admin");
    assertThat(cluster.getTeam(home).findCopy("p1").getView().getHeldBytes()).isZero();
    cluster.purgePatient("p1", HeldWrite.createPurgeId("a"));
    assertThat(findReview("a")).isNull();
    assertThat(findReview("b")).isNotNull();
    assertThat(writeOperations("a", Operation.create("visit")).reason())
        .isEqualTo(Reason.WRITE_PURGED);
    assertThat(writeOperations("c", Operation.create("visit"))).isEqualTo(createApplied(2));
    cluster.purgePatient("p1", "order");
    assertThat(findReview("b")).isNull();
    assertThat(cluster.getTeam(home).findCopy("p1").getHeldTotals().count()).isZero();
  }

  @Test
  void overwriteReplacesOnlyWhatWasReviewed() {
    holdOperations("a", updateChart("dose", 100));
    writeOperations("b", updateChart("dose", 10));
    writeOperations("c", updateChart("dose", 20));
    writeOperations("d", Operation.create("visit"));

    assertThat(releaseWrites(2L, "a")).containsExactly(new WriteOutcome.Conflicting(4, DOSE));
    assertThat(releaseWrites(5L, "a")).containsExactly(new WriteOutcome.Conflicting(4, List.of()));
    assertThat(releaseWrites(3L, "a")).containsExactly(createReleased(5));
    assertThat(readRecords().get("chart")).containsEntry("dose", "100");
  }

  @Test
  void changeOfAnotherFieldAfterTheReviewPreventsTheRelease() {
    holdOperations("a", updateChart("dose", 5));
    writeOperations("b", updateChart("drug", 2));
    writeOperations("c", Operation.create("visit"));
    var refusal = new WriteOutcome.Conflicting(3, List.of(new Conflict("chart", null)));

    assertThat(releaseWrites(1L, "a")).containsExactly(refusal);
    assertThat(decideWrites(Action.RELEASE_WITHOUT_CONFLICTS, 1L, "a")).containsExactly(refusal);
    assertThat(decideWrites(Action.RELEASE_WITHOUT_CONFLICTS, 2L, "a"))
        .containsExactly(createReleased(4));
  }

  @Test
  void reviewedVersionAloneOverwritesNothing() {
    holdOperations("a", updateChart("dose", 100));
    writeOperations("b", updateChart("dose", 10));

    assertThat(decideWrites(Action.RELEASE_WITHOUT_CONFLICTS, 2L, "a"))
        .containsExactly(new WriteOutcome.Conflicting(2, DOSE));
  }

  @Test
  void changeAfterTheReviewPreventsACopy() {
    writeAfter("a", 1, List.of(dependOn("unknown")), updateChart("dose", 5));
    writeOperations("b", updateChart("drug", 2));

    assertThat(decideWrites(Action.COPY_WITHOUT_CONFLICTS, 1L, "a"))
        .containsExactly(new WriteOutcome.Conflicting(2, List.of(new Conflict("chart", null))));
    assertThat(decideWrites(Action.COPY_WITHOUT_CONFLICTS, 2L, "a"))
        .containsExactly(createReleased(3));
  }

  @Test
  void overwriteIsRefusedIfTheRecordWasCreatedAgainAfterTheReview() {
    writeOperations("delete", Operation.delete("chart"));
    writeAfter("a", 1, List.of(), updateChart("dose", 500));
    writeAfter("again", 2, List.of(), Operation.create("chart", Field.of("drug", "2")));

    assertThat(releaseWrites(2L, "a"))
        .containsExactly(new WriteOutcome.Conflicting(3, List.of(new Conflict("chart", null))));
  }

  @Test
  void purgeOfAPartOfTheWriteAfterTheReviewPreventsTheRelease() {
    holdOperations("a", updateChart("dose", 5), Operation.create("order"));
    cluster.purgePatient("p1", "order");

    assertThat(releaseWrites(1L, "a")).containsExactly(new WriteOutcome.Conflicting(2, List.of()));
    assertThat(releaseWrites(2L, "a")).containsExactly(createReleased(3));
  }

  @Test
  void repeatOfAnUnknownPurgedWriteIsNotAppliedAsADelete() {
    cluster.purgePatient("p1", HeldWrite.createPurgeId("lost"));

    assertThat(writeOperations("lost", updateChart("pulse", 70)).reason())
        .isEqualTo(Reason.WRITE_PURGED);
    assertThat(readRecords()).isEqualTo(Map.of("chart", Map.of("pulse", "60")));
  }

  @Test
  void releaseMeetsTheConflictForWhichTheWriteIsHeld() {
    writeOperations("a", updateChart("dose", 10));
    writeAtVersion("b", OTHER_DEVICE, 1, updateChart("dose", 100));

    assertThat(releaseWrites(null, "b")).containsExactly(new WriteOutcome.Conflicting(2, DOSE));
  }

  @Test
  void writesAreReleasedTogetherInTheOrderOfArrival() {
    holdOperations("z", updateChart("dose", 100));
    holdOperations("a", updateChart("dose", 10));

    assertThat(releaseWrites(null, "a", "unknown"))
        .containsExactly(new WriteOutcome.Conflicting(1, List.of()), new WriteOutcome.NotHeld());
    assertThat(releaseWrites(null, "a", "z")).containsExactly(createReleased(3), createReleased(2));
    assertThat(readRecords().get("chart")).containsEntry("dose", "10");
  }

  @Test
  void writeWithAnExpiredKeyIsCopiedOnce() {
    String key = createTimestampedKey(1);
    writeOperations(createTimestampedKey(0), updateChart("bed", 1));
    cluster.advanceTime(2 * IdempotencyKeys.RETENTION_MILLIS);
    writeOperations(createTimestampedKey(0), updateChart("bed", 2));
    writeOperations(key, updateChart("dose", 10));

    for (boolean isRepeat : List.of(false, true)) {
      applyInterruption();
      Command copy =
          new Command.Review(home.name(), "p1", Action.COPY, List.of(key), null, "admin", null, 1);
      assertThat(TestCluster.getResult(cluster.commitCommand(home.partition(), copy)))
          .isEqualTo(MutationResult.applied(4, isRepeat, List.of()));
    }
    assertThat(readRecords().get("chart")).containsEntry("dose", "10");
  }

  @Test
  void writeWhoseUnacknowledgedDependencyHasExpiredCanOnlyBeCopied() {
    String key = createTimestampedKey(0);
    writeAfter(key, 1, List.of(), updateChart("dose", 1));
    cluster.advanceTime(2 * IdempotencyKeys.RETENTION_MILLIS);
    writeOperations(createTimestampedKey(0), updateChart("bed", 1));
    writeAfter("a", 2, List.of(dependOn(key)), updateChart("unit", 2));

    assertOnlyCopySucceeds("a", null, 4);
  }

  private void assertOnlyCopySucceeds(String key, Long reviewedVersion, long expectedVersion) {
    assertThat(releaseWrites(reviewedVersion, key))
        .containsExactly(
            new WriteOutcome.Decided(
                MutationResult.refused(Reason.DEPENDS_ON_HELD, "copy or discard it")));
    assertThat(
            commitDecision(
                team ->
                    new Command.Review(
                        team,
                        "p1",
                        Action.COPY,
                        List.of(key),
                        reviewedVersion,
                        "admin",
                        null,
                        ++lastCallId)))
        .containsExactly(createReleased(expectedVersion));
  }

  private static WriteOutcome createReleased(long version) {
    return new WriteOutcome.Decided(createApplied(version));
  }

  /** Holds "a" for a conflict with version 2, and "b" behind it. */
  private void holdGroup() {
    writeAtVersion("colleague", new Author("doctor", "phone"), 1, updateChart("dose", 1));
    writeAfter("a", 1, List.of(), updateChart("dose", 100));
    writeAfter("b", 1, List.of(dependOn("a", "dose")), updateChart("dose", 500));
  }

  private static Operations describeChart(int dose) {
    return Operations.of(
        Operation.create("chart", Field.of("pulse", "60"), Field.of("dose", "" + dose)));
  }

  /** Commits a hold as release 0.3.0 decided it, with the whole records "chart" and "order". */
  private void holdWithHashes(String key, Operation operation) {
    Partition partition = cluster.getLeader(home).getPartition();
    var policies = new ConflictPolicies(List.of(), List.of("chart", "order"));
    var basis =
        new Basis(List.of(), true, false, Basis.Policies.of(policies, partition.getHashes()));
    Mutation mutation = createDependent(key, 1, List.of(), Operation.create(key), operation);
    long entryCount = cluster.getTeam(home).findCopy("p1").getDecidedEntryCount();
    Command hold =
        new Command.DecidedPush(
            new Command.Push(home.name(), NURSE, new Authority.AsMember(), List.of(mutation)),
            List.of(new Decision.HoldWithBasis(entryCount, Reason.CONFLICT, basis)),
            partition.getAppliedIndex(),
            cluster.getTimeMillis());
    assertThat(TestCluster.getResult(cluster.commitCommand(home.partition(), hold)).reason())
        .isEqualTo(Reason.CONFLICT);
  }

  private void holdOperations(String key, Operation... operations) {
    holdOperations(NURSE, key, operations);
  }

  private void holdOperations(Author author, String key, Operation... operations) {
    long epoch = cluster.getTeam(home).findCopy("p1").getAssignment().epoch();
    cluster.pushMutation(
        home,
        author,
        new Authority.Denied(Reason.ACCESS_REVOKED, epoch),
        Mutation.of(key, "p1", Operations.of(operations)));
  }

  private List<WriteOutcome> releaseWrites(Long overwrittenVersion, String... keys) {
    return decideWrites(Action.RELEASE, overwrittenVersion, keys);
  }

  private List<WriteOutcome> decideWrites(Action action, Long reviewedVersion, String... keys) {
    return commitDecision(
        team ->
            new Command.Review(
                team, "p1", action, List.of(keys), reviewedVersion, "admin", null, ++lastCallId));
  }
}

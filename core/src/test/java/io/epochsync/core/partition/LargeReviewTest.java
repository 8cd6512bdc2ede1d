package io.epochsync.core.partition;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.NURSE;
import static io.epochsync.core.testing.TestCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.Command.Review.Action;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.ReviewStep;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.patient.ConflictFinder;
import io.epochsync.core.patient.HeldMutation;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.store.Prefetch;
import io.epochsync.core.testing.CountingQuota;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReplica;
import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Decisions whose content exceeds a log entry, or the memory of one review. */
final class LargeReviewTest {
  private static final Field PHOTO = TestCluster.createField("jpeg", "x".repeat(1_000_000));
  private static final String LONG_ID = "r".repeat(120);

  private final TestCluster cluster = new TestCluster();
  private final TestReplica leader = cluster.getLeader(NORTH);
  private int lastEntryBytes;

  @BeforeEach
  void createPatient() {
    cluster.assignPatient("p1", NORTH);
  }

  @Test
  void largeReleaseLogsNoOperationsAndAFollowerAppliesThem() {
    List<String> keys = holdPhotoGroup("a", 6);
    TestReplica follower = cluster.createReplica(NORTH.partition());
    follower.writeCheckpoint();
    follower.reloadPartition();

    assertThat(decideWrites(Action.RELEASE, keys).getLast())
        .isEqualTo(new WriteOutcome.Decided(MutationResult.applied(6, false, List.of())));

    assertThat(lastEntryBytes).isLessThan(1000);
    follower.applyLog();
    assertThat(follower.getPartition().findCopy("north", "p1").getImage().encodeRecords(keys))
        .isEqualTo(
            Operations.encode(keys.stream().map(key -> Operation.create(key, PHOTO)).toList()));
  }

  @Test
  void releaseInPartsIsHiddenAndSurvivesARestartAfterEachPart() {
    cluster.assignPatient("p1", NORTH, SOUTH);
    List<String> keys = holdPhotoGroup("a", 7);
    TestReplica follower = cluster.createReplica(NORTH.partition());
    long index = follower.getPartition().getAppliedIndex();
    decideWrites(Action.RELEASE, keys);

    List<Long> versions = new ArrayList<>();
    while (follower.applyPart() == null) {
      follower.writeCheckpoint();
      follower.loadCheckpoint();
      Partition partial = follower.getPartition();
      assertThat(partial.getAppliedIndex()).isEqualTo(index);
      assertThat(partial.findDigest(index)).isNull();
      assertThat(partial.store.findLoaded(() -> "visible")).isNull();
      versions.add(partial.findCopy("north", "p1").getVersion());
    }
    follower.writeCheckpoint();
    follower.loadCheckpoint();

    Partition state = follower.getPartition();
    assertThat(versions).containsExactly(3L, 6L);
    assertThat(state.store.isIncomplete()).isFalse();
    assertThat(state.findDigest(index + 1))
        .isNotNull()
        .isEqualTo(leader.getPartition().findDigest(index + 1));
    assertThat(state.findCopy("north", "p1").getHeldTotals().hasWrites(false)).isFalse();
    assertThat(state.findCopy("north", "p1").getImage().encodeRecords(keys))
        .isEqualTo(getImage().encodeRecords(keys));
  }

  @Test
  void releaseWhoseEntryIsLostAfterItsFirstPartIsCompleted() {
    List<String> keys = holdPhotoGroup("a", 7);
    TestReplica follower = cluster.createReplica(NORTH.partition());
    decideWrites(Action.RELEASE, keys);
    assertThat(follower.applyPart()).isNull();
    follower.writeCheckpoint();
    follower.loadCheckpoint();

    Partition state = follower.getPartition();
    state.applyEntry(state.getAppliedIndex() + 1, null);

    assertThat(state.store.isIncomplete()).isFalse();
    assertThat(state.findCopy("north", "p1").getVersion()).isEqualTo(7);
    assertThat(state.findCopy("north", "p1").listHeldWrites()).isEmpty();
  }

  @Test
  void releaseAboveTheMemoryOfAPlanIsDecidedAgainAfterAConcurrentWrite() {
    List<String> keys = holdPhotoGroup("a", 9);
    prepareRelease(keys, 1);
    cluster.writeRecords(NORTH, "p1", Operation.create("a8", Field.of("jpeg", "0")));

    Command.DecidedReview decided = prepareRelease(keys, 1);

    assertThat(decided.outcomes().getLast())
        .isEqualTo(
            new WriteOutcome.Conflicting(1, List.of(new MutationResult.Conflict("a8", "jpeg"))));
    assertThat(decided.steps()).allMatch(step -> step instanceof ReviewStep.Refuse);
  }

  @Test
  void repeatOfALargeReleaseUnderAnotherCallIdNeedsNoLoad() {
    List<String> keys = holdPhotoGroup("a", 9);
    cluster.writeRecords(NORTH, "p1", Operation.create("a8", Field.of("jpeg", "0")));
    prepareRelease(keys, 1);

    Command repeat =
        leader
            .getPartition()
            .prepareCommand(
                createRelease(keys, 2),
                FeatureLevel.LATEST,
                cluster.getTimeMillis(),
                new Reservation(new CountingQuota()),
                new Prefetch());

    assertThat(((Command.DecidedReview) repeat).steps())
        .isEqualTo(keys.stream().map(key -> new ReviewStep.Refuse(key, 2)).toList());
  }

  @Test
  void releaseThatExceedsTheSizeOfARecordIsRefused() {
    for (String field : List.of("a", "b", "c", "d", "e")) {
      var photo =
          Operation.update("missing", TestCluster.createField(field, "x".repeat(1_000_000)));
      pushMutations(List.of(PatientFixture.createDependent(field, 0, List.of(), photo)));
    }

    var outcome =
        (WriteOutcome.Decided)
            decideWrites(Action.RELEASE, List.of("a", "b", "c", "d", "e")).getFirst();

    assertThat(outcome.result().detail()).startsWith("a record would have 5000012 bytes");
  }

  @Test
  void releaseThatExceedsTheSizeOfThePatientIsRefused() {
    List<String> keys = holdPhotoGroup("a", 3);
    for (int index = 0; index < 65; index++) {
      cluster.writeRecords(NORTH, "p1", Operation.create("z" + index, PHOTO));
    }
    leader.writeCheckpoint();

    var outcome = (WriteOutcome.Decided) decideWrites(Action.RELEASE, keys).getFirst();

    assertThat(outcome.result().detail()).startsWith("the patient would have 68000");
  }

  @Test
  void releaseOfManySmallRecordsIsPlannedInRanges() {
    List<String> keys = List.of("a", "b", "c", "d");
    for (String key : keys) {
      Operation[] updates =
          IntStream.range(0, 15_000)
              .mapToObj(index -> Operation.update(index + key))
              .toArray(Operation[]::new);
      pushMutations(List.of(Mutation.of(key, "p1", Operations.of(updates))));
    }

    List<HeldMutation> writes = new HeldGroups(getImage()).listGroups(keys);
    Hashes hashes = leader.getPartition().getHashes();
    assertThat(new ReleaseInput(getImage(), writes, hashes).getRangeCount()).isEqualTo(2);

    assertThat(decideWrites(Action.RELEASE, keys).getLast())
        .isEqualTo(new WriteOutcome.Decided(MutationResult.applied(4, false, List.of())));
    assertThat(getImage().getRecords().encodeAll().listRecords().size()).isEqualTo(60_000);
  }

  @Test
  void listingPlansAFewGroupsAtATimeAndOmitsALargerOne() {
    List<String> keys =
        Stream.of(holdPhotoGroup("a", 2), holdPhotoGroup("b", 3), holdPhotoGroup("c", 2))
            .flatMap(List::stream)
            .toList();
    List<String> plannedKeys = new ArrayList<>();

    ReleasePlan.visitSteps(
        getImage(),
        keys,
        2_500_000,
        leader.getPartition().getHashes(),
        (step, _) -> plannedKeys.add(step.getKey()));

    assertThat(plannedKeys).containsExactly("a0", "a1", "c0", "c1");
  }

  @Test
  void discardLogsEachKeyOnce() {
    List<String> keys = IntStream.range(0, 12_000).mapToObj(index -> LONG_ID + index).toList();
    Operations update = Operations.of(Operation.update("missing"));
    pushMutations(keys.stream().map(key -> Mutation.of(key, "p1", update)).toList());

    assertThat(decideWrites(Action.DISCARD, keys))
        .hasSameSizeAs(keys)
        .containsOnly(new WriteOutcome.Decided(MutationResult.refused(Reason.DISCARDED)));
    assertThat(lastEntryBytes).isLessThan(keys.size() * LONG_ID.length() * 3 / 2);
  }

  @Test
  void repeatLogsNoNamesOfItsConflicts() {
    cluster.writeRecords(NORTH, "p1", createWideOperation("1"));
    var overwrite =
        new Mutation(
            "k",
            "p1",
            Operations.of(createWideOperation("2")),
            0,
            null,
            false,
            false,
            null,
            List.of());
    var first = (WriteOutcome.Decided) pushMutations(List.of(overwrite)).getFirst();
    assertThat(first.result().conflicts()).hasSize(5000);

    assertThat(pushMutations(List.of(overwrite)))
        .containsExactly(
            new WriteOutcome.Decided(MutationResult.applied(2, true, first.result().conflicts())));
    assertThat(lastEntryBytes).isLessThan(2 * overwrite.operations().getByteCount());
  }

  @Test
  void refusedReleaseListsALimitedNumberOfConflicts() {
    cluster.writeRecords(NORTH, "p1", createWideOperation("1"));
    pushMutations(
        List.of(PatientFixture.createDependent("k", 0, List.of(), createWideOperation("2"))));

    var refusal = (WriteOutcome.Conflicting) decideWrites(Action.RELEASE, List.of("k")).getFirst();

    assertThat(refusal.conflicts()).hasSize(1000);
  }

  @Test
  void planNamesOnlyTheRecordsOfConflictsBeyondItsLimit() {
    List<String> keys = IntStream.range(0, 12).mapToObj(index -> "k" + index).toList();
    for (String key : keys) {
      cluster.writeRecords(NORTH, "p1", createWideOperation(key, "1"));
      pushMutations(
          List.of(
              PatientFixture.createDependent(key, 0, List.of(), createWideOperation(key, "2"))));
    }

    List<ReleasePlan.Step> steps =
        ReleasePlan.create(getImage(), keys, leader.getPartition().getHashes()).getSteps();

    assertThat(steps.subList(0, 10)).allMatch(step -> step.conflicts().size() == 5000);
    assertThat(steps.getLast().conflicts().size()).isOne();
    assertThat(steps.getLast().conflicts())
        .containsExactly(new ConflictFinder.Finding(new MutationResult.Conflict("k11", null), 12));
  }

  @Test
  void planOfASmallWriteNamesOnlyTheRecordsOfManyUnnamedFields() {
    List<String> records = IntStream.range(0, 12).mapToObj(index -> "r" + index).toList();
    records.forEach(record -> cluster.writeRecords(NORTH, "p1", createWideOperation(record, "1")));
    Operation[] deletes = records.stream().map(Operation::delete).toArray(Operation[]::new);
    pushMutations(List.of(PatientFixture.createDependent("k", 0, List.of(), deletes)));

    ReleasePlan plan =
        ReleasePlan.create(getImage(), List.of("k"), leader.getPartition().getHashes());

    assertThat(plan.getSteps().getFirst().conflicts())
        .containsExactlyElementsOf(
            IntStream.range(0, 12)
                .mapToObj(
                    index ->
                        new ConflictFinder.Finding(
                            new MutationResult.Conflict("r" + index, null), index + 1))
                .toList());
  }

  @Test
  void holdsWithManyImplicitDependenciesTakeSeparateEntries() {
    List<Operation> updates =
        Stream.of("a", "b", "c").map(record -> Operation.update(record)).toList();
    for (int start = 0; start < 40_000; start += 5_000) {
      pushMutations(
          IntStream.range(start, start + 5_000)
              .mapToObj(
                  index ->
                      PatientFixture.createDependent(
                          LONG_ID + index, 0, List.of(), updates.toArray(Operation[]::new)))
              .toList());
    }

    List<WriteOutcome> outcomes =
        pushMutations(
            updates.stream()
                .map(update -> PatientFixture.createDependent(update.record(), 0, null, update))
                .toList());

    assertThat(lastEntryBytes).isLessThan(8 << 20);
    assertThat(outcomes)
        .containsExactly(
            new WriteOutcome.Decided(MutationResult.refused(Reason.DEPENDS_ON_HELD)),
            new WriteOutcome.Reroute(),
            new WriteOutcome.Reroute());
  }

  private static Operation createWideOperation(String value) {
    return createWideOperation(LONG_ID, value);
  }

  private static Operation createWideOperation(String record, String value) {
    return Operation.create(
        record,
        IntStream.range(1000, 6000)
            .mapToObj(index -> Field.of("f" + index, value))
            .toArray(Field[]::new));
  }

  /** Each write updates the missing record that has its key, after the previous write. */
  private List<String> holdPhotoGroup(String prefix, int writeCount) {
    List<String> keys = IntStream.range(0, writeCount).mapToObj(index -> prefix + index).toList();
    List<Dependency> after = List.of();
    for (String key : keys) {
      pushMutations(
          List.of(PatientFixture.createDependent(key, 0, after, Operation.update(key, PHOTO))));
      after = List.of(PatientFixture.dependOn(key));
    }
    return keys;
  }

  private static Command createRelease(List<String> keys, long callId) {
    return new Command.Review("north", "p1", Action.RELEASE, keys, null, "admin", null, callId);
  }

  private Command.DecidedReview prepareRelease(List<String> keys, long callId) {
    return (Command.DecidedReview)
        leader.prepareCommand(createRelease(keys, callId), cluster.getTimeMillis());
  }

  private PatientImage getImage() {
    return cluster.getTeam(NORTH).findCopy("p1").getImage();
  }

  private List<WriteOutcome> pushMutations(List<Mutation> mutations) {
    return commitCommand(
        new Command.Push("north", NURSE, new Authority.AsAdministrator(), mutations));
  }

  private List<WriteOutcome> decideWrites(Action action, List<String> keys) {
    return commitCommand(new Command.Review("north", "p1", action, keys, null, "admin", null, 1));
  }

  private List<WriteOutcome> commitCommand(Command command) {
    Command prepared = leader.prepareCommand(command, cluster.getTimeMillis());
    lastEntryBytes = Command.CODEC.encode(prepared).length;
    return ((CommandResult.Written) cluster.commitCommand(NORTH.partition(), prepared)).outcomes();
  }
}

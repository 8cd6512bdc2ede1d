package io.epochsync.core.partition;

import static io.epochsync.core.testing.TestCluster.EAST;
import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.NURSE;
import static io.epochsync.core.testing.TestCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.AccessOutcome;
import io.epochsync.core.access.Target;
import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.Command.Review.Action;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.message.Outbox;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.HeldTotals;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReplica;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Conflict;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The leader's decisions on reviews and record purges, and the listing that they maintain. */
final class ReviewDecisionTest {
  private static final WriteOutcome REROUTE = new WriteOutcome.Reroute();
  private static final WriteOutcome NOT_HELD = new WriteOutcome.NotHeld();

  private final TestCluster cluster = new TestCluster();

  @BeforeEach
  void holdTwoWrites() {
    cluster.assignPatient("p1", NORTH);
    holdWrite(NORTH, "a");
    cluster.advanceTime(1000);
    holdWrite(NORTH, "b");
  }

  @Test
  void followerReadsNoImageForAReviewAPurgeOrAHandoff() {
    TestReplica follower = cluster.createReplica(NORTH.partition());
    follower.writeCheckpoint();
    follower.reloadPartition();

    holdWrite(NORTH, "c");
    cluster.resolveHeldWrite(NORTH, "p1", "a", true);
    cluster.resolveHeldWrite(NORTH, "p1", "b", false);
    cluster.purgePatient("p1", "record-c");
    cluster.assignPatient("p1", SOUTH);

    follower.applyLog();

    assertThat(follower.getPartition().store.caches.images().getUsedBytes()).isZero();
    assertThat(listTotals(cluster.getLeader(SOUTH), SOUTH))
        .singleElement()
        .satisfies(
            totals ->
                assertThat(List.of(totals.count(), totals.discardedCount())).containsExactly(1, 1));
  }

  @Test
  void reviewFollowsTheWritesThatAreDecidedButNotApplied() {
    Command push =
        prepareCommand(createPush("c", Operation.create("record-a", Field.of("dose", "2"))));
    Command release = prepareCommand(createReview(Action.RELEASE, "a", "admin", null));

    List<CommandResult> results = cluster.commitEntry(NORTH.partition(), List.of(push, release));

    assertThat(((CommandResult.Written) results.getLast()).outcomes())
        .containsExactly(
            new WriteOutcome.Conflicting(1, List.of(new Conflict("record-a", "dose"))));
  }

  @Test
  void reviewExpectsTheArrivalTimesThatPendingHoldsGet() {
    List<Command> commands = new ArrayList<>();
    for (String key : List.of("e", "d", "c")) {
      commands.add(prepareCommand(createPush(key, Operation.update("record-" + key))));
    }
    commands.add(prepareCommand(createReview(Action.DISCARD, "a", "admin", null)));
    cluster.commitEntry(NORTH.partition(), commands);

    PatientCopy copy = cluster.getTeam(NORTH).findCopy("p1");
    assertThat(copy.getHeldTotals()).isEqualTo(HeldTotals.of(copy.listHeldWrites()));
  }

  @Test
  void reviewIsReroutedIfAnotherOneOrAReassignmentPrecedesIt() {
    Command release = prepareCommand(createReview(Action.RELEASE, "a", "admin", null));
    cluster.resolveHeldWrite(NORTH, "p1", "a", false);
    assertThat(commitReview(release)).isEqualTo(REROUTE);

    release = prepareCommand(createReview(Action.RELEASE, "b", "admin", null));
    cluster.assignPatient("p1", NORTH, SOUTH);
    assertThat(commitReview(release)).isEqualTo(REROUTE);
  }

  @Test
  void deliveryEndsBeforeAPurgeWhoseDecisionNoLongerHolds() {
    Supplier<AccessOutcome> purge =
        cluster.startOperation(
            Target.ofPatient("p1"),
            new AccessOperation.PurgePatient("purge", List.of("record-a"), null));
    int source = cluster.getDirectoryPartition("p1");
    Outbox outbox = cluster.getLeader(source).getPartition().getOutbox(NORTH.partition());
    long sequence = outbox.getTrimmedSequence();
    Command delivery =
        prepareCommand(
            new Command.Deliver(source, sequence + 1, outbox.getFragmentsAfter(sequence, 1)));
    cluster.resolveHeldWrite(NORTH, "p1", "b", true);

    assertThat(cluster.commitCommand(NORTH.partition(), delivery))
        .isEqualTo(new CommandResult.Delivered(sequence));
    cluster.deliverAll();
    assertThat(purge.get()).isNotNull();
    assertThat(listTotals(cluster.getLeader(NORTH), NORTH)).isEmpty();
  }

  @Test
  void onlyAReviewerOfThePatientsTeamsDecidesAndOnlyTheAuthorWithdraws() {
    assertThat(commitReview(createReview(Action.RELEASE, "a", "reviewer", List.of("south"))))
        .isEqualTo(NOT_HELD);
    assertThat(commitReview(createReview(Action.WITHDRAW, "a", "colleague", List.of("north"))))
        .isEqualTo(NOT_HELD);

    assertThat(commitReview(createReview(Action.WITHDRAW, "a", NURSE.user(), List.of("north"))))
        .isEqualTo(new WriteOutcome.Decided(MutationResult.refused(Reason.DISCARDED)));
    assertThat(listTotals(cluster.getLeader(NORTH), NORTH))
        .extracting(HeldTotals::firstHeldAtMillis)
        .containsExactly(cluster.getTimeMillis());
  }

  @Test
  void arrivalTimeIsCorrectAfterAClockWasAhead() {
    long leadMillis = 86_400_000;
    cluster.advanceTime(leadMillis);
    holdWrite(NORTH, "ahead");
    cluster.advanceTime(1000 - leadMillis);

    holdWrite(NORTH, "corrected");

    long arrivalMillis = cluster.getTimeMillis();
    cluster.resolveHeldWrite(NORTH, "p1", "a", false);
    cluster.resolveHeldWrite(NORTH, "p1", "b", false);
    cluster.assignPatient("p1", SOUTH);

    HeldTotals totals = listTotals(cluster.getLeader(SOUTH), SOUTH).getFirst();
    assertThat(totals.firstHeldAtMillis()).as("oldestHeldAt").isEqualTo(arrivalMillis);
    assertThat(totals.lastHeldAtMillis())
        .as("order")
        .isEqualTo(arrivalMillis - 1000 + leadMillis + 1);
  }

  @Test
  void heldWritesAreListedAtEachStepOfAMoveAndAfterADischarge() {
    Supplier<AccessOutcome> move =
        cluster.startOperation(
            Target.ofPatient("p1"), new AccessOperation.AssignPatient(List.of(SOUTH, EAST), null));
    cluster.setCommitListener(
        (_, _) -> assertThat(countHeldWrites(NORTH) + countHeldWrites(SOUTH)).isPositive());
    cluster.deliverAll();
    assertThat(move.get()).isNotNull();
    assertThat(Stream.of(NORTH, SOUTH, EAST).map(this::countHeldWrites)).containsExactly(0, 2, 2);

    cluster.assignPatient("p1");
    holdWrite(TeamRef.getUnassigned(cluster.getDirectoryPartition("p1")), "c");
    assertThat(Stream.of(NORTH, SOUTH, EAST).map(this::countHeldWrites)).containsExactly(0, 3, 3);
  }

  @Test
  void admissionTeamReviewsUntilThePatientHasMoved() {
    cluster.runOperation(Target.ofPatient("p2"), new AccessOperation.RequestAdmission(EAST));
    cluster.startOperation(
        Target.ofPatient("p2"), new AccessOperation.AssignPatient(List.of(SOUTH), null));

    assertThat(
            cluster
                .getLeader(cluster.getDirectoryPartition("p2"))
                .getPartition()
                .getDirectory()
                .listLastTeams("p2"))
        .containsExactly(EAST.name());
  }

  private void holdWrite(TeamRef home, String key) {
    Mutation mutation =
        Mutation.of(
            key, "p1", Operations.of(Operation.update("record-" + key, Field.of("dose", "1"))));
    assertThat(cluster.writeMutation(home, NURSE, mutation).reason())
        .isEqualTo(Reason.RECORD_NOT_FOUND);
  }

  private Command prepareCommand(Command command) {
    return cluster.getLeader(NORTH).prepareCommand(command, cluster.getTimeMillis());
  }

  private WriteOutcome commitReview(Command command) {
    return ((CommandResult.Written) cluster.commitCommand(NORTH.partition(), command))
        .outcomes()
        .getFirst();
  }

  private int countHeldWrites(TeamRef team) {
    return IntStream.range(0, TestCluster.PARTITION_COUNT)
        .mapToObj(cluster::getLeader)
        .flatMap(leader -> listTotals(leader, team).stream())
        .mapToInt(HeldTotals::getUndecidedCount)
        .sum();
  }

  private static List<HeldTotals> listTotals(TestReplica replica, TeamRef team) {
    HeldListing listing = replica.getPartition().getHeldListing();
    return listing
        .streamEntriesFrom(team.name(), "")
        .map(entry -> listing.getCopy(entry).getHeldTotals())
        .toList();
  }

  private static Command createPush(String key, Operation operation) {
    return new Command.Push(
        NORTH.name(),
        new Author("admin", ""),
        new Authority.AsAdministrator(),
        List.of(Mutation.of(key, "p1", Operations.of(operation))));
  }

  private static Command createReview(
      Action action, String key, String actor, List<String> reviewerTeams) {
    return new Command.Review(
        NORTH.name(), "p1", action, List.of(key), null, actor, reviewerTeams, 1);
  }
}

package io.epochsync.core.partition;

import static io.epochsync.core.testing.TestCluster.NURSE;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.patient.ConflictFinder;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Guard;
import io.epochsync.protocol.Guards;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Conflict;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GuardTest extends PatientFixture {
  private static final Guard NO_UPDATE = Guard.of(Guard.Kind.UPDATE, "charts", "chart");
  private static final Guard UNSIGNED = createLock("\"signed\"");
  private static final Operation SIGN = Operation.update("chart", Field.of("status", "\"signed\""));
  private static final MutationResult VIOLATION = MutationResult.refused(Reason.RULE_VIOLATION);

  private long lastCallId = 1000;

  @Test
  void createOfALiveRecordCountsAsAnUpdate() {
    Guard visitGuard = Guard.of(Guard.Kind.UPDATE, "visits", "visit");

    assertThat(writeGuarded("a", visitGuard, Operation.create("visit")))
        .isEqualTo(createApplied(2));
    assertThat(writeGuarded("b", visitGuard, Operation.create("visit", Field.of("pulse", "1"))))
        .isEqualTo(VIOLATION);

    assertThat(listConflicts("b"))
        .containsExactly(new Conflict("visit", null, "visits", "roles.update"));
    assertThat(readRecords().get("visit")).isEmpty();
  }

  @Test
  void authorWhoMayOnlyUpdateNeitherCreatesNorRecreates() {
    Guard noCreate = Guard.of(Guard.Kind.CREATE, "charts", "chart");
    assertThat(writeGuarded("a", noCreate, Operation.create("chart"))).isEqualTo(createApplied(2));
    writeOperations("delete", Operation.delete("chart"));

    assertThat(writeMutation(NURSE, createGuarded("b", noCreate, CREATE_CHART).withBaseVersion(3)))
        .isEqualTo(VIOLATION);
    assertThat(writeGuarded("c", noCreate, updateChart("dose", 1)).reason())
        .isEqualTo(Reason.RECORD_DELETED);
    assertThat(listConflicts("c")).contains(noCreate.toConflict());
  }

  @Test
  void editThatSharesALogEntryWithTheSignatureIsHeld() {
    applyInterruption();
    List<Command> commands =
        Stream.of(
                createGuarded("sign", UNSIGNED, SIGN),
                createGuarded("edit", UNSIGNED, updateChart("dose", 1)))
            .map(this::decidePush)
            .toList();

    assertThat(cluster.commitEntry(home.partition(), commands))
        .flatMap(result -> ((CommandResult.Written) result).outcomes())
        .containsExactly(
            new WriteOutcome.Decided(createApplied(2)), new WriteOutcome.Decided(VIOLATION));
    assertThat(findReview("edit").plan().getSteps().getFirst().conflicts())
        .containsExactly(new ConflictFinder.Finding(UNSIGNED.toConflict(), 2));
  }

  @Test
  void editInThePushThatCreatesAndSignsItsRecordIsHeld() {
    Guard lock = new Guard(Guard.Kind.LOCK, "visits", "visit", "isSigned", "true");
    Mutation edit = createGuarded("edit", lock, Operation.delete("visit"));
    applyInterruption();
    Command push =
        decidePush(
            createGuarded("new", lock, Operation.create("visit")),
            createGuarded("sign", lock, Operation.update("visit", Field.of("isSigned", "true"))),
            edit);

    // The edit is routed again if it needs an image that the push has not loaded.
    assertThat(((CommandResult.Written) cluster.commitCommand(home.partition(), push)).outcomes())
        .startsWith(
            new WriteOutcome.Decided(createApplied(2)), new WriteOutcome.Decided(createApplied(3)));
    assertThat(writeMutation(NURSE, edit)).isEqualTo(VIOLATION);
  }

  /** Unguarded writes and releases change the locks that the view has found open. */
  @Test
  void locksFollowRandomChangesOfTheirRecords() {
    Random random = new Random(1);
    Map<String, String> statuses = new HashMap<>();
    for (int step = 0; step < 600; step++) {
      String record = "visit" + random.nextInt(1 + random.nextInt(7));
      String status = List.of("\"signed\"", "\"open\"", "\"draft\"").get(random.nextInt(3));
      Operation operation =
          switch (random.nextInt(8)) {
            case 0 -> Operation.delete(record);
            case 1 -> new Operation(Operation.Kind.CREATE, record, List.of(), List.of("status"));
            case 2, 3, 4 -> Operation.create(record, Field.of("status", status));
            default -> Operation.create(record, Field.of("note" + random.nextInt(20), "1"));
          };
      String key = "k" + step;
      if (random.nextInt(3) == 0) {
        writeAtVersion(key, NURSE, 1 + step, operation);
      } else {
        Guard lock = new Guard(Guard.Kind.LOCK, "visits", record, "status", "\"signed\"");
        boolean isLocked = "\"signed\"".equals(statuses.get(record));
        assertThat(
                writeMutation(NURSE, createGuarded(key, lock, operation).withBaseVersion(1 + step))
                    .reason())
            .as("step %d", step)
            .isEqualTo(isLocked ? Reason.RULE_VIOLATION : null);
        if (isLocked) {
          resolveHeldWrite(key, true);
        }
      }
      if (operation.set().isEmpty()) {
        statuses.remove(record);
      } else if (operation.set().getFirst().name().equals("status")) {
        statuses.put(record, status);
      }
    }
  }

  @Test
  void lockComparesNumbersByValueAndDistinguishesTypes() {
    writeOperations("number", Operation.update("chart", Field.of("status", "1.0e0")));

    assertThat(writeGuarded("a", createLock("\"1.0e0\""), updateChart("dose", 1)))
        .isEqualTo(createApplied(3));
    assertThat(writeGuarded("b", createLock("1"), updateChart("dose", 2))).isEqualTo(VIOLATION);
  }

  @Test
  void releaseOfAWriteThatWasHeldBeforeTheSignatureNeedsTheReviewedVersion() {
    holdAsRevoked(createGuarded("edit", UNSIGNED, updateChart("dose", 1)));
    holdAsRevoked(Mutation.of("note", "p1", Operations.of(Operation.create("note"))));
    assertThat(listConflicts("edit")).isEmpty();
    writeOperations("sign", SIGN);
    WriteOutcome refusal = new WriteOutcome.Conflicting(2, List.of(UNSIGNED.toConflict()));

    assertThat(releaseWrites(null, "note", "edit"))
        .containsExactly(new WriteOutcome.Conflicting(2, List.of()), refusal);
    assertThat(releaseWrites(1L, "edit")).containsExactly(refusal);
    assertThat(releaseWrites(2L, "edit"))
        .containsExactly(new WriteOutcome.Decided(createApplied(3)));
  }

  @Test
  void releaseMeetsTheSignatureOfAnEarlierWriteOfTheSameRelease() {
    holdAsRevoked(createGuarded("sign", UNSIGNED, SIGN));
    holdAsRevoked(createGuarded("edit", UNSIGNED, updateChart("dose", 1)));

    assertThat(releaseWrites(null, "sign", "edit"))
        .contains(new WriteOutcome.Conflicting(1, List.of(UNSIGNED.toConflict())));
  }

  @Test
  void failedCheckIsReleasedOnlyByOverwriting() {
    Guard invalid = new Guard(Guard.Kind.FIELD, "charts", "chart", "dose", null);
    assertThat(writeGuarded("a", invalid, updateChart("dose", 1))).isEqualTo(VIOLATION);

    assertThat(releaseWrites(null, "a"))
        .containsExactly(
            new WriteOutcome.Conflicting(
                1, List.of(new Conflict("chart", "dose", "charts", "fields"))));
    assertThat(releaseWrites(1L, "a")).containsExactly(new WriteOutcome.Decided(createApplied(2)));
  }

  @Test
  void duplicatesKeepTheirOutcomeWhateverTheirGuardsAre() {
    writeOperations("applied", updateChart("dose", 1));
    writeGuarded("held", NO_UPDATE, updateChart("dose", 2));

    assertThat(writeGuarded("applied", NO_UPDATE, updateChart("dose", 1)))
        .isEqualTo(MutationResult.applied(2, true, List.of()));
    assertThat(writeOperations("held", updateChart("dose", 2))).isEqualTo(VIOLATION);
  }

  @Test
  void conflictTakesPrecedenceAndItsReviewListsBoth() {
    writeAtVersion("colleague", OTHER_DEVICE, 1, updateChart("dose", 1));
    Mutation stale = createDependent("a", 1, List.of(), updateChart("dose", 2));

    assertThat(
            writeMutation(NURSE, stale.withGuards(new Guards(List.of(NO_UPDATE), true))).reason())
        .isEqualTo(Reason.CONFLICT);
    assertThat(listConflicts("a"))
        .containsExactly(NO_UPDATE.toConflict(), new Conflict("chart", "dose"));
  }

  @Test
  void purgeRemovesTheViolationsOfItsRecordButNotTheLimit() {
    writeOperations("sign", SIGN);
    writeGuarded("a", UNSIGNED, updateChart("dose", 1), Operation.create("note"));
    writeGuarded(
        "b",
        Guard.of(Guard.Kind.LIMIT, "charts", "chart"),
        updateChart("dose", 1),
        Operation.create("visit"));

    cluster.purgePatient("p1", "chart");

    assertThat(readRecords()).isEmpty();
    assertThat(listConflicts("a")).isEmpty();
    assertThat(listConflicts("b")).containsExactly(new Conflict("visit", null, "charts", "limit"));
  }

  @Test
  void guardThatIsNotEnforcedIsReportedOnceAndNeverStored() {
    writeOperations("sign", SIGN);
    Guards reported =
        new Guards(List.of(UNSIGNED, Guard.of(Guard.Kind.CREATE, "charts", "chart")), false);

    assertThat(
            writeMutation(
                NURSE, createGuarded("a", UNSIGNED, updateChart("dose", 1)).withGuards(reported)))
        .isEqualTo(createApplied(3));
    assertThat(cluster.getLeader(home).getViolations()).containsExactly(UNSIGNED);

    holdAsRevoked(createGuarded("b", UNSIGNED, updateChart("dose", 2)).withGuards(reported));
    assertThat(listConflicts("b")).isEmpty();
  }

  private static Guard createLock(String lockingJson) {
    return new Guard(Guard.Kind.LOCK, "charts", "chart", "status", lockingJson);
  }

  private static Mutation createGuarded(String key, Guard guard, Operation... operations) {
    return Mutation.of(key, "p1", Operations.of(operations))
        .withGuards(new Guards(List.of(guard), true));
  }

  private MutationResult writeGuarded(String key, Guard guard, Operation... operations) {
    return writeMutation(NURSE, createGuarded(key, guard, operations));
  }

  private Command decidePush(Mutation... mutations) {
    return cluster
        .getLeader(home)
        .prepareCommand(
            new Command.Push(
                home.name(), NURSE, new Authority.AsAdministrator(), List.of(mutations)),
            cluster.getTimeMillis());
  }

  private void holdAsRevoked(Mutation mutation) {
    long epoch = cluster.getTeam(home).findCopy("p1").getAssignment().epoch();
    cluster.pushMutation(home, NURSE, new Authority.Denied(Reason.ACCESS_REVOKED, epoch), mutation);
  }

  private List<WriteOutcome> releaseWrites(Long overwrittenVersion, String... keys) {
    return commitDecision(
        team ->
            new Command.Review(
                team,
                "p1",
                Command.Review.Action.RELEASE,
                List.of(keys),
                overwrittenVersion,
                "admin",
                null,
                ++lastCallId));
  }

  private List<Conflict> listConflicts(String key) {
    return findReview(key).plan().getSteps().getFirst().conflicts().stream()
        .map(ConflictFinder.Finding::conflict)
        .toList();
  }
}

package io.epochsync.core.directory;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.NURSE;
import static io.epochsync.core.testing.TestCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.AccessOutcome;
import io.epochsync.core.access.AccessOutcome.Status;
import io.epochsync.core.access.AccessRequest;
import io.epochsync.core.access.AccessResult;
import io.epochsync.core.access.Target;
import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.LogEntry;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReplica;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The results of administrators' calls, and their repeats. */
final class AdminCallTest {
  private static final Target PATIENT = Target.ofPatient("p1");
  private static final Target USER = Target.ofUser(NURSE.user());
  private static final long RETENTION_MILLIS = 3 * CallLedger.MAX_CLOCK_STEP_MILLIS;
  private static final AccessOperation GRANT = new AccessOperation.SetMembership(NORTH, true, null);

  private final TestCluster cluster = new TestCluster();
  private long lastId = 1_000;

  @Test
  void repeatGetsTheOriginalResultAfterManyLaterCallsARestartAndAClockJump() {
    AccessResult original = runCall(-1, USER, GRANT);
    for (int count = 0; count < 40; count++) {
      cluster.setMembership(NORTH, NURSE, false);
    }
    restartDirectory(USER);
    cluster.advanceTime(Duration.ofDays(1).toMillis());

    assertThat(original.outcome().status()).isEqualTo(Status.CHANGED);
    assertThat(runCall(-1, USER, GRANT)).isEqualTo(original);
    assertThat(cluster.getTeam(NORTH).findDenial(NURSE)).isNotNull();
  }

  @Test
  void resultIsRemovedAfterItsRetention() {
    runCall(-1, USER, GRANT);
    for (int count = 0; count < 4; count++) {
      cluster.advanceTime(CallLedger.MAX_CLOCK_STEP_MILLIS);
      cluster.setMembership(NORTH, NURSE, false);
      restartDirectory(USER);
    }

    assertThat(runCall(-1, USER, GRANT).outcome().status()).isEqualTo(Status.RESULT_EXPIRED);
    assertThat(cluster.getTeam(NORTH).findDenial(NURSE)).isNotNull();
  }

  @Test
  void ledgerKeepsTheFirstRequestOfAKeyAndIsBoundedAtLevel3() {
    CallLedger ledger = new CallLedger(new ChangeTracker(), () -> FeatureLevel.DEPENDENT_WRITES);
    ledger.recordCall(0, 7, 1L, 10);
    assertThat(ledger.recordCall(0, 8, null, 10).fingerprint()).isEqualTo(7);
    assertThat(ledger.recordCall(0, 7, 2L, 10).value()).isEqualTo(1);

    for (int id = 1; id <= CallLedger.LEGACY_CALL_COUNT; id++) {
      ledger.recordCall(id, 0, null, 5);
    }
    assertThat(ledger.findCall(0)).isNotNull();
    assertThat(ledger.findCall(1)).isNull();
  }

  @Test
  void operationsOfATargetAreBoundedAtLevel3() {
    CallLedger ledger = new CallLedger(new ChangeTracker(), () -> FeatureLevel.DEPENDENT_WRITES);
    DirectoryEntry entry = new DirectoryEntry(USER);
    for (int id = 0; id <= CallLedger.LEGACY_TARGET_OPERATIONS; id++) {
      ledger.recordOperation(entry, id, id == 0 ? 10 : 5);
    }
    assertThat(ledger.findOperation(entry, 0)).isNotNull();
    assertThat(ledger.findOperation(entry, 1)).isNull();
    assertThat(ledger.findOperation(entry, 2)).isNotNull();
  }

  @Test
  void ledgerDropsNoUnexpiredKey() {
    CallLedger ledger = new CallLedger(new ChangeTracker(), () -> FeatureLevel.LATEST);
    for (int id = 0; id <= CallLedger.LEGACY_CALL_COUNT; id++) {
      ledger.recordCall(id, 0, null, 5);
    }

    assertThat(ledger.getCallCount()).isEqualTo(CallLedger.LEGACY_CALL_COUNT + 1);
  }

  @Test
  void repeatIsRecognizedAfterAnyNumberOfCallsOnItsTarget() {
    assertRepeatedGrantHasNoEffect(
        CallLedger.MAX_TARGET_OPERATIONS + CallLedger.RESERVED_TARGET_OPERATIONS);
  }

  @Test
  void revokeBeatsGrantAtAnEqualSourceVersion() {
    runCall(USER, new AccessOperation.SetMembership(NORTH, true, 5L));
    AccessResult outdated = runCall(USER, new AccessOperation.SetMembership(NORTH, false, 4L));
    assertThat(outdated.outcome().status()).isEqualTo(Status.OUTDATED);
    assertThat(outdated.teams()).containsExactly(NORTH);

    assertThat(runCall(USER, new AccessOperation.SetMembership(NORTH, false, 5L)).teams())
        .isEmpty();
    assertThat(runCall(USER, new AccessOperation.SetMembership(NORTH, true, 5L)).teams()).isEmpty();
    assertThat(cluster.getTeam(NORTH).findDenial(NURSE)).isNotNull();
  }

  @Test
  void assignmentAtAnEqualSourceVersionCanOnlyRemoveTeams() {
    runCall(PATIENT, new AccessOperation.AssignPatient(List.of(NORTH, SOUTH), 5L));

    for (List<TeamRef> teams : List.of(List.of(SOUTH), List.of(NORTH, SOUTH), List.of(NORTH))) {
      assertThat(runCall(PATIENT, new AccessOperation.AssignPatient(teams, 5L)).teams())
          .containsExactly(SOUTH);
    }
  }

  @Test
  void entryOfTheInitialLevelIgnoresARevokeAtAnEqualSourceVersion() {
    runCall(USER, new AccessOperation.SetMembership(NORTH, true, 5L));
    applyAtInitialLevel(USER, new AccessOperation.SetMembership(NORTH, false, 5L));

    assertThat(getDirectory(USER).getUser(USER.id()).entry().teams()).containsExactly(NORTH);
  }

  @Test
  void purgeNamesMissingRecordsEveryTime() {
    cluster.assignPatient("p1", NORTH, SOUTH);
    cluster.writeRecords(NORTH, "p1", Operation.create("visit"));

    assertPurge(List.of("typo"), Status.CHANGED, List.of("typo"));
    restartDirectory(PATIENT);
    assertPurge(List.of("typo"), Status.UNCHANGED, List.of("typo"));
    assertPurge(List.of("typo", "visit"), Status.CHANGED, List.of("typo"));
    assertPurge(List.of("visit"), Status.UNCHANGED, List.of());
  }

  @Test
  void recordOfAHeldOrDiscardedWriteIsNotMissing() {
    cluster.assignPatient("p1", NORTH);
    for (String name : List.of("held", "discarded")) {
      cluster.pushMutation(
          NORTH,
          NURSE,
          new Authority.Denied(MutationResult.Reason.ACCESS_REVOKED, 1),
          Mutation.of(name, "p1", Operations.of(Operation.create(name))));
    }
    cluster.resolveHeldWrite(NORTH, "p1", "discarded", false);

    assertPurge(List.of("discarded", "held"), Status.CHANGED, List.of());
  }

  @Test
  void secondPurgeKeepsItsReferenceExceptAtTheInitialLevel() {
    cluster.assignPatient("p1", NORTH);
    runCall(PATIENT, new AccessOperation.PurgePatient("a", List.of(), "case-1"));
    AccessResult second =
        runCall(PATIENT, new AccessOperation.PurgePatient("b", List.of(), "case-2"));
    applyAtInitialLevel(PATIENT, new AccessOperation.PurgePatient("c", List.of(), "case-3"));

    assertThat(second.outcome()).isEqualTo(new AccessOutcome(Status.UNCHANGED, 1, "b"));
    assertThat(
            getDirectory(PATIENT)
                .getPurgeLedger()
                .createReader(List.of("a", "b", "c"))
                .apply(cluster.getLeader(cluster.getDirectoryPartition(PATIENT.id())).getStore()))
        .extracting(Purge::reference)
        .containsExactly("case-1", "case-2");
  }

  private void assertPurge(List<String> records, Status status, List<String> missingRecords) {
    AccessResult result =
        runCall(PATIENT, new AccessOperation.PurgePatient("purge" + lastId, records, null));
    assertThat(result.outcome().status()).isEqualTo(status);
    assertThat(result.missingRecords()).as("the retained record IDs").isEmpty();
    assertThat(
            getDirectory(PATIENT)
                .getPurgeLedger()
                .createResultReader(result)
                .apply(getReplica(PATIENT).getStore()))
        .contains(result.withMissingRecords(missingRecords));
  }

  private AccessResult runCall(Target target, AccessOperation operation) {
    return runCall(++lastId, target, operation);
  }

  private AccessResult runCall(long id, Target target, AccessOperation operation) {
    cluster.commitCommand(
        cluster.getDirectoryPartition(target.id()),
        new Command.SubmitCall(
            new Command.Submit(target, new AccessRequest(id, "admin", operation)),
            RETENTION_MILLIS));
    cluster.deliverAll();
    return getDirectory(target).findResult(target, id);
  }

  private void assertRepeatedGrantHasNoEffect(int revokeCount) {
    long grantId = ++lastId;
    runCall(grantId, USER, GRANT);
    for (int count = 0; count < revokeCount; count++) {
      runCall(USER, new AccessOperation.SetMembership(NORTH, false, null));
    }
    runCall(grantId, USER, GRANT);
    assertThat(cluster.getTeam(NORTH).findDenial(NURSE))
        .as("denial after the repeated grant")
        .isNotNull();
  }

  private void applyAtInitialLevel(Target target, AccessOperation operation) {
    Command submit = new Command.Submit(target, new AccessRequest(++lastId, "admin", operation));
    Partition partition = getReplica(target).getPartition();
    partition.applyEntry(
        partition.getAppliedIndex() + 1,
        new LogEntry(FeatureLevel.INITIAL, cluster.getTimeMillis(), List.of(submit)));
  }

  private void restartDirectory(Target target) {
    getReplica(target).writeCheckpoint();
    getReplica(target).reloadPartition();
  }

  private Directory getDirectory(Target target) {
    return getReplica(target).getPartition().getDirectory();
  }

  private TestReplica getReplica(Target target) {
    return cluster.getLeader(cluster.getDirectoryPartition(target.id()));
  }
}

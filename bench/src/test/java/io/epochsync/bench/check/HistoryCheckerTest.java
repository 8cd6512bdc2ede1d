package io.epochsync.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.bench.evidence.WriteOutcome;
import io.epochsync.bench.plan.Names;
import io.epochsync.bench.plan.Write;
import io.epochsync.bench.report.Metrics;
import io.epochsync.bench.report.Tally;
import io.epochsync.bench.report.Violation;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryCheckerTest {
  private final ScriptedRun run = new ScriptedRun("overwrite");
  private final Event.Change lastChange = (Event.Change) run.catchUpPage.getLast();
  private final int patient = Names.parsePatient(lastChange.patient());
  private final Event.Change previousChange = run.getChanges(patient).reversed().get(1);

  @Test
  void acceptsCorrectHistory() {
    Tally tally = run.checkHistory();
    assertThat(tally.getViolationExamples()).isEmpty();
    assertThat(tally.getCount(Metrics.CHECKED_CHANGES)).isGreaterThan(1000);
    assertThat(tally.getCount(Metrics.CHECKED_STATES)).isGreaterThan(5);
  }

  @Test
  void acceptsPriorityStateBeforeTheScan() {
    startWithPriorityPage(run.createState(patient, run.getChanges(patient)));
    assertViolations();
    assertThat(run.checkHistory().getCount(Metrics.PRIORITY_STATES)).isEqualTo(1);
  }

  @Test
  void detectsCurrentPriorityPatientWithoutState() {
    startWithPriorityPage();
    assertViolations(Violation.SKIPPED);
  }

  @Test
  void detectsWrongPriorityState() {
    startWithPriorityPage(run.createState(patient, List.of()));
    assertViolations(Violation.WRONG_STATE);
  }

  private void startWithPriorityPage(Event... states) {
    run.priorityPage.add(run.initialPage.removeFirst());
    run.priorityPage.addAll(List.of(states));
    run.priorityPage.add(new Event.Priority(List.of(lastChange.patient()), List.of()));
  }

  @Test
  void detectsSkippedChange() {
    run.catchUpPage.remove(previousChange);
    assertViolations(Violation.SKIPPED);
  }

  @Test
  void detectsSkippedLastChangeThatLeavesNoGap() {
    run.catchUpPage.remove(lastChange);
    assertViolations(Violation.SKIPPED);
  }

  @Test
  void detectsPatientMissingFromResync() {
    run.initialPage.removeLast();
    assertViolations(Violation.SKIPPED);
  }

  @Test
  void detectsTeamThatWasNotPulled() {
    run.catchUpPage.clear();
    assertViolations(Violation.SKIPPED);
  }

  @Test
  void detectsLeakAfterAcknowledgedPurge() {
    run.catchUpPage.add(run.getChanges(run.purgedPatient).getLast());
    assertViolations(Violation.LEAKED);
  }

  @Test
  void acceptsPurgedDataInRequestThatOverlapsThePurge() {
    run.pullMicros = ScriptedRun.PURGE_MICROS + 5;
    run.catchUpPage.add(run.getChanges(run.purgedPatient).getLast());
    assertViolations();
  }

  @Test
  void detectsLeakInStreamThatHasReportedThePurge() {
    run.pullMicros = ScriptedRun.PURGE_MICROS + 5;
    run.followingPage.add(run.getChanges(run.purgedPatient).getLast());
    assertViolations(Violation.LEAKED);
  }

  @Test
  void detectsLeakFromAnotherTeam() {
    int otherTeam = 1 - run.plan.getFleet().getPatientTeams(patient)[0];
    run.catchUpPage.add(
        run.getChanges(run.plan.getFleet().streamPatients(otherTeam).findFirst().orElseThrow())
            .getLast());
    assertViolations(Violation.LEAKED);
  }

  @Test
  void detectsMissingRemoval() {
    run.catchUpPage.removeFirst();
    assertViolations(Violation.NOT_REMOVED);
  }

  @Test
  void detectsDuplicateChange() {
    run.catchUpPage.add(lastChange);
    assertViolations(Violation.DELIVERED_TWICE);
  }

  @Test
  void detectsChangeFromBeforeTheCursor() {
    run.catchUpPage.add(1, run.getChanges(patient).getFirst());
    assertViolations(Violation.DELIVERED_TWICE);
  }

  @Test
  void detectsReorderedChanges() {
    Collections.swap(
        run.catchUpPage,
        run.catchUpPage.indexOf(previousChange),
        run.catchUpPage.indexOf(lastChange));
    assertThat(run.checkHistory().getViolationCounts())
        .containsKey(Violation.REORDERED.getWireName());
  }

  @Test
  void detectsChangeWithOtherContent() {
    run.catchUpPage.set(
        run.catchUpPage.size() - 1, lastChange.withOperations(previousChange.operations()));
    assertViolations(Violation.WRONG_CHANGE);
  }

  @Test
  void acceptsFieldsInAnotherOrder() {
    run.catchUpPage.replaceAll(
        event ->
            event instanceof Event.Change change
                ? change.withOperations(
                    Operations.encode(
                        change.operations().decode().stream()
                            .map(
                                operation ->
                                    new Operation(
                                        operation.kind(),
                                        operation.record(),
                                        operation.set().reversed(),
                                        List.of()))
                            .toList()))
                : event);
    assertViolations();
  }

  @Test
  void detectsRevertedField() {
    List<Event.Change> changes = new ArrayList<>(run.getChanges(patient));
    int stateIndex = run.initialPage.indexOf(run.createState(patient, changes));
    changes.remove(
        changes.reversed().stream()
            .filter(
                change -> change.operations().decode().getFirst().kind() == Operation.Kind.UPDATE)
            .findFirst()
            .orElseThrow());
    run.initialPage.set(stateIndex, run.createState(patient, changes));
    assertViolations(Violation.WRONG_STATE);
  }

  @Test
  void detectsResyncWithFalseReason() {
    run.catchUpPage.clear();
    run.catchUpPage.addAll(run.initialPage);
    run.catchUpPage.set(
        0, new Event.Resync(Event.ResyncReason.MEMBERSHIP_CHANGED, null, "epoch 1, now 2"));
    assertViolations(Violation.FALSE_REASON);
  }

  @Test
  void acceptsDuplicatePushWithTheSameVersion() {
    WriteOutcome last = run.outcomes.getLast();
    run.outcomes.add(createRepeat(last.write(), last.version(), true));
    assertViolations();
  }

  @Test
  void detectsKeyThatTookTwoVersions() {
    WriteOutcome last = run.outcomes.getLast();
    run.outcomes.add(createRepeat(last.write(), last.version() + 1, false));
    assertThat(run.checkHistory().getViolationCounts())
        .containsKey(Violation.APPLIED_TWICE.getWireName());
  }

  @Test
  void detectsTwoWritesWithOneVersion() {
    Write write = run.outcomes.getLast().write();
    run.outcomes.add(
        createRepeat(
            new Write(
                Long.MIN_VALUE, write.patient(), write.kindIndex(), write.record(), write.field()),
            run.outcomes.getLast().version(),
            false));
    assertViolations(Violation.LOST_WRITE);
  }

  @Test
  void detectsWriteHeldWithoutCause() {
    WriteOutcome applied =
        run.outcomes.stream()
            .filter(outcome -> outcome.write().patient() != run.purgedPatient)
            .findFirst()
            .orElseThrow();
    run.outcomes.add(
        new WriteOutcome(
            new Write(Long.MIN_VALUE, applied.write().patient(), 0, 0, 0),
            applied.author(),
            applied.baseVersion(),
            applied.sentMicros(),
            applied.answeredMicros(),
            MutationResult.Reason.ACCESS_REVOKED,
            0,
            false,
            false));
    assertViolations(Violation.WRONG_RESULT);
  }

  @Test
  void detectsOverwriteOfUnseenValueIfConflictsAreHeld() {
    Tally tally = new ScriptedRun("hold").checkHistory();

    assertThat(tally.getViolationCounts()).containsOnlyKeys("wrong_result");
    assertThat(tally.getViolationExamples()).allMatch(example -> example.contains("had not seen"));
  }

  @ParameterizedTest
  @CsvSource({
    "hold, false, 1, 0",
    "hold, true, 1, 1",
    "hold, false, 0, 1",
    "overwrite, false, 1, 1"
  })
  void acceptsHeldConflictOnlyWithAnUnseenWriteOfAnotherAuthor(
      String onConflict,
      boolean isSameAuthor,
      int unseenVersionCount,
      long expectedViolationCount) {
    ScriptedRun conflictRun = new ScriptedRun(onConflict);
    long initialViolationCount = countWrongResults(conflictRun);
    WriteOutcome last = conflictRun.outcomes.getLast();
    Write write = last.write();
    conflictRun.outcomes.add(
        new WriteOutcome(
            new Write(
                Long.MIN_VALUE, write.patient(), write.kindIndex(), write.record(), write.field()),
            isSameAuthor ? last.author() : Names.ADMINISTRATOR,
            last.version() - unseenVersionCount,
            last.sentMicros(),
            last.answeredMicros(),
            MutationResult.Reason.CONFLICT,
            0,
            false,
            false));

    assertThat(countWrongResults(conflictRun) - initialViolationCount)
        .isEqualTo(expectedViolationCount);
  }

  @Test
  void keepsViolationsWhenTalliesAreMerged() {
    run.catchUpPage.remove(lastChange);
    Tally source = run.checkHistory();
    source.recordValue(Metrics.CATCH_UP, 7);
    Tally merged = new Tally();
    merged.recordValue(Metrics.CATCH_UP, 3);
    merged.mergeEncoded(source.encode());
    assertThat(merged.getViolationCounts()).isEqualTo(Map.of("skipped", 1L));
    assertThat(merged.getViolationExamples())
        .singleElement()
        .asString()
        .contains(lastChange.patient());
    assertThat(merged.getHistogram(Metrics.CATCH_UP).getMean()).isEqualTo(5);
  }

  private static long countWrongResults(ScriptedRun scriptedRun) {
    return scriptedRun.checkHistory().getViolationCounts().getOrDefault("wrong_result", 0L);
  }

  private WriteOutcome createRepeat(Write write, int version, boolean isDuplicate) {
    return new WriteOutcome(
        write,
        run.outcomes.getLast().author(),
        run.outcomes.getLast().baseVersion(),
        ScriptedRun.WRITE_MICROS,
        ScriptedRun.WRITE_MICROS + 2,
        null,
        version,
        isDuplicate,
        false);
  }

  private void assertViolations(Violation... expected) {
    Tally tally = run.checkHistory();
    assertThat(tally.getViolationCounts())
        .as("%s", tally.getViolationExamples())
        .containsOnlyKeys(Arrays.stream(expected).map(Violation::getWireName).toList());
  }
}

package io.epochsync.bench.fault;

import static io.epochsync.bench.fault.ScriptedHistory.DEVICE;
import static io.epochsync.bench.fault.ScriptedHistory.PATIENT;
import static io.epochsync.bench.fault.ScriptedHistory.TEAM;
import static io.epochsync.bench.fault.ScriptedHistory.createChange;
import static io.epochsync.bench.fault.ScriptedHistory.createRemoval;
import static io.epochsync.bench.fault.ScriptedHistory.createResync;
import static io.epochsync.bench.fault.ScriptedHistory.createState;
import static io.epochsync.bench.fault.ScriptedHistory.createWrite;

import io.epochsync.bench.fault.HistoryEntry.Assignment;
import io.epochsync.bench.fault.HistoryEntry.HeldDecision;
import io.epochsync.bench.fault.HistoryEntry.Outcome;
import io.epochsync.bench.fault.HistoryEntry.PullWithoutRemovals;
import io.epochsync.bench.fault.HistoryEntry.Purge;
import io.epochsync.bench.fault.HistoryEntry.RefusedPull;
import io.epochsync.bench.fault.HistoryEntry.Truncation;
import io.epochsync.protocol.MutationResult.Reason;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The promises about pages, states and removals. */
final class PullPromiseTest extends ScriptedHistoryTest {
  @Test
  void findsDataInAPullWithoutAToken() {
    script.addAppliedPush(SECOND, 2);
    addRemoval(Removal.RECORD_PURGE);
    script.addPullWithoutToken(createRemoval("purged", PATIENT, VISIT.record()));
    assertViolations();
    script.addPullWithoutToken(createChange(2, createWrite("second")));
    assertViolations(Promise.ONLY_REMOVALS_WITHOUT_TOKEN);
  }

  @ParameterizedTest
  @EnumSource
  void findsARemovalThatAPullWithoutATokenOmits(Removal removal) {
    script.addCall((start, end) -> new PullWithoutRemovals(start, end, "url", DEVICE, TEAM));
    assertViolations();
    addRemoval(removal);
    script.addCall((start, end) -> new PullWithoutRemovals(start, end, "url", DEVICE, TEAM));
    assertViolations(Promise.REMOVALS_FIRST);
  }

  @Test
  void findsAChangeThatLacksAnOperation() {
    script.addAppliedPush(SECOND, 2);
    script.addPull(createChange(2, createWrite("second")));
    assertViolations(Promise.EXACT_CHANGES);
  }

  @Test
  void findsARevertedField() {
    script.addAppliedPush(SECOND, 2);
    script.addCall(Truncation::new);
    script.addPull(createResync("tombstone_horizon_passed", ""), createState(2, SECOND));
    assertViolations(Promise.EXACT_STATES);
  }

  @Test
  void findsAGap() {
    script.addAppliedPush(SECOND, 2);
    script.addAppliedPush(THIRD, 3);
    script.addPull(createChange(3, THIRD));
    assertViolations(Promise.ORDERED_DELIVERY, Promise.COMPLETE_CATCH_UP);
  }

  @Test
  void findsASecondDelivery() {
    script.addAppliedPush(SECOND, 2);
    script.addPull(createChange(2, SECOND));
    script.addPull(createChange(2, SECOND));
    assertViolations(Promise.ORDERED_DELIVERY);
  }

  @Test
  void findsAStalePull() {
    script.addAppliedPush(SECOND, 2);
    script.addPull();
    assertViolations(Promise.COMPLETE_CATCH_UP);
  }

  @Test
  void findsAPullWithNeitherAWriteNorThePendingRemoval() {
    long lossStart = script.advanceMillis(1);
    script.addAppliedPush(SECOND, 2);
    script.addPull();
    script.addCall((_, end) -> new Assignment(lossStart, end, PATIENT, List.of("south")));
    assertViolations(Promise.COMPLETE_CATCH_UP);
  }

  @Test
  void findsAnAppliedWriteWhoseOnlyAttemptWasRejected() {
    long purgeStart = script.advanceMillis(1);
    script.addRefusedPush(SECOND, Reason.PURGED);
    script.addPull(createChange(2, SECOND));
    script.addCall((_, end) -> new Purge(purgeStart, end, PATIENT, VISIT.record()));
    assertViolations(Promise.WRITE_AUTHORITY);
  }

  @Test
  void acceptsAReleaseAfterARecordPurgeOnlyWithoutThatRecord() {
    script.addRefusedPush(SECOND, Reason.RECORD_DELETED);
    addRemoval(Removal.RECORD_PURGE);
    script.addCall(
        (start, end) ->
            new HeldDecision(start, end, SECOND.key(), true, new Outcome(null, 3, false)));
    script.addRead(3, createWrite("first"), createWrite("second"));
    assertViolations();
    script.addRead(3, FIRST, SECOND);
    assertViolations(Promise.NO_LEAKS);
  }

  @Test
  void acceptsAPageThatMayHaveArrivedBeforeTheFenceAndIsReadLate() {
    script.addAppliedPush(SECOND, 2);
    long streamStart = script.advanceMillis(1);
    long earliestArrival = script.advanceMillis(1);
    addRemoval(Removal.MEMBERSHIP);
    script.advanceMillis(2000);
    script.addStreamPage(streamStart, earliestArrival, createChange(2, SECOND));
    assertViolations();
  }

  @Test
  void findsAMissingGainedPatient() {
    script.addCall((start, end) -> new Assignment(start, end, "p2", List.of(TEAM)));
    script.addPull();
    assertViolations(Promise.COMPLETE_CATCH_UP);
  }

  @ParameterizedTest
  @EnumSource
  void findsAMissingRemoval(Removal removal) {
    addRemoval(removal);
    script.addPull();
    assertViolations(Promise.REMOVALS_FIRST);
  }

  @ParameterizedTest
  @EnumSource
  void findsALeakToALaterRequest(Removal removal) {
    script.addAppliedPush(SECOND, 2);
    addRemoval(removal);
    script.addPull(createChange(2, SECOND));
    assertViolations(Promise.NO_LEAKS, Promise.REMOVALS_FIRST);
  }

  @Test
  void findsALeakToASlowReaderByALaterWriteInItsPage() {
    long streamStart = script.advanceMillis(1);
    script.addAppliedPush(SECOND, 2);
    addRemoval(Removal.RECORD_PURGE);
    script.addAppliedPush(THIRD, 4);
    script.addStreamPage(
        streamStart,
        0,
        createChange(2, SECOND),
        PageEvent.createChange(PATIENT, 3, List.of()),
        createChange(4, THIRD));
    assertViolations(Promise.NO_LEAKS);
  }

  @Test
  void findsALeakToAnAdministrator() {
    addRemoval(Removal.RECORD_PURGE);
    script.addRead(2, FIRST);
    assertViolations(Promise.NO_LEAKS);
  }

  @ParameterizedTest
  @EnumSource
  void findsAnOldPageThatArrivesAfterTheFence(Removal removal) {
    script.addAppliedPush(SECOND, 2);
    long streamStart = script.advanceMillis(1);
    addRemoval(removal);
    script.addStreamPage(streamStart, script.advanceMillis(1), createChange(2, SECOND));
    assertViolations(Promise.FENCE);
  }

  @ParameterizedTest
  @CsvSource({
    "initial_sync,''",
    "cursor_invalid,''",
    "history_changed,''",
    "membership_changed,''",
    "tombstone_horizon_passed,''",
    "access_gained,p1"
  })
  void findsAResyncWithoutCause(String reason, String patient) {
    script.addPull(createResync(reason, patient), createState(1, FIRST));
    assertViolations(Promise.TRUE_REASONS);
  }

  @Test
  void findsARefusedMember() {
    script.addCall((start, end) -> new RefusedPull(start, end, DEVICE, TEAM));
    assertViolations(Promise.TRUE_REASONS);
  }
}

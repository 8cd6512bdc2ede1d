package io.epochsync.bench.fault;

import static io.epochsync.bench.fault.ScriptedHistory.DEVICE;
import static io.epochsync.bench.fault.ScriptedHistory.PATIENT;
import static io.epochsync.bench.fault.ScriptedHistory.createChange;
import static io.epochsync.bench.fault.ScriptedHistory.createRemoval;
import static io.epochsync.bench.fault.ScriptedHistory.createWrite;

import io.epochsync.bench.fault.HistoryEntry.HeldDecision;
import io.epochsync.bench.fault.HistoryEntry.Outcome;
import io.epochsync.bench.fault.HistoryEntry.PushAttempt;
import io.epochsync.bench.fault.HistoryEntry.WriteBase;
import io.epochsync.bench.fault.HistoryEntry.WritePurge;
import io.epochsync.protocol.MutationResult.Reason;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The promises about pushes, holds and reviews. */
final class WritePromiseTest extends ScriptedHistoryTest {
  @Test
  void acceptsARetryThatIsAnsweredAsADuplicate() {
    script.addPush(SECOND, Outcome.UNKNOWN);
    script.addPull(createChange(2, SECOND));
    addRemoval(Removal.REASSIGNMENT);
    script.addPush(SECOND, new Outcome(null, 2, true));
    script.addPull(createRemoval("access_revoked", PATIENT, ""));
    script.addRead(2, FIRST, SECOND);
    assertViolations();
  }

  @Test
  void acceptsAnUnacknowledgedWriteWhoseRecordWasPurged() {
    script.addPush(SECOND, Outcome.UNKNOWN);
    addRemoval(Removal.RECORD_PURGE);
    script.addRead(3, createWrite("first"), createWrite("second"));
    assertViolations();

    script.addPush(SECOND, new Outcome(null, 2, true));
    assertViolations();
  }

  @Test
  void findsAWriteThatIsRejectedForOnePurgedRecord() {
    addRemoval(Removal.RECORD_PURGE);
    script.addRefusedPush(SECOND, Reason.PURGED);

    assertViolations(Promise.WRITE_AUTHORITY);
  }

  @Test
  void findsTheLossOfWhatARecordPurgeLeavesOfAWrite() {
    addRemoval(Removal.RECORD_PURGE);
    script.addRefusedPush(SECOND, Reason.RECORD_PURGED);
    assertViolations(Promise.HELD_WRITES_KEPT);

    heldKeys.add(SECOND.key());
    assertViolations();
  }

  @Test
  void findsAReusedVersion() {
    script.addAppliedPush(SECOND, 1);
    assertViolations(Promise.DURABLE_WRITES);
  }

  @Test
  void findsAReadThatLacksAnAcknowledgedWrite() {
    script.addAppliedPush(SECOND, 2);
    script.addRead(1, FIRST);
    assertViolations(Promise.DURABLE_WRITES);
  }

  @Test
  void findsAWriteOrderedBeforeAnEarlierAcknowledgement() {
    script.addAppliedPush(SECOND, 3);
    script.addAppliedPush(THIRD, 2);
    assertViolations(Promise.DURABLE_WRITES);
  }

  @Test
  void findsAKeyWithTwoVersions() {
    script.addPush(SECOND, Outcome.UNKNOWN);
    script.addAppliedPush(SECOND, 3);
    script.addPull(createChange(2, SECOND), createChange(3, SECOND));
    assertViolations(Promise.AT_MOST_ONCE);
  }

  @Test
  void findsASecondApplicationThatNoTabletReceived() {
    script.addRead(2, FIRST);
    assertViolations(Promise.AT_MOST_ONCE);
  }

  @Test
  void findsARepeatThatIsNotRecognized() {
    addRemoval(Removal.MEMBERSHIP);
    script.addRefusedPush(FIRST, Reason.FORBIDDEN);
    assertViolations(Promise.AT_MOST_ONCE);
  }

  @Test
  void findsReorderedMutations() {
    script.addCall(
        (start, end) ->
            new PushAttempt(
                start,
                end,
                "url",
                DEVICE,
                List.of(SECOND, THIRD),
                List.of(new Outcome(null, 3, false), new Outcome(null, 2, false))));
    assertViolations(Promise.PUSH_ORDER);
  }

  @ParameterizedTest
  @EnumSource
  void findsAWriteAppliedAfterARemoval(Removal removal) {
    addRemoval(removal);
    script.addAppliedPush(SECOND, 3);
    assertViolations(Promise.WRITE_AUTHORITY);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "UNAVAILABLE")
  void findsARefusalWithoutCause(Reason reason) {
    script.addRefusedPush(THIRD, reason);
    heldKeys.add(THIRD.key());
    assertViolations(Promise.WRITE_AUTHORITY);
  }

  @Test
  void findsAHeldWriteInTheChartUnlessItWasReleased() {
    script.addRefusedPush(SECOND, Reason.RECORD_DELETED);
    heldKeys.add(SECOND.key());
    long releaseStart = script.advanceMillis(1);
    script.addPull(createChange(2, SECOND));
    assertViolations(Promise.WRITE_AUTHORITY);
    script.addCall(
        (_, end) ->
            new HeldDecision(releaseStart, end, SECOND.key(), true, new Outcome(null, 2, false)));
    assertViolations();
  }

  @Test
  void findsADroppedHeldWrite() {
    addRemoval(Removal.REASSIGNMENT);
    script.addRefusedPush(SECOND, Reason.ACCESS_REVOKED);
    assertViolations(Promise.HELD_WRITES_KEPT);
    heldKeys.add(SECOND.key());
    assertViolations();
  }

  @Test
  void findsAWriteAppliedWithoutItsDependency() {
    addHeldPush(SECOND, Reason.RECORD_DELETED);
    script.addAppliedPush(DEPENDENT, 2);
    assertViolations(Promise.DEPENDENCY_ORDER);
  }

  @Test
  void findsAWriteHeldBehindAnAppliedDependency() {
    script.addAppliedPush(SECOND, 2);
    addHeldPush(DEPENDENT, Reason.DEPENDS_ON_HELD);
    assertViolations(Promise.WRITE_AUTHORITY);
  }

  @ParameterizedTest
  @CsvSource({"2,3,", "3,2,DEPENDENCY_ORDER", "2,4,WHOLE_GROUPS"})
  void acceptsAReleaseOnlyWithConsecutiveVersionsInOrder(
      int version, int dependentVersion, @Nullable Promise expected) {
    addHeldPush(SECOND, Reason.RECORD_DELETED);
    addHeldPush(DEPENDENT, Reason.DEPENDS_ON_HELD);
    script.addRelease(Map.of(SECOND, version, DEPENDENT, dependentVersion));
    assertViolations(Stream.ofNullable(expected).toArray(Promise[]::new));
  }

  @Test
  void findsAReleaseOfAPartOfAGroup() {
    addHeldPush(SECOND, Reason.RECORD_DELETED);
    addHeldPush(DEPENDENT, Reason.DEPENDS_ON_HELD);
    script.addRelease(Map.of(SECOND, 2));
    assertViolations(Promise.WHOLE_GROUPS);
  }

  @Test
  void findsAReleasedDependentOfADiscardedWrite() {
    addHeldPush(SECOND, Reason.RECORD_DELETED);
    addHeldPush(DEPENDENT, Reason.DEPENDS_ON_HELD);
    script.addDiscard(SECOND);
    script.addRelease(Map.of(DEPENDENT, 2));
    assertViolations(Promise.DEPENDENCY_ORDER);
  }

  @Test
  void findsAHeldWriteThatLacksAnOperation() {
    addHeldPush(SECOND, Reason.RECORD_DELETED);
    script.addReview(SECOND, createWrite("second").edits());
    assertViolations(Promise.HELD_WRITES_KEPT);
  }

  @Test
  void findsAnUnreadableDiscardedWrite() {
    addHeldPush(SECOND, Reason.RECORD_DELETED);
    script.addDiscard(SECOND);
    script.addReview(SECOND, SECOND.edits());
    assertViolations();
    script.addReview(SECOND, List.of());
    assertViolations(Promise.DISCARDED_WRITES_KEPT);
  }

  @Test
  void findsAReviewOfAWriteThatWasPurgedByItsKey() {
    addHeldPush(SECOND, Reason.RECORD_DELETED);
    script.addDiscard(SECOND);
    script.addCall((start, end) -> new WritePurge(start, end, SECOND.key()));
    script.addReview(SECOND, List.of());
    script.addRefusedPush(SECOND, Reason.WRITE_PURGED);
    assertViolations();
    script.addReview(SECOND, SECOND.edits());
    assertViolations(Promise.NO_LEAKS);
  }

  @Test
  void findsAPurgedRecordInAReview() {
    addHeldPush(SECOND, Reason.RECORD_DELETED);
    addRemoval(Removal.RECORD_PURGE);
    script.addReview(SECOND, createWrite("second").edits());
    assertViolations();
    script.addReview(SECOND, SECOND.edits());
    assertViolations(Promise.NO_LEAKS);
  }

  @Test
  void findsAWriteThatReplacesAnUnseenValue() {
    script.addAppliedPush(SECOND, 2);
    script.addCall((_, _) -> new WriteBase(SECOND.key(), 1));
    script.addAppliedPush(THIRD, 3);
    assertViolations();
    script.addCall((_, _) -> new WriteBase(THIRD.key(), 1));
    assertViolations(Promise.ONLY_SEEN_VALUES);
  }

  @ParameterizedTest
  @CsvSource({"0,", "1,WRITE_AUTHORITY"})
  void acceptsAConflictOnlyWithAWriteAboveItsBase(long base, @Nullable Promise expected) {
    addHeldPush(SECOND, Reason.CONFLICT);
    script.addCall((_, _) -> new WriteBase(SECOND.key(), base));
    script.addAppliedPush(THIRD, 2);
    assertViolations(Stream.ofNullable(expected).toArray(Promise[]::new));
  }
}

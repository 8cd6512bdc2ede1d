package io.epochsync.bench.fault;

import static io.epochsync.bench.fault.ScriptedHistory.DEVICE;
import static io.epochsync.bench.fault.ScriptedHistory.PATIENT;
import static io.epochsync.bench.fault.ScriptedHistory.TEAM;
import static io.epochsync.bench.fault.ScriptedHistory.createAccessEvent;
import static io.epochsync.bench.fault.ScriptedHistory.createChange;
import static io.epochsync.bench.fault.ScriptedHistory.createExportEvent;
import static io.epochsync.bench.fault.ScriptedHistory.createRemoval;
import static io.epochsync.bench.fault.ScriptedHistory.createResync;
import static io.epochsync.bench.fault.ScriptedHistory.createState;
import static io.epochsync.bench.fault.ScriptedHistory.createWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.bench.fault.HistoryEntry.Assignment;
import io.epochsync.bench.fault.HistoryEntry.ClientSync;
import io.epochsync.bench.fault.HistoryEntry.Completion;
import io.epochsync.bench.fault.HistoryEntry.DeviceRevocation;
import io.epochsync.bench.fault.HistoryEntry.ExportCatchUp;
import io.epochsync.bench.fault.HistoryEntry.ExportStart;
import io.epochsync.bench.fault.HistoryEntry.FailedCall;
import io.epochsync.bench.fault.HistoryEntry.HeldDecision;
import io.epochsync.bench.fault.HistoryEntry.KeyedWrite;
import io.epochsync.bench.fault.HistoryEntry.Membership;
import io.epochsync.bench.fault.HistoryEntry.Outcome;
import io.epochsync.bench.fault.HistoryEntry.PullWithoutRemovals;
import io.epochsync.bench.fault.HistoryEntry.Purge;
import io.epochsync.bench.fault.HistoryEntry.PushAttempt;
import io.epochsync.bench.fault.HistoryEntry.RefusedPull;
import io.epochsync.bench.fault.HistoryEntry.Truncation;
import io.epochsync.bench.fault.HistoryEntry.WriteBase;
import io.epochsync.bench.fault.HistoryEntry.WritePurge;
import io.epochsync.protocol.MutationResult.Reason;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Injects violations into a valid history, and expects exactly the matching checks to fail. */
final class PromiseCheckerTest {
  private static final Duration DELIVERY_BOUND = Duration.ofMillis(100);
  private static final RecordEdit VISIT =
      new RecordEdit("visit", false, Map.of("note", "7"), List.of());
  private static final KeyedWrite FIRST = createWrite("first", VISIT);
  private static final KeyedWrite SECOND = createWrite("second", VISIT);
  private static final KeyedWrite THIRD = createWrite("third");
  private static final KeyedWrite DEPENDENT =
      ScriptedHistory.createDependentWrite("dependent", SECOND);

  private final ScriptedHistory script = new ScriptedHistory();
  private final Set<String> heldKeys = new HashSet<>();

  enum Removal {
    REASSIGNMENT,
    MEMBERSHIP,
    DEVICE_REVOCATION,
    PATIENT_PURGE,
    RECORD_PURGE
  }

  @BeforeEach
  void syncFirstWrite() {
    script.addCall((start, end) -> new Membership(start, end, DEVICE.user(), TEAM, true));
    script.addCall((start, end) -> new Assignment(start, end, PATIENT, List.of(TEAM)));
    script.addAppliedPush(FIRST, 1);
    script.addPull(createResync("initial_sync", ""), createState(1, FIRST));
  }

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
  void extendsTheDeliveryBoundOnlyByTheDurationOfAStall() {
    script.addAppliedPush(SECOND, 2);
    long streamStart = script.advanceMillis(1);
    addRemoval(Removal.MEMBERSHIP);
    long stallStart = script.advanceMillis(DELIVERY_BOUND.toMillis() * 3 / 4);
    script.advanceMillis(1000);
    // Two event loops report the same stall.
    script.addCall((_, end) -> new HistoryEntry.RecorderStall(stallStart, end));
    script.addCall((_, end) -> new HistoryEntry.RecorderStall(stallStart + 1, end));
    script.advanceMillis(DELIVERY_BOUND.toMillis() * 3 / 4);
    script.addStreamPage(streamStart, false, createChange(2, SECOND));
    assertViolations(Promise.FENCE);
  }

  @Test
  void acceptsALatePageOnlyIfTheRecorderWasStalledMeanwhile() {
    script.addAppliedPush(SECOND, 2);
    long streamStart = script.advanceMillis(1);
    addRemoval(Removal.MEMBERSHIP);
    script.addCall(HistoryEntry.RecorderStall::new);
    script.advanceMillis(1000);
    script.addStreamPage(streamStart, false, createChange(2, SECOND));
    script.addCall(HistoryEntry.RecorderStall::new);
    assertViolations(Promise.FENCE);
    script.addCall((_, end) -> new HistoryEntry.RecorderStall(streamStart, end));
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
        true,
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
    script.advanceMillis(DELIVERY_BOUND.toMillis());
    script.addStreamPage(streamStart, false, createChange(2, SECOND));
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

  @Test
  void findsAClientThatLacksAnAcknowledgedWrite() {
    script.addClientSync(1, FIRST);
    script.addAppliedPush(SECOND, 2);
    assertViolations();
    script.addClientSync(1, FIRST);
    assertViolations(Promise.CURRENT_CLIENTS);
  }

  @Test
  void findsAClientThatLacksAPatient() {
    script.addCall((start, end) -> new ClientSync(start, end, DEVICE, List.of()));
    assertViolations(Promise.CURRENT_CLIENTS);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "DEVICE_REVOCATION")
  void findsAClientThatShowsRemovedData(Removal removal) {
    addRemoval(removal);
    script.addClientSync(1, FIRST);
    assertViolations(Promise.CURRENT_CLIENTS);
  }

  @Test
  void findsAClientThatShowsAHeldWrite() {
    addHeldPush(SECOND, Reason.RECORD_DELETED);
    script.addClientSync(1, FIRST, SECOND);
    assertViolations(Promise.EXACT_STATES);
  }

  @Test
  void acceptsAnExportWithReorderedAndRepeatedEvents() {
    addExportSnapshot();
    script.addAppliedPush(SECOND, 2);
    script.addAppliedPush(THIRD, 3);
    script.addExportPage(
        createExportEvent(ExportEvent.CHANGE, 3, 3, THIRD),
        createExportEvent(ExportEvent.CHANGE, 1, 1, FIRST),
        createExportEvent(ExportEvent.CHANGE, 2, 2, SECOND));
    script.addCall(ExportCatchUp::new);
    assertViolations();
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 3})
  void findsAGapInTheExport(long sequence) {
    addExportSnapshot();
    script.addAppliedPush(SECOND, 2);
    script.addAppliedPush(THIRD, 3);
    script.addExportPage(createExportEvent(ExportEvent.CHANGE, sequence, 3, THIRD));
    script.addCall(ExportCatchUp::new);
    assertViolations(Promise.COMPLETE_EXPORT);
  }

  @Test
  void findsAnExportThatLacksAHeldWrite() {
    addExportSnapshot();
    addHeldPush(SECOND, Reason.RECORD_DELETED);
    script.addExportPage(createExportEvent("held", 2, 1, SECOND));
    script.addCall(ExportCatchUp::new);
    addHeldPush(DEPENDENT, Reason.DEPENDS_ON_HELD);
    assertViolations();
    script.addCall(ExportCatchUp::new);
    assertViolations(Promise.COMPLETE_EXPORT);
  }

  @ParameterizedTest
  @EnumSource(names = {"REASSIGNMENT", "MEMBERSHIP", "PATIENT_PURGE"})
  void findsAnExportThatLacksAnAccessChange(Removal removal) {
    addExportSnapshot();
    addRemoval(removal);
    script.addCall(ExportCatchUp::new);
    assertViolations(Promise.COMPLETE_EXPORT);
  }

  @Test
  void findsAnIncompleteSnapshotAfterACompleteOne() {
    addExportSnapshot();
    script.addCall(ExportStart::new);
    script.addCall(ExportCatchUp::new);
    assertViolations(Promise.COMPLETE_EXPORT);
  }

  @ParameterizedTest
  @EnumSource(names = {"PATIENT_PURGE", "RECORD_PURGE"})
  void findsPurgedDataInTheExport(Removal removal) {
    addRemoval(removal);
    script.addExportPage(createExportEvent(ExportEvent.CHANGE, 1, 1, FIRST));
    assertViolations(Promise.NO_LEAKS);
  }

  @ParameterizedTest
  @CsvSource({"change,EXACT_CHANGES", "state,EXACT_STATES"})
  void findsAnExportedEventThatLacksARecord(String type, Promise expected) {
    script.addExportPage(createExportEvent(type, 1, 1, createWrite("first")));
    assertViolations(expected);
  }

  @Test
  void findsAFailedCallAndAnIncompleteHistory() {
    assertThat(
            PromiseChecker.checkHistory(new History(script.getEntries()), DELIVERY_BOUND)
                .getViolatedPromises())
        .containsExactly(Promise.RECOVERY);
    script.addCall((_, end) -> new FailedCall(end, "timeout"));
    assertViolations(Promise.RECOVERY);
  }

  @Test
  void readsTheEntriesThatWereWrittenAndRefusesATruncatedFile(@TempDir Path directory)
      throws IOException {
    Stream.of(Removal.values()).forEach(this::addRemoval);
    script.addPush(
        createWrite("delete", new RecordEdit("visit", true, Map.of(), List.of())), Outcome.UNKNOWN);
    script.addStreamPage(1, true);
    addExportSnapshot();
    script.addClientSync(1, FIRST);
    Path file = directory.resolve("history.jsonl.gz");
    try (HistoryFile output = new HistoryFile(file)) {
      script.getEntries().forEach(output::appendEntry);
    }
    assertThat(HistoryFile.readEntries(file)).isEqualTo(script.getEntries());
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) / 2));
    assertThatThrownBy(() -> History.readFile(file))
        .hasMessageContaining("cannot read the history");
  }

  private void addExportSnapshot() {
    script.addCall(ExportStart::new);
    script.addExportPage(
        createAccessEvent(ExportEvent.PATIENT_ACCESS, TEAM),
        createAccessEvent(ExportEvent.USER_ACCESS, TEAM),
        createExportEvent(ExportEvent.STATE, 1, 1, FIRST));
    script.addCall(ExportCatchUp::new);
  }

  private void addHeldPush(KeyedWrite write, Reason reason) {
    script.addRefusedPush(write, reason);
    heldKeys.add(write.key());
  }

  private void addRemoval(Removal removal) {
    script.addCall(
        (start, end) ->
            switch (removal) {
              case REASSIGNMENT -> new Assignment(start, end, PATIENT, List.of("south"));
              case MEMBERSHIP -> new Membership(start, end, DEVICE.user(), TEAM, false);
              case DEVICE_REVOCATION -> new DeviceRevocation(start, end, DEVICE);
              case PATIENT_PURGE -> new Purge(start, end, PATIENT, "");
              case RECORD_PURGE -> new Purge(start, end, PATIENT, VISIT.record());
            });
  }

  private void assertViolations(Promise... expected) {
    List<HistoryEntry> entries = new ArrayList<>(script.getEntries());
    entries.add(new Completion(0, script.advanceMillis(1), heldKeys));
    Findings findings = PromiseChecker.checkHistory(new History(entries), DELIVERY_BOUND);
    assertThat(findings.getViolatedPromises())
        .as(findings.formatSummary())
        .containsExactlyInAnyOrder(expected);
  }
}

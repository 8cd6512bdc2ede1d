package io.epochsync.bench.fault;

import static io.epochsync.bench.fault.ScriptedHistory.DEVICE;
import static io.epochsync.bench.fault.ScriptedHistory.PATIENT;
import static io.epochsync.bench.fault.ScriptedHistory.TEAM;
import static io.epochsync.bench.fault.ScriptedHistory.createAccessEvent;
import static io.epochsync.bench.fault.ScriptedHistory.createExportEvent;
import static io.epochsync.bench.fault.ScriptedHistory.createResync;
import static io.epochsync.bench.fault.ScriptedHistory.createState;
import static io.epochsync.bench.fault.ScriptedHistory.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.bench.fault.HistoryEntry.Assignment;
import io.epochsync.bench.fault.HistoryEntry.Completion;
import io.epochsync.bench.fault.HistoryEntry.DeviceRevocation;
import io.epochsync.bench.fault.HistoryEntry.ExportCatchUp;
import io.epochsync.bench.fault.HistoryEntry.ExportStart;
import io.epochsync.bench.fault.HistoryEntry.KeyedWrite;
import io.epochsync.bench.fault.HistoryEntry.Membership;
import io.epochsync.bench.fault.HistoryEntry.Purge;
import io.epochsync.protocol.MutationResult.Reason;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;

/** Injects violations into a valid history, and expects exactly the matching checks to fail. */
abstract class ScriptedHistoryTest {
  static final RecordEdit VISIT = new RecordEdit("visit", false, Map.of("note", "7"), List.of());
  static final KeyedWrite FIRST = createWrite("first", VISIT);
  static final KeyedWrite SECOND = createWrite("second", VISIT);
  static final KeyedWrite THIRD = createWrite("third");
  static final KeyedWrite DEPENDENT = ScriptedHistory.createDependentWrite("dependent", SECOND);

  final ScriptedHistory script = new ScriptedHistory();
  final Set<String> heldKeys = new HashSet<>();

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

  void addExportSnapshot() {
    script.addCall(ExportStart::new);
    script.addExportPage(
        createAccessEvent(ExportEvent.PATIENT_ACCESS, TEAM),
        createAccessEvent(ExportEvent.USER_ACCESS, TEAM),
        createExportEvent(ExportEvent.STATE, 1, 1, FIRST));
    script.addCall(ExportCatchUp::new);
  }

  void addHeldPush(KeyedWrite write, Reason reason) {
    script.addRefusedPush(write, reason);
    heldKeys.add(write.key());
  }

  void addRemoval(Removal removal) {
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

  void assertViolations(Promise... expected) {
    List<HistoryEntry> entries = new ArrayList<>(script.getEntries());
    entries.add(new Completion(0, script.advanceMillis(1), heldKeys));
    Findings findings = PromiseChecker.checkHistory(new History(entries));
    assertThat(findings.getViolatedPromises())
        .as(findings.formatSummary())
        .containsExactlyInAnyOrder(expected);
  }
}

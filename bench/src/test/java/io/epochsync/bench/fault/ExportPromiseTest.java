package io.epochsync.bench.fault;

import static io.epochsync.bench.fault.ScriptedHistory.createExportEvent;
import static io.epochsync.bench.fault.ScriptedHistory.createWrite;

import io.epochsync.bench.fault.HistoryEntry.ExportCatchUp;
import io.epochsync.bench.fault.HistoryEntry.ExportStart;
import io.epochsync.protocol.MutationResult.Reason;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The promises about the export. */
final class ExportPromiseTest extends ScriptedHistoryTest {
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
}

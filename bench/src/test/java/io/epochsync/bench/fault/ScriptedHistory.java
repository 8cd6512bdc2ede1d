package io.epochsync.bench.fault;

import io.epochsync.bench.fault.HistoryEntry.ClientSync;
import io.epochsync.bench.fault.HistoryEntry.Device;
import io.epochsync.bench.fault.HistoryEntry.ExportPage;
import io.epochsync.bench.fault.HistoryEntry.HeldDecision;
import io.epochsync.bench.fault.HistoryEntry.KeyedWrite;
import io.epochsync.bench.fault.HistoryEntry.Outcome;
import io.epochsync.bench.fault.HistoryEntry.PatientRead;
import io.epochsync.bench.fault.HistoryEntry.PushAttempt;
import io.epochsync.bench.fault.HistoryEntry.ReceivedPage;
import io.epochsync.bench.fault.HistoryEntry.Review;
import io.epochsync.bench.fault.HistoryEntry.ShownPatient;
import io.epochsync.protocol.MutationResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Builds a history in which each call takes one millisecond and follows the previous one. */
final class ScriptedHistory {
  static final String TEAM = "north";
  static final String PATIENT = "p1";
  static final Device DEVICE = new Device("nurse", "tablet");

  private final List<HistoryEntry> entries = new ArrayList<>();
  private long micros;

  static KeyedWrite createWrite(String key, RecordEdit... visitEdits) {
    List<RecordEdit> edits = new ArrayList<>(List.of(visitEdits));
    edits.add(
        new RecordEdit(
            KeyedWrite.CHART,
            false,
            Map.of(KeyedWrite.KEY_FIELD, '"' + key + '"', key, "1"),
            List.of()));
    return new KeyedWrite(key, PATIENT, edits, List.of());
  }

  static KeyedWrite createDependentWrite(String key, KeyedWrite dependency) {
    return new KeyedWrite(key, PATIENT, createWrite(key).edits(), List.of(dependency.key()));
  }

  static PageEvent createChange(long version, KeyedWrite write) {
    return PageEvent.createChange(PATIENT, version, write.edits());
  }

  static PageEvent createState(long version, KeyedWrite... writes) {
    return new PageEvent(
        PageEvent.Type.STATE,
        "",
        PATIENT,
        "",
        version,
        true,
        true,
        version,
        Stream.of(writes).flatMap(write -> write.edits().stream()).toList());
  }

  static PageEvent createResync(String reason, String patient) {
    return PageEvent.createNotice(PageEvent.Type.RESYNC, reason, patient, "");
  }

  static PageEvent createRemoval(String reason, String patient, String record) {
    return PageEvent.createNotice(PageEvent.Type.REMOVE, reason, patient, record);
  }

  static ExportEvent createExportEvent(String type, long sequence, long version, KeyedWrite write) {
    return new ExportEvent(
        type, PATIENT, "", sequence, version, write.key(), write.edits(), List.of(), List.of());
  }

  static ExportEvent createAccessEvent(String type, String... teams) {
    return new ExportEvent(
        type, PATIENT, DEVICE.user(), 0, 0, "", List.of(), List.of(teams), List.of());
  }

  List<HistoryEntry> getEntries() {
    return entries;
  }

  long advanceMillis(long millis) {
    micros += millis * 1000;
    return micros;
  }

  void addCall(BiFunction<Long, Long, HistoryEntry> factory) {
    entries.add(factory.apply(advanceMillis(1), advanceMillis(1)));
  }

  void addPush(KeyedWrite write, Outcome outcome) {
    addCall(
        (start, end) ->
            new PushAttempt(start, end, "url", DEVICE, List.of(write), List.of(outcome)));
  }

  void addAppliedPush(KeyedWrite write, long version) {
    addPush(write, new Outcome(null, version, false));
  }

  void addRefusedPush(KeyedWrite write, MutationResult.Reason reason) {
    addPush(write, new Outcome(reason, 0, false));
  }

  void addPull(PageEvent... events) {
    addStreamPage(advanceMillis(1), 0, events);
  }

  void addStreamPage(long start, long earliestArrival, PageEvent... events) {
    entries.add(
        new ReceivedPage(
            start,
            advanceMillis(1),
            "url",
            DEVICE,
            TEAM,
            earliestArrival,
            true,
            List.of(events),
            false));
  }

  void addPullWithoutToken(PageEvent... events) {
    addCall(
        (start, end) ->
            new ReceivedPage(start, end, "url", DEVICE, TEAM, 0, false, List.of(events), true));
  }

  /** Adds one release, which gives each write of {@code versions} its version. */
  void addRelease(Map<KeyedWrite, Integer> versions) {
    long start = advanceMillis(1);
    long end = advanceMillis(1);
    versions.forEach(
        (write, version) ->
            entries.add(
                new HeldDecision(
                    start, end, write.key(), true, new Outcome(null, version, false))));
  }

  void addDiscard(KeyedWrite write) {
    Outcome outcome = new Outcome(MutationResult.Reason.DISCARDED, 0, false);
    addCall((start, end) -> new HeldDecision(start, end, write.key(), false, outcome));
  }

  void addReview(KeyedWrite write, List<RecordEdit> edits) {
    addCall((start, end) -> new Review(start, end, write.key(), edits, List.of()));
  }

  void addExportPage(ExportEvent... events) {
    addCall((start, end) -> new ExportPage(start, end, List.of(events)));
  }

  void addClientSync(long version, KeyedWrite... writes) {
    ShownPatient shown = new ShownPatient(PATIENT, version, createState(version, writes).edits());
    addCall((start, end) -> new ClientSync(start, end, DEVICE, List.of(shown)));
  }

  void addRead(long version, KeyedWrite... writes) {
    addCall(
        (start, end) ->
            new PatientRead(start, end, PATIENT, version, createState(version, writes).edits()));
  }
}

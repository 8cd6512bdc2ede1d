package io.epochsync.bench.fault;

import io.epochsync.bench.fault.HistoryEntry.ExportPage;
import io.epochsync.bench.fault.HistoryEntry.PatientRead;
import io.epochsync.bench.fault.HistoryEntry.Purge;
import io.epochsync.bench.fault.HistoryEntry.ReceivedPage;
import io.epochsync.bench.fault.WriteModel.PatientLog;
import io.epochsync.bench.fault.WriteModel.WriteTrace;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Compares delivered changes and states with the writes that were sent. */
final class StateChecks {
  /** The value of a field that an indeterminate write may have changed. It is not valid JSON. */
  private static final String ANY_VALUE = "?";

  private final AccessModel access;
  private final WriteModel writes;
  private final Findings findings;
  private final Map<String, List<PatientRead>> statesByPatient = new TreeMap<>();

  StateChecks(AccessModel access, WriteModel writes, Findings findings) {
    this.access = access;
    this.writes = writes;
    this.findings = findings;
  }

  /** Adds a state to check, as the edits that build it from nothing. */
  void addState(PatientRead state) {
    statesByPatient.computeIfAbsent(state.patient(), _ -> new ArrayList<>()).add(state);
  }

  void checkHistory(History history) {
    history
        .streamEntries(ReceivedPage.class)
        .forEach(page -> checkExactChanges(page.events(), page.end(), page::describeRequest));
    history
        .streamEntries(ExportPage.class)
        .forEach(page -> checkExactChanges(page.listChanges(), page.end(), page::describeRequest));
    history.streamEntries(PatientRead.class).forEach(this::addState);
    Map<String, Long> purgeCounts =
        history
            .streamEntries(Purge.class)
            .filter(purge -> !purge.record().isEmpty())
            .collect(Collectors.groupingBy(Purge::patient, Collectors.counting()));
    statesByPatient.forEach(
        (patient, states) -> {
          states.sort(Comparator.comparingLong(PatientRead::version));
          checkExactStates(writes.getLog(patient), states);
          checkVersionCount(states.getLast(), purgeCounts.getOrDefault(patient, 0L));
        });
  }

  private void checkExactChanges(List<PageEvent> events, long end, Supplier<String> request) {
    for (PageEvent event : events) {
      if (event.type() == PageEvent.Type.CHANGE) {
        WriteTrace trace = writes.getLog(event.patient()).writesByVersion.get(event.version());
        List<RecordEdit> expected =
            new ArrayList<>(trace == null ? List.of() : trace.write.edits());
        expected.removeIf(
            edit ->
                !event.edits().contains(edit)
                    && access.mayBePurged(event.patient(), edit.record(), end));
        if (!expected.equals(event.edits())) {
          findings.addViolation(
              Promise.EXACT_CHANGES, request.get() + " has " + event + ", expected " + expected);
        }
      }
    }
  }

  /** Finds a second application that no tablet received as a change. */
  private void checkVersionCount(PatientRead state, long recordPurgeCount) {
    PatientLog log = writes.getLog(state.patient());
    long causeCount =
        recordPurgeCount
            + log.writesByVersion.headMap(state.version(), true).size()
            + log.indeterminateWrites.size();
    if (state.version() > causeCount) {
      findings.addViolation(
          Promise.AT_MOST_ONCE,
          "%s has version %d after at most %d writes and purges"
              .formatted(state.patient(), state.version(), causeCount));
    }
  }

  private void checkExactStates(PatientLog log, List<PatientRead> states) {
    Map<String, Map<String, String>> expected = new HashMap<>();
    long version = 0;
    for (PatientRead state : states) {
      while (version < state.version()) {
        WriteTrace trace = log.writesByVersion.get(++version);
        if (trace != null) {
          trace.write.edits().forEach(edit -> edit.applyTo(expected));
        } else {
          log.indeterminateWrites.forEach(
              candidate ->
                  candidate.write.edits().forEach(edit -> markIndeterminate(edit, expected)));
        }
      }
      compareRecords(state, expected);
    }
  }

  private static void markIndeterminate(RecordEdit edit, Map<String, Map<String, String>> records) {
    Map<String, String> fields = records.computeIfAbsent(edit.record(), _ -> new HashMap<>());
    if (edit.isDelete()) {
      fields.replaceAll((_, _) -> ANY_VALUE);
    }
    createUnion(edit.set().keySet(), edit.unset()).forEach(name -> fields.put(name, ANY_VALUE));
  }

  private void compareRecords(PatientRead state, Map<String, Map<String, String>> expected) {
    Map<String, Map<String, String>> actual = new HashMap<>();
    state.records().forEach(edit -> edit.applyTo(actual));
    for (String record : createUnion(expected.keySet(), actual.keySet())) {
      Map<String, String> expectedFields = expected.getOrDefault(record, Map.of());
      Map<String, String> actualFields = actual.getOrDefault(record, Map.of());
      if (expectedFields.equals(actualFields)
          || (actualFields.isEmpty() && access.mayBePurged(state.patient(), record, state.end()))) {
        continue;
      }
      for (String name : createUnion(expectedFields.keySet(), actualFields.keySet())) {
        String value = expectedFields.get(name);
        if (!ANY_VALUE.equals(value) && !Objects.equals(value, actualFields.get(name))) {
          findings.addViolation(
              Promise.EXACT_STATES,
              "version %d of %s, received at %d, has %s.%s = %s, expected %s"
                  .formatted(
                      state.version(),
                      state.patient(),
                      state.end(),
                      record,
                      name,
                      actualFields.get(name),
                      value));
        }
      }
    }
  }

  private static Set<String> createUnion(Collection<String> first, Collection<String> second) {
    Set<String> union = new HashSet<>(first);
    union.addAll(second);
    return union;
  }
}

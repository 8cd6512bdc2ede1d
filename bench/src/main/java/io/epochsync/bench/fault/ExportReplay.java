package io.epochsync.bench.fault;

import io.epochsync.bench.fault.AccessModel.Interval;
import io.epochsync.bench.fault.HistoryEntry.ExportCatchUp;
import io.epochsync.bench.fault.HistoryEntry.ExportPage;
import io.epochsync.bench.fault.HistoryEntry.ExportStart;
import io.epochsync.bench.fault.HistoryEntry.PatientRead;
import io.epochsync.bench.fault.WriteModel.WriteTrace;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Joins the streams of each export by the rules of docs/reference/export.md, and checks the result.
 */
final class ExportReplay {
  private final AccessModel access;
  private final WriteModel writes;
  private final StateChecks states;
  private final Findings findings;
  private final List<WriteTrace> heldWrites;
  private final Map<String, JoinedPatient> patients = new HashMap<>();
  private final Map<String, List<String>> teamsByUser = new HashMap<>();

  private static final class JoinedPatient {
    final Map<Long, ExportEvent> pendingEvents = new HashMap<>();
    final Set<String> keys = new HashSet<>();
    List<String> teams = List.of();
    long sequence = -1;
    long version;

    void addEvent(ExportEvent event) {
      if (event.hasWholePatient() && event.sequence() > sequence) {
        applyEvent(event);
      } else if (event.sequence() > sequence) {
        pendingEvents.put(event.sequence(), event);
      }
    }

    void applyEvent(ExportEvent event) {
      sequence = event.sequence();
      version = Math.max(version, event.version());
      keys.add(event.key());
      event.held().forEach(write -> keys.add(write.key()));
    }
  }

  ExportReplay(AccessModel access, WriteModel writes, StateChecks states, Findings findings) {
    this.access = access;
    this.writes = writes;
    this.states = states;
    this.findings = findings;
    heldWrites = writes.getTraces().stream().filter(WriteTrace::wasHeld).toList();
  }

  void checkHistory(History history) {
    for (HistoryEntry entry : history.getEntries()) {
      switch (entry) {
        case ExportStart _ -> {
          patients.clear();
          teamsByUser.clear();
        }
        case ExportPage page -> page.events().forEach(event -> applyEvent(page, event));
        case ExportCatchUp catchUp -> {
          checkWritesComplete(catchUp);
          checkAccessCurrent(catchUp);
        }
        default -> {}
      }
    }
  }

  private JoinedPatient getPatient(String patient) {
    return patients.computeIfAbsent(patient, _ -> new JoinedPatient());
  }

  private void applyEvent(ExportPage page, ExportEvent event) {
    switch (event.type()) {
      case ExportEvent.PATIENT_ACCESS -> getPatient(event.patient()).teams = event.teams();
      case ExportEvent.USER_ACCESS -> teamsByUser.put(event.user(), event.teams());
      default -> {
        checkContent(page, event);
        joinEvent(page, event);
      }
    }
  }

  private void checkContent(ExportPage page, ExportEvent event) {
    checkNoLeaks(page, event.patient(), event);
    event.held().forEach(write -> checkNoLeaks(page, event.patient(), write));
    if (event.hasWholePatient()) {
      states.addState(
          new PatientRead(
              page.start(), page.end(), event.patient(), event.version(), event.edits()));
    }
  }

  private void checkNoLeaks(ExportPage page, String patient, ExportEvent event) {
    if (!event.edits().isEmpty()
        && (access.hasPurgedData(patient, event.edits(), page.start())
            || (!event.key().isEmpty()
                && writes.getTrace(event.key()).isPurgedByKey(page.start())))) {
      findings.addViolation(
          Promise.NO_LEAKS, page.describeRequest() + " has purged data in " + event);
    }
  }

  private void joinEvent(ExportPage page, ExportEvent event) {
    JoinedPatient patient = getPatient(event.patient());
    patient.addEvent(event);
    for (ExportEvent next; (next = patient.pendingEvents.remove(patient.sequence + 1)) != null; ) {
      if (next.type().equals(ExportEvent.CHANGE)
          && next.version() != patient.version + 1
          && !access.mayBePurged(event.patient(), "", page.end())) {
        findings.addViolation(
            Promise.COMPLETE_EXPORT,
            "the export has " + next + " after version " + patient.version);
      }
      patient.applyEvent(next);
    }
  }

  private void checkWritesComplete(ExportCatchUp catchUp) {
    for (String patient : access.listPatients()) {
      long expected = writes.getLog(patient).getAcknowledgedVersion(catchUp.start());
      if (getPatient(patient).version < expected
          && !access.mayBePurged(patient, "", catchUp.end())) {
        reportOmission(catchUp, "version " + expected + " of " + patient);
      }
    }
    for (WriteTrace trace : heldWrites) {
      if (trace.firstHold < catchUp.start()
          && !getPatient(trace.write.patient()).keys.contains(trace.write.key())
          && !trace.mayBeRemoved(catchUp.end())
          && !access.mayBePurged(trace.write.patient(), "", catchUp.end())) {
        reportOmission(catchUp, "the held " + trace);
      }
    }
  }

  private void checkAccessCurrent(ExportCatchUp catchUp) {
    Interval interval = new Interval(catchUp.start(), catchUp.end());
    for (String team : access.getTeams()) {
      for (String patient : access.listPatients()) {
        boolean isPossible =
            getPatient(patient).teams.contains(team)
                ? access.mayBeAssigned(patient, team, interval)
                    && !access.isPurged(patient, "", catchUp.start())
                : access.mayBeUnassigned(patient, team, interval)
                    || access.mayBePurged(patient, "", catchUp.end());
        if (!isPossible) {
          reportOmission(catchUp, "the latest access change of " + patient + " in " + team);
        }
      }
      for (String user : access.getUsers()) {
        boolean isPossible =
            teamsByUser.getOrDefault(user, List.of()).contains(team)
                ? access.mayBeMember(user, team, interval)
                : access.mayBeNonMember(user, team, interval);
        if (!isPossible) {
          reportOmission(catchUp, "the latest access change of " + user + " in " + team);
        }
      }
    }
  }

  private void reportOmission(ExportCatchUp catchUp, String subject) {
    findings.addViolation(Promise.COMPLETE_EXPORT, catchUp + " lacks " + subject);
  }
}

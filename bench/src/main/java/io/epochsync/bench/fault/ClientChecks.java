package io.epochsync.bench.fault;

import io.epochsync.bench.fault.AccessModel.Interval;
import io.epochsync.bench.fault.HistoryEntry.ClientSync;
import io.epochsync.bench.fault.HistoryEntry.PatientRead;
import io.epochsync.bench.fault.HistoryEntry.ShownPatient;
import java.util.HashSet;
import java.util.Set;

/** Checks what a client library shows after each sync. */
record ClientChecks(AccessModel access, WriteModel writes, StateChecks states, Findings findings) {
  void checkHistory(History history) {
    history.streamEntries(ClientSync.class).forEach(this::checkSync);
  }

  private void checkSync(ClientSync sync) {
    Interval interval = new Interval(sync.start(), sync.end());
    Set<String> hiddenPatients = new HashSet<>(access.listPatients());
    for (ShownPatient shown : sync.patients()) {
      String patient = shown.patient();
      hiddenPatients.remove(patient);
      states.addState(
          new PatientRead(sync.start(), sync.end(), patient, shown.version(), shown.records()));
      long expected = writes.getLog(patient).getAcknowledgedVersion(sync.start());
      if (!access.mayHaveAccess(sync.device().user(), patient, interval)
          || access.hasPurgedData(patient, shown.records(), sync.start())) {
        reportViolation(sync, "removed data of " + patient);
      } else if (shown.version() < expected) {
        reportViolation(
            sync,
            "version %d of %s, expected at least %d".formatted(shown.version(), patient, expected));
      }
    }
    for (String patient : hiddenPatients) {
      if (!access.mayLackAccess(sync.device().user(), patient, interval)
          && !access.mayBePurged(patient, "", sync.end())) {
        reportViolation(sync, "no copy of " + patient);
      }
    }
  }

  private void reportViolation(ClientSync sync, String subject) {
    findings.addViolation(
        Promise.CURRENT_CLIENTS,
        "the sync of %s (%d to %d) leaves %s"
            .formatted(sync.device().id(), sync.start(), sync.end(), subject));
  }
}

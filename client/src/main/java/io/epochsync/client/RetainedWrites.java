package io.epochsync.client;

import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.WriteTable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the applied writes that a copy includes, so that a replay can supply them after a restore.
 * They are erased with their patient or records. Its methods run inside a transaction.
 */
record RetainedWrites(SyncContext context, PatientReader patientReader) {
  private static final long RETENTION_MILLIS = TimeUnit.HOURS.toMillis(72);
  private static final int MAX_COUNT = 10_000;

  /** Retains the applied {@code write}, or deletes it if it could not be replayed. */
  void retainWrite(LocalWrite write) {
    WriteTable writes = context.store.getWrites();
    if (write.mutation().operations().isEmpty() || patientReader.isPatientLost(write)) {
      writes.deleteWrite(write);
      writes.requestErasure();
    } else {
      writes.putWrite(markRetained(write));
    }
  }

  LocalWrite markRetained(LocalWrite write) {
    return write.isRetained()
        ? write
        : write.withReplay(write.replay().markRetained(getNowMillis()));
  }

  /** Erases what the device may no longer keep of the patient's writes. */
  void reconcilePatient(String patient) {
    if (context.store.getCopies(patient).isEmpty()
        || !context.store.getPurgedRecords(patient).isEmpty()) {
      context
          .store
          .getWrites()
          .listRetainedWrites(patient)
          .forEach(write -> replaceWrite(write, write));
    }
  }

  /** Replaces the retained write {@code stored} by what the device may keep of {@code updated}. */
  void replaceWrite(LocalWrite stored, LocalWrite updated) {
    LocalWrite write = patientReader.excludePurgedData(updated);
    if (!write.equals(stored) || patientReader.isPatientLost(write)) {
      retainWrite(write);
    }
    if (!write.mutation().operations().equals(stored.mutation().operations())) {
      context.store.getWrites().requestErasure();
    }
  }

  /** Deletes the old writes to the patients of {@code team}, whose history a pull has confirmed. */
  void expireWrites(String team) {
    WriteTable writes = context.store.getWrites();
    int excessCount = writes.getRetainedWrites().size() - MAX_COUNT;
    List<LocalWrite> expired = new ArrayList<>();
    for (LocalWrite write : writes.getRetainedWrites()) {
      if (excessCount-- <= 0
          && Math.abs(getNowMillis() - write.replay().retainedAtMillis()) <= RETENTION_MILLIS) {
        break;
      }
      if (context.store.getCopies(write.mutation().patient()).stream()
          .anyMatch(copy -> copy.getTeam().equals(team))) {
        expired.add(write);
      }
    }
    expired.forEach(writes::deleteWrite);
  }

  private long getNowMillis() {
    return context.runtime.scheduler().getWallClockMillis();
  }
}

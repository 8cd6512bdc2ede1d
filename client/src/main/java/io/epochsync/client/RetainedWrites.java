package io.epochsync.client;

import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.WriteTable;
import io.epochsync.protocol.Event;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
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
    if (write.mutation().operations().isEmpty() || !hasCopy(write.mutation().patient())) {
      writes.deleteWrite(write);
      writes.requestErasure();
    } else {
      writes.putWrite(write.withReplay(write.replay().markRetained(getNowMillis())));
    }
  }

  /** Erases what the device may no longer keep of the patient's writes. */
  void reconcilePatient(String patient) {
    WriteTable writes = context.store.getWrites();
    boolean hasCopy = hasCopy(patient);
    if (hasCopy && context.store.getPurgedRecords(patient).isEmpty()) {
      return;
    }
    for (LocalWrite write : writes.listRetainedWrites(patient)) {
      LocalWrite unpurged = patientReader.excludePurgedData(write);
      if (!hasCopy || !unpurged.equals(write)) {
        retainWrite(unpurged);
        writes.requestErasure();
      }
    }
  }

  /**
   * A team's resync does not name the records that were purged before it. Erases each write that
   * {@code state}, a last chunk, includes and that sets values in a record that it may lack.
   */
  void eraseWritesToMissingRecords(Event.State state) {
    WriteTable writes = context.store.getWrites();
    List<LocalWrite> retained = new ArrayList<>(writes.listRetainedWrites(state.patient()));
    if (retained.isEmpty()) {
      return;
    }
    Set<String> records = new HashSet<>(state.records().listRecords());
    for (LocalWrite write : retained) {
      if (Objects.requireNonNull(write.result()).version()
              <= Math.max(state.version(), state.throughVersion())
          && write.mutation().operations().decode().stream()
              .anyMatch(
                  operation ->
                      !operation.set().isEmpty() && !records.contains(operation.record()))) {
        writes.deleteWrite(write);
        writes.requestErasure();
      }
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

  private boolean hasCopy(String patient) {
    return !context.store.getCopies(patient).isEmpty();
  }

  private long getNowMillis() {
    return context.runtime.scheduler().getWallClockMillis();
  }
}

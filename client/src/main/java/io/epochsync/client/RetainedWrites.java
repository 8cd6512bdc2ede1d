package io.epochsync.client;

import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.PatientCopy;
import io.epochsync.client.store.WriteEvent;
import io.epochsync.client.store.WriteStateMachine.DeletionCause;
import io.epochsync.client.store.WriteTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Keeps the applied writes that a copy includes, so that a replay can supply them after a restore.
 * They are erased by a purge, by expiry, and when the loss of their patient is confirmed. Its
 * methods run inside a transaction.
 */
record RetainedWrites(SyncContext context, PatientReader patientReader) {
  private static final int MAX_COUNT = 10_000;

  /** Retains the applied {@code write}, or deletes it if it could not be replayed. */
  void retainWrite(LocalWrite write) {
    WriteTable writes = context.store.getWrites();
    if (write.mutation().operations().isEmpty()) {
      writes.deleteWrite(write, DeletionCause.EXPIRY);
      writes.requestErasure();
    } else {
      writes.putWrite(markRetained(write));
    }
  }

  LocalWrite markRetained(LocalWrite write) {
    return write.isRetained() ? write : startRetention(write);
  }

  /** Erases the purged data from the patient's writes. */
  void reconcilePatient(String patient) {
    if (context.store.isPatientPurged(patient)
        || !context.store.getPurgedRecords(patient).isEmpty()
        || !context.unsavedRemovals.isEmpty()) {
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
    if (!write.equals(stored)) {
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
    List<LocalWrite> restarted = new ArrayList<>();
    for (LocalWrite write : writes.getRetainedWrites()) {
      boolean isExcess = excessCount-- > 0;
      if (!isExcess && context.retentionClock.isInFuture(write.replay().retainedAtMillis())) {
        restarted.add(startRetention(write));
      } else if (!isExcess && !isExpired(write)) {
        break;
      } else if (context.store.getCopies(write.mutation().patient()).stream()
          .anyMatch(copy -> copy.getTeam().equals(team))) {
        expired.add(write);
      }
    }
    expired.forEach(write -> writes.deleteWrite(write, DeletionCause.EXPIRY));
    restarted.forEach(writes::putWrite);
  }

  boolean isExpired(LocalWrite write) {
    return context.retentionClock.hasExpired(write.replay().retainedAtMillis());
  }

  /**
   * Ends the retention of the patient's writes that no copy includes any more, so that views show
   * them again, and returns them.
   */
  List<LocalWrite> reopenWrites(String patient) {
    WriteTable writes = context.store.getWrites();
    List<LocalWrite> reopened = new ArrayList<>();
    for (LocalWrite write : writes.listRetainedWrites(patient)) {
      long version = Objects.requireNonNull(write.result()).version();
      List<PatientCopy> copies = context.store.getCopies(patient);
      if (write.replay().ownsVersion()
          && !copies.isEmpty()
          && copies.stream().allMatch(copy -> copy.getVersion() < version)) {
        reopened.add(write.applyEvent(new WriteEvent.Reopening()));
      }
    }
    reopened.forEach(writes::putWrite);
    return reopened;
  }

  private LocalWrite startRetention(LocalWrite write) {
    return write.applyEvent(new WriteEvent.Retention(context.retentionClock.getStartMillis()));
  }
}

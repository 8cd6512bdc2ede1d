package io.epochsync.client;

import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.WriteTable;
import io.epochsync.client.wire.Problem;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Erases a whole store, so that another user or device can own it. */
record StoreWiper(SyncContext context, PatientReader patientReader, WriteQueue writeQueue) {
  /** How long a successful sync proves that no restore has lost an answered write. */
  private static final long MAX_SYNC_AGE_MILLIS = 10_000;

  /**
   * Throws {@link SyncException} if the store may have the only copy of a write and {@code force}
   * is false.
   */
  void requirePermission(boolean force) {
    long unsentCount =
        context.store.getWrites().listWrites().stream().filter(LocalWrite::isOnlyCopy).count();
    int uploadCount = context.store.getFiles().listUploads().size();
    if (unsentCount + uploadCount > 0 && !force) {
      throw new SyncException(
          "wipe refused",
          Problem.ofLocalFailure(
              Problem.UNSENT_WRITES,
              "the number of queued and rejected writes is "
                  + unsentCount
                  + (uploadCount == 0 ? "" : ", that of pending attachments is " + uploadCount)
                  + ", and force is false"));
    }
    if (!force && hasUnverifiedWrites()) {
      throw new SyncException(
          "wipe refused",
          Problem.ofLocalFailure(
              Problem.UNVERIFIED_WRITES,
              "a restore may have lost answered writes, no sync has succeeded in the last "
                  + MAX_SYNC_AGE_MILLIS
                  + " ms, and force is false"));
    }
  }

  /** Removes the teams first, which hides them at once and needs little free space. */
  void wipeStore() {
    Set<String> patients = new TreeSet<>();
    for (String team : context.store.listTeams()) {
      patients.addAll(patientReader.listPatients(team));
      context.unsavedRemovals.addTeam(team);
      context.unsavedRemovals.markVerified(team);
    }
    context.notifyPatientsChanged(patients);
    context.unsavedRemovals.saveRemovals(writeQueue::reconcileWrites);
    writeQueue.deleteAll();
    context.tokenSource = new TokenSource(context);
    context.ownership.reset();
    context.storage.completeErasure();
  }

  private boolean hasUnverifiedWrites() {
    WriteTable writes = context.store.getWrites();
    long nowMillis = context.runtime.scheduler().getWallClockMillis();
    return Math.abs(nowMillis - context.lastSyncSuccessMillis) > MAX_SYNC_AGE_MILLIS
        && Stream.concat(writes.listWrites().stream(), writes.getRetainedWrites().stream())
            .anyMatch(write -> !write.mutation().operations().isEmpty());
  }
}

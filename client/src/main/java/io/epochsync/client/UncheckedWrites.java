package io.epochsync.client;

import io.epochsync.client.store.LocalStore;
import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.PurgeCheck;
import io.epochsync.client.store.WriteTable;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.MutationResult.Status;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Sets the {@link PurgeCheck} of writes. A state names no purged record, so a write to a record
 * that a state lacks needs a status call. Its methods run inside a transaction.
 */
record UncheckedWrites(LocalStore store) {
  /** Marks the writes to records that the chunk {@code state} lacks. Returns whether any exists. */
  boolean recordState(Event.State state) {
    List<LocalWrite> writes = store.getWrites().listWritesWithRetained(state.patient());
    if (writes.isEmpty()) {
      return false;
    }
    Set<String> records = new HashSet<>(state.records().listRecords());
    writes.removeIf(write -> records.containsAll(write.listRecords()));
    for (LocalWrite write : writes) {
      store.getWrites().putWrite(write.withStateCount(write.purgeCheck().stateCount() + 1));
    }
    return !writes.isEmpty();
  }

  /**
   * Marks the writes that await the resync of {@code team}, which has deleted the copies of {@code
   * formerPatients}.
   *
   * @param hasStates false for a resync that only replaces removals, which no state may ever
   *     follow. No applied write awaits it.
   */
  void beginResync(String team, Set<String> formerPatients, boolean hasStates) {
    WriteTable writes = store.getWrites();
    Set<String> patients = endResync(team, patient -> true);
    patients.addAll(formerPatients);
    writes.listWrites().stream()
        .filter(write -> team.equals(write.getAdmissionTeam()))
        .forEach(write -> patients.add(write.mutation().patient()));
    for (String patient : patients) {
      for (LocalWrite write : writes.listWritesWithRetained(patient)) {
        if (hasStates || !write.hasStatus(Status.APPLIED)) {
          writes.putWrite(write.withResyncTeam(team));
        }
      }
    }
  }

  /** Unmarks the patients of {@code team} that {@code patientFilter} accepts, and returns them. */
  Set<String> endResync(String team, Predicate<String> patientFilter) {
    Set<String> patients = new TreeSet<>();
    for (LocalWrite write : store.getWrites().listWritesAwaitingResync(team)) {
      if (patientFilter.test(write.mutation().patient())) {
        store.getWrites().putWrite(write.withResyncTeam(null));
        patients.add(write.mutation().patient());
      }
    }
    return patients;
  }
}

package io.epochsync.client;

import io.epochsync.client.replica.RecordSet;
import io.epochsync.client.store.LocalStore;
import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.PurgeCheck;
import io.epochsync.client.store.WriteTable;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Status;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Sets the {@link PurgeCheck} of writes. A state names no purged record, so a write to a record
 * that a state lacks needs a status call. So does an applied write that a state should include and
 * does not show, because a restore may have lost it. Its methods run inside a transaction.
 */
record UncheckedWrites(LocalStore store) {
  /** Marks the writes that the chunk {@code state} does not match. Returns whether any exists. */
  boolean recordState(Event.State state) {
    List<LocalWrite> writes = store.getWrites().listWritesWithRetained(state.patient());
    if (writes.isEmpty()) {
      return false;
    }
    RecordSet records = new RecordSet();
    records.apply(state.records());
    Map<String, Map<String, String>> values = records.toJsonValues();
    writes.removeIf(
        write -> {
          MutationResult result = write.result();
          boolean isIncluded =
              result != null
                  && result.status() == Status.APPLIED
                  && result.version() <= state.version();
          return isIncluded
              ? WriteMatcher.isReflectedIn(values, write.mutation().operations())
              : values.keySet().containsAll(write.listRecords());
        });
    writes.forEach(this::markUnchecked);
    return !writes.isEmpty();
  }

  void markUnchecked(LocalWrite write) {
    store.getWrites().putWrite(write.withStateCount(write.purgeCheck().stateCount() + 1));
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

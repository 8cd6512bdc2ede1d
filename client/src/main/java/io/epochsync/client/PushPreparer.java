package io.epochsync.client;

import io.epochsync.client.store.LocalStore;
import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.PatientCopy;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Turns queued writes into the mutations of a push. */
final class PushPreparer {
  private final SyncContext context;
  private final LocalStore store;
  private final PatientReader patientReader;

  /** By sequence, the newest version of a pushed write's patient when the push was built. */
  private final Map<Long, Long> versionsAtPush = new HashMap<>();

  PushPreparer(SyncContext context, PatientReader patientReader) {
    this.context = context;
    this.store = context.store;
    this.patientReader = patientReader;
  }

  /**
   * Returns the mutations to push for {@code batch}. A write that is queued before its patient's
   * admission creates the patient too, so its outcome does not depend on where a batch ends.
   */
  List<Mutation> createPushedMutations(List<LocalWrite> batch) {
    Map<String, Optional<LocalWrite>> admissions = new HashMap<>();
    List<Mutation> mutations = new ArrayList<>();
    for (LocalWrite write : batch) {
      versionsAtPush.put(
          write.sequence(),
          store.getCopies(write.mutation().patient()).stream()
              .mapToLong(PatientCopy::getVersion)
              .max()
              .orElse(0));
      mutations.add(
          admissions
              .computeIfAbsent(write.mutation().patient(), this::findQueuedAdmission)
              .filter(admission -> admission.sequence() > write.sequence())
              // With createPatient, base version 0 would mean that the author saw no copy.
              .filter(
                  admission ->
                      write.mutation().history() == null || write.mutation().baseVersion() != 0)
              .map(admission -> write.withAdmission(admission.mutation()))
              .orElse(write)
              .toPushedMutation());
    }
    mutations.replaceAll(context.config.conflictRules()::addPolicies);
    return mutations;
  }

  /** A version that a copy had before the push can be another change, from before a restore. */
  boolean ownsVersion(long sequence, MutationResult result) {
    return result.version() > versionsAtPush.getOrDefault(sequence, Long.MAX_VALUE);
  }

  void forgetWrites(Set<Long> sequences) {
    versionsAtPush.keySet().removeAll(sequences);
  }

  /** Gives the writes of an earlier release a history, so that a later restore is detected. */
  void addMissingHistories() {
    List<LocalWrite> updatedWrites = new ArrayList<>();
    for (LocalWrite write : store.getWrites().listWrites()) {
      Mutation mutation = write.mutation();
      if (mutation.after() == null && mutation.history() == null) {
        Mutation.History history =
            patientReader.getHistory(patientReader.findBaseCopy(mutation.patient()));
        if (history != null) {
          updatedWrites.add(write.withHistory(history));
        }
      }
    }
    if (!updatedWrites.isEmpty()) {
      context.tryUpdate(() -> updatedWrites.forEach(store.getWrites()::putWrite));
    }
  }

  private Optional<LocalWrite> findQueuedAdmission(String patient) {
    return store.getWrites().listWrites(patient).stream()
        .filter(write -> write.isQueued() && write.mutation().createPatient())
        .findFirst();
  }
}

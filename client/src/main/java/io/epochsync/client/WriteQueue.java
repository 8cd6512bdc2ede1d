package io.epochsync.client;

import io.epochsync.client.store.LocalStore;
import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.PatientCopy;
import io.epochsync.client.wire.RequestEncoder;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Status;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The state transitions of local writes.
 *
 * <ul>
 *   <li>A queued write stays queued until the server answers it or its target is purged.
 *   <li>An applied write is kept, and stays visible, until a copy of the patient includes it.
 *   <li>A held or rejected write is kept until the application dismisses it.
 *   <li>No write keeps an operation on a patient or record that is known to be purged.
 * </ul>
 *
 * <p>Two states depend on a page that may never come: applied, and rejected as purged without the
 * record being known. They end when every team has been pulled by a request sent after the result.
 */
final class WriteQueue {
  private final SyncContext context;
  private final LocalStore store;
  private final PatientReader patientReader;

  /** The sequences of the writes that wait for a page, by the generation of their result. */
  private final TreeMap<Long, Set<Long>> awaitingPage = new TreeMap<>();

  private long lastSequence;

  WriteQueue(SyncContext context, PatientReader patientReader) {
    this.context = context;
    this.store = context.store;
    this.patientReader = patientReader;
    lastSequence = store.getWrites().getLastSequence();
    store.getWrites().listWrites().forEach(this::trackIfAwaitingPage);
  }

  long getLastSequence() {
    return lastSequence;
  }

  /** Stores {@code edit} durably. The result is already rejected if its target is purged. */
  LocalWrite enqueue(Edit edit) {
    PatientCopy copy = findBaseCopy(edit.patient());
    String team =
        edit.newPatientTeam() != null
            ? edit.newPatientTeam()
            : copy != null ? copy.getTeam() : findTeamOfLastWrite(edit.patient());
    Mutation mutation =
        new Mutation(
            createKey(),
            edit.patient(),
            Operations.encode(edit.operations()),
            copy == null ? Mutation.NO_BASE_VERSION : copy.getVersion(),
            team,
            edit.holdsOnConflict(),
            edit.newPatientTeam() != null);
    ByteWriter json = new ByteWriter();
    RequestEncoder.writeMutation(mutation, json);
    if (json.size() > Limits.MAX_MUTATION_BYTES) {
      throw new IllegalArgumentException(
          "the edit of patient "
              + edit.patient()
              + " has "
              + json.size()
              + " bytes, expected at most "
              + Limits.MAX_MUTATION_BYTES);
    }
    LocalWrite write = excludePurgedData(new LocalWrite(++lastSequence, mutation, null, false));
    store.runTransaction(
        () -> {
          store.getWrites().putWrite(write);
          return write;
        });
    context.notifyPatientsChanged(Collections.singleton(edit.patient()));
    if (!write.isQueued()) {
      context.notifyListeners(listener -> listener.onWriteResolved(write));
    }
    return write;
  }

  /** Stores the results of a push, apart from those with the status {@code RETRY}. */
  void storeResults(List<LocalWrite> batch, List<MutationResult> results) {
    List<LocalWrite> resolvedWrites = new ArrayList<>();
    Set<String> patients = new LinkedHashSet<>();
    store.runTransaction(
        () -> {
          for (int index = 0; index < batch.size(); index++) {
            // A purge or a dismissal during the push takes precedence over the result.
            LocalWrite write = store.getWrites().getWrite(batch.get(index).sequence());
            MutationResult result = results.get(index);
            if (write != null
                && write.equals(batch.get(index))
                && result.status() != Status.RETRY
                && !result.equals(write.result())) {
              resolvedWrites.add(storeResult(write, result));
              patients.add(write.mutation().patient());
            }
          }
          return patients;
        });
    resolvedWrites.forEach(
        write -> context.notifyListeners(listener -> listener.onWriteResolved(write)));
    context.notifyPatientsChanged(patients);
    if (resolvedWrites.stream().anyMatch(this::needsNewPull)) {
      context.generation++;
    }
  }

  /** Updates the patient's writes after a page, inside the page's transaction. */
  void reconcileWrites(String patient, List<LocalWrite> rejectedWrites) {
    for (LocalWrite write : store.getWrites().listWrites(patient)) {
      LocalWrite remainder = excludePurgedData(write);
      if (!write.hasStatus(Status.APPLIED)) {
        if (!remainder.equals(write)) {
          store.getWrites().putWrite(remainder);
          store.getWrites().requestErasure();
          rejectedWrites.add(remainder);
        }
      } else if (!remainder.equals(write)
          || isIncludedInCopy(write)
          || store.getCopies(patient).isEmpty()) {
        deleteWrite(write);
      }
    }
  }

  /** Stops waiting for a page for the results that arrived before {@code pulledGeneration}. */
  void settleWrites(long pulledGeneration) {
    List<LocalWrite> writes = new ArrayList<>();
    for (Set<Long> sequences : awaitingPage.headMap(pulledGeneration).values()) {
      for (long sequence : sequences) {
        LocalWrite write = store.getWrites().getWrite(sequence);
        if (write != null && isAwaitingPage(write)) {
          writes.add(write);
        }
      }
    }
    if (!writes.isEmpty()) {
      context.notifyPatientsChanged(store.runTransaction(() -> discardOperations(writes)));
    }
    awaitingPage.headMap(pulledGeneration).clear();
  }

  /** Deletes a held or rejected write, and returns whether there was one with {@code key}. */
  boolean dismissWrite(String key) {
    for (LocalWrite write : store.getWrites().listWrites()) {
      if (write.mutation().key().equals(key)
          && !write.isQueued()
          && !write.hasStatus(Status.APPLIED)) {
        return store.runTransaction(
            () -> {
              store.getWrites().deleteWrite(write);
              store.getWrites().requestErasure();
              return true;
            });
      }
    }
    return false;
  }

  /** Falls back to a hidden copy, because an edit can be saved after its team has expired. */
  private @Nullable PatientCopy findBaseCopy(String patient) {
    PatientCopy newest = patientReader.findNewestCopy(patient);
    return newest != null
        ? newest
        : store.getCopies(patient).stream()
            .max(Comparator.comparingLong(PatientCopy::getVersion))
            .orElse(null);
  }

  private @Nullable String findTeamOfLastWrite(String patient) {
    List<LocalWrite> writes = store.getWrites().listWrites(patient);
    return writes.isEmpty() ? null : writes.get(writes.size() - 1).mutation().team();
  }

  private Set<String> discardOperations(List<LocalWrite> writes) {
    Set<String> patients = new LinkedHashSet<>();
    for (LocalWrite write : writes) {
      patients.add(write.mutation().patient());
      if (write.awaitsPurgeNotice()) {
        store.getWrites().putWrite(write.rejectAsPurged(Operations.EMPTY, false));
      } else {
        store.getWrites().deleteWrite(write);
      }
    }
    store.getWrites().requestErasure();
    return patients;
  }

  private LocalWrite storeResult(LocalWrite write, MutationResult result) {
    LocalWrite resolved = write.withResult(result);
    if (result.reason() == MutationResult.Reason.PURGED) {
      // The result does not name the purged record, so only a single target is known to be it.
      boolean hasSingleTarget =
          write.mutation().operations().decode().stream().map(Operation::record).distinct().count()
              == 1;
      resolved =
          write.rejectAsPurged(
              hasSingleTarget ? Operations.EMPTY : write.mutation().operations(), !hasSingleTarget);
      store.getWrites().requestErasure();
    }
    if (resolved.hasStatus(Status.APPLIED) && isIncludedInCopy(resolved)) {
      deleteWrite(resolved);
    } else {
      store.getWrites().putWrite(resolved);
      trackIfAwaitingPage(resolved);
    }
    return resolved;
  }

  private void deleteWrite(LocalWrite write) {
    store.getWrites().deleteWrite(write);
    // A following client can stay in one generation indefinitely, so the set must not only grow.
    Set<Long> sequences = awaitingPage.get(context.generation);
    if (sequences != null) {
      sequences.remove(write.sequence());
    }
  }

  private void trackIfAwaitingPage(LocalWrite write) {
    if (isAwaitingPage(write)) {
      awaitingPage
          .computeIfAbsent(context.generation, unused -> new LinkedHashSet<>())
          .add(write.sequence());
    }
  }

  private static boolean isAwaitingPage(LocalWrite write) {
    return write.awaitsPurgeNotice() || write.hasStatus(Status.APPLIED);
  }

  /** Returns whether an open stream might never deliver the page that {@code write} waits for. */
  private boolean needsNewPull(LocalWrite write) {
    return write.awaitsPurgeNotice()
        || (write.hasStatus(Status.APPLIED)
            && store.getCopies(write.mutation().patient()).isEmpty());
  }

  private boolean isIncludedInCopy(LocalWrite write) {
    MutationResult result = write.result();
    PatientCopy copy = patientReader.findNewestCopy(write.mutation().patient());
    return result != null && copy != null && copy.getVersion() >= result.version();
  }

  /** Returns {@code write}, rejected and without those operations if some are on purged data. */
  private LocalWrite excludePurgedData(LocalWrite write) {
    String patient = write.mutation().patient();
    Operations operations = write.mutation().operations();
    Operations remainder =
        store.isPatientPurged(patient)
            ? Operations.EMPTY
            : operations.excludeRecords(store.getPurgedRecords(patient));
    return remainder.equals(operations) ? write : write.rejectAsPurged(remainder, false);
  }

  /** Returns a UUIDv7, whose timestamp lets the server expire the key. */
  private String createKey() {
    Random random = context.runtime.random();
    long mostSignificantBits =
        context.runtime.scheduler().getWallClockMillis() << 16 | 0x7000 | random.nextInt(0x1000);
    return new UUID(mostSignificantBits, random.nextLong() >>> 2 | Long.MIN_VALUE).toString();
  }
}

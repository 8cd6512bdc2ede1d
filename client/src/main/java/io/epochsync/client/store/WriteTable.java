package io.epochsync.client.store;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The local writes of a {@link LocalStore}, indexed by sequence and by patient. The {@linkplain
 * LocalWrite#isRetained retained} ones have their own indexes, and only the methods that say so
 * return them.
 */
public final class WriteTable {
  private final Storage storage;
  private final TreeMap<Long, LocalWrite> writesBySequence = new TreeMap<>();
  private final Map<String, TreeMap<Long, LocalWrite>> writesByPatient = new HashMap<>();
  private final TreeMap<Long, LocalWrite> retainedBySequence = new TreeMap<>();
  private final Map<String, TreeMap<Long, LocalWrite>> retainedByPatient = new HashMap<>();
  private final TreeMap<Long, LocalWrite> uncheckedBySequence = new TreeMap<>();
  private final Map<String, Object> revisionsByPatient = new HashMap<>();

  WriteTable(Storage storage) {
    this.storage = storage;
  }

  /** Returns the highest stored sequence, or 0. */
  public long getLastSequence() {
    return Math.max(
        writesBySequence.isEmpty() ? 0 : writesBySequence.lastKey(),
        retainedBySequence.isEmpty() ? 0 : retainedBySequence.lastKey());
  }

  public @Nullable LocalWrite getWrite(long sequence) {
    return writesBySequence.get(sequence);
  }

  public @Nullable LocalWrite getWriteOrRetained(long sequence) {
    return writesBySequence.getOrDefault(sequence, retainedBySequence.get(sequence));
  }

  /** Returns the writes that have a {@link PurgeCheck}, also retained ones, in queue order. */
  public List<LocalWrite> listUncheckedWrites() {
    return new ArrayList<>(uncheckedBySequence.values());
  }

  /** Returns those of {@link #listUncheckedWrites} that await the resync of {@code team}. */
  public List<LocalWrite> listWritesAwaitingResync(String team) {
    List<LocalWrite> writes = listUncheckedWrites();
    writes.removeIf(write -> !team.equals(write.purgeCheck().resyncTeam()));
    return writes;
  }

  /** Returns all writes in queue order. */
  public List<LocalWrite> listWrites() {
    return new ArrayList<>(writesBySequence.values());
  }

  /** Returns the patient's writes in queue order. */
  public List<LocalWrite> listWrites(String patient) {
    TreeMap<Long, LocalWrite> writes = writesByPatient.get(patient);
    return writes == null ? Collections.emptyList() : new ArrayList<>(writes.values());
  }

  /** Returns a view of the patients that have writes other than retained ones. */
  public Set<String> getPatients() {
    return Collections.unmodifiableSet(writesByPatient.keySet());
  }

  /** Returns a view of the patients that have retained writes. */
  public Set<String> getRetainedPatients() {
    return Collections.unmodifiableSet(retainedByPatient.keySet());
  }

  /** Returns a view of the retained writes in queue order. */
  public Collection<LocalWrite> getRetainedWrites() {
    return Collections.unmodifiableCollection(retainedBySequence.values());
  }

  /** Returns the patient's retained writes in queue order. */
  public List<LocalWrite> listRetainedWrites(String patient) {
    TreeMap<Long, LocalWrite> writes = retainedByPatient.get(patient);
    return writes == null ? Collections.emptyList() : new ArrayList<>(writes.values());
  }

  /** Returns the patient's writes, also retained ones, in queue order. */
  public List<LocalWrite> listWritesWithRetained(String patient) {
    List<LocalWrite> writes = new ArrayList<>(listRetainedWrites(patient));
    writes.addAll(listWrites(patient));
    writes.sort(Comparator.comparingLong(LocalWrite::sequence));
    return writes;
  }

  public @Nullable LocalWrite getLastWrite(String patient) {
    TreeMap<Long, LocalWrite> writes = writesByPatient.get(patient);
    return writes == null ? null : writes.lastEntry().getValue();
  }

  /** Returns an object that each change of the patient's writes replaces, or null without any. */
  public @Nullable Object getRevision(String patient) {
    return revisionsByPatient.get(patient);
  }

  public void putWrite(LocalWrite write) {
    storage.putWrite(write);
    if (write.isRetained()) {
      removeFromQueue(write);
    } else {
      removeFromRetained(write);
    }
    addToIndexes(write);
  }

  /**
   * Deletes {@code write} if its state permits that for {@code cause}, and returns whether it does.
   */
  public boolean deleteWrite(LocalWrite write, WriteStateMachine.DeletionCause cause) {
    if (!WriteStateMachine.permitsDeletion(write, cause)) {
      return false;
    }
    storage.deleteWrite(write.sequence());
    if (uncheckedBySequence.remove(write.sequence()) != null) {
      // Its text may be purged, which no page will report.
      storage.requestErasure();
    }
    removeFromQueue(write);
    removeFromRetained(write);
    return true;
  }

  private void removeFromRetained(LocalWrite write) {
    if (retainedBySequence.remove(write.sequence()) != null) {
      retainedByPatient.computeIfPresent(
          write.mutation().patient(),
          (patient, writes) -> {
            writes.remove(write.sequence());
            return writes.isEmpty() ? null : writes;
          });
    }
  }

  private void removeFromQueue(LocalWrite write) {
    writesBySequence.remove(write.sequence());
    writesByPatient.computeIfPresent(
        write.mutation().patient(),
        (patient, writes) -> {
          writes.remove(write.sequence());
          revisionsByPatient.compute(patient, (key, old) -> writes.isEmpty() ? null : new Object());
          return writes.isEmpty() ? null : writes;
        });
  }

  /** Requests that what this transaction deletes or replaces is erased from the files. */
  public void requestErasure() {
    storage.requestErasure();
  }

  void addToIndexes(LocalWrite write) {
    if (write.purgeCheck().equals(PurgeCheck.NONE)) {
      uncheckedBySequence.remove(write.sequence());
    } else {
      uncheckedBySequence.put(write.sequence(), write);
    }
    if (!write.isRetained()) {
      revisionsByPatient.put(write.mutation().patient(), new Object());
    }
    (write.isRetained() ? retainedBySequence : writesBySequence).put(write.sequence(), write);
    (write.isRetained() ? retainedByPatient : writesByPatient)
        .computeIfAbsent(write.mutation().patient(), unused -> new TreeMap<>())
        .put(write.sequence(), write);
  }
}

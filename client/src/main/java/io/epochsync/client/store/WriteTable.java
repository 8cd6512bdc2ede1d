package io.epochsync.client.store;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The local writes of a {@link LocalStore}, indexed by sequence and by patient. */
public final class WriteTable {
  private final Storage storage;
  private final TreeMap<Long, LocalWrite> writesBySequence = new TreeMap<>();
  private final Map<String, TreeMap<Long, LocalWrite>> writesByPatient = new HashMap<>();
  private final Map<String, Object> revisionsByPatient = new HashMap<>();

  WriteTable(Storage storage) {
    this.storage = storage;
  }

  /** Returns the highest stored sequence, or 0. */
  public long getLastSequence() {
    return writesBySequence.isEmpty() ? 0 : writesBySequence.lastKey();
  }

  public @Nullable LocalWrite getWrite(long sequence) {
    return writesBySequence.get(sequence);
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
    addToIndexes(write);
  }

  public void deleteWrite(LocalWrite write) {
    storage.deleteWrite(write.sequence());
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
    revisionsByPatient.put(write.mutation().patient(), new Object());
    writesBySequence.put(write.sequence(), write);
    writesByPatient
        .computeIfAbsent(write.mutation().patient(), unused -> new TreeMap<>())
        .put(write.sequence(), write);
  }
}

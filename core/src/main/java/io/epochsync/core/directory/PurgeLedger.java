package io.epochsync.core.directory;

import static java.util.Objects.requireNonNull;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The fenced purges of one patient directory, and their stages. Owned by the state thread. */
public final class PurgeLedger {
  private static final RecordCodec<Purge> CODEC = RecordCodec.of(Purge.class);

  private final ChangeTracker changes;
  private final NavigableMap<String, Purge> purgesById = new TreeMap<>();
  private final NavigableMap<Long, Purge> unerasedBySequence = new TreeMap<>();

  PurgeLedger(ChangeTracker changes) {
    this.changes = changes;
  }

  public long getPurgeCount() {
    return purgesById.size();
  }

  /** Returns the purges that are not erased yet, oldest first. */
  public Collection<Purge> getUnerasedPurges() {
    return Collections.unmodifiableCollection(unerasedBySequence.values());
  }

  /** Moves those of the first {@code purgeCount} purges that are not erased to {@code stage}. */
  public void advancePurges(long purgeCount, Purge.Stage stage, long timeMillis) {
    for (Purge purge : List.copyOf(unerasedBySequence.headMap(purgeCount).values())) {
      savePurge(purge.advanceTo(stage, timeMillis));
    }
  }

  NavigableMap<String, Purge> getPurgesById() {
    return Collections.unmodifiableNavigableMap(purgesById);
  }

  void load(Store store) {
    Table.PURGE.loadRows(store, CODEC, this::indexPurge);
  }

  void addPurge(
      DirectoryEntry entry, String actor, AccessOperation.PurgePatient operation, long timeMillis) {
    PatientEntry patient = requireNonNull(entry.patient);
    savePurge(
        new Purge(
            operation.purge(),
            getPurgeCount(),
            entry.target.id(),
            operation.records(),
            actor,
            operation.reference(),
            timeMillis,
            patient.getCurrentAndFormerTeams(),
            Purge.Stage.FENCED,
            0));
  }

  private void savePurge(Purge purge) {
    indexPurge(purge);
    changes.getNextCheckpoint().putRow(Table.PURGE.createKey(purge.id()), CODEC, purge);
  }

  private void indexPurge(Purge purge) {
    purgesById.put(purge.id(), purge);
    if (purge.stage() == Purge.Stage.ERASED) {
      unerasedBySequence.remove(purge.sequence());
    } else {
      unerasedBySequence.put(purge.sequence(), purge);
    }
  }
}

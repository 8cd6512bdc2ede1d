package io.epochsync.core.directory;

import static java.util.Objects.requireNonNull;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The fenced purges of one patient directory, and their stages. Owned by the state thread. */
public final class PurgeLedger {
  private static final RecordCodec<Purge> CODEC = RecordCodec.of(Purge.class);

  private final ChangeTracker changes;
  private final NavigableMap<String, Purge> purgesById = new TreeMap<>();
  private final NavigableMap<Long, Purge> unerasedBySequence = new TreeMap<>();
  private final Map<String, Set<String>> missingRecordsByPatient = new HashMap<>();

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

  /** Returns those of {@code records} that the running purge or an earlier one found missing. */
  List<String> listMissingRecords(DirectoryEntry entry, List<String> records) {
    Set<String> earlier = missingRecordsByPatient.getOrDefault(entry.target.id(), Set.of());
    Set<String> current =
        entry.findings == null ? Set.of() : Set.copyOf(entry.findings.missingRecords());
    return records.stream()
        .filter(record -> earlier.contains(record) || current.contains(record))
        .toList();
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
            0,
            listMissingRecords(entry, operation.records())));
  }

  private void savePurge(Purge purge) {
    indexPurge(purge);
    changes.getNextCheckpoint().putRow(Table.PURGE.createKey(purge.id()), CODEC, purge);
  }

  private void indexPurge(Purge purge) {
    purgesById.put(purge.id(), purge);
    if (!purge.listMissingRecords().isEmpty()) {
      missingRecordsByPatient
          .computeIfAbsent(purge.patient(), _ -> new HashSet<>())
          .addAll(purge.listMissingRecords());
    }
    if (purge.stage() == Purge.Stage.ERASED) {
      unerasedBySequence.remove(purge.sequence());
    } else {
      unerasedBySequence.put(purge.sequence(), purge);
    }
  }
}

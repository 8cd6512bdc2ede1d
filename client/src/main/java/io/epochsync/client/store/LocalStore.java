package io.epochsync.client.store;

import io.epochsync.client.replica.RecordSet;
import io.epochsync.client.replica.ReplicaStore;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Operations;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a client stores: its owner, teams, patient copies, purged IDs and local writes.
 *
 * <p>All rows except record data are cached, so checking a change's version reads no storage. State
 * changes only inside {@link #runTransaction}. If a transaction fails, the cache is loaded again
 * before its next use. Not thread-safe.
 */
public final class LocalStore implements ReplicaStore {
  /** Compaction waits until one in this many copies is due. */
  private static final int COMPACTION_BATCH_DIVISOR = 2;

  /** No patient reaches this version. */
  private static final long EARLY_REMOVAL_VERSION = Long.MAX_VALUE;

  private static final class Team {
    final Map<String, PatientCopy> copies = new HashMap<>();
    final Map<String, PatientCopy> partialStates = new HashMap<>();
    @Nullable String cursor;
    long lastSyncMillis;
    long syncedMillis;

    /**
     * The priority patients that have been current since {@code syncedMillis}. It is not stored.
     */
    final Map<String, Long> syncedMillisByPatient = new HashMap<>();
  }

  private static final class Cache {
    final Map<String, Team> teams = new TreeMap<>();

    /** The copies and partial states of all teams. */
    final Map<String, List<PatientCopy>> copiesByPatient = new HashMap<>();

    final Set<String> purgedPatients = new HashSet<>();
    final Map<String, Set<String>> purgedRecords = new HashMap<>();
    final Set<PatientCopy> dirtyCopies = new LinkedHashSet<>();
    final WriteTable writes;
    final List<Runnable> commitActions = new ArrayList<>();
    Storage.MetadataRow metadata = Storage.MetadataRow.INITIAL;
    long nextCopyId = 1;
    private final Storage storage;
    private @Nullable FileTable files;

    Cache(Storage storage) {
      this.storage = storage;
      writes = new WriteTable(storage);
    }

    /** It is read at its first use, because that indexes all segments. */
    FileTable getFiles() {
      if (files == null) {
        files = new FileTable(storage);
      }
      return files;
    }

    Team getOrCreateTeam(String team) {
      return teams.computeIfAbsent(team, unused -> new Team());
    }

    PatientCopy addCopy(Storage.CopyRow row) {
      PatientCopy copy = new PatientCopy(row);
      copiesByPatient.computeIfAbsent(row.patient(), unused -> new ArrayList<>(1)).add(copy);
      return copy;
    }

    List<PatientCopy> listCopies(String patient) {
      return new ArrayList<>(copiesByPatient.getOrDefault(patient, Collections.emptyList()));
    }

    boolean addPurge(Storage.PurgeRow row) {
      return row.record().isEmpty()
          ? purgedPatients.add(row.patient())
          : purgedRecords
              .computeIfAbsent(row.patient(), unused -> new HashSet<>())
              .add(row.record());
    }
  }

  /**
   * {@code team} has delivered {@code minVersion}. It is null if the copy had only inherited it.
   */
  private record RemovedCopy(@Nullable String team, long minVersion) {}

  private final Storage storage;

  /**
   * The newest removed copy of each patient, until a copy arrives, which can be older if its page
   * was in transit. No such page outlives this object, so this is not stored.
   */
  private final Map<String, RemovedCopy> removedCopies = new HashMap<>();

  private @Nullable Cache cache;
  private boolean hasNewOutdatedCopy;

  public LocalStore(Storage storage) {
    this.storage = storage;
  }

  /** Runs {@code action} atomically and returns its result once it is durable. */
  public <T> T runTransaction(Supplier<T> action) {
    Set<PatientCopy> dirtyCopies = getCache().dirtyCopies;
    storage.begin();
    boolean isCommitted = false;
    try {
      T result = action.get();
      if (dirtyCopies.stream().anyMatch(PatientCopy::isCompactionDue)) {
        requestCompactionBatch();
      }
      // In a fixed order, consecutive copies have their segments on the same database pages.
      dirtyCopies.stream()
          .sorted(Comparator.comparingLong(copy -> copy.id))
          .forEach(copy -> copy.flush(storage));
      dirtyCopies.clear();
      storage.commit();
      isCommitted = true;
      getCache().commitActions.forEach(Runnable::run);
      getCache().commitActions.clear();
      return result;
    } finally {
      if (!isCommitted) {
        cache = null;
        storage.rollback();
      }
    }
  }

  /** Runs a transaction without a result. */
  public void runUpdate(Runnable action) {
    runTransaction(
        () -> {
          action.run();
          return true;
        });
  }

  /** Runs {@code action} when the current transaction is durable, and never if it fails. */
  public void runAfterCommit(Runnable action) {
    getCache().commitActions.add(action);
  }

  public Storage.MetadataRow getMetadata() {
    return getCache().metadata;
  }

  public void setOwner(Identity owner) {
    putMetadata(getMetadata().withOwner(owner, false));
  }

  public void setStoreId(String storeId) {
    putMetadata(getMetadata().withStoreId(storeId));
  }

  public void setLastKeyMillis(long lastKeyMillis) {
    putMetadata(getMetadata().withLastKeyMillis(lastKeyMillis));
  }

  public void setHistory(String history, long sentKeyMillis) {
    putMetadata(getMetadata().withHistory(history, sentKeyMillis));
  }

  public void setClock(Storage.ClockRow clock) {
    putMetadata(getMetadata().withClock(clock));
  }

  /**
   * Deletes everything in a transaction of its own, except the store's ID and the last key
   * timestamp, which the keys of the same device must still exceed.
   */
  public void deleteAll() {
    runUpdate(
        () -> {
          storage.deleteAll();
          putMetadata(getMetadata().withOwner(null, false).withHistory(null, 0));
          storage.requestErasure();
        });
    cache = null;
    removedCopies.clear();
  }

  /** Returns the local writes. The table is valid until a transaction fails. */
  public WriteTable getWrites() {
    return getCache().writes;
  }

  /**
   * Returns the pending attachments and the reference data. It is valid until a transaction fails.
   */
  public FileTable getFiles() {
    return getCache().getFiles();
  }

  /** Deletes the chunks of removed uploads, each in a transaction of its own. */
  public void deleteGarbage() {
    while (getFiles().hasGarbage()) {
      try {
        runUpdate(() -> getFiles().deleteGarbageChunk());
      } catch (StorageException e) {
        // A failure makes the storage reclaim space, so only a second one is final.
        if (getFiles().hasGarbage()) {
          runUpdate(() -> getFiles().deleteGarbageChunk());
        }
      }
    }
  }

  /** Returns the stored teams in ascending order. */
  public List<String> listTeams() {
    return new ArrayList<>(getCache().teams.keySet());
  }

  public boolean hasTeam(String team) {
    return getCache().teams.containsKey(team);
  }

  public long getLastSyncMillis(String team) {
    Team entry = getCache().teams.get(team);
    return entry == null ? 0 : entry.lastSyncMillis;
  }

  public void setLastSyncMillis(String team, long lastSyncMillis) {
    Team entry = getCache().getOrCreateTeam(team);
    entry.lastSyncMillis = lastSyncMillis;
    putTeam(team, entry);
  }

  /** Returns the wall-clock time of the last request that made {@code team} current, or 0. */
  public long getSyncedMillis(String team) {
    Team entry = getCache().teams.get(team);
    return entry == null ? 0 : entry.syncedMillis;
  }

  /** As {@link #getSyncedMillis(String)}, for the team's copy of {@code patient}. */
  public long getSyncedMillis(String team, String patient) {
    Team entry = getCache().teams.get(team);
    return entry == null
        ? 0
        : entry.syncedMillisByPatient.getOrDefault(patient, entry.syncedMillis);
  }

  public void setSyncedMillis(String team, long syncedMillis) {
    Team entry = getCache().getOrCreateTeam(team);
    entry.syncedMillisByPatient.clear();
    if (entry.syncedMillis != syncedMillis) {
      entry.syncedMillis = syncedMillis;
      putTeam(team, entry);
    }
  }

  /** Records in memory that a request at {@code syncedMillis} has made one copy current. */
  public void setSyncedMillis(String team, String patient, long syncedMillis) {
    getCache().getOrCreateTeam(team).syncedMillisByPatient.put(patient, syncedMillis);
  }

  public int countPatients(String team) {
    Team entry = getCache().teams.get(team);
    return entry == null ? 0 : entry.copies.size();
  }

  public List<String> listPatients(String team) {
    Team entry = getCache().teams.get(team);
    return entry == null ? Collections.emptyList() : new ArrayList<>(entry.copies.keySet());
  }

  /** Returns the patient's complete copies in ascending order of team. */
  public List<PatientCopy> getCopies(String patient) {
    List<PatientCopy> copies = getCache().listCopies(patient);
    copies.removeIf(copy -> copy.isPartial);
    copies.sort(Comparator.comparing(PatientCopy::getTeam));
    return copies;
  }

  /** Returns whether a committed removal has outdated a copy since the last call. */
  public boolean takeOutdatedCopyFlag() {
    boolean wasSet = hasNewOutdatedCopy;
    hasNewOutdatedCopy = false;
    return wasSet;
  }

  public boolean hasOutdatedCopies() {
    return !listOutdatedCopies().isEmpty();
  }

  /** Makes each copy's minimum version its own, and returns the patients that this affects. */
  public Set<String> clearMinVersions() {
    Set<String> patients = new LinkedHashSet<>();
    for (PatientCopy copy : listOutdatedCopies()) {
      copy.clearMinVersion();
      getCache().dirtyCopies.add(copy);
      patients.add(copy.patient);
    }
    return patients;
  }

  public RecordSet readRecords(PatientCopy copy) {
    return copy.readRecords(storage, new RecordSet());
  }

  public RecordSet readRecords(PatientCopy copy, Predicate<String> recordFilter) {
    return copy.readRecords(storage, new RecordSet(recordFilter));
  }

  @Override
  public @Nullable String getCursor(String team) {
    Team entry = getCache().teams.get(team);
    return entry == null ? null : entry.cursor;
  }

  @Override
  public void setCursor(String team, @Nullable String cursor) {
    Team entry = getCache().getOrCreateTeam(team);
    entry.cursor = cursor;
    putTeam(team, entry);
  }

  @Override
  public void removeTeam(String team) {
    removeAllPatients(team);
    getCache().teams.remove(team);
    storage.deleteTeam(team);
  }

  @Override
  public void removeAllPatients(String team) {
    Map<String, PatientCopy> copies = getCache().getOrCreateTeam(team).copies;
    copies.values().forEach(this::markOlderCopies);
    deleteCopies(copies);
    setSyncedMillis(team, 0);
    removePartialStates(team);
  }

  @Override
  public void removePartialStates(String team) {
    deleteCopies(getCache().getOrCreateTeam(team).partialStates);
  }

  @Override
  public void removePatient(String team, String patient) {
    Team entry = getCache().getOrCreateTeam(team);
    entry.syncedMillisByPatient.remove(patient);
    markOlderCopies(entry.copies.get(patient));
    deleteCopy(entry.copies.remove(patient));
    deleteCopy(entry.partialStates.remove(patient));
    if (!entry.partialStates.isEmpty()) {
      deleteCopy(entry.partialStates.remove(hashPatientId(patient)));
    }
  }

  /**
   * Removes {@code patient} ahead of the team's cursor. If the team has lost a copy by that, it
   * gets an early removal that has only a hash of the ID.
   */
  public void removePatientEarly(String team, String patient) {
    boolean needsRecord =
        getCursor(team) != null
            && (getCache().getOrCreateTeam(team).copies.containsKey(patient)
                || getPartialStateVersion(team, patient) == EARLY_REMOVAL_VERSION
                || getPartialStateVersion(team, hashPatientId(patient)) == EARLY_REMOVAL_VERSION);
    removePatient(team, patient);
    if (needsRecord) {
      addEarlyRemoval(team, hashPatientId(patient));
    }
  }

  /**
   * Returns what {@link #listEarlyRemovals} has for {@code patient} after {@link
   * #removePatientEarly}.
   */
  public static String hashPatientId(String patient) {
    CRC32 checksum = new CRC32();
    checksum.update(patient.getBytes(StandardCharsets.UTF_8));
    return "hash-" + Long.toHexString(checksum.getValue());
  }

  @Override
  public void purgePatient(String patient) {
    if (addPurge(new Storage.PurgeRow(patient, ""))) {
      listTeams().forEach(team -> removePatient(team, patient));
    }
  }

  @Override
  public void purgeRecord(String patient, String record) {
    if (addPurge(new Storage.PurgeRow(patient, record))) {
      for (PatientCopy copy : getCache().listCopies(patient)) {
        copy.purgeRecord(record);
        getCache().dirtyCopies.add(copy);
      }
    }
  }

  @Override
  public boolean isPatientPurged(String patient) {
    return getCache().purgedPatients.contains(patient);
  }

  @Override
  public Set<String> getPurgedRecords(String patient) {
    return getCache().purgedRecords.getOrDefault(patient, Collections.emptySet());
  }

  @Override
  public long getVersion(String team, String patient) {
    PatientCopy copy = getCache().getOrCreateTeam(team).copies.get(patient);
    return copy == null ? 0 : copy.version;
  }

  @Override
  public void applyChange(String team, Event.Change change) {
    PatientCopy copy =
        getCache()
            .getOrCreateTeam(team)
            .copies
            .computeIfAbsent(change.patient(), patient -> createCopy(team, patient, false));
    boolean isNew = copy.version == 0;
    copy.version = change.version();
    if (isNew) {
      markArrivedCopy(copy, 0);
    }
    copy.append(change.operations());
    getCache().dirtyCopies.add(copy);
  }

  @Override
  public long getPartialStateVersion(String team, String patient) {
    PatientCopy state = getCache().getOrCreateTeam(team).partialStates.get(patient);
    return state == null ? NO_PARTIAL_STATE : state.version;
  }

  @Override
  public void beginState(String team, String patient, long version) {
    PatientCopy state = createCopy(team, patient, true);
    state.version = version;
    deleteCopy(getCache().getOrCreateTeam(team).partialStates.put(patient, state));
    getCache().dirtyCopies.add(state);
  }

  /**
   * Records that the removal of {@code patient} is ahead of the team's cursor, until a page repeats
   * it or resyncs the team. The record is an empty partial state, which those events delete.
   */
  public void addEarlyRemoval(String team, String patient) {
    beginState(team, patient, EARLY_REMOVAL_VERSION);
  }

  /** Returns the patients of {@link #addEarlyRemoval} whose removal no page has repeated. */
  public Set<String> listEarlyRemovals(String team) {
    Team entry = getCache().teams.get(team);
    Set<String> patients = new HashSet<>();
    if (entry != null) {
      entry.partialStates.values().stream()
          .filter(state -> state.version == EARLY_REMOVAL_VERSION)
          .forEach(state -> patients.add(state.patient));
    }
    return patients;
  }

  @Override
  public void appendState(String team, String patient, Operations records) {
    PatientCopy state =
        Objects.requireNonNull(getCache().getOrCreateTeam(team).partialStates.get(patient));
    state.append(records);
    getCache().dirtyCopies.add(state);
  }

  @Override
  public void discardState(String team, String patient) {
    deleteCopy(getCache().getOrCreateTeam(team).partialStates.remove(patient));
  }

  @Override
  public void completeState(String team, String patient, long throughVersion) {
    Team entry = getCache().getOrCreateTeam(team);
    PatientCopy state = Objects.requireNonNull(entry.partialStates.remove(patient));
    PatientCopy replaced = entry.copies.put(patient, state);
    long minVersion =
        Math.max(
            state.getMinVersion(),
            replaced != null && replaced.isBelowMinVersion() ? replaced.getMinVersion() : 0);
    state.isPartial = false;
    state.clearMinVersion();
    state.throughVersion = throughVersion;
    markArrivedCopy(state, minVersion);
    deleteCopy(replaced);
    getCache().dirtyCopies.add(state);
  }

  /**
   * Compacts the due copies if there are enough. Segments are stored in order of arrival, so
   * deleting those of one copy rewrites a database page for each, and a batch shares those pages.
   */
  private void requestCompactionBatch() {
    List<PatientCopy> copies = new ArrayList<>();
    getCache().teams.values().forEach(team -> copies.addAll(team.copies.values()));
    int copyCount = copies.size();
    copies.removeIf(copy -> !copy.isCompactionDue());
    if (copies.size() * COMPACTION_BATCH_DIVISOR >= copyCount) {
      copies.forEach(PatientCopy::requestCompaction);
      getCache().dirtyCopies.addAll(copies);
    }
  }

  private List<PatientCopy> listOutdatedCopies() {
    return getCache().teams.values().stream()
        .flatMap(team -> team.copies.values().stream())
        .filter(PatientCopy::isBelowMinVersion)
        .collect(Collectors.toList());
  }

  /** Makes the other teams' copies remember the version of {@code removed}. */
  private void markOlderCopies(@Nullable PatientCopy removed) {
    if (removed == null) {
      return;
    }
    long minVersion = removed.getMinVersion();
    removedCopies.merge(
        removed.patient,
        new RemovedCopy(removed.isBelowMinVersion() ? null : removed.team, minVersion),
        (earlier, later) -> earlier.minVersion > later.minVersion ? earlier : later);
    getCache().listCopies(removed.patient).forEach(copy -> raiseMinVersion(copy, minVersion));
  }

  /** Makes {@code copy} remember {@code minVersion}, and that of another team's removed copy. */
  private void markArrivedCopy(PatientCopy copy, long minVersion) {
    raiseMinVersion(copy, minVersion);
    RemovedCopy removed = removedCopies.get(copy.patient);
    if (removed != null) {
      if (!copy.team.equals(removed.team)) {
        raiseMinVersion(copy, removed.minVersion);
      }
      runAfterCommit(() -> removedCopies.remove(copy.patient, removed));
    }
  }

  private void raiseMinVersion(PatientCopy copy, long minVersion) {
    if (copy.getMinVersion() < minVersion) {
      copy.raiseMinVersion(minVersion);
      getCache().dirtyCopies.add(copy);
      runAfterCommit(() -> hasNewOutdatedCopy = true);
    }
  }

  private void putMetadata(Storage.MetadataRow row) {
    getCache().metadata = row;
    storage.putMetadata(row);
  }

  private boolean addPurge(Storage.PurgeRow row) {
    boolean isNew = getCache().addPurge(row);
    if (isNew) {
      storage.putPurge(row);
      getFiles()
          .removeUploads(
              upload ->
                  upload.patient().equals(row.patient())
                      && (row.record().isEmpty() || upload.record().equals(row.record())));
      // Even without a copy, free pages can hold the data of a deleted record or an uploaded write.
      storage.requestErasure();
    }
    return isNew;
  }

  private void putTeam(String team, Team entry) {
    storage.putTeam(
        new Storage.TeamRow(team, entry.cursor, entry.lastSyncMillis, entry.syncedMillis));
  }

  private PatientCopy createCopy(String team, String patient, boolean isPartial) {
    return getCache()
        .addCopy(
            new Storage.CopyRow(getCache().nextCopyId++, team, patient, isPartial, 0, 0, 0, 0));
  }

  private void deleteCopies(Map<String, PatientCopy> copies) {
    copies.values().forEach(this::deleteCopy);
    copies.clear();
  }

  private void deleteCopy(@Nullable PatientCopy copy) {
    if (copy != null) {
      getCache().dirtyCopies.remove(copy);
      List<PatientCopy> copies =
          Objects.requireNonNull(getCache().copiesByPatient.get(copy.patient));
      copies.remove(copy);
      if (copies.isEmpty()) {
        getCache().copiesByPatient.remove(copy.patient);
      }
      storage.deleteSegments(copy.id);
      storage.deleteCopy(copy.id);
      storage.requestErasure();
    }
  }

  private Cache getCache() {
    if (cache == null) {
      cache = loadCache();
    }
    return cache;
  }

  private Cache loadCache() {
    Storage.Contents contents = storage.load();
    Cache loaded = new Cache(storage);
    loaded.metadata = contents.metadata();
    for (Storage.TeamRow row : contents.teams()) {
      Team team = loaded.getOrCreateTeam(row.team());
      team.cursor = row.cursor();
      team.lastSyncMillis = row.lastSyncMillis();
      team.syncedMillis = row.syncedMillis();
    }
    for (Storage.CopyRow row : contents.copies()) {
      Team team = loaded.getOrCreateTeam(row.team());
      (row.isPartial() ? team.partialStates : team.copies).put(row.patient(), loaded.addCopy(row));
      loaded.nextCopyId = Math.max(loaded.nextCopyId, row.id() + 1);
    }
    contents.purges().forEach(loaded::addPurge);
    contents.writes().forEach(loaded.writes::addToIndexes);
    return loaded;
  }
}

package io.epochsync.client;

import io.epochsync.client.replica.RecordSet;
import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.PatientCopy;
import io.epochsync.client.store.WriteEvent;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides what the application sees. The stored copies hold only the server's data; local edits are
 * applied to them on each read, which is what rebases an edit on incoming changes.
 */
final class PatientReader {
  private static final int CACHED_OVERLAY_COUNT = 64;

  private final SyncContext context;
  private final Map<String, Overlay> overlaysByPatient = new LruMap<>(CACHED_OVERLAY_COUNT);

  PatientReader(SyncContext context) {
    this.context = context;
  }

  /**
   * Returns whether the team synced within {@code maxOfflineDuration}. Once it has not, it stays
   * hidden until it syncs, whatever the clock says. The call that finds that out notifies the
   * listeners.
   */
  boolean isTeamVisible(String team) {
    long lastSyncMillis = context.store.getLastSyncMillis(team);
    if (lastSyncMillis == 0 || context.unsavedRemovals.isTeamHidden(team)) {
      return false;
    }
    boolean hasExpired = context.offlineClock.hasExpired(lastSyncMillis);
    if (hasExpired) {
      context.unsavedRemovals.markUnverified(team);
      // The caller can be in a transaction, so the team's row is written right after it.
      context.startTimer(0, context.unsavedRemovals::trySaveUnverifiedTeams);
      context.notifyPatientsChanged(listStoredPatients(team));
    }
    return !hasExpired;
  }

  List<String> listTeams() {
    List<String> teams = context.store.listTeams();
    teams.removeIf(team -> !isTeamVisible(team));
    return teams;
  }

  List<String> listPatients(String team) {
    if (!isTeamVisible(team)) {
      return Collections.emptyList();
    }
    Set<String> patients = new TreeSet<>(context.store.listPatients(team));
    for (LocalWrite write : context.store.getWrites().listWrites()) {
      String patient = write.mutation().patient();
      if (team.equals(write.getAdmissionTeam()) && listTeams(patient).contains(team)) {
        patients.add(patient);
      }
    }
    patients.removeIf(
        patient -> context.unsavedRemovals.isCopyHidden(team, patient) || isOutdated(patient));
    return new ArrayList<>(patients);
  }

  /** Returns the patients that appear and disappear with {@code team}, visible or not. */
  Set<String> listStoredPatients(String team) {
    Set<String> patients = new LinkedHashSet<>(context.store.listPatients(team));
    for (LocalWrite write : context.store.getWrites().listWrites()) {
      if (team.equals(write.getAdmissionTeam())) {
        patients.add(write.mutation().patient());
      }
    }
    return patients;
  }

  /** Returns the visible copy with the highest version, or null. */
  @Nullable PatientCopy findNewestCopy(String patient) {
    PatientCopy newest = null;
    for (PatientCopy copy : context.store.getCopies(patient)) {
      if (isVisible(copy.getTeam(), patient)
          && (newest == null || copy.getVersion() > newest.getVersion())) {
        newest = copy;
      }
    }
    return newest;
  }

  /** Returns the visible copy, or else the hidden one, with the highest version. */
  @Nullable PatientCopy findBaseCopy(String patient) {
    PatientCopy newest = findNewestCopy(patient);
    return newest != null
        ? newest
        : context.store.getCopies(patient).stream()
            .max(Comparator.comparingLong(PatientCopy::getVersion))
            .orElse(null);
  }

  /** Returns the team of {@code copy} and its cursor, or null if it has none. */
  Mutation.@Nullable History getHistory(@Nullable PatientCopy copy) {
    String cursor = copy == null ? null : context.store.getCursor(copy.getTeam());
    return copy == null || cursor == null ? null : new Mutation.History(copy.getTeam(), cursor);
  }

  /** Returns the overlay on the patient's {@linkplain #findBaseCopy base copy}. */
  Overlay getOverlay(String patient) {
    PatientCopy copy = findBaseCopy(patient);
    Overlay overlay = overlaysByPatient.get(patient);
    if (overlay == null || !overlay.isCurrent(copy)) {
      overlay = new Overlay(context.store, patient, copy);
      overlaysByPatient.put(patient, overlay);
    }
    return overlay;
  }

  /** Returns the visible teams that have a copy of the patient, or else a write that admits it. */
  List<String> listTeams(String patient) {
    Set<String> teams = new TreeSet<>();
    context.store.getCopies(patient).forEach(copy -> teams.add(copy.getTeam()));
    if (teams.isEmpty()) {
      teams.addAll(getOverlay(patient).admissionTeams);
    }
    teams.removeIf(team -> !isVisible(team, patient));
    return Collections.unmodifiableList(new ArrayList<>(teams));
  }

  boolean hasView(String patient) {
    return !listTeams(patient).isEmpty() && !isOutdated(patient);
  }

  /**
   * Returns the records of the patient's view that {@code recordFilter} accepts, or null without a
   * view.
   */
  @Nullable RecordSet readRecords(String patient, Predicate<String> recordFilter) {
    Overlay overlay = getOverlay(patient);
    return hasView(patient) ? readRecords(patient, overlay, recordFilter) : null;
  }

  private RecordSet readRecords(String patient, Overlay overlay, Predicate<String> recordFilter) {
    RecordSet records =
        overlay.copy == null
            ? new RecordSet(recordFilter)
            : context.store.readRecords(overlay.copy, recordFilter);
    overlay.getShownWrites().forEach(write -> records.apply(write.mutation().operations()));
    records.removeRecords(record -> context.unsavedRemovals.isRecordPurged(patient, record));
    return records;
  }

  @Nullable PatientView readPatient(String patient) {
    Overlay overlay = getOverlay(patient);
    PatientCopy copy = overlay.copy;
    // The overlay's copy is hidden only if all are, and a hidden team stays so.
    List<String> teams = listTeams(patient);
    if (teams.isEmpty() || isOutdated(patient)) {
      return null;
    }
    RecordSet records = readRecords(patient, overlay, record -> true);
    Map<String, RecordWrites> shownWrites = new HashMap<>();
    overlay
        .getWritesByRecord()
        .forEach((record, writes) -> shownWrites.put(record, writes.createCopy()));
    return new PatientView(
        patient,
        teams,
        new ViewVersion(
            patient,
            copy == null ? 0 : copy.getVersion(),
            getHistory(copy),
            copy == null ? teams.get(0) : null,
            context.lastKeyMillis,
            shownWrites),
        copy == null || copy.isExact(),
        overlay.getQueuedWriteCount(),
        records.toJsonValues(),
        // After a restore, another team's copy can have other data at a lower or equal version.
        copy == null ? null : toInstant(context.store.getSyncedMillis(copy.getTeam(), patient)));
  }

  TeamStatus readTeamStatus(String team) {
    return isTeamVisible(team)
        ? context.progress.createStatus(
            team, toInstant(context.store.getSyncedMillis(team)), context.store.countPatients(team))
        : context.progress.createStatus(team, null, 0);
  }

  private static @Nullable Instant toInstant(long syncedMillis) {
    return syncedMillis == 0 ? null : Instant.ofEpochMilli(syncedMillis);
  }

  /** Returns {@code write} without its operations on data that a page has reported as purged. */
  LocalWrite excludePurgedData(LocalWrite write) {
    String patient = write.mutation().patient();
    if (context.store.isPatientPurged(patient)
        || context.unsavedRemovals.isPatientPurged(patient)
        || context.unsavedRemovals.isWritePurged(write, UnsavedRemovals.ALL_RECORDS)) {
      return write.applyEvent(new WriteEvent.WritePurge());
    }
    Set<String> purgedRecords = context.store.getPurgedRecords(patient);
    if (purgedRecords.isEmpty() && context.unsavedRemovals.isEmpty()) {
      return write;
    }
    return write.applyEvent(
        new WriteEvent.RecordPurge(
            record ->
                purgedRecords.contains(record)
                    || context.unsavedRemovals.isRecordPurged(patient, record)
                    || context.unsavedRemovals.isWritePurged(write, record)));
  }

  /** Returns whether the patient of {@code write} has no copy, and no resync can bring it back. */
  boolean isCopyMissing(LocalWrite write) {
    return !write.isAwaitingResync()
        && context.store.getCopies(write.mutation().patient()).isEmpty();
  }

  List<LocalWrite> listUnappliedWrites() {
    return context.store.getWrites().listWrites().stream()
        .filter(write -> !write.hasStatus(MutationResult.Status.APPLIED))
        .map(this::excludeHiddenData)
        .collect(Collectors.toList());
  }

  List<LocalWrite> listHeldWrites(String patient) {
    return context.store.getWrites().listWrites(patient).stream()
        .map(this::excludeHiddenData)
        .filter(write -> write.hasStatus(MutationResult.Status.HELD))
        .collect(Collectors.toList());
  }

  /**
   * Returns {@code write} without purged data, and without its operations if the server has them
   * too and no copy of its patient is visible.
   */
  LocalWrite excludeHiddenData(LocalWrite write) {
    String patient = write.mutation().patient();
    // Release 0.1.0 kept and showed the text of a lost patient's write. A sync erases it.
    boolean isHidden =
        write.isHeldOrDiscarded()
            && (write.mutation().after() != null || !context.store.getCopies(patient).isEmpty())
            && findNewestCopy(patient) == null;
    return excludePurgedData(isHidden ? write.applyEvent(new WriteEvent.PatientLoss()) : write);
  }

  /** Returns whether the view would lack a change that a removed or hidden copy has shown. */
  private boolean isOutdated(String patient) {
    long minVersion =
        context.store.getCopies(patient).stream()
            .mapToLong(PatientCopy::getMinVersion)
            .max()
            .orElse(0);
    PatientCopy copy = findNewestCopy(patient);
    return copy != null
        && copy.getVersion() < minVersion
        && !getOverlay(patient).includesVersionsThrough(minVersion);
  }

  private boolean isVisible(String team, String patient) {
    return isTeamVisible(team) && !context.unsavedRemovals.isCopyHidden(team, patient);
  }
}

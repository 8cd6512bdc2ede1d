package io.epochsync.client;

import io.epochsync.client.replica.RecordSet;
import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.PatientCopy;
import io.epochsync.protocol.MutationResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides what the application sees. The stored copies hold only the server's data; local edits are
 * applied to them on each read, which is what rebases an edit on incoming changes.
 */
final class PatientReader {
  private final SyncContext context;

  PatientReader(SyncContext context) {
    this.context = context;
  }

  /**
   * Returns whether the team synced within {@code maxOfflineDuration} of the wall-clock time. Once
   * it has not, it stays hidden until it syncs, whatever the clock says.
   */
  boolean isTeamVisible(String team) {
    long lastSyncMillis = context.store.getLastSyncMillis(team);
    if (lastSyncMillis == 0 || context.unsavedRemovals.isTeamHidden(team)) {
      return false;
    }
    // The absolute value keeps a clock that was set far back from extending the duration.
    boolean hasExpired =
        Math.abs(context.runtime.scheduler().getWallClockMillis() - lastSyncMillis)
            > context.config.maxOfflineDuration().toMillis();
    if (hasExpired) {
      context.unsavedRemovals.markUnverified(team);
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
      if (team.equals(getNewPatientTeam(write))) {
        patients.add(write.mutation().patient());
      }
    }
    patients.removeIf(patient -> context.unsavedRemovals.isCopyHidden(team, patient));
    return new ArrayList<>(patients);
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

  /** Returns whether the patient is visible without a copy, because a local write creates it. */
  boolean isCreationVisible(String patient) {
    return context.store.getWrites().listWrites(patient).stream()
        .map(this::getNewPatientTeam)
        .anyMatch(team -> team != null && isVisible(team, patient));
  }

  @Nullable PatientView readPatient(String patient) {
    List<LocalWrite> writes = context.store.getWrites().listWrites(patient);
    Set<String> teams = new TreeSet<>();
    context.store.getCopies(patient).forEach(copy -> teams.add(copy.getTeam()));
    for (LocalWrite write : writes) {
      String newPatientTeam = getNewPatientTeam(write);
      if (newPatientTeam != null) {
        teams.add(newPatientTeam);
      }
    }
    teams.removeIf(team -> !isVisible(team, patient));
    if (teams.isEmpty()) {
      return null;
    }
    PatientCopy copy = findNewestCopy(patient);
    long version = copy == null ? 0 : copy.getVersion();
    RecordSet records = copy == null ? new RecordSet() : context.store.readRecords(copy);
    int queuedWriteCount = 0;
    for (LocalWrite write : writes) {
      MutationResult result = write.result();
      queuedWriteCount += result == null ? 1 : 0;
      if (result == null || result.version() > version) {
        records.apply(write.mutation().operations());
      }
    }
    records.removeRecords(record -> context.unsavedRemovals.isRecordPurged(patient, record));
    return new PatientView(
        patient,
        Collections.unmodifiableList(new ArrayList<>(teams)),
        version,
        copy == null || copy.isExact(),
        queuedWriteCount,
        records.toJsonValues());
  }

  /** Returns {@code write} without its operations on data that a page has reported as purged. */
  LocalWrite excludePurgedData(LocalWrite write) {
    String patient = write.mutation().patient();
    if (context.store.isPatientPurged(patient)
        || context.unsavedRemovals.isPatientPurged(patient)) {
      return write.purgeAllOperations();
    }
    Set<String> purgedRecords = context.store.getPurgedRecords(patient);
    if (purgedRecords.isEmpty() && context.unsavedRemovals.isEmpty()) {
      return write;
    }
    return write.excludePurgedRecords(
        record ->
            purgedRecords.contains(record)
                || context.unsavedRemovals.isRecordPurged(patient, record));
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

  /** Returns {@code write} as it will be stored once the unsaved removals are saved. */
  private LocalWrite excludeHiddenData(LocalWrite write) {
    if (context.unsavedRemovals.isEmpty()) {
      return write;
    }
    String patient = write.mutation().patient();
    List<PatientCopy> copies = context.store.getCopies(patient);
    boolean isLost =
        !copies.isEmpty()
            && copies.stream()
                .allMatch(copy -> context.unsavedRemovals.isCopyHidden(copy.getTeam(), patient));
    return excludePurgedData(
        isLost && write.isHeldOrDiscarded() ? write.withoutOperations() : write);
  }

  private boolean isVisible(String team, String patient) {
    return isTeamVisible(team) && !context.unsavedRemovals.isCopyHidden(team, patient);
  }

  /** Returns the team of a patient that exists, so far, only as {@code write}. */
  private @Nullable String getNewPatientTeam(LocalWrite write) {
    boolean isInEffect = write.isQueued() || write.hasStatus(MutationResult.Status.APPLIED);
    return write.createsUndeliveredPatient()
            && isInEffect
            && context.store.getCopies(write.mutation().patient()).isEmpty()
        ? write.mutation().team()
        : null;
  }
}

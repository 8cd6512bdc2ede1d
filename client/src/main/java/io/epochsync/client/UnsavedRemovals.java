package io.epochsync.client;

import io.epochsync.client.store.LocalStore;
import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.Storage;
import io.epochsync.client.store.StorageException;
import io.epochsync.client.store.Upload;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.MutationResult.Status;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The removals of pages that the storage refused, for example on a full disk. Reads exclude their
 * data at once, and {@link #saveRemovals} deletes it when the storage permits. No cursor advances,
 * so the server sends each removal again.
 *
 * <p>They are kept in memory. A marker in the storage tells the next process that it lacks some,
 * and that process hides each team until the team's removals have arrived again.
 */
final class UnsavedRemovals {
  static final String ALL_RECORDS = "";

  /** It is no valid record ID either. */
  static final String ALL_UPLOADS = " ";

  private static final int MAX_REMOVALS_PER_TRANSACTION = 64;

  private sealed interface Removal {
    String patient();
  }

  private record LostCopy(String team, String patient) implements Removal {}

  private record PurgedPatient(String patient) implements Removal {}

  private record PurgedRecord(String patient, String record) implements Removal {}

  private record PurgedWrite(String patient, String key, String record) implements Removal {}

  private final Storage storage;
  private final LocalStore store;
  private final Set<Removal> removals = new LinkedHashSet<>();

  /** The teams that lose all their patients, and whose cursor is still stored. */
  private final Set<String> clearedTeams = new LinkedHashSet<>();

  /**
   * The teams that may lack removals: they have expired, or an earlier process did not save some.
   */
  private final Set<String> unverifiedTeams = new HashSet<>();

  private boolean isMarkerSet;

  UnsavedRemovals(Storage storage, LocalStore store) {
    this.storage = storage;
    this.store = store;
    isMarkerSet = storage.hasMarker(Storage.Marker.UNSAVED_REMOVALS);
    if (isMarkerSet) {
      unverifiedTeams.addAll(store.listTeams());
    }
  }

  /** Returns whether {@code event} deletes all patients of its team. */
  static boolean clearsTeam(Event event) {
    return event instanceof Event.RemoveTeam
        || (event instanceof Event.Resync resync
            && resync.reason().getScope() == Event.ResyncScope.TEAM);
  }

  boolean isEmpty() {
    return removals.isEmpty() && clearedTeams.isEmpty();
  }

  boolean isTeamHidden(String team) {
    return clearedTeams.contains(team) || unverifiedTeams.contains(team);
  }

  boolean isCopyHidden(String team, String patient) {
    return removals.contains(new LostCopy(team, patient)) || isPatientPurged(patient);
  }

  /** Returns the patients that {@code team} has lost, and whose copy is still stored. */
  Set<String> listLostCopies(String team) {
    Set<String> patients = new HashSet<>();
    for (Removal removal : removals) {
      if (removal instanceof LostCopy copy
          && copy.team().equals(team)
          && store.getCopies(copy.patient()).stream()
              .anyMatch(stored -> stored.getTeam().equals(team))) {
        patients.add(copy.patient());
      }
    }
    return patients;
  }

  boolean isPatientPurged(String patient) {
    return removals.contains(new PurgedPatient(patient));
  }

  boolean isRecordPurged(String patient, String record) {
    return removals.contains(new PurgedRecord(patient, record));
  }

  boolean isWritePurged(LocalWrite write, String record) {
    return removals.contains(
        new PurgedWrite(write.mutation().patient(), write.mutation().key(), record));
  }

  boolean isUploadPurged(Upload upload) {
    String patient = upload.patient();
    return isPatientPurged(patient)
        || isRecordPurged(patient, upload.record())
        || removals.contains(new PurgedWrite(patient, upload.key(), upload.record()))
        || removals.contains(new PurgedWrite(patient, upload.key(), ALL_UPLOADS));
  }

  /**
   * Adds the purge of what the write {@code key} has for {@code record}, or of its {@link
   * #ALL_RECORDS} or {@link #ALL_UPLOADS}.
   */
  void addPurgedWrite(String patient, String key, String record) {
    removals.add(new PurgedWrite(patient, key, record));
    updateMarker();
  }

  /** Adds the removals among the team's {@code events}. */
  void addRemovals(String team, List<Event> events) {
    for (Event event : events) {
      if (event instanceof Event.RemovePatient removal) {
        removals.add(
            removal.reason() == Event.RemoveReason.PURGED
                ? new PurgedPatient(removal.patient())
                : new LostCopy(team, removal.patient()));
      } else if (event instanceof Event.RemoveRecord removal) {
        removals.add(new PurgedRecord(removal.patient(), removal.record()));
      } else if (clearsTeam(event) && store.hasTeam(team)) {
        addTeam(team);
      }
    }
    updateMarker();
  }

  /** Adds the removal of the team's cursor and of all its patients. */
  void addTeam(String team) {
    clearedTeams.add(team);
    store.listPatients(team).forEach(patient -> removals.add(new LostCopy(team, patient)));
    store.getWrites().listWritesAwaitingResync(team).stream()
        .filter(write -> write.hasStatus(Status.APPLIED))
        .forEach(write -> removals.add(new LostCopy(team, write.mutation().patient())));
    updateMarker();
  }

  /** Hides {@code team} until all its removals have arrived. */
  void markUnverified(String team) {
    unverifiedTeams.add(team);
    updateMarker();
  }

  /** Records that this process has received all removals of {@code team}. */
  void markVerified(String team) {
    unverifiedTeams.remove(team);
    updateMarker();
  }

  /**
   * Deletes the data, or throws {@link StorageException} after deleting as much as it can. A
   * transaction needs as much free space as it deletes, so a failed one is repeated at half the
   * size.
   *
   * @param patientConsumer is called in the transaction for each patient that lost data
   */
  void saveRemovals(Consumer<String> patientConsumer) {
    if (!clearedTeams.isEmpty()) {
      store.runUpdate(() -> clearedTeams.forEach(this::resetTeam));
      clearedTeams.clear();
    }
    List<Removal> pending = new ArrayList<>(removals);
    int batchSize = MAX_REMOVALS_PER_TRANSACTION;
    boolean hasJustFailed = false;
    for (int start = 0; start < pending.size(); ) {
      List<Removal> batch = pending.subList(start, Math.min(pending.size(), start + batchSize));
      try {
        store.runUpdate(() -> batch.forEach(removal -> applyRemoval(removal, patientConsumer)));
        batch.forEach(removals::remove);
        start += batch.size();
        hasJustFailed = false;
      } catch (StorageException e) {
        // A failure makes the storage reclaim space, so only a second one shows that the batch is
        // too large.
        if (hasJustFailed && batch.size() == 1) {
          throw e;
        } else if (hasJustFailed) {
          batchSize = batch.size() / 2;
        }
        hasJustFailed = true;
      }
    }
    trySaveUnverifiedTeams();
  }

  /** Replaces the marker, which hides every team after a restart, by a row for each team. */
  void trySaveUnverifiedTeams() {
    unverifiedTeams.removeIf(team -> !store.hasTeam(team));
    if (!unverifiedTeams.isEmpty()) {
      try {
        store.runUpdate(() -> unverifiedTeams.forEach(team -> store.setLastSyncMillis(team, 0)));
        unverifiedTeams.clear();
      } catch (StorageException e) {
        // The marker stays set.
      }
    }
    updateMarker();
  }

  private void resetTeam(String team) {
    store.setCursor(team, null);
    store.setLastSyncMillis(team, 0);
    store.setSyncedMillis(team, 0);
    store.removePartialStates(team);
  }

  private void applyRemoval(Removal removal, Consumer<String> patientConsumer) {
    if (removal instanceof LostCopy copy) {
      store.removePatientEarly(copy.team(), copy.patient());
      new UncheckedWrites(store).endResync(copy.team(), copy.patient()::equals);
    } else if (removal instanceof PurgedRecord purge) {
      store.purgeRecord(purge.patient(), purge.record());
    } else if (removal instanceof PurgedPatient) {
      store.purgePatient(removal.patient());
    } else if (removal instanceof PurgedWrite purge) {
      store
          .getFiles()
          .removeUploads(upload -> upload.key().equals(purge.key()) && isUploadPurged(upload));
    }
    patientConsumer.accept(removal.patient());
  }

  private void updateMarker() {
    boolean isNeeded = !isEmpty() || !unverifiedTeams.isEmpty();
    if (isNeeded != isMarkerSet
        && storage.trySetMarker(Storage.Marker.UNSAVED_REMOVALS, isNeeded)) {
      isMarkerSet = isNeeded;
    }
  }
}

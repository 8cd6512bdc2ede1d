package io.epochsync.bench.check;

import io.epochsync.client.replica.ReplicaStore;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Operations;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A tablet's copy of one team, reduced to each patient's version, for the client's page rules. */
final class VersionStore implements ReplicaStore {
  /** The version of a patient that the tablet does not hold. */
  static final int ABSENT = -1;

  private final Map<String, TeamPatient> patientsById;
  private final int[] versions;
  private final Map<String, Long> partialVersions = new HashMap<>();
  private final Set<String> purgedPatients = new HashSet<>();
  private @Nullable String cursor;

  VersionStore(Map<String, TeamPatient> patientsById) {
    this.patientsById = patientsById;
    versions = new int[patientsById.size()];
    Arrays.fill(versions, ABSENT);
  }

  int getHeldVersion(TeamPatient patient) {
    return versions[patient.slot()];
  }

  void setHeldVersion(TeamPatient patient, int version) {
    versions[patient.slot()] = version;
  }

  @Override
  public @Nullable String getCursor(String team) {
    return cursor;
  }

  @Override
  public void setCursor(String team, @Nullable String cursor) {
    this.cursor = cursor;
  }

  @Override
  public void removeTeam(String team) {
    cursor = null;
    removeAllPatients(team);
  }

  @Override
  public void removeAllPatients(String team) {
    Arrays.fill(versions, ABSENT);
    partialVersions.clear();
  }

  @Override
  public void removePartialStates(String team) {
    partialVersions.clear();
  }

  @Override
  public void removePatient(String team, String patient) {
    partialVersions.remove(patient);
    if (patientsById.containsKey(patient)) {
      versions[getSlot(patient)] = ABSENT;
    }
  }

  @Override
  public void purgePatient(String patient) {
    removePatient("", patient);
    purgedPatients.add(patient);
  }

  @Override
  public void purgeRecord(String patient, String record) {
    // No workload purges a record, so the replay reports this event as a violation.
  }

  @Override
  public boolean isPatientPurged(String patient) {
    return purgedPatients.contains(patient);
  }

  @Override
  public Set<String> getPurgedRecords(String patient) {
    return Set.of();
  }

  @Override
  public long getVersion(String team, String patient) {
    return Math.max(0, versions[getSlot(patient)]);
  }

  @Override
  public void applyChange(String team, Event.Change change) {
    int slot = getSlot(change.patient());
    // Every patient is imported with records, so changes without a state give no complete copy.
    if (versions[slot] != ABSENT) {
      versions[slot] = (int) change.version();
    }
  }

  @Override
  public long getPartialStateVersion(String team, String patient) {
    return partialVersions.getOrDefault(patient, NO_PARTIAL_STATE);
  }

  @Override
  public void beginState(String team, String patient, long version) {
    partialVersions.put(patient, version);
  }

  @Override
  public void appendState(String team, String patient, Operations records) {
    // The replay compares the records by their digest.
  }

  @Override
  public void discardState(String team, String patient) {
    partialVersions.remove(patient);
  }

  @Override
  public void completeState(String team, String patient, long throughVersion) {
    versions[getSlot(patient)] = Objects.requireNonNull(partialVersions.remove(patient)).intValue();
  }

  private int getSlot(String patient) {
    return Objects.requireNonNull(patientsById.get(patient)).slot();
  }
}

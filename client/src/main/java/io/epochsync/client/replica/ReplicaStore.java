package io.epochsync.client.replica;

import io.epochsync.protocol.Event;
import io.epochsync.protocol.Operations;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What {@link PageApplier} changes: for each team a cursor, one copy of each patient, and partly
 * received states; and for all teams, the purged IDs. An implementation enforces no protocol rule.
 */
public interface ReplicaStore {
  /** The result of {@link #getPartialStateVersion} if no state of the patient is in progress. */
  long NO_PARTIAL_STATE = -1;

  @Nullable String getCursor(String team);

  /** Stores the team's cursor. A null cursor keeps the team and its patients. */
  void setCursor(String team, @Nullable String cursor);

  /** Drops the team with its cursor, copies and partial states. */
  void removeTeam(String team);

  /** Drops the team's copies and partial states, and the time at which they were current. */
  void removeAllPatients(String team);

  void removePartialStates(String team);

  /** Drops the team's copy and partial state of the patient, if any. */
  void removePatient(String team, String patient);

  /** Drops the patient's copies and partial states in all teams, and remembers the ID. */
  void purgePatient(String patient);

  /** Erases the record from the copies and partial states of all teams, and remembers the ID. */
  void purgeRecord(String patient, String record);

  boolean isPatientPurged(String patient);

  Set<String> getPurgedRecords(String patient);

  /** Returns the version of the team's copy of the patient, or 0 if there is none. */
  long getVersion(String team, String patient);

  /** Applies the change to the team's copy, which it creates if necessary, and sets its version. */
  void applyChange(String team, Event.Change change);

  long getPartialStateVersion(String team, String patient);

  /** Starts an empty partial state, replacing any other of this team and patient. */
  void beginState(String team, String patient, long version);

  /** Adds records to the partial state. The fields of a record that it already has are merged. */
  void appendState(String team, String patient, Operations records);

  /** Drops the partial state, and keeps the team's copy of the patient. */
  void discardState(String team, String patient);

  /** Replaces the team's copy of the patient with the partial state. */
  void completeState(String team, String patient, long throughVersion);
}

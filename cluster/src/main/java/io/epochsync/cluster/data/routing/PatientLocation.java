package io.epochsync.cluster.data.routing;

import io.epochsync.core.message.HandoffKey;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.patient.Assignment;
import io.epochsync.core.patient.PatientCopy;
import org.jspecify.annotations.Nullable;

/**
 * The copy with the records and the ledger of {@code patient}: that of {@code home}, or the evicted
 * one that {@code transfer} has yet to bring there.
 */
public record PatientLocation(String patient, TeamRef home, @Nullable Transfer transfer) {
  /**
   * The handoff {@code key} to the home of {@code assignment}. While it is pending, the copy at its
   * source is current, and no later operation of the patient has started.
   */
  public record Transfer(HandoffKey key, Assignment assignment) {}

  public int getPartition() {
    return transfer == null ? home.partition() : transfer.key.source();
  }

  /** Returns null if the copy has moved. It can miss; see {@code CachedStore}. */
  public @Nullable PatientCopy findCopy(Partition state) {
    PatientCopy copy =
        transfer == null
            ? state.findCopy(home.name(), patient)
            : state.getOutgoingHandoffs().findSourceCopy(transfer.key.id());
    // After an undeclared restore of the source, the ID can be that of another patient's handoff.
    return copy == null
            || copy.getRole() == PatientCopy.Role.MIRROR
            || !copy.getPatient().equals(patient)
        ? null
        : copy;
  }

  public Assignment getAssignment(PatientCopy copy) {
    return transfer == null ? copy.getAssignment() : transfer.assignment;
  }

  /**
   * Returns whether {@code state} has deleted the evicted copy, whose reads no purge then stops.
   */
  public boolean hasEnded(Partition state) {
    return transfer != null && !state.getOutgoingHandoffs().containsHandoff(transfer.key.id());
  }
}

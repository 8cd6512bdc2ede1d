package io.epochsync.core.page;

import io.epochsync.core.model.Author;
import io.epochsync.core.team.Removal;
import io.epochsync.core.team.Team;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The record data that a response can contain: the states of {@code patients} and the changes from
 * {@code fromOffset} up to {@code toOffset}, as visible at {@code accessEpoch}.
 *
 * @param reader the member who receives it, or null for an administrator
 */
public record PageScope(
    Team team,
    @Nullable Author reader,
    long accessEpoch,
    Set<String> patients,
    long fromOffset,
    long toOffset) {
  /**
   * Returns the scope of a read of {@code patient}, whose {@code reader} is null for an
   * administrator.
   */
  public static PageScope ofPatient(Team team, @Nullable Author reader, String patient) {
    return new PageScope(team, reader, team.getAccessEpoch(), Set.of(patient), 0, 0);
  }

  public boolean hasRecordData() {
    return !patients.isEmpty() || fromOffset < toOffset;
  }

  public boolean isAffectedBy(Removal removal) {
    return patients.contains(removal.patient()) || removal.overlaps(fromOffset, toOffset);
  }

  public boolean isReaderDenied() {
    return reader != null && team.findDenial(reader) != null;
  }

  /** Returns whether the response may still be sent, given everything applied since its plan. */
  public boolean isStillVisible() {
    return !isReaderDenied()
        && !team.getAccessLog().mayHaveRemovalAfter(accessEpoch, this::isAffectedBy);
  }
}

package io.epochsync.core.team;

import io.epochsync.protocol.Event;
import org.jspecify.annotations.Nullable;

/**
 * An entry of a team's access log. The data that it removes lies in the feed from {@code
 * fromOffset} up to, but not including, {@code toOffset}.
 *
 * @param record the purged record, or null if the whole patient left the team
 */
public record Removal(
    String team,
    long epoch,
    String patient,
    @Nullable String record,
    boolean isPurge,
    long fromOffset,
    long toOffset) {
  public boolean overlaps(long startOffset, long endOffset) {
    return Math.max(fromOffset, startOffset) < Math.min(toOffset, endOffset);
  }

  public Event toEvent() {
    return record != null
        ? new Event.RemoveRecord(patient, record)
        : new Event.RemovePatient(
            patient, isPurge ? Event.RemoveReason.PURGED : Event.RemoveReason.ACCESS_REVOKED);
  }
}

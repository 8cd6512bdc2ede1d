package io.epochsync.core.team;

import io.epochsync.core.store.Table;
import io.epochsync.protocol.Event;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An entry of a team's access log. The data that it removes lies in the feed from {@code
 * fromOffset} up to, but not including, {@code toOffset}.
 *
 * @param record the purged record, or null if the whole patient left the team
 * @param evictedCopy null for a record, and in a removal that release 0.2.0 or earlier has stored
 */
public record Removal(
    String team,
    long epoch,
    String patient,
    @Nullable String record,
    boolean isPurge,
    long fromOffset,
    long toOffset,
    @Nullable EvictedCopy evictedCopy) {
  /** The admission epoch and the last version of the copy that left the team. */
  public record EvictedCopy(long admissionEpoch, long version) {}

  public boolean overlaps(long startOffset, long endOffset) {
    return Math.max(fromOffset, startOffset) < Math.min(toOffset, endOffset);
  }

  /** Returns a view of those of {@code removals}, which are in epoch order, after {@code epoch}. */
  static <T> List<T> selectAfter(List<T> removals, ToLongFunction<T> getEpoch, long epoch) {
    int low = 0;
    int high = removals.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getEpoch.applyAsLong(removals.get(middle)) <= epoch) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return removals.subList(low, removals.size());
  }

  byte[] createKey(Table table) {
    return table.createKey(team, epoch);
  }

  public Event toEvent() {
    return record != null
        ? new Event.RemoveRecord(patient, record)
        : new Event.RemovePatient(
            patient, isPurge ? Event.RemoveReason.PURGED : Event.RemoveReason.ACCESS_REVOKED);
  }
}

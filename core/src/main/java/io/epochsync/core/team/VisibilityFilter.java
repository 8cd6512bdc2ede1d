package io.epochsync.core.team;

import io.epochsync.protocol.ChangeBlock;
import io.epochsync.protocol.Event;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Drops the changes of evicted patients and the operations on purged records. Not thread-safe. */
final class VisibilityFilter implements ChangeBlock.Filter {
  private final Map<String, Long> firstVisibleOffsets = new HashMap<>();
  private final Map<String, Set<String>> purgedRecords = new HashMap<>();

  /** The patients whose purged records are read when one of their changes is filtered. */
  private final Set<String> unreadPatients = new HashSet<>();

  private final Function<String, Set<String>> recordReader;

  VisibilityFilter(List<FeedRemovals.Run> runs, Function<String, Set<String>> recordReader) {
    this.recordReader = recordReader;
    for (FeedRemovals.Run run : runs) {
      Removal removal = run.last();
      if (run.count() > 1) {
        unreadPatients.add(removal.patient());
      }
      firstVisibleOffsets.merge(
          removal.patient(), removal.record() == null ? removal.toOffset() : 0, Math::max);
      if (removal.record() != null) {
        purgedRecords
            .computeIfAbsent(removal.patient(), patient -> new HashSet<>())
            .add(removal.record());
      }
    }
  }

  static VisibilityFilter createEmpty() {
    return new VisibilityFilter(List.of(), _ -> Set.of());
  }

  @Override
  public boolean affectsAnyPatient() {
    return !firstVisibleOffsets.isEmpty();
  }

  @Override
  public boolean affectsPatient(String patient) {
    return firstVisibleOffsets.containsKey(patient);
  }

  @Override
  public Event.@Nullable Change filterChange(Event.Change change) {
    if (change.offset() < firstVisibleOffsets.getOrDefault(change.patient(), 0L)) {
      return null;
    }
    if (unreadPatients.remove(change.patient())) {
      purgedRecords.put(change.patient(), recordReader.apply(change.patient()));
    }
    return change.withOperations(
        change.operations().excludeRecords(purgedRecords.getOrDefault(change.patient(), Set.of())));
  }
}

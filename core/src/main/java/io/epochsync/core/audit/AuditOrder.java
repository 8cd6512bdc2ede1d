package io.epochsync.core.audit;

import io.epochsync.core.access.Target;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Sorts the audit events of a backup by time, but keeps the access changes and purges of each
 * target in their commit order, also if a clock was set back between them. Not thread-safe.
 */
public final class AuditOrder {
  private final long sinceMillis;
  private final Map<Target, Long> lastMillisByTarget = new HashMap<>();
  private final List<Entry> entries = new ArrayList<>();

  private record Entry(long orderMillis, AuditEvent event) {}

  /** Keeps the events from {@code sinceMillis} on, and every later change of their targets. */
  public AuditOrder(long sinceMillis) {
    this.sinceMillis = sinceMillis;
  }

  /** Takes the next event. Those of one stream must be in their order. */
  public void addEvent(AuditEvent event) {
    boolean isFromDirectory = isFromDirectory(event.action());
    long orderMillis =
        isFromDirectory
            ? Math.max(event.timeMillis(), lastMillisByTarget.getOrDefault(event.target(), 0L))
            : event.timeMillis();
    if (orderMillis >= sinceMillis) {
      entries.add(new Entry(orderMillis, event));
      if (isFromDirectory) {
        lastMillisByTarget.put(event.target(), orderMillis);
      }
    }
  }

  public List<AuditEvent> listEvents() {
    return entries.stream()
        .sorted(Comparator.comparingLong(Entry::orderMillis))
        .map(Entry::event)
        .toList();
  }

  /** A target's directory is in one stream. The other events are in those of its teams. */
  private static boolean isFromDirectory(AuditEvent.Action action) {
    return switch (action) {
      case HELD_WRITE_RELEASED,
          HELD_WRITE_DISCARDED,
          LATE_NOTES_ENABLED,
          LATE_NOTES_DISABLED,
          LATE_NOTE_ACCEPTED ->
          false;
      default -> true;
    };
  }
}

package io.epochsync.client;

import io.epochsync.protocol.Backlog;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Page;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The part of each {@link TeamStatus} that is not stored. */
final class CatchUpProgress {
  private final Set<String> currentTeams = new HashSet<>();
  private final Map<String, Backlog> backlogsByTeam = new HashMap<>();

  /** Takes the header of a response, before its pages. */
  void recordBacklog(String team, Backlog backlog) {
    backlogsByTeam.put(team, backlog);
  }

  /** Takes a page that was stored. */
  void recordPage(String team, Page page) {
    if (!page.hasMore()) {
      currentTeams.add(team);
      backlogsByTeam.remove(team);
      return;
    }
    currentTeams.remove(team);
    Backlog backlog = backlogsByTeam.get(team);
    if (backlog != null) {
      long changeCount = page.events().stream().filter(Event.Change.class::isInstance).count();
      backlogsByTeam.put(
          team,
          new Backlog(backlog.patientCount(), Math.max(0, backlog.changeCount() - changeCount)));
    }
  }

  void recordFailure(String team) {
    currentTeams.remove(team);
  }

  void removeTeam(String team) {
    currentTeams.remove(team);
    backlogsByTeam.remove(team);
  }

  TeamStatus createStatus(String team, @Nullable Instant syncedAt, long storedPatientCount) {
    if (syncedAt != null && currentTeams.contains(team)) {
      return new TeamStatus(syncedAt, true, storedPatientCount, storedPatientCount, 0L);
    }
    Backlog backlog = backlogsByTeam.get(team);
    return backlog == null
        ? new TeamStatus(syncedAt, false, null, storedPatientCount, null)
        : new TeamStatus(
            syncedAt, false, backlog.patientCount(), storedPatientCount, backlog.changeCount());
  }
}

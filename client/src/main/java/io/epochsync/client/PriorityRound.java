package io.epochsync.client;

import io.epochsync.protocol.Event;
import io.epochsync.protocol.Page;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The priority patients that one team has yet to list in this sync or connection. Their states
 * advance no cursor, so each round downloads them again.
 */
final class PriorityRound {
  /** After this time without a page, a failure starts a round even if the backlog got no turn. */
  private static final long MAX_SILENCE_MILLIS = 60_000;

  private final Set<String> pendingPatients = new LinkedHashSet<>();
  private List<String> patients = Collections.emptyList();

  /** Whether this round has sent the latest request. A late page can outlast its round. */
  private boolean hasSentRequest;

  private boolean hasOrdinaryPage;
  private long lastPageMillis;

  /** Replaces the patients, and returns whether any is new and has joined this round. */
  boolean setPatients(List<String> newPatients) {
    List<String> added = new ArrayList<>(newPatients);
    added.removeAll(patients);
    pendingPatients.addAll(added);
    List<String> pending = new ArrayList<>(newPatients);
    pending.retainAll(pendingPatients);
    pendingPatients.clear();
    pendingPatients.addAll(pending);
    patients = newPatients;
    return !added.isEmpty();
  }

  void restart() {
    pendingPatients.clear();
    pendingPatients.addAll(patients);
    hasSentRequest = false;
    hasOrdinaryPage = false;
  }

  /** On a link that fails every few seconds, a round for each failure would starve the backlog. */
  void recordFailure(long nowMillis) {
    if (hasOrdinaryPage || nowMillis - lastPageMillis >= MAX_SILENCE_MILLIS) {
      restart();
    }
  }

  /** Returns the patients for the next request, which is an ordinary one if there are none. */
  List<String> startRequest() {
    hasSentRequest = true;
    return new ArrayList<>(pendingPatients);
  }

  /** Takes a page that was stored. */
  void recordPage(Page page, long nowMillis) {
    lastPageMillis = nowMillis;
    List<Event> events = page.events();
    if (events.stream().anyMatch(UnsavedRemovals::clearsTeam)) {
      // The resync has deleted the states of this round.
      pendingPatients.addAll(patients);
    }
    if (!events.isEmpty() && events.get(events.size() - 1) instanceof Event.Priority priority) {
      if (priority.current().isEmpty() && priority.skipped().isEmpty()) {
        // A server that lists no ID must not cause a busy loop.
        pendingPatients.clear();
      } else if (hasSentRequest) {
        priority.current().forEach(pendingPatients::remove);
        priority.skipped().forEach(pendingPatients::remove);
      }
    } else {
      hasOrdinaryPage |= PageProcessor.completesRemovals(page);
    }
    if (!page.hasMore() && hasSentRequest) {
      pendingPatients.clear();
      hasOrdinaryPage = true;
    }
  }
}

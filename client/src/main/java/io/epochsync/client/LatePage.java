package io.epochsync.client;

import io.epochsync.protocol.Event;
import io.epochsync.protocol.Page;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A page with record data that has arrived after the end of its node's lease, when a revoke or a
 * purge of that data may already have been acknowledged. It is stored only after a pull with its
 * cursor and no token has shown no such removal.
 */
final class LatePage {
  /** How long the rest of its response is read, for the removals that have already arrived. */
  static final long DRAIN_MILLIS = 200;

  /** A page of this size lists over {@link #MAX_REMOVAL_COUNT} removals, or all of them. */
  static final int REMOVAL_PAGE_BYTES = 16 << 10;

  private static final int MAX_REMOVAL_COUNT = 256;
  private static final int MAX_REQUEST_COUNT = 4;

  final Page page;

  /** The generation of the request that {@link #page} answers. */
  final long generation;

  /** The history of that response. A restore can lose the cursor's key, which gets 401 too. */
  final @Nullable String history;

  /** Whether the open request is for the removals after this page, and has received them. */
  boolean hasReceivedRemovals;

  private final Set<String> patients = new HashSet<>();
  private boolean isInvalid;
  private int requestCount;

  LatePage(Page page, long generation, @Nullable String history) {
    this.page = page;
    this.generation = generation;
    this.history = history;
    for (Event event : page.events()) {
      if (event instanceof Event.Change change) {
        patients.add(change.patient());
      } else if (event instanceof Event.State state) {
        patients.add(state.patient());
      }
    }
  }

  /** Counts a request for the removals, or returns false if the page must be pulled again. */
  boolean tryStartRequest() {
    hasReceivedRemovals = false;
    return !isInvalid && ++requestCount <= MAX_REQUEST_COUNT;
  }

  boolean isInvalid() {
    return isInvalid;
  }

  /** Invalidates this page if {@code laterPage} may remove any of its data. */
  void recordRemovals(Page laterPage) {
    if (requestCount > 0) {
      // An empty page is a keepalive.
      hasReceivedRemovals |= !laterPage.events().isEmpty();
      isInvalid |= laterPage.events().size() > MAX_REMOVAL_COUNT;
    }
    isInvalid |= laterPage.events().stream().anyMatch(this::removesData);
  }

  private boolean removesData(Event event) {
    return UnsavedRemovals.clearsTeam(event)
        || (event instanceof Event.RemovePatient removal && patients.contains(removal.patient()))
        || (event instanceof Event.RemoveRecord purge && patients.contains(purge.patient()));
  }
}

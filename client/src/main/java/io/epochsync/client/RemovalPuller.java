package io.epochsync.client;

import io.epochsync.client.replica.PageOutcome;
import io.epochsync.client.store.Identity;
import io.epochsync.client.store.StorageException;
import io.epochsync.client.wire.Problem;
import io.epochsync.protocol.Page;
import io.epochsync.protocol.PullRequest;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Pulls the removals of the teams that wait for a connection, because any other pull can get a
 * large change. Its pulls have no token, so their responses have no data.
 */
final class RemovalPuller extends RequestLoop {
  private static final long INTERVAL_MILLIS = 5000;
  private static final int PAGE_BYTES = 16 << 10;

  private final PageProcessor pageProcessor;
  private final TeamDirectory directory;

  /** The monotonic time at which the removals of each waiting team are pulled next. */
  private final Map<String, Long> dueMillisByTeam = new TreeMap<>();

  /** For each waiting team, the cursor after the removals that the storage has refused. */
  private final Map<String, String> unsavedCursors = new TreeMap<>();

  /** The teams that were removed, and whose own pull has yet to confirm that. */
  private final Set<String> removedTeams = new TreeSet<>();

  private String team = "";
  private @Nullable String answeredCursor;
  private long requestClockMillis;

  RemovalPuller(
      SyncContext context,
      Observer observer,
      TeamDirectory directory,
      PageProcessor pageProcessor) {
    super(context, observer, directory.getReplicas(""));
    this.directory = directory;
    this.pageProcessor = pageProcessor;
  }

  /** Updates which teams wait for a connection, and sends the pull that is due. */
  void pollTeams(Map<String, TeamPuller> pullersByTeam) {
    // The confirmation does not wait for a connection, because a restart would forget it.
    removedTeams.stream()
        .map(pullersByTeam::get)
        .filter(Objects::nonNull)
        .forEach(TeamPuller::poll);
    removedTeams.clear();
    dueMillisByTeam.keySet().retainAll(pullersByTeam.keySet());
    long dueMillis = context.getMonotonicMillis() + INTERVAL_MILLIS;
    pullersByTeam.forEach(
        (key, puller) -> {
          if (puller.isWaitingForConnection()) {
            dueMillisByTeam.putIfAbsent(key, dueMillis);
          } else {
            dueMillisByTeam.remove(key);
          }
        });
    unsavedCursors.keySet().retainAll(dueMillisByTeam.keySet());
    poll();
  }

  @Override
  void sendIfNeeded() {
    Identity owner = context.ownership.getOwner();
    dueMillisByTeam.keySet().removeIf(waitingTeam -> context.store.getCursor(waitingTeam) == null);
    if (owner == null || owner.device() == null || dueMillisByTeam.isEmpty()) {
      return;
    }
    Map.Entry<String, Long> next =
        Collections.min(dueMillisByTeam.entrySet(), Map.Entry.comparingByValue());
    long nowMillis = context.getMonotonicMillis();
    if (next.getValue() > nowMillis) {
      pause(next.getValue() - nowMillis);
      return;
    }
    if (!team.equals(next.getKey())) {
      team = next.getKey();
      route.recordSuccess();
      route.updateReplicas(directory.getReplicas(team));
    }
    next.setValue(nowMillis + INTERVAL_MILLIS);
    answeredCursor = unsavedCursors.getOrDefault(team, context.store.getCursor(team));
    requestClockMillis = context.offlineClock.getTimeMillis();
    sendPull(new PullRequest(team, answeredCursor, false, PAGE_BYTES, 0, false), owner);
  }

  @Override
  void handlePage(Page page) {
    // Removals without a token do not make the team current.
    Page removals = page.cursor() == null ? page : new Page(page.events(), page.cursor(), true);
    if (unsavedCursors.containsKey(team)) {
      pageProcessor.hideRemovals(team, removals);
      continueUnsaved(page);
      return;
    }
    try {
      PageOutcome outcome =
          pageProcessor.processPage(team, answeredCursor, removals, requestClockMillis);
      if (outcome instanceof PageOutcome.Applied) {
        repeatPull();
      } else if (outcome instanceof PageOutcome.TeamRemoved) {
        removedTeams.add(team);
      }
    } catch (StorageException e) {
      continueUnsaved(page);
      throw e;
    }
  }

  /** Requests the removals after {@code page}, whose own are only hidden. */
  private void continueUnsaved(Page page) {
    String cursor = page.cursor();
    if (cursor != null && !cursor.equals(unsavedCursors.put(team, cursor))) {
      repeatPull();
    }
  }

  @Override
  void handleSuccess(String baseUrl, byte[] body) {
    route.recordSuccess();
  }

  /** A 401 says that there is no removal. The team's own pull reports any other lasting refusal. */
  @Override
  void handleRefusal(String baseUrl, Problem problem) {
    if (!problem.replicas().isEmpty()) {
      repeatPull();
    }
    if (problem.isTransient()) {
      super.handleRefusal(baseUrl, problem);
    } else {
      route.recordSuccess();
    }
  }

  private void repeatPull() {
    dueMillisByTeam.replace(team, Long.MIN_VALUE);
  }
}

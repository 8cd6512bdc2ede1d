package io.epochsync.client;

import io.epochsync.client.replica.PageOutcome;
import io.epochsync.client.store.Identity;
import io.epochsync.client.store.StorageException;
import io.epochsync.client.wire.Problem;
import io.epochsync.protocol.Page;
import io.epochsync.protocol.PullRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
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

  private record DueTeam(long dueMillis, String team) {}

  private final PageProcessor pageProcessor;
  private final TeamDirectory directory;

  /** The monotonic time at which the removals of each waiting team are pulled next. */
  private final Map<String, Long> dueMillisByTeam = new HashMap<>();

  private final NavigableSet<DueTeam> dueTeams =
      new TreeSet<>(Comparator.comparingLong(DueTeam::dueMillis).thenComparing(DueTeam::team));

  /** For each waiting team, the cursor after the removals that the storage has refused. */
  private final Map<String, String> unsavedCursors = new TreeMap<>();

  /** The teams that were removed, and whose own pull has yet to confirm that. */
  private final Set<String> removedTeams = new TreeSet<>();

  private String team = "";
  private @Nullable String answeredCursor;
  private RequestTime requestTime = new RequestTime(0, 0);

  RemovalPuller(
      SyncContext context,
      Observer observer,
      TeamDirectory directory,
      PageProcessor pageProcessor) {
    super(context, observer, directory.getReplicas(""));
    this.directory = directory;
    this.pageProcessor = pageProcessor;
  }

  /** Records whether {@code otherTeam} waits for a connection. */
  void setWaiting(String otherTeam, boolean isWaiting) {
    if (!isWaiting) {
      setDueMillis(otherTeam, null);
      unsavedCursors.remove(otherTeam);
    } else if (!dueMillisByTeam.containsKey(otherTeam)) {
      setDueMillis(otherTeam, context.getMonotonicMillis() + INTERVAL_MILLIS);
    }
  }

  /** Returns the teams that were removed since the last call. */
  List<String> takeRemovedTeams() {
    List<String> teams = new ArrayList<>(removedTeams);
    removedTeams.clear();
    return teams;
  }

  @Override
  void sendIfNeeded() {
    Identity owner = context.ownership.getOwner();
    while (!dueTeams.isEmpty() && context.store.getCursor(dueTeams.first().team) == null) {
      setWaiting(dueTeams.first().team, false);
    }
    if (owner == null || owner.device() == null || dueTeams.isEmpty()) {
      return;
    }
    DueTeam next = dueTeams.first();
    long nowMillis = context.getMonotonicMillis();
    if (next.dueMillis > nowMillis) {
      pause(next.dueMillis - nowMillis);
      return;
    }
    if (!team.equals(next.team)) {
      team = next.team;
      route.recordSuccess();
      route.updateReplicas(directory.getReplicas(team));
    }
    setDueMillis(team, nowMillis + INTERVAL_MILLIS);
    answeredCursor = unsavedCursors.getOrDefault(team, context.store.getCursor(team));
    requestTime = context.readRequestTime();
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
      PageOutcome outcome = pageProcessor.processPage(team, answeredCursor, removals, requestTime);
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
    if (cursor != null
        && dueMillisByTeam.containsKey(team)
        && !cursor.equals(unsavedCursors.put(team, cursor))) {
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
    if (dueMillisByTeam.containsKey(team)) {
      setDueMillis(team, Long.MIN_VALUE);
    }
  }

  private void setDueMillis(String waitingTeam, @Nullable Long dueMillis) {
    Long previous = dueMillisByTeam.remove(waitingTeam);
    if (previous != null) {
      dueTeams.remove(new DueTeam(previous, waitingTeam));
    }
    if (dueMillis != null) {
      dueMillisByTeam.put(waitingTeam, dueMillis);
      dueTeams.add(new DueTeam(dueMillis, waitingTeam));
    }
  }
}

package io.epochsync.client;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Owns the pullers, and decides which may have a request open, so that the number of connections
 * does not depend on the number of teams. Streams and other pulls each have their own limit.
 *
 * <p>It runs after every response, so it keeps the pullers indexed and visits only those that have
 * changed. It visits all of them only for a new generation or a new team.
 */
final class PullScheduler {
  private static final int MAX_STREAMS = 3;
  private static final int MAX_PULLS = 4;

  /** How many pulls may download a backlog while another team waits for its removals. */
  private static final int MAX_BACKLOG_PULLS = 2;

  /** The late pages in memory without an open request. The end of a sync adds at most 7. */
  private static final int MAX_WAITING_LATE_PAGES = 8;

  private static final long MIN_POLL_INTERVAL_MILLIS = 5000;

  /** Bounds the polls of an idle client to 10 per second. */
  private static final long POLL_INTERVAL_MILLIS_PER_TEAM = 100;

  private static final Comparator<Entry> START_ORDER =
      Comparator.comparing(Entry::rank).thenComparing(entry -> entry.puller.team);

  /** The values under which {@code puller} is indexed. */
  private record Entry(
      TeamPuller puller, StartOrder.Rank rank, long settledGeneration, long currentGeneration) {}

  private final SyncContext context;
  private final RemovalPuller removalPuller;
  private final Map<String, TeamPuller> pullers = new TreeMap<>();
  private final Map<TeamPuller, Entry> entries = new HashMap<>();
  private final Set<TeamPuller> changedPullers = new LinkedHashSet<>();
  private final Set<TeamPuller> openPullers = createPullerSet();
  private final Set<TeamPuller> pullersWithLatePage = createPullerSet();
  private final NavigableSet<Entry> waiting = new TreeSet<>(START_ORDER);
  private final NavigableSet<Entry> waitingWithoutBacklog = new TreeSet<>(START_ORDER);
  private final NavigableSet<Entry> bySettledGeneration =
      new TreeSet<>(Comparator.comparingLong(Entry::settledGeneration).thenComparing(START_ORDER));
  private final NavigableSet<Entry> byCurrentGeneration =
      new TreeSet<>(Comparator.comparingLong(Entry::currentGeneration).thenComparing(START_ORDER));

  /** The values at the latest visit of all pullers. */
  private long visitedGeneration = -1;

  private boolean wasFollowing;

  PullScheduler(SyncContext context, RemovalPuller removalPuller) {
    this.context = context;
    this.removalPuller = removalPuller;
  }

  Collection<TeamPuller> getPullers() {
    return pullers.values();
  }

  /** Adds the pullers that {@code teams} lack. */
  void addTeams(List<String> teams, Function<String, TeamPuller> pullerFactory) {
    int previousCount = pullers.size();
    teams.forEach(team -> pullers.computeIfAbsent(team, pullerFactory));
    if (pullers.size() > previousCount) {
      StartOrder.shuffleLoops(pullers.values(), MAX_PULLS, context.runtime.random());
      visitedGeneration = -1;
    }
  }

  /** Must follow each change of the request, the timer or the generations of {@code puller}. */
  void markChanged(TeamPuller puller) {
    changedPullers.add(puller);
  }

  /** Starts the pulls that are due. While following, the first teams get the streams. */
  void startPulls() {
    updateIndexes();
    discardOldestLatePages();
    List<TeamPuller> streams = new ArrayList<>();
    for (TeamPuller puller : pullers.values()) {
      if (!context.isFollowing || streams.size() == MAX_STREAMS) {
        break;
      }
      streams.add(puller);
    }
    boolean visitsAll =
        visitedGeneration != context.generation || wasFollowing != context.isFollowing;
    visitedGeneration = context.generation;
    wasFollowing = context.isFollowing;
    for (TeamPuller puller : streams) {
      puller.configureFollowing(true, getPollIntervalMillis());
      puller.poll();
    }
    for (TeamPuller puller : visitsAll ? pullers.values() : openPullers) {
      markChanged(puller);
      if (!streams.contains(puller)) {
        puller.configureFollowing(false, getPollIntervalMillis());
      }
    }
    updateIndexes();
    startPolls(streams);
    updateIndexes();
    // The confirmation does not wait for a connection, because a restart would forget it.
    for (String team : removalPuller.takeRemovedTeams()) {
      TeamPuller puller = pullers.get(team);
      if (puller != null) {
        puller.poll();
      }
    }
    updateIndexes();
    removalPuller.poll();
  }

  /** Returns the oldest generation in which a team's request has succeeded or failed for good. */
  long getSettledGeneration() {
    return pullers.isEmpty() ? context.generation : bySettledGeneration.first().settledGeneration;
  }

  /** Returns the oldest generation in which a team's request has reached the head of its feed. */
  long getCurrentGeneration() {
    return pullers.isEmpty() ? context.generation : byCurrentGeneration.first().currentGeneration;
  }

  /** Indexes the changed pullers again, and discards those whose team's removal is confirmed. */
  void updateIndexes() {
    for (TeamPuller puller : changedPullers) {
      Entry previous = entries.remove(puller);
      if (previous != null) {
        Stream.of(waiting, waitingWithoutBacklog, bySettledGeneration, byCurrentGeneration)
            .forEach(index -> index.remove(previous));
        openPullers.remove(puller);
        pullersWithLatePage.remove(puller);
      }
      if (!puller.isTeamRemoved) {
        addToIndexes(puller);
      } else if (pullers.remove(puller.team, puller)) {
        removalPuller.setWaiting(puller.team, false);
        context.progress.removeTeam(puller.team);
      }
    }
    changedPullers.clear();
  }

  private void addToIndexes(TeamPuller puller) {
    Entry entry =
        new Entry(
            puller, StartOrder.getRank(puller), puller.settledGeneration, puller.currentGeneration);
    entries.put(puller, entry);
    bySettledGeneration.add(entry);
    byCurrentGeneration.add(entry);
    if (puller.hasOpenRequest()) {
      openPullers.add(puller);
    }
    if (puller.hasWaitingLatePage()) {
      pullersWithLatePage.add(puller);
    }
    removalPuller.setWaiting(puller.team, puller.isWaitingForConnection());
    if (puller.isWaitingForConnection()) {
      waiting.add(entry);
      if (!puller.hasBacklog()) {
        waitingWithoutBacklog.add(entry);
      }
    }
  }

  private void startPolls(List<TeamPuller> streams) {
    long openCount = openPullers.stream().filter(puller -> !streams.contains(puller)).count();
    startInOrder(waiting, MAX_PULLS - openCount);
    updateIndexes();
    List<TeamPuller> preemptable =
        openPullers.stream()
            .filter(puller -> !streams.contains(puller) && puller.isDownloadingBacklog())
            .skip(MAX_BACKLOG_PULLS)
            .collect(Collectors.toList());
    if (preemptable.isEmpty()) {
      return;
    }
    // Only the requests that the end of a sync has cancelled precede the oldest ones.
    NavigableSet<Entry> candidates = new TreeSet<>(START_ORDER);
    waiting.stream().limit(MAX_STREAMS + 2 * MAX_PULLS).forEach(candidates::add);
    waitingWithoutBacklog.stream().limit(MAX_PULLS).forEach(candidates::add);
    candidates.removeIf(entry -> !entry.puller.isWaitingForRemovals(getPollIntervalMillis()));
    int preemptedCount = Math.min(preemptable.size(), candidates.size());
    preemptable.subList(0, preemptedCount).forEach(RequestLoop::cancel);
    startInOrder(candidates, preemptedCount);
  }

  private void startInOrder(Set<Entry> candidates, long maxCount) {
    long startedCount = 0;
    for (Entry entry : candidates) {
      if (startedCount >= maxCount) {
        return;
      }
      entry.puller.configureFollowing(false, getPollIntervalMillis());
      entry.puller.poll();
      startedCount += entry.puller.hasOpenRequest() ? 1 : 0;
    }
  }

  private void discardOldestLatePages() {
    pullersWithLatePage.stream()
        .sorted(Comparator.comparingLong((TeamPuller puller) -> puller.requestMillis).reversed())
        .skip(MAX_WAITING_LATE_PAGES)
        .forEach(TeamPuller::discardWaitingLatePage);
  }

  private long getPollIntervalMillis() {
    return Math.max(MIN_POLL_INTERVAL_MILLIS, POLL_INTERVAL_MILLIS_PER_TEAM * pullers.size());
  }

  private static Set<TeamPuller> createPullerSet() {
    return new TreeSet<>(Comparator.comparing(puller -> puller.team));
  }
}

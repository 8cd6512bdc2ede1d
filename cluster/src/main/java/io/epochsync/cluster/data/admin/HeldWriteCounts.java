package io.epochsync.cluster.data.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.HeldWriteService.QueueSummary;
import io.epochsync.cluster.api.HeldWriteService.TeamQueue;
import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.partition.HeldListing;
import io.epochsync.core.patient.HeldTotals;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Counts the held writes of each team, without reading a patient. Partitions return a count for
 * each patient, because two of them can list one that moves. Owned by the event loop.
 */
public final class HeldWriteCounts {
  public static final PartitionCall<Query, Reply> COUNT =
      PartitionCall.create(
          RpcTypes.COUNT_HELD_WRITES, Query.class, Reply.class, HeldWriteCounts::countInPartition);

  private final PartitionRouter router;
  private final MovingPatients moving;
  private final Set<String> countedPatients = new HashSet<>();
  private final Map<MovingPatients.Source, PatientCount> countsBySource = new LinkedHashMap<>();
  private final Map<String, TeamQueue> queuesByTeam = new TreeMap<>();

  private long total;

  /**
   * Counts the patients of {@code teams}, or all if that is null, from {@code firstPatient} on.
   *
   * @param home if not null, only {@code firstPatient} is counted, and this is its expected home
   */
  record Query(@Nullable List<String> teams, String firstPatient, @Nullable String home) {
    List<String> selectTeams(HeldListing.Entry entry) {
      return teams == null
          ? entry.teams()
          : entry.teams().stream().filter(teams::contains).toList();
    }

    boolean matchesEntry(HeldListing.Entry entry) {
      return entry.totals().hasWrites(false)
          && (home == null || (entry.patient().equals(firstPatient) && entry.handoffId() == null))
          && (teams == null || !selectTeams(entry).isEmpty());
    }
  }

  record PatientCount(
      String patient,
      List<String> teams,
      int count,
      long oldestHeldAtMillis,
      MovingPatients.@Nullable Source source) {}

  record Page(List<PatientCount> counts, @Nullable String nextPatient, boolean isMoving) {}

  record Reply(Page page, MovingPatients.Departures departures) {}

  private record EntryCursor(HeldListing.Entry entry, Iterator<HeldListing.Entry> remainder) {}

  HeldWriteCounts(EventLoop loop, PartitionRouter router, Directories directories) {
    this.router = router;
    moving = new MovingPatients(loop, directories);
  }

  /** Returns the queues of {@code reviewerTeams}, or of all teams if that is null. */
  CompletableFuture<QueueSummary> countWrites(@Nullable List<String> reviewerTeams) {
    return Futures.callAll(
            router.listPartitions(),
            partition -> addPartition(partition, new Query(reviewerTeams, "", null)))
        .thenCompose(
            _ ->
                moving.queryHomes(
                    countedPatients,
                    COUNT,
                    (patient, home) -> new Query(reviewerTeams, patient, home),
                    reply -> !reply.page.isMoving))
        .thenApply(
            replies -> {
              replies.forEach(reply -> reply.page.counts.forEach(this::addPatient));
              countsBySource.keySet().removeIf(source -> !moving.isCurrent(source));
              countsBySource.values().forEach(this::addPatient);
              return new QueueSummary(List.copyOf(queuesByTeam.values()), total);
            });
  }

  private CompletableFuture<Reply> addPartition(int partition, Query query) {
    return router
        .callLeader(partition, COUNT, query)
        .thenCompose(
            reply -> {
              for (PatientCount count : reply.page.counts) {
                if (count.source == null) {
                  addPatient(count);
                } else {
                  moving.addSource(count.source);
                  countsBySource.put(count.source, count);
                }
              }
              moving.addDepartures(reply.departures);
              return reply.page.nextPatient == null
                  ? completedFuture(reply)
                  : addPartition(partition, new Query(query.teams, reply.page.nextPatient, null));
            });
  }

  private void addPatient(PatientCount patient) {
    if (countedPatients.add(patient.patient)) {
      total += patient.count;
      patient.teams.forEach(
          team -> addQueue(new TeamQueue(team, patient.count, patient.oldestHeldAtMillis)));
    }
  }

  private static CompletableFuture<Reply> countInPartition(PartitionReplica replica, Query query) {
    return replica
        .getGroup()
        .confirmLeadership()
        .thenCompose(_ -> replica.loader.runQuery(state -> readPage(state.getHeldListing(), query)))
        .thenApply(
            page -> new Reply(page, MovingPatients.listDepartures(replica, query::matchesEntry)));
  }

  /** Merges the teams by patient, so a move between two of them cannot hide a patient. */
  private static Page readPage(HeldListing listing, Query query) {
    if (query.home != null && !listing.hasHomeCopy(query.home, query.firstPatient)) {
      return new Page(List.of(), null, true);
    }
    Queue<EntryCursor> cursors =
        new PriorityQueue<>(Comparator.comparing(cursor -> cursor.entry.patient()));
    if (query.teams == null) {
      addCursor(cursors, listing.streamEntriesFrom(null, query.firstPatient).iterator());
    } else {
      query.teams.forEach(
          team ->
              addCursor(cursors, listing.streamEntriesFrom(team, query.firstPatient).iterator()));
    }
    List<PatientCount> counts = new ArrayList<>();
    int maxVisitedCount = query.home == null ? HeldWriteListing.MAX_VISITED_ENTRIES : 1;
    for (int visitedCount = 0, teamCount = 0;
        visitedCount < maxVisitedCount
            && teamCount < NodeReportService.MAX_PAGE_TEAM_COUNT
            && !cursors.isEmpty();
        visitedCount++) {
      EntryCursor cursor = cursors.remove();
      HeldListing.Entry entry = cursor.entry;
      if (query.matchesEntry(entry)) {
        HeldTotals totals = entry.totals();
        counts.add(
            new PatientCount(
                entry.patient(),
                query.selectTeams(entry),
                totals.getUndecidedCount(),
                totals.firstHeldAtMillis(),
                MovingPatients.Source.find(listing, entry)));
        teamCount += counts.getLast().teams.size();
      }
      addCursor(cursors, cursor.remainder);
    }
    return new Page(counts, cursors.isEmpty() ? null : cursors.element().entry.patient(), false);
  }

  private static void addCursor(Queue<EntryCursor> cursors, Iterator<HeldListing.Entry> entries) {
    if (entries.hasNext()) {
      cursors.add(new EntryCursor(entries.next(), entries));
    }
  }

  private void addQueue(TeamQueue queue) {
    queuesByTeam.merge(
        queue.team(),
        queue,
        (first, second) ->
            new TeamQueue(
                first.team(),
                first.count() + second.count(),
                Math.min(first.oldestHeldAtMillis(), second.oldestHeldAtMillis())));
  }
}

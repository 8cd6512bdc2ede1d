package io.epochsync.cluster.data.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.RpcTypes;
import io.epochsync.cluster.api.HeldWriteService.QueueSummary;
import io.epochsync.cluster.api.HeldWriteService.TeamQueue;
import io.epochsync.cluster.data.routing.PartitionCall;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.partition.HeldListing;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.patient.HeldTotals;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Counts the held writes of each team, without reading a patient. Owned by the event loop. */
public final class HeldWriteCounts {
  public static final PartitionCall<Query, Answer> COUNT =
      PartitionCall.createQuery(
          RpcTypes.COUNT_HELD_WRITES, Query.class, Answer.class, HeldWriteCounts::countInPartition);

  private final PartitionRouter router;
  private final Map<String, TeamQueue> queuesByTeam = new TreeMap<>();

  private long total;

  /**
   * Counts the patients of {@code team}, or all if that is null, from {@code firstPatient} on.
   *
   * @param reviewerTeams a patient is counted only under the first of these that it has
   */
  record Query(@Nullable String team, @Nullable List<String> reviewerTeams, String firstPatient) {}

  record Answer(QueueSummary summary, @Nullable String nextPatient) {}

  HeldWriteCounts(PartitionRouter router) {
    this.router = router;
  }

  /** Returns the queues of {@code reviewerTeams}, or of all teams if that is null. */
  CompletableFuture<QueueSummary> countWrites(@Nullable List<String> reviewerTeams) {
    List<Query> queries =
        reviewerTeams == null
            ? List.of(new Query(null, null, ""))
            : reviewerTeams.stream().map(team -> new Query(team, reviewerTeams, "")).toList();
    List<Integer> partitions = router.listPartitions();
    return Futures.callAll(
            queries,
            query -> Futures.callAll(partitions, partition -> addPartition(partition, query)))
        .thenApply(_ -> new QueueSummary(List.copyOf(queuesByTeam.values()), total));
  }

  private CompletableFuture<Answer> addPartition(int partition, Query query) {
    return router
        .callLeader(partition, COUNT, query)
        .thenCompose(
            answer -> {
              answer.summary.queues().forEach(queue -> addQueue(queuesByTeam, queue));
              total += answer.summary.total();
              return answer.nextPatient == null
                  ? completedFuture(answer)
                  : addPartition(
                      partition, new Query(query.team, query.reviewerTeams, answer.nextPatient));
            });
  }

  private static Answer countInPartition(Partition state, Query query) {
    Iterator<HeldListing.Entry> entries =
        state.getHeldListing().streamEntriesFrom(query.team, query.firstPatient).iterator();
    Map<String, TeamQueue> queues = new TreeMap<>();
    long total = 0;
    for (int count = 0;
        count < HeldWriteListing.MAX_VISITED_ENTRIES && entries.hasNext();
        count++) {
      HeldListing.Entry entry = entries.next();
      HeldTotals totals = entry.totals();
      List<String> teams =
          query.reviewerTeams == null
              ? entry.teams()
              : query.reviewerTeams.stream().filter(entry.teams()::contains).toList();
      if (totals.hasWrites(false) && (query.team == null || query.team.equals(teams.getFirst()))) {
        total += totals.getUndecidedCount();
        teams.forEach(
            team ->
                addQueue(
                    queues,
                    new TeamQueue(team, totals.getUndecidedCount(), totals.firstHeldAtMillis())));
      }
    }
    return new Answer(
        new QueueSummary(List.copyOf(queues.values()), total),
        entries.hasNext() ? entries.next().patient() : null);
  }

  private static void addQueue(Map<String, TeamQueue> queues, TeamQueue queue) {
    queues.merge(
        queue.team(),
        queue,
        (first, second) ->
            new TeamQueue(
                first.team(),
                first.count() + second.count(),
                Math.min(first.oldestHeldAtMillis(), second.oldestHeldAtMillis())));
  }
}

package io.epochsync.cluster.data.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.RpcTypes;
import io.epochsync.cluster.api.HeldWriteService.TeamQueue;
import io.epochsync.cluster.data.DataContext;
import io.epochsync.cluster.data.routing.PartitionCall;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.partition.HeldListing;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.patient.HeldTotals;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Counts the held writes of each team, without reading a patient. Owned by the event loop. */
public final class HeldWriteCounts {
  public static final PartitionCall<Query, Answer> COUNT =
      PartitionCall.createQuery(
          RpcTypes.COUNT_HELD_WRITES, Query.class, Answer.class, HeldWriteCounts::countInPartition);

  /** Bounds one step of the state thread. */
  private static final int MAX_VISITED_ROWS = 4096;

  private final DataContext context;
  private final Map<String, TeamQueue> queuesByTeam = new TreeMap<>();

  /**
   * Starts at {@code firstPatient} of {@code firstTeam}, and ends with that team if {@code
   * isOneTeam}.
   */
  record Query(String firstTeam, String firstPatient, boolean isOneTeam) {}

  record Answer(List<TeamQueue> queues, @Nullable Query next) {}

  HeldWriteCounts(DataContext context) {
    this.context = context;
  }

  /** Returns the queues of {@code teams}, or of all teams if that is null. */
  CompletableFuture<List<TeamQueue>> countWrites(@Nullable List<String> teams) {
    List<Query> queries =
        teams == null
            ? List.of(new Query("", "", false))
            : teams.stream().map(team -> new Query(team, "", true)).toList();
    List<Integer> partitions =
        IntStream.range(0, context.view.getPartitionCount()).boxed().toList();
    return Futures.callAll(
            queries,
            query -> Futures.callAll(partitions, partition -> addPartition(partition, query)))
        .thenApply(_ -> List.copyOf(queuesByTeam.values()));
  }

  private CompletableFuture<Answer> addPartition(int partition, Query query) {
    return context
        .router
        .callLeader(partition, COUNT, query)
        .thenCompose(
            answer -> {
              answer.queues.forEach(queue -> addQueue(queuesByTeam, queue));
              return answer.next == null
                  ? completedFuture(answer)
                  : addPartition(partition, answer.next);
            });
  }

  private static Answer countInPartition(Partition state, Query query) {
    List<HeldListing.TeamRow> rows =
        state
            .getHeldListing()
            .streamTeamRowsFrom(query.firstTeam, query.firstPatient)
            .takeWhile(row -> !query.isOneTeam || row.team().equals(query.firstTeam))
            .limit(MAX_VISITED_ROWS + 1)
            .toList();
    Map<String, TeamQueue> queues = new TreeMap<>();
    for (HeldListing.TeamRow row : rows.subList(0, Math.min(rows.size(), MAX_VISITED_ROWS))) {
      HeldTotals totals = row.entry().totals();
      if (totals.hasWrites(false)) {
        addQueue(
            queues,
            new TeamQueue(row.team(), totals.getUndecidedCount(), totals.firstHeldAtMillis()));
      }
    }
    return new Answer(
        List.copyOf(queues.values()),
        rows.size() > MAX_VISITED_ROWS
            ? new Query(rows.getLast().team(), rows.getLast().entry().patient(), query.isOneTeam)
            : null);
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

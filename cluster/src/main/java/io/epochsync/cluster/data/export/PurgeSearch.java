package io.epochsync.cluster.data.export;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.directory.PurgeLedger;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.store.Store;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the purges of some patients in their directories. A ledger has no index by patient, so the
 * search reads all of its purges, in steps.
 */
public final class PurgeSearch {
  public static final PartitionCall<Query, Response> SEARCH =
      PartitionCall.create(
          RpcTypes.SEARCH_PURGES, Query.class, Response.class, PurgeSearch::searchLedger);

  private static final int MAX_STEP_PURGES = 1_000;

  /** One further purge can exceed it by 10,000 IDs. */
  private static final int MAX_STEP_RECORD_IDS = 10_000;

  /** {@code after} is the last purge of the previous step, or null in the first step. */
  record Query(List<String> patients, @Nullable Purge after) {}

  /** {@code last} is the last purge that the step has read, or null if it has read the oldest. */
  record Response(List<Purge> purges, @Nullable Purge last) {}

  private PurgeSearch() {}

  static CompletableFuture<List<Purge>> findPurges(
      Directories directories, PartitionRouter router, Set<String> patients) {
    List<Purge> purges = new ArrayList<>();
    return Futures.callAll(
            List.copyOf(
                patients.stream()
                    .sorted()
                    .collect(Collectors.groupingBy(directories::getPartition))
                    .entrySet()),
            group -> runSteps(router, group.getKey(), new Query(group.getValue(), null), purges))
        .thenApply(_ -> purges);
  }

  private static CompletableFuture<Boolean> runSteps(
      PartitionRouter router, int partition, Query query, List<Purge> purges) {
    return router
        .callLeader(partition, SEARCH, query)
        .thenCompose(
            response -> {
              purges.addAll(response.purges);
              return response.last == null
                  ? completedFuture(true)
                  : runSteps(router, partition, new Query(query.patients, response.last), purges);
            });
  }

  private static CompletableFuture<Response> searchLedger(PartitionReplica replica, Query query) {
    return replica
        .getGroup()
        .confirmLeadership()
        .thenCompose(_ -> replica.loader.runQuery(state -> createStep(state, query)))
        .thenCompose(step -> replica.store.runJob(EventLoop.Priority.BULK_READ, step));
  }

  private static Function<Store, Response> createStep(Partition state, Query query) {
    PurgeLedger ledger = state.getDirectory().getPurgeLedger();
    Purge after = query.after;
    List<String> ids =
        (after == null
                ? ledger.streamIdsAfter(Long.MAX_VALUE, "")
                : ledger.streamIdsAfter(after.fencedAtMillis(), after.id()))
            .limit(MAX_STEP_PURGES)
            .toList();
    return ledger
        .createReader(ids)
        .andThen(
            purges ->
                selectPurges(
                    purges.iterator(), Set.copyOf(query.patients), ids.size() == MAX_STEP_PURGES));
  }

  private static Response selectPurges(
      Iterator<Purge> purges, Set<String> patients, boolean hasOlderPurges) {
    List<Purge> matches = new ArrayList<>();
    Purge last = null;
    int idCount = 0;
    while (idCount < MAX_STEP_RECORD_IDS && purges.hasNext()) {
      last = purges.next();
      if (patients.contains(last.patient())) {
        matches.add(last);
        idCount += last.records().size() + last.teams().size();
      }
    }
    boolean hasMore = hasOlderPurges || purges.hasNext();
    return new Response(matches, hasMore && last != null ? last.withoutRecords() : null);
  }
}

package io.epochsync.cluster.data.admin;

import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.data.erasure.SweepCoordinator;
import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.directory.PurgeLedger;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.store.Store;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Merges the purges of all directories, newest first. */
public final class PurgeListing {
  public static final PartitionCall<Query, Response> LIST =
      PartitionCall.create(
          RpcTypes.LIST_PURGES, Query.class, Response.class, PurgeListing::listInPartition);

  private static final Pattern POSITION = Pattern.compile("([0-9]{1,18})-(.+)");
  private static final Comparator<Position> POSITION_ORDER =
      Comparator.comparingLong(Position::fencedAtMillis).thenComparing(Position::purge).reversed();
  private static final Comparator<Purge> PURGE_ORDER =
      Comparator.comparing(PurgeListing::getPosition, POSITION_ORDER);

  record Position(long fencedAtMillis, String purge) {}

  record Query(Position after, MergedListing.PartLimit limit) {}

  record Response(List<Purge> purges, boolean hasMore, boolean isPartial, long total) {
    static final Response EMPTY = new Response(List.of(), false, false, 0);

    MergedListing.Prefix<Purge> toPrefix() {
      return new MergedListing.Prefix<>(purges, hasMore, isPartial);
    }

    Response withoutErasures() {
      return new Response(
          purges.stream().map(Purge::withoutErasure).toList(), hasMore, isPartial, total);
    }
  }

  private PurgeListing() {}

  static CompletableFuture<AdminService.Listing<Purge>> listPurges(
      ClusterView view, ListingCalls calls, @Nullable String after, int limit) {
    Position position = after == null ? new Position(Long.MAX_VALUE, "") : parsePosition(after);
    MergedListing listing = new MergedListing(limit, view.getPartitionCount());
    return listing
        .readResponses(
            (partition, partLimit) ->
                calls
                    .callLeader(partition, LIST, new Query(position, partLimit))
                    .thenApply(response -> response.orElse(Response.EMPTY)),
            Response::toPrefix,
            PURGE_ORDER)
        .thenCompose(responses -> checkErasures(calls, responses))
        .thenApply(
            responses ->
                listing
                    .mergeParts(
                        responses.stream().map(response -> response.toPrefix().toPart()).toList(),
                        PURGE_ORDER,
                        PurgeListing::countRecords,
                        last -> last.fencedAtMillis() + "-" + last.id())
                    .withTotal(responses.stream().mapToLong(Response::total).sum()))
        .thenApply(calls::addUnavailablePartitions);
  }

  private static CompletableFuture<List<Response>> checkErasures(
      ListingCalls calls, List<Response> responses) {
    if (responses.stream()
        .flatMap(response -> response.purges.stream())
        .noneMatch(purge -> purge.stage() == Purge.Stage.ERASED)) {
      return CompletableFuture.completedFuture(responses);
    }
    return calls
        .callLeader(
            SweepCoordinator.PARTITION,
            SweepCoordinator.LIST_PENDING_NODES,
            SweepCoordinator.PurgePosition.ERASED)
        .thenApply(
            pending ->
                pending.isPresent() && pending.get().nodes().isEmpty()
                    ? responses
                    : responses.stream().map(Response::withoutErasures).toList());
  }

  private static CompletableFuture<Response> listInPartition(
      PartitionReplica replica, Query query) {
    return replica
        .getGroup()
        .confirmLeadership()
        .thenCompose(_ -> replica.loader.runQuery(state -> createSearch(state, query)))
        .thenCompose(search -> replica.store.runJob(EventLoop.Priority.BULK_READ, search));
  }

  private static Function<Store, Response> createSearch(Partition state, Query query) {
    PurgeLedger ledger = state.getDirectory().getPurgeLedger();
    List<String> ids =
        ledger
            .streamIdsAfter(query.after.fencedAtMillis, query.after.purge)
            .limit(query.limit.itemCount() + 1L)
            .toList();
    long total = ledger.getPurgeCount();
    return ledger
        .createReader(ids)
        .andThen(Stream::iterator)
        .andThen(
            purges ->
                MergedListing.takePrefix(
                    purges, query.limit, PurgeListing::countRecords, Purge::withoutRecords))
        .andThen(
            prefix -> new Response(prefix.items(), prefix.hasMore(), prefix.isPartial(), total));
  }

  private static int countRecords(Purge purge) {
    return purge.records().size();
  }

  private static Position getPosition(Purge purge) {
    return new Position(purge.fencedAtMillis(), purge.id());
  }

  private static Position parsePosition(String after) {
    MatchResult match = MergedListing.parsePosition(POSITION, after);
    return new Position(Long.parseLong(match.group(1)), match.group(2));
  }
}

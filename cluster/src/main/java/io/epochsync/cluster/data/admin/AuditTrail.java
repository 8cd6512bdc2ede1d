package io.epochsync.cluster.data.admin;

import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.ReportService;
import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.access.Target;
import io.epochsync.core.audit.AuditEvent;
import io.epochsync.core.audit.AuditLog;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Merges the audit logs of all partitions, in order of time, partition and sequence number. */
public final class AuditTrail {
  public static final PartitionCall<Query, Response> LIST =
      PartitionCall.create(
          RpcTypes.LIST_AUDIT_EVENTS, Query.class, Response.class, AuditTrail::listInPartition);

  private static final Pattern POSITION =
      Pattern.compile("([0-9]{1,18})-([0-9]{1,4})-([0-9]{1,18})");
  private static final Comparator<Position> ORDER =
      Comparator.comparingLong(Position::orderMillis)
          .thenComparingInt(Position::partition)
          .thenComparingLong(Position::sequence);

  record Position(long orderMillis, int partition, long sequence) {}

  record Item(Position position, AuditEvent event) {
    int countRecords() {
      return event.records().size();
    }

    Item withoutRecords() {
      return new Item(position, event.withoutRecords());
    }
  }

  /** Selects the events at or after {@code start}. */
  record Query(
      Position start, long sinceMillis, @Nullable Target target, MergedListing.PartLimit limit) {}

  record Response(List<Item> items, boolean hasMore, boolean isPartial) {
    MergedListing.Prefix<Item> toPrefix() {
      return new MergedListing.Prefix<>(items, hasMore, isPartial);
    }
  }

  private AuditTrail() {}

  static CompletableFuture<AdminService.Listing<AuditEvent>> listEvents(
      ClusterView view,
      ListingCalls calls,
      ReportService.AuditFilter filter,
      @Nullable String after,
      int limit) {
    Position start =
        after == null
            ? new Position(Math.max(0, filter.sinceMillis()), 0, 0)
            : parseSuccessor(after);
    MergedListing listing = new MergedListing(limit, view.getPartitionCount());
    Comparator<Item> order = Comparator.comparing(Item::position, ORDER);
    return listing
        .readResponses(
            (partition, partLimit) ->
                calls
                    .callLeader(
                        partition,
                        LIST,
                        new Query(
                            start, Math.max(0, filter.sinceMillis()), filter.target(), partLimit))
                    .thenApply(response -> response.orElse(new Response(List.of(), false, false))),
            Response::toPrefix,
            order)
        .thenApply(
            responses -> {
              AdminService.Listing<Item> page =
                  listing.mergeParts(
                      responses.stream().map(response -> response.toPrefix().toPart()).toList(),
                      order,
                      Item::countRecords,
                      last -> formatPosition(last.position));
              return new AdminService.Listing<>(
                  page.items().stream().map(Item::event).toList(), page.next());
            })
        .thenApply(calls::addUnavailablePartitions);
  }

  private static String formatPosition(Position position) {
    return position.orderMillis + "-" + position.partition + "-" + position.sequence;
  }

  private static Position parseSuccessor(String after) {
    MatchResult match = MergedListing.parsePosition(POSITION, after);
    return new Position(
        Long.parseLong(match.group(1)),
        Integer.parseInt(match.group(2)),
        Long.parseLong(match.group(3)) + 1);
  }

  private static CompletableFuture<Response> listInPartition(
      PartitionReplica replica, Query query) {
    int partition = replica.partition;
    Position start = query.start;
    AuditLog.Query localQuery =
        new AuditLog.Query(
            partition < start.partition ? start.orderMillis + 1 : start.orderMillis,
            partition == start.partition ? start.sequence : 0,
            query.target,
            Integer.MAX_VALUE);
    return replica
        .getGroup()
        .confirmLeadership()
        .thenCompose(
            _ ->
                replica.store.runJob(
                    EventLoop.Priority.BULK_READ,
                    replica
                        .getState()
                        .getAuditLog()
                        .createSearch(localQuery)
                        .andThen(
                            entries ->
                                entries.filter(
                                    entry -> entry.event().timeMillis() >= query.sinceMillis))
                        .andThen(entries -> createResponse(entries, partition, query.limit))));
  }

  private static Response createResponse(
      Stream<AuditLog.Entry> entries, int partition, MergedListing.PartLimit limit) {
    Iterator<Item> items =
        entries
            .map(
                entry ->
                    new Item(
                        new Position(entry.orderMillis(), partition, entry.sequence()),
                        entry.event()))
            .iterator();
    var prefix = MergedListing.takePrefix(items, limit, Item::countRecords, Item::withoutRecords);
    return new Response(prefix.items(), prefix.hasMore(), prefix.isPartial());
  }
}

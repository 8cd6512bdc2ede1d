package io.epochsync.cluster.data.admin;

import io.epochsync.cluster.RpcTypes;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.data.DataContext;
import io.epochsync.cluster.data.routing.PartitionCall;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.partition.Partition;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Merges the purges of all directories, newest first. */
public final class PurgeListing {
  public static final PartitionCall<Query, Answer> LIST =
      PartitionCall.createQuery(
          RpcTypes.LIST_PURGES, Query.class, Answer.class, PurgeListing::listInPartition);

  private static final Pattern POSITION = Pattern.compile("([0-9]{1,18})-(.+)");
  private static final Comparator<Position> POSITION_ORDER =
      Comparator.comparingLong(Position::fencedAtMillis).thenComparing(Position::purge).reversed();
  private static final Comparator<Purge> PURGE_ORDER =
      Comparator.comparing(PurgeListing::getPosition, POSITION_ORDER);

  record Position(long fencedAtMillis, String purge) {}

  record Query(Position after, int limit) {}

  record Answer(List<Purge> purges) {}

  private PurgeListing() {}

  static CompletableFuture<AdminService.Listing<Purge>> listPurges(
      DataContext context, @Nullable String after, int limit) {
    Position position = after == null ? new Position(Long.MAX_VALUE, "") : parsePosition(after);
    MergedListing listing = new MergedListing(limit, context.view.getPartitionCount());
    return context
        .router
        .callAllLeaders(LIST, new Query(position, listing.getPartitionLimit()))
        .thenApply(
            answers ->
                listing.mergeAnswers(
                    answers.stream().map(Answer::purges).toList(),
                    PURGE_ORDER,
                    last -> last.fencedAtMillis() + "-" + last.id()));
  }

  private static Answer listInPartition(Partition state, Query query) {
    return new Answer(
        state.getDirectory().getPurges().values().stream()
            .filter(purge -> POSITION_ORDER.compare(getPosition(purge), query.after) > 0)
            .sorted(PURGE_ORDER)
            .limit(query.limit)
            .toList());
  }

  private static Position getPosition(Purge purge) {
    return new Position(purge.fencedAtMillis(), purge.id());
  }

  private static Position parsePosition(String after) {
    MatchResult match = MergedListing.parsePosition(POSITION, after);
    return new Position(Long.parseLong(match.group(1)), match.group(2));
  }
}

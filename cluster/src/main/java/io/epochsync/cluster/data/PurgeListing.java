package io.epochsync.cluster.data;

import io.epochsync.cluster.DataPlane;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.partition.Partition;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Merges the purges of all directories, newest first. */
final class PurgeListing {
  static final PartitionCall<Query, Answer> LIST =
      PartitionCall.createQuery(
          DataPlane.FIRST_ERASURE_RPC_TYPE + 11,
          Query.class,
          Answer.class,
          PurgeListing::listInPartition);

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
      PartitionRouter router, @Nullable String after, int limit) {
    Position position = after == null ? new Position(Long.MAX_VALUE, "") : parsePosition(after);
    return router
        .callAllLeaders(LIST, new Query(position, limit + 1))
        .thenApply(
            answers ->
                AdminService.Listing.cut(
                    answers.stream()
                        .flatMap(answer -> answer.purges.stream())
                        .sorted(PURGE_ORDER)
                        .toList(),
                    limit,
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
    Matcher matcher = POSITION.matcher(after);
    if (!matcher.matches()) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST, "after must be the next of an earlier response");
    }
    return new Position(Long.parseLong(matcher.group(1)), matcher.group(2));
  }
}

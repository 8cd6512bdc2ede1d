package io.epochsync.cluster.data.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.core.cursor.Timeline;
import io.epochsync.core.partition.Partition;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The position of a partition's log at which a review was read. A restore gives the review's
 * version numbers out again, so a release that names one needs that position to have survived.
 */
public final class ReviewHistory {
  public static final PartitionCall<Query, Response> CONFIRM =
      PartitionCall.createQuery(
          RpcTypes.CONFIRM_POSITION,
          Query.class,
          Response.class,
          (state, query) -> new Response(state.hasInHistory(query.position, query.fingerprint)));

  private static final Pattern TEXT =
      Pattern.compile("([0-9]{1,4})-([0-9]{1,18})-([0-9a-f]{1,16})(?:-([0-9a-f]{1,8}))?");

  /** {@code fingerprint} is null in a review from before feature level 4. */
  record Query(Timeline.Position position, @Nullable Long fingerprint) {}

  record Response(boolean isConfirmed) {}

  private ReviewHistory() {}

  static String format(int partition, Partition state) {
    Timeline.Position position = state.getTimelinePosition();
    Long fingerprint = state.findFingerprint();
    return partition
        + "-"
        + position.index()
        + "-"
        + Long.toHexString(position.timelineId())
        + (fingerprint == null ? "" : "-" + Long.toHexString(fingerprint));
  }

  /** Fails unless the versions of the review with {@code history} are still the same changes. */
  static CompletableFuture<Void> requireConfirmation(
      ClusterView view, PartitionRouter router, @Nullable String history) {
    if (history == null) {
      return view.getHistory().restores().isEmpty()
          ? CompletableFuture.allOf()
          : CompletableFuture.failedFuture(
              new ApiException(
                  ErrorCode.INVALID_REQUEST,
                  "the cluster has been restored, so version needs the history of the review"));
    }
    Matcher matcher = TEXT.matcher(history);
    if (!matcher.matches()) {
      return CompletableFuture.failedFuture(
          new ApiException(
              ErrorCode.INVALID_REQUEST, "history must be the unchanged value from a review"));
    }
    int partition = Integer.parseInt(matcher.group(1));
    var position =
        new Timeline.Position(
            Long.parseUnsignedLong(matcher.group(3), 16) & Long.MAX_VALUE,
            Long.parseLong(matcher.group(2)));
    Long fingerprint = matcher.group(4) == null ? null : Long.valueOf(matcher.group(4), 16);
    CompletableFuture<Response> response =
        partition < view.getPartitionCount()
            ? router.callLeader(partition, CONFIRM, new Query(position, fingerprint))
            : completedFuture(new Response(false));
    return response.thenAccept(
        result -> {
          if (!result.isConfirmed) {
            throw new ApiException(
                ErrorCode.CONFLICT,
                "a restore has lost the history of the review; review the write again");
          }
        });
  }
}

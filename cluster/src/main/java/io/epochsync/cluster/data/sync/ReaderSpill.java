package io.epochsync.cluster.data.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.epochsync.cluster.RpcTypes;
import io.epochsync.cluster.data.DataContext;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.core.cursor.StartPosition;
import io.epochsync.core.model.Lists;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Sends the readers of a hot team from a leader with many unsent pages to a follower with fewer.
 * The follower must build the team's blocks again, which costs as much as sending them ten times,
 * so other teams and short pulls stay. Owned by the event loop.
 */
final class ReaderSpill {
  private static final int MIN_BACKLOG_PAGES = 100;
  private static final double MIN_BACKLOG_RATIO = 1.5;

  /** A team is hot after this many long pulls during one backlog. */
  private static final int MIN_TEAM_PULLS = 48;

  private static final int MIN_PULL_CHANGES = 1_000;
  private static final long OFFER_TIMEOUT_MILLIS = 100;

  /** An accepted reader counts as backlog for about the time that it needs to arrive. */
  private static final long ARRIVAL_MILLIS = 300;

  private static final RecordCodec<Offer> OFFER_CODEC = RecordCodec.of(Offer.class);

  private final DataContext context;
  private final Map<String, Integer> pullCountsByTeam = new HashMap<>();
  private int arrivingReaderCount;

  private record Offer(int partition, long backlogPages) {}

  ReaderSpill(DataContext context) {
    this.context = context;
    context.rpc.registerHandler(
        RpcTypes.OFFER_READER, (_, bytes) -> acceptOffer(OFFER_CODEC.decode(bytes)));
  }

  /** Completes if {@code replica} should serve the next reader, or fails with the redirection. */
  CompletableFuture<PartitionReplica> admitReader(
      PartitionReplica replica, String teamName, StartPosition position) {
    long backlogPages = context.getBacklogPages();
    if (backlogPages < MIN_BACKLOG_PAGES) {
      pullCountsByTeam.clear();
      return completedFuture(replica);
    }
    Team team = replica.getState().findTeam(teamName);
    if (!replica.isLeader()
        || team == null
        || isShortPull(team, position)
        || pullCountsByTeam.merge(teamName, 1, Integer::sum) <= MIN_TEAM_PULLS) {
      return completedFuture(replica);
    }
    int localNode = context.view.getLocalNode();
    List<Integer> followers =
        Lists.subtract(replica.getGroup().getMemberNodes(), List.of(localNode));
    if (followers.isEmpty()) {
      return completedFuture(replica);
    }
    int follower = followers.get(context.loop.getRandom().nextInt(followers.size()));
    return context
        .rpc
        .call(
            follower,
            RpcTypes.OFFER_READER,
            OFFER_CODEC.encode(new Offer(replica.partition, backlogPages)),
            OFFER_TIMEOUT_MILLIS)
        .handle(
            (_, refusal) -> {
              if (refusal != null) {
                return replica;
              }
              throw new ApiException(
                  ErrorCode.WRONG_NODE,
                  "node " + localNode + " is busy with " + backlogPages + " unsent pages",
                  List.of(
                      context.view.getClientUrl(follower), context.view.getClientUrl(localNode)));
            });
  }

  private static boolean isShortPull(Team team, StartPosition position) {
    return position instanceof StartPosition.Head
        || (position instanceof StartPosition.At at
            && team.getFeed().getHeadOffset() - at.cursor().offset() < MIN_PULL_CHANGES);
  }

  private CompletableFuture<byte[]> acceptOffer(Offer offer) {
    PartitionReplica replica = context.replicas.get(offer.partition);
    if (replica == null
        || !replica.isServing()
        || (context.getBacklogPages() + arrivingReaderCount) * MIN_BACKLOG_RATIO
            >= offer.backlogPages) {
      return failedFuture(new UnavailableException("the follower has no capacity for a reader"));
    }
    arrivingReaderCount++;
    context.loop.schedule(ARRIVAL_MILLIS, () -> arrivingReaderCount--);
    // A follower that lags gets no lease before the offer times out.
    return replica.leases.acquire().thenApply(_ -> new byte[0]);
  }
}

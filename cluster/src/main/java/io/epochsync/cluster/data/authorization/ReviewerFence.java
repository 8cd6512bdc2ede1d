package io.epochsync.cluster.data.authorization;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.HeldWriteService.Reviewer;
import io.epochsync.cluster.data.fence.AdministratorCache;
import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.Target;
import io.epochsync.core.directory.Directory.ReviewerEntry;
import io.epochsync.core.model.Lists;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Applies revokes of memberships to reviewers. A review scope has no effect while its user is a
 * former member of its team, whenever the token was issued.
 *
 * <p>A review leaves through the gate of the patient's home, which can be in any partition. Unless
 * the home is one of the reviewer's teams, whose revoke fences it anyway, the user's directory
 * lists that partition before the first review, and each later revoke fences the listed partitions.
 * Runs on the event loop.
 */
public record ReviewerFence(PartitionRouter router, Directories directories) {
  public static final PartitionCall<Target, ReviewerEntry> READ_REVIEWER =
      PartitionCall.createQuery(
          RpcTypes.READ_REVIEWER,
          Target.class,
          ReviewerEntry.class,
          (state, user) -> state.getDirectory().getReviewer(user.id()));

  /** Returns the teams of {@code reviewer}, except those of which the user is a former member. */
  public CompletableFuture<List<String>> listPermittedTeams(Reviewer reviewer) {
    return readEntry(reviewer)
        .thenApply(entry -> Lists.subtract(reviewer.teams(), entry.revokedTeams()));
  }

  /**
   * Fails unless all teams of {@code reviewer} are still permitted. The result is true until {@code
   * replica} applies the fence of a revoke, which also aborts what has entered its gate.
   */
  public CompletableFuture<BooleanSupplier> authorizeReview(
      PartitionReplica replica, String home, Reviewer reviewer) {
    AdministratorCache cache = replica.gate.administrators;
    AdministratorCache.Entry cacheEntry = cache.getOrCreateEntry(reviewer.user());
    return readEntry(reviewer)
        .thenCompose(
            entry -> {
              if (!Collections.disjoint(reviewer.teams(), entry.revokedTeams())) {
                throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "the teams of user " + reviewer.user() + " changed during the review");
              }
              if (reviewer.teams().contains(home)
                  || entry.reviewPartitions().contains(replica.partition)) {
                return completedFuture(() -> cache.containsEntry(reviewer.user(), cacheEntry));
              }
              return directories
                  .runOperation(
                      Target.ofUser(reviewer.user()),
                      reviewer.user(),
                      new AccessOperation.AddReviewPartition(replica.partition))
                  .thenCompose(_ -> authorizeReview(replica, home, reviewer));
            });
  }

  private CompletableFuture<ReviewerEntry> readEntry(Reviewer reviewer) {
    String user = reviewer.user();
    return router.callLeader(directories.getPartition(user), READ_REVIEWER, Target.ofUser(user));
  }
}

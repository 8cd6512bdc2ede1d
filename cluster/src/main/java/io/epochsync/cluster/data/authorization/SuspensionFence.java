package io.epochsync.cluster.data.authorization;

import io.epochsync.cluster.api.ApiCalls;
import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.cluster.control.state.HistoryRecord;
import io.epochsync.cluster.data.fence.AdministratorCache;
import io.epochsync.cluster.data.fence.SendGate;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.access.Target;
import io.epochsync.core.directory.UserEntry;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Applies suspensions to administrators and reviewers, whose tokens need no membership.
 *
 * <p>A gate sends to such a user only while its {@link AdministratorCache} has the user. When the
 * directory commits a suspension, it sends a message to every partition, which invalidates that
 * entry, and awaits their fences. A later entry needs a later directory lookup, which finds the
 * suspension. Owned by the event loop.
 */
public final class SuspensionFence {
  private static final long LOOKUP_SILENCE_MILLIS = 500;

  private final EventLoop loop;
  private final ClusterView view;
  private final PartitionRouter router;
  private final Directories directories;
  private final PartitionTable<PartitionReplica> replicas;
  private final SuspensionPoll poll;
  private @Nullable HistoryRecord cachedHistory;

  public SuspensionFence(
      EventLoop loop,
      ClusterView view,
      PartitionRouter router,
      Directories directories,
      PartitionTable<PartitionReplica> replicas,
      SuspensionPoll poll) {
    this.poll = poll;
    this.loop = loop;
    this.view = view;
    this.router = router;
    this.directories = directories;
    this.replicas = replicas;
  }

  /**
   * Fails if {@code user} is suspended. Needs no message if an open gate has cached the user. A
   * leader renews its lease instead of asking the directory, which would get the calls of all
   * nodes.
   */
  public CompletableFuture<Void> authorizeUser(String user) {
    if (!view.getHistory().equals(cachedHistory)) {
      // A restore writes suspensions without a fence.
      cachedHistory = view.getHistory();
      replicas.values().forEach(replica -> replica.gate.invalidateAdministrators());
    }
    List<SendGate> gates =
        replicas.values().stream()
            .filter(PartitionReplica::isServing)
            .map(replica -> replica.gate)
            .toList();
    if (gates.stream().anyMatch(gate -> isAuthorizedBy(gate, user))) {
      return CompletableFuture.allOf();
    }
    CompletableFuture<Void> authorization = new CompletableFuture<>();
    EventLoop.Timer fallback =
        loop.schedule(LOOKUP_SILENCE_MILLIS, () -> reopenGates(user, authorization));
    Futures.onComplete(
        loop,
        reopenLeaderGate(user),
        isAuthorized ->
            Futures.forwardResult(
                loop,
                isAuthorized ? CompletableFuture.allOf() : lookUpUser(user, gates),
                authorization),
        loop::halt);
    return authorization.whenComplete((_, _) -> fallback.cancel());
  }

  /**
   * Lets the gate of {@code replica} send to {@code channel}, or fails if its user is suspended.
   */
  public CompletableFuture<Void> authorizeReader(
      PartitionReplica replica, ResponseChannel channel) {
    String user = channel.findAdministrator();
    return user == null || replica.gate.administrators.isAuthorized(user)
        ? CompletableFuture.allOf()
        : lookUpUser(user, List.of(replica.gate));
  }

  /**
   * As {@link #authorizeUser}, but the replicas that can be reached decide if the directory fails
   * or does not answer within {@code timeoutMillis}.
   */
  public CompletableFuture<Void> authorizeOperator(
      String user, long timeoutMillis, boolean needsController) {
    CompletableFuture<Void> lookup = new CompletableFuture<>();
    EventLoop.Timer timeout =
        loop.schedule(
            timeoutMillis,
            () ->
                lookup.completeExceptionally(
                    new UnavailableException("the directory of user " + user + " is silent")));
    Futures.forwardResult(loop, authorizeUser(user), lookup);
    return lookup
        .whenComplete((_, _) -> timeout.cancel())
        .exceptionallyCompose(
            failure ->
                ApiCalls.toApiException(failure).getCode() == ErrorCode.FORBIDDEN
                    ? CompletableFuture.failedFuture(failure)
                    : (needsController ? view.synchronize() : CompletableFuture.allOf())
                        .thenCompose(_ -> poll.findSuspension(user))
                        .thenAccept(isSuspended -> requireNotSuspended(user, isSuspended)));
  }

  /** Returns the current entry of {@code user}, or fails if the user is suspended. */
  public CompletableFuture<UserEntry> readActiveUser(String user) {
    return router
        .callLeader(
            directories.getPartition(user), Directories.READ_USER_LISTING, Target.ofUser(user))
        .thenApply(
            listing -> {
              requireNotSuspended(user, listing.suspendedTeams() != null);
              return listing.entry();
            });
  }

  private static boolean isAuthorizedBy(SendGate gate, String user) {
    return gate.administrators.isAuthorized(user) && gate.isOpen();
  }

  /** Returns whether a new lease of a local leader has authorized {@code user} in time. */
  private CompletableFuture<Boolean> reopenLeaderGate(String user) {
    for (PartitionReplica replica : replicas.values()) {
      if (replica.isServingLeader() && replica.gate.administrators.isAuthorized(user)) {
        CompletableFuture<Boolean> result =
            Futures.completeAfter(loop, LOOKUP_SILENCE_MILLIS, false);
        replica
            .leases
            .acquire()
            .whenComplete((_, _) -> result.complete(isAuthorizedBy(replica.gate, user)));
        return result;
      }
    }
    return CompletableFuture.completedFuture(false);
  }

  /** A new lease makes a gate's cache current again, without the directory of {@code user}. */
  private void reopenGates(String user, CompletableFuture<Void> authorization) {
    for (PartitionReplica replica : replicas.values()) {
      if (replica.isServing() && replica.gate.administrators.isAuthorized(user)) {
        Futures.onComplete(
            loop,
            replica.leases.acquire(),
            _ -> {
              if (isAuthorizedBy(replica.gate, user)) {
                authorization.complete(null);
              }
            },
            _ -> {});
      }
    }
  }

  private CompletableFuture<Void> lookUpUser(String user, List<SendGate> gates) {
    List<AdministratorCache.Entry> entries =
        gates.stream().map(gate -> gate.administrators.getOrCreateEntry(user)).toList();
    return readActiveUser(user)
        .thenAccept(_ -> entries.forEach(entry -> entry.isAuthorized = true));
  }

  private static void requireNotSuspended(String user, boolean isSuspended) {
    if (isSuspended) {
      throw new ApiException(ErrorCode.FORBIDDEN, "user " + user + " is suspended");
    }
  }
}

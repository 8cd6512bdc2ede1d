package io.epochsync.cluster.data.sync;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.epochsync.cluster.api.Caller;
import io.epochsync.cluster.api.RequestDeadline;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.model.TeamRef;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.LinkedHashMap;
import java.util.OptionalInt;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends the pushes that reach a slow node to their leaders, so that it neither parses nor forwards
 * them. Any node does so with the bulk pushes that wait, so a backlog moves with its leader. A
 * device is sent away once in {@link #RETENTION_MILLIS}, so one that reaches only this node is
 * served when it returns. Owned by the event loop.
 */
final class PushRedirector {
  private static final long RETENTION_MILLIS = 60_000;

  /** A push that starts sooner is forwarded, which costs less than a new connection. */
  private static final long MIN_WAIT_MILLIS = 400;

  private record Key(String team, String user, String device) {}

  private final EventLoop loop;
  private final ClusterView view;
  private final SequencedMap<Key, Long> redirectionMillisByKey = new LinkedHashMap<>();

  PushRedirector(EventLoop loop, ClusterView view) {
    this.loop = loop;
    this.view = view;
  }

  /** Returns the refusal for a push whose first mutation names {@code team}, or null. */
  @Nullable ApiException tryRedirect(Caller caller, @Nullable String team) {
    return view.isSlow(view.getLocalNode()) ? tryRedirectWaiting(caller, team) : null;
  }

  private @Nullable ApiException tryRedirectWaiting(Caller caller, @Nullable String team) {
    TeamRef target = findRedirectedTeam(caller, team);
    if (target == null) {
      return null;
    }
    if (redirectionMillisByKey.isEmpty()) {
      loop.schedule(RETENTION_MILLIS, this::dropOldRedirections);
    }
    redirectionMillisByKey.putLast(
        new Key(target.name(), caller.user(), caller.device()), loop.getMonotonicMillis());
    return new ApiException(
        ErrorCode.UNAVAILABLE,
        "node " + view.getLocalNode() + " is slow or busy, and another node leads team " + team,
        view.getReplicaNodes(target.partition()).stream().map(view::getClientUrl).toList());
  }

  /**
   * Calls {@code enqueue} unless the push is redirected. Its deadline ends early, and the result is
   * the redirection, if the push waits on a node that does not lead its team.
   */
  <T> CompletableFuture<T> redirectOrEnqueue(
      Caller caller,
      @Nullable String team,
      RequestDeadline deadline,
      Function<RequestDeadline, CompletableFuture<T>> enqueue) {
    ApiException redirection = tryRedirect(caller, team);
    if (redirection != null) {
      return failedFuture(redirection);
    }
    return enqueue
        .apply(
            new RequestDeadline(
                deadline.arrivalMillis(),
                deadline.expiryMillis(),
                () ->
                    deadline.isAbandoned().getAsBoolean()
                        || isRedirectionDue(caller, team, deadline)))
        .exceptionallyCompose(
            failure -> {
              ApiException lateRedirection =
                  isRedirectionDue(caller, team, deadline)
                      ? tryRedirectWaiting(caller, team)
                      : null;
              return failedFuture(lateRedirection == null ? failure : lateRedirection);
            });
  }

  private boolean isRedirectionDue(Caller caller, @Nullable String team, RequestDeadline deadline) {
    return loop.getMonotonicMillis() - deadline.arrivalMillis() >= MIN_WAIT_MILLIS
        && findRedirectedTeam(caller, team) != null;
  }

  private @Nullable TeamRef findRedirectedTeam(Caller caller, @Nullable String team) {
    if (team == null || caller.isAdministrator()) {
      return null;
    }
    TeamRef target = view.findCachedTeam(team);
    return target == null
            || !hasLeaderAtOtherUrl(target.partition())
            || redirectionMillisByKey.containsKey(new Key(team, caller.user(), caller.device()))
        ? null
        : target;
  }

  /** Nodes behind one load balancer have the same URL. */
  private boolean hasLeaderAtOtherUrl(int partition) {
    OptionalInt leader = view.findOtherLeader(partition);
    return leader.isPresent()
        && !view.getClientUrl(leader.getAsInt()).equals(view.getClientUrl(view.getLocalNode()));
  }

  private void dropOldRedirections() {
    long expiryMillis = loop.getMonotonicMillis() - RETENTION_MILLIS;
    while (!redirectionMillisByKey.isEmpty()
        && redirectionMillisByKey.firstEntry().getValue() <= expiryMillis) {
      redirectionMillisByKey.pollFirstEntry();
    }
    if (!redirectionMillisByKey.isEmpty()) {
      loop.schedule(RETENTION_MILLIS / 4, this::dropOldRedirections);
    }
  }
}

package io.epochsync.cluster.data.sync;

import io.epochsync.cluster.api.ApiCalls;
import io.epochsync.cluster.api.Caller;
import io.epochsync.cluster.api.RequestDeadline;
import io.epochsync.cluster.api.WriteCost;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.cluster.data.routing.PushRouter;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.directory.PatientEntry;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes the mutations of one push to their patients' homes.
 *
 * <p>The mutations of each patient form a queue, of which at most one command is in flight, so they
 * are applied in order. A queue first goes to a guessed team, which usually decides at once. A
 * mirror forwards it to the home; any other team sends it back to the {@link PushRerouter}. Owned
 * by the event loop.
 */
final class PushJob {

  private final EventLoop loop;
  private final ClusterView view;
  private final PartitionRouter router;
  private final PushRouter pushRouter;
  private final PushRerouter rerouter;
  private final PushPlan plan;
  private final MutationResult[] results;
  private final CompletableFuture<List<MutationResult>> completion = new CompletableFuture<>();
  private int unfinishedQueueCount;

  /** Why a step was refused. The push fails with it unless it has a final result to report. */
  private @Nullable ApiException overload;

  final Caller caller;
  final Author author;
  final RequestDeadline deadline;

  /** Counted from the first rerouting, because a push can wait long for admission before it. */
  long rerouteEndMillis = Long.MAX_VALUE;

  PushJob(
      EventLoop loop,
      ClusterView view,
      PartitionRouter router,
      PushRouter pushRouter,
      PushRerouter rerouter,
      Caller caller,
      PushPlan plan,
      RequestDeadline deadline) {
    this.loop = loop;
    this.view = view;
    this.router = router;
    this.pushRouter = pushRouter;
    this.rerouter = rerouter;
    this.caller = caller;
    author = new Author(caller.user(), caller.device());
    this.plan = plan;
    this.deadline = deadline;
    results = new MutationResult[plan.mutations.size()];
    unfinishedQueueCount = plan.firstIndexes.length;
  }

  boolean isBulk() {
    return plan.isBulk;
  }

  CompletableFuture<List<MutationResult>> run() {
    List<PatientQueue> queues = new ArrayList<>(plan.firstIndexes.length);
    Runnable onQueueFinished = () -> unfinishedQueueCount--;
    String previousHint = null;
    WriteRoute.ToTeam route = null;
    for (int index : plan.firstIndexes) {
      Mutation head = plan.mutations.get(index);
      if (previousHint == null || !previousHint.equals(head.team())) {
        TeamRef team = guessTeam(head);
        route = team == null ? null : WriteRoute.createDirectRoute(caller, team);
        previousHint = head.team();
      }
      queues.add(new PatientQueue(plan, results, index, route, onQueueFinished));
    }
    if (queues.size() > 1) {
      dispatchByRole(queues);
    } else {
      routeQueues(queues);
    }
    return completion;
  }

  /**
   * Starts the patients that a local leader only mirrors, or lacks, on their own. Their further
   * round trips then overlap the commit of the others and its mirror messages.
   */
  private void dispatchByRole(List<PatientQueue> queues) {
    List<PatientQueue> homeQueues = new ArrayList<>(queues.size());
    List<PatientQueue> otherQueues = new ArrayList<>();
    groupByRoute(queues, otherQueues)
        .forEach(
            (route, group) -> {
              @Nullable PatientCopy[] copies = findLocalCopies(route.team(), group);
              if (copies == null) {
                homeQueues.addAll(group);
                return;
              }
              for (int index = 0; index < copies.length; index++) {
                PatientCopy copy = copies[index];
                if (copy == null) {
                  group.get(index).route = null;
                }
                boolean isHome = copy != null && copy.getRole() != PatientCopy.Role.MIRROR;
                (isHome ? homeQueues : otherQueues).add(group.get(index));
              }
            });
    routeQueues(otherQueues);
    routeQueues(homeQueues);
  }

  /** Returns null unless this shard leads {@code team} and has its roster in memory. */
  private @Nullable PatientCopy @Nullable [] findLocalCopies(
      TeamRef team, List<PatientQueue> queues) {
    PartitionReplica leader = router.findLocalLeader(team.partition());
    Team state = leader == null ? null : leader.getState().findTeam(team.name());
    if (leader == null || state == null) {
      return null;
    }
    List<Mutation> heads = new ArrayList<>(queues.size());
    queues.forEach(queue -> heads.add(queue.getHead()));
    return leader.getState().store.findLoaded(() -> state.findCopies(heads));
  }

  /** Returns the hinted team, or the home according to a local replica of the directory. */
  private @Nullable TeamRef guessTeam(Mutation mutation) {
    String hint = mutation.team();
    if (hint != null) {
      return view.findCachedTeam(hint);
    }
    PatientEntry entry = rerouter.findLocalEntry(mutation.patient());
    return entry == null || entry.isPurged() ? null : entry.assignment().home();
  }

  /** Starts the next step of each of {@code queues}, or completes the push if none has one. */
  void routeQueues(Collection<PatientQueue> queues) {
    if (unfinishedQueueCount == 0) {
      if (overload != null
          && Arrays.stream(results)
              .allMatch(result -> result.status() == MutationResult.Status.RETRY)) {
        completion.completeExceptionally(overload);
      } else {
        completion.complete(Arrays.asList(results));
      }
      return;
    }
    List<PatientQueue> unrouted = new ArrayList<>();
    groupByRoute(queues, unrouted)
        .forEach(
            (route, group) -> {
              for (int start = 0; start < group.size(); ) {
                start = sendCommand(route, group, start);
              }
            });
    if (!unrouted.isEmpty()) {
      rerouter.reroute(this, unrouted);
    }
  }

  /** Groups the queues that have mutations, and adds those without a route to {@code unrouted}. */
  private static Map<WriteRoute.ToTeam, List<PatientQueue>> groupByRoute(
      Collection<PatientQueue> queues, List<PatientQueue> unrouted) {
    Map<WriteRoute.ToTeam, List<PatientQueue>> byRoute = new LinkedHashMap<>();
    WriteRoute.ToTeam previousRoute = null;
    List<PatientQueue> previousGroup = unrouted;
    for (PatientQueue queue : queues) {
      if (!queue.isFinished()) {
        if (!Objects.equals(queue.route, previousRoute)) {
          previousRoute = queue.route;
          previousGroup =
              previousRoute == null
                  ? unrouted
                  : byRoute.computeIfAbsent(previousRoute, _ -> new ArrayList<>());
        }
        previousGroup.add(queue);
      }
    }
    return byRoute;
  }

  /** Sends one command from the queues at {@code start}, and returns the index after them. */
  private int sendCommand(WriteRoute.ToTeam route, List<PatientQueue> queues, int start) {
    List<Mutation> batch = new ArrayList<>();
    WriteCost cost = new WriteCost();
    int end = start;
    for (boolean isFull = false; end < queues.size() && !isFull; end++) {
      isFull = queues.get(end).addToCommand(batch, cost);
    }
    List<PatientQueue> sent = queues.subList(start, end);
    Command.Push push = new Command.Push(route.team().name(), author, route.authority(), batch);
    continueWith(
        sent,
        pushRouter.executePush(
            route.team().partition(),
            push,
            cost.isBulk() ? cost.getEquivalentBytes() : 0,
            deadline,
            findLocalMirror(route),
            () -> sent.forEach(queue -> queue.hasUnknownOutcome = true)),
        result -> {
          Iterator<WriteOutcome> outcomes = ((CommandResult.Written) result).outcomes().iterator();
          sent.forEach(queue -> queue.receiveOutcomes(outcomes));
          routeQueues(sent);
        });
    return end;
  }

  /** Returns this shard's leader of the mirror that has forwarded to {@code route}, or null. */
  private @Nullable PartitionReplica findLocalMirror(WriteRoute.ToTeam route) {
    TeamRef mirror =
        route.authority() instanceof Authority.ViaMirror(String team)
            ? view.findCachedTeam(team)
            : null;
    return mirror == null ? null : router.findLocalLeader(mirror.partition());
  }

  /**
   * Runs {@code continuation} after {@code step}. If the step fails, the queues get {@code retry}.
   */
  <T> void continueWith(
      List<PatientQueue> queues, CompletableFuture<T> step, Consumer<T> continuation) {
    Futures.onComplete(
        loop,
        step,
        continuation,
        failure -> {
          ApiException refusal = ApiCalls.toApiException(failure);
          if (refusal.getCode() == ErrorCode.OVERLOADED) {
            overload = refusal;
          }
          answerWithRetry(queues);
        });
  }

  void answerWithRetry(List<PatientQueue> queues) {
    queues.forEach(queue -> queue.refuseRemaining(MutationResult.Reason.UNAVAILABLE));
    routeQueues(queues);
  }
}

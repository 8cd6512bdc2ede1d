package io.epochsync.cluster.data.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.ClusterView;
import io.epochsync.cluster.api.ApiCalls;
import io.epochsync.cluster.api.Caller;
import io.epochsync.cluster.api.RequestDeadline;
import io.epochsync.cluster.api.WriteCost;
import io.epochsync.cluster.data.AdmissionQueue;
import io.epochsync.cluster.data.DataPlaneConfig;
import io.epochsync.cluster.data.DeviceQuota;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.cluster.data.routing.PushRouter;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.cursor.CursorCodec;
import io.epochsync.core.directory.AccessOperation;
import io.epochsync.core.directory.AccessOutcome;
import io.epochsync.core.directory.PatientEntry;
import io.epochsync.core.directory.Target;
import io.epochsync.core.directory.UserEntry;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.PartitionTable;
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
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes the mutations of one push to their patients' homes.
 *
 * <p>The mutations of each patient form a queue, of which at most one command is in flight, so they
 * are applied in order. A queue first goes to a guessed team, which usually decides at once. A
 * mirror forwards it to the home; any other team sends it back to be routed by the directories.
 * Owned by the event loop.
 */
final class PushJob {
  private static final int MAX_COMMAND_WEIGHT = 128 << 10;
  private static final long MAX_REROUTE_DELAY_MILLIS = 100;

  private final EventLoop loop;
  private final ClusterView view;
  private final DataPlaneConfig config;
  private final CursorCodec cursors;
  private final PartitionTable<PartitionReplica> replicas;
  private final PartitionRouter router;
  private final PushRouter pushRouter;
  private final Directories directories;
  private final AdmissionQueue pushedPatients;
  private final DeviceQuota createdPatientQuota;
  private final Caller caller;
  private final Author author;
  private final List<Mutation> mutations;
  private final PushPlan plan;
  private final RequestDeadline deadline;
  private final MutationResult[] results;

  private final int[] nextIndexes;

  /** Counted from the first rerouting, because a push can wait long for admission before it. */
  private long rerouteEndMillis = Long.MAX_VALUE;

  private final CompletableFuture<List<MutationResult>> completion = new CompletableFuture<>();
  private int undecidedCount;

  /** Why a step was refused. The push fails with it unless it has a final result to report. */
  private @Nullable ApiException overload;

  /** The undecided mutations of one patient. */
  private static final class PatientQueue {
    final String patient;
    int headIndex;
    int sentCount;
    int rerouteCount;
    WriteRoute.@Nullable ToTeam route;

    /** Whether an attempt of a command got no answer, so that its mutations may be stored. */
    boolean hasUnknownOutcome;

    /** Whether a rejection became {@code retry}, which all later mutations must get too. */
    boolean needsRetry;

    /** Whether the directory's leader provided the last entry, as a rejection requires. */
    boolean isEntryCurrent;

    /** By key, from earlier commands. The home may have forgotten those keys by the next one. */
    @Nullable Map<String, Long> appliedVersions;

    PatientQueue(String patient, int headIndex, WriteRoute.@Nullable ToTeam route) {
      this.patient = patient;
      this.headIndex = headIndex;
      this.route = route;
    }

    Mutation addAppliedVersions(Mutation mutation) {
      Map<String, Long> versions = appliedVersions;
      return versions == null
          ? mutation
          : mutation.withDependencyVersions(
              entry -> versions.getOrDefault(entry.key(), entry.version()));
    }
  }

  PushJob(
      EventLoop loop,
      ClusterView view,
      DataPlaneConfig config,
      CursorCodec cursors,
      PartitionTable<PartitionReplica> replicas,
      PartitionRouter router,
      PushRouter pushRouter,
      Directories directories,
      AdmissionQueue pushedPatients,
      DeviceQuota createdPatientQuota,
      Caller caller,
      PushPlan plan,
      RequestDeadline deadline) {
    this.loop = loop;
    this.view = view;
    this.config = config;
    this.cursors = cursors;
    this.replicas = replicas;
    this.router = router;
    this.pushRouter = pushRouter;
    this.directories = directories;
    this.pushedPatients = pushedPatients;
    this.createdPatientQuota = createdPatientQuota;
    this.caller = caller;
    author = new Author(caller.user(), caller.device());
    this.plan = plan;
    mutations = plan.mutations;
    nextIndexes = plan.nextIndexes;
    this.deadline = deadline;
    results = new MutationResult[mutations.size()];
    undecidedCount = mutations.size();
  }

  CompletableFuture<List<MutationResult>> run() {
    List<PatientQueue> queues = new ArrayList<>(plan.firstIndexes.length);
    String previousHint = null;
    WriteRoute.ToTeam route = null;
    for (int index : plan.firstIndexes) {
      Mutation head = mutations.get(index);
      if (previousHint == null || !previousHint.equals(head.team())) {
        TeamRef team = guessTeam(head);
        route = team == null ? null : WriteRoute.createDirectRoute(caller, team);
        previousHint = head.team();
      }
      queues.add(new PatientQueue(head.patient(), index, route));
    }
    if (queues.size() > 1) {
      dispatchByRole(queues);
    } else {
      dispatch(queues);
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
    dispatch(otherQueues);
    dispatch(homeQueues);
  }

  /** Returns null unless this node leads {@code team} and has its roster in memory. */
  private @Nullable PatientCopy @Nullable [] findLocalCopies(
      TeamRef team, List<PatientQueue> queues) {
    PartitionReplica leader = router.findLocalLeader(team.partition());
    Team state = leader == null ? null : leader.getState().findTeam(team.name());
    if (leader == null || state == null) {
      return null;
    }
    List<Mutation> heads = new ArrayList<>(queues.size());
    queues.forEach(queue -> heads.add(mutations.get(queue.headIndex)));
    return leader.getState().store.findLoaded(() -> state.findCopies(heads));
  }

  /** Returns the hinted team, or the home according to a local replica of the directory. */
  private @Nullable TeamRef guessTeam(Mutation mutation) {
    String hint = mutation.team();
    if (hint != null) {
      return view.findCachedTeam(hint);
    }
    PatientEntry entry = findLocalEntry(mutation.patient());
    return entry == null || entry.isPurged() ? null : entry.assignment().home();
  }

  /** Returns the cached entry in this node's replica of the directory, which can be outdated. */
  private @Nullable PatientEntry findLocalEntry(String patient) {
    PartitionReplica replica = replicas.get(directories.getPartition(patient));
    return replica == null
        ? null
        : replica
            .getState()
            .store
            .findLoaded(() -> replica.getState().getDirectory().findPatient(patient));
  }

  private void dispatch(Collection<PatientQueue> queues) {
    if (undecidedCount == 0) {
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
      reroute(unrouted);
    }
  }

  /** Groups the queues that have mutations, and adds those without a route to {@code unrouted}. */
  private static Map<WriteRoute.ToTeam, List<PatientQueue>> groupByRoute(
      Collection<PatientQueue> queues, List<PatientQueue> unrouted) {
    Map<WriteRoute.ToTeam, List<PatientQueue>> byRoute = new LinkedHashMap<>();
    WriteRoute.ToTeam previousRoute = null;
    List<PatientQueue> previousGroup = unrouted;
    for (PatientQueue queue : queues) {
      if (queue.headIndex >= 0) {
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
      PatientQueue queue = queues.get(end);
      queue.sentCount = 0;
      for (int index = queue.headIndex; index >= 0 && !isFull; index = nextIndexes[index]) {
        batch.add(queue.addAppliedVersions(mutations.get(index)));
        queue.sentCount++;
        plan.addCost(index, cost);
        isFull = cost.getWeight() >= MAX_COMMAND_WEIGHT;
      }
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
            () -> sent.forEach(queue -> queue.hasUnknownOutcome = true)),
        result -> {
          Iterator<WriteOutcome> outcomes = ((CommandResult.Written) result).outcomes().iterator();
          sent.forEach(queue -> receiveOutcomes(queue, outcomes));
          dispatch(sent);
        });
    return end;
  }

  private void receiveOutcomes(PatientQueue queue, Iterator<WriteOutcome> outcomes) {
    MutationResult.Reason retryReason = null;
    int firstIndex = queue.headIndex;
    for (int count = 0; count < queue.sentCount; count++) {
      switch (outcomes.next()) {
        case WriteOutcome.Decided decided -> {
          decideHead(queue, decided.result());
          if (decided.result().status() == MutationResult.Status.RETRY) {
            retryReason = decided.result().reason();
          }
        }
        case WriteOutcome.Forward forward ->
            queue.route =
                new WriteRoute.ToTeam(forward.home(), new Authority.ViaMirror(forward.mirror()));
        case WriteOutcome.Reroute _,
            WriteOutcome.NotHeld _,
            WriteOutcome.Conflicting _,
            WriteOutcome.Incomplete _ ->
            queue.route = null;
      }
    }
    // The leader has skipped the patient's later mutations.
    if (retryReason != null) {
      refuseRemaining(queue, retryReason);
    }
    for (int index = firstIndex; index < queue.headIndex; index = nextIndexes[index]) {
      if (results[index].status() == MutationResult.Status.APPLIED) {
        queue.appliedVersions = Objects.requireNonNullElseGet(queue.appliedVersions, HashMap::new);
        queue.appliedVersions.put(mutations.get(index).key(), results[index].version());
      }
    }
  }

  private void reroute(List<PatientQueue> queues) {
    long nowMillis = loop.getMonotonicMillis();
    rerouteEndMillis = Math.min(rerouteEndMillis, nowMillis + config.requestTimeoutMillis());
    if (nowMillis >= rerouteEndMillis || deadline.hasPassed(nowMillis)) {
      answerWithRetry(queues);
      return;
    }
    long delayMillis = Math.min(MAX_REROUTE_DELAY_MILLIS, 4L * queues.getFirst().rerouteCount);
    queues.forEach(queue -> queue.rerouteCount++);
    // The user is read second: the home holds a write only while the patient's assignment is the
    // one that was read first, so there was an instant at which the user had none of its teams.
    loop.schedule(
        delayMillis,
        () ->
            continueWith(
                queues,
                readEntries(queues),
                patients ->
                    continueWith(
                        queues,
                        caller.isAdministrator()
                            ? completedFuture(UserEntry.EMPTY)
                            : directories.readUser(caller.user()),
                        user ->
                            dispatch(
                                queues.stream()
                                    .filter(
                                        queue ->
                                            selectRoute(queue, patients.get(queue.patient), user))
                                    .toList()))));
  }

  /** The first rerouting uses local entries, because a home checks every route again. */
  private CompletableFuture<Map<String, PatientEntry>> readEntries(List<PatientQueue> queues) {
    Map<String, PatientEntry> entries = new HashMap<>();
    List<String> otherPatients = new ArrayList<>();
    for (PatientQueue queue : queues) {
      PatientEntry entry = queue.rerouteCount == 1 ? findLocalEntry(queue.patient) : null;
      queue.isEntryCurrent = entry == null;
      if (entry == null) {
        otherPatients.add(queue.patient);
      } else {
        entries.put(queue.patient, entry);
      }
    }
    return directories
        .readPatients(otherPatients)
        .thenApply(
            current -> {
              entries.putAll(current);
              return entries;
            });
  }

  /** Returns false if the queue continues by itself, after asking the directory for its patient. */
  private boolean selectRoute(PatientQueue queue, @Nullable PatientEntry patient, UserEntry user) {
    WriteRoute route = WriteRoute.select(caller, patient, user);
    boolean isRejected = route instanceof WriteRoute.Rejected;
    if (isRejected && !queue.isEntryCurrent) {
      return true;
    }
    Map<String, Boolean> teams =
        isRejected || (patient != null && patient.isAwaitingAdmission())
            ? listAdmissionTeams(queue)
            : Map.of();
    if (teams.isEmpty()) {
      return followCheckedRoute(queue, route, user);
    }
    List<PatientQueue> queues = List.of(queue);
    continueWith(
        queues,
        Futures.callAll(teams.keySet(), view::resolveTeam),
        found -> {
          for (TeamRef team : found.stream().flatMap(Optional::stream).toList()) {
            AccessOperation admission =
                teams.getOrDefault(team.name(), false)
                    ? WriteRoute.selectAdmission(caller, patient, user, team)
                    : WriteRoute.selectAdmissionRequest(caller, patient, user, team);
            if (admission != null) {
              queue.route = WriteRoute.createDirectRoute(caller, team);
              admitPatient(queue, admission);
              return;
            }
          }
          followRoute(queue, route);
          dispatch(queues);
        });
    return false;
  }

  private void admitPatient(PatientQueue queue, AccessOperation admission) {
    List<PatientQueue> queues = List.of(queue);
    if (!createdPatientQuota.tryAcquire(author, 1)) {
      refuseRemaining(queue, MutationResult.Reason.CREATED_PATIENT_QUOTA);
      dispatch(queues);
      return;
    }
    Supplier<CompletableFuture<AccessOutcome>> call =
        () -> directories.runOperation(Target.ofPatient(queue.patient), caller.user(), admission);
    CompletableFuture<AccessOutcome> outcome =
        plan.isBulk ? pushedPatients.submit(1, deadline, call) : call.get();
    // Otherwise the retries during an outage would use up the quota.
    Futures.onComplete(loop, outcome, _ -> {}, _ -> createdPatientQuota.release(author, 1));
    continueWith(queues, outcome, _ -> dispatch(queues));
  }

  /**
   * Returns the teams in which a mutation of {@code queue} asks to create the patient, with true,
   * and those in which it had the patient before a restore.
   */
  private Map<String, Boolean> listAdmissionTeams(PatientQueue queue) {
    Map<String, Boolean> teams = new LinkedHashMap<>();
    for (int index = queue.headIndex; index >= 0; index = nextIndexes[index]) {
      Mutation mutation = mutations.get(index);
      String team = mutation.team();
      if (team != null && (mutation.createPatient() || mutation.recovery() != null)) {
        teams.merge(team, mutation.createPatient(), Boolean::logicalOr);
      }
    }
    return teams;
  }

  /** Returns false if the queue continues by itself, after asking a team about late notes. */
  private boolean followCheckedRoute(PatientQueue queue, WriteRoute route, UserEntry user) {
    CompletableFuture<WriteRoute> check =
        LateNoteCheck.checkRoute(cursors, router, author, user, route, () -> listMutations(queue));
    if (check == null) {
      followRoute(queue, route);
      return true;
    }
    List<PatientQueue> queues = List.of(queue);
    continueWith(
        queues,
        check,
        checked -> {
          followRoute(queue, checked);
          dispatch(queues);
        });
    return false;
  }

  private List<Mutation> listMutations(PatientQueue queue) {
    return IntStream.iterate(queue.headIndex, index -> index >= 0, index -> nextIndexes[index])
        .mapToObj(mutations::get)
        .toList();
  }

  private void followRoute(PatientQueue queue, WriteRoute route) {
    switch (route) {
      case WriteRoute.ToTeam toTeam -> queue.route = toTeam;
      case WriteRoute.Rejected rejected -> refuseRemaining(queue, rejected.reason());
    }
  }

  /**
   * Runs {@code continuation} after {@code step}. If the step fails, the queues get {@code retry}.
   */
  private <T> void continueWith(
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

  private void answerWithRetry(List<PatientQueue> queues) {
    queues.forEach(queue -> refuseRemaining(queue, MutationResult.Reason.UNAVAILABLE));
    dispatch(queues);
  }

  private void refuseRemaining(PatientQueue queue, MutationResult.Reason reason) {
    while (queue.headIndex >= 0) {
      decideHead(queue, MutationResult.refused(reason));
    }
  }

  private void decideHead(PatientQueue queue, MutationResult result) {
    // A rejection means "not stored", but a purge can follow an attempt that stored the mutation.
    queue.needsRetry |=
        queue.hasUnknownOutcome && result.status() == MutationResult.Status.REJECTED;
    results[queue.headIndex] =
        queue.needsRetry ? MutationResult.refused(MutationResult.Reason.UNAVAILABLE) : result;
    queue.headIndex = nextIndexes[queue.headIndex];
    undecidedCount--;
  }
}

package io.epochsync.simulation.workload;

import io.epochsync.cluster.ClusterNode;
import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.core.access.AccessOutcome;
import io.epochsync.core.access.AccessResult;
import io.epochsync.core.model.Author;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.check.Checkers;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes an administrator's calls, repeats each on random nodes until it succeeds, and records it.
 */
public final class Administrator {
  private static final Logger LOGGER = LoggerFactory.getLogger(Administrator.class);
  private static final String ACTOR = SimulatedCluster.ADMINISTRATOR.user();
  private static final long CALL_LIFETIME_MILLIS = 60_000;

  private final SimulatedCluster cluster;
  private final List<SimulatedNode> nodes;
  private final Scheduler scheduler;
  private final Checkers checkers;
  private final Choices choices;
  private final Map<String, Set<String>> grantedTeams = new HashMap<>();
  private final Set<String> suspendedUsers = new HashSet<>();
  private int runningCallCount;
  private long lastSourceVersion;
  private double lateAttemptProbability;

  /** Creates an administrator who sends calls to {@code nodes}. */
  public Administrator(SimulatedCluster cluster, List<SimulatedNode> nodes) {
    this.nodes = nodes;
    this.cluster = cluster;
    scheduler = cluster.getScheduler();
    checkers = cluster.getCheckers();
    choices = new Choices(scheduler.createRandom());
  }

  public boolean isIdle() {
    return runningCallCount == 0;
  }

  public CompletableFuture<?> createTeam(String team) {
    return changeAccess(
        "create " + team, (service, call) -> service.createTeam(call, team), () -> {});
  }

  public CompletableFuture<?> importPatient(
      String patient, List<String> teams, Operations records) {
    checkers.writes().recordImport(patient, records);
    return changeAccess(
        "import " + patient + " into " + teams,
        (service, call) ->
            service.importPatients(
                call, List.of(new AdminService.ImportedPatient(patient, teams, records))),
        checkers.access().startAssignment(patient, teams));
  }

  public CompletableFuture<?> assignPatient(String patient, List<String> teams) {
    Long sourceVersion = drawSourceVersion();
    return changeAccess(
        "assign " + patient + " to " + teams,
        (service, call) -> service.assignPatient(call, patient, teams, sourceVersion),
        checkers.access().startAssignment(patient, teams));
  }

  public CompletableFuture<?> setMembership(String team, String user, boolean isMember) {
    Long sourceVersion = drawSourceVersion();
    boolean isChange =
        isMember ? getGrantedTeams(user).add(team) : getGrantedTeams(user).remove(team);
    boolean hasAccess = isMember && !isSuspended(user);
    return changeAccess(
            (isMember ? "grant " : "revoke ") + user + " in " + team,
            (service, call) -> service.setMembership(call, team, user, isMember, sourceVersion),
            checkers.access().startMembershipChange(team, user, hasAccess))
        .thenAccept(
            result ->
                checkers
                    .violations()
                    .require(
                        (result.outcome().status() == AccessOutcome.Status.CHANGED) == isChange
                            && result.teams().isEmpty() != hasAccess,
                        "I14: a membership call misreports its effect",
                        team,
                        user,
                        result));
  }

  public CompletableFuture<?> revokeDevice(Author author) {
    return changeAccess(
        "revoke " + author,
        (service, call) -> service.revokeDevice(call, author.user(), author.device()),
        checkers.access().startDeviceRevoke(author));
  }

  /** {@code authors} must have every author that can use {@code device}. */
  public CompletableFuture<?> revokeSharedDevice(String device, List<Author> authors) {
    List<Runnable> acknowledgements =
        authors.stream()
            .filter(author -> author.device().equals(device))
            .map(checkers.access()::startDeviceRevoke)
            .toList();
    return changeAccess(
        "revoke " + device + " for all users",
        (service, call) -> service.revokeDevice(call, null, device),
        () -> acknowledgements.forEach(Runnable::run));
  }

  /** It must not overlap a change of the memberships of {@code user}. */
  public CompletableFuture<?> setSuspension(String user, boolean isSuspended) {
    if (isSuspended) {
      suspendedUsers.add(user);
    } else {
      suspendedUsers.remove(user);
    }
    List<Runnable> acknowledgements =
        getGrantedTeams(user).stream()
            .map(team -> checkers.access().startMembershipChange(team, user, !isSuspended))
            .toList();
    return changeAccess(
        (isSuspended ? "suspend " : "resume ") + user,
        (service, call) -> service.setSuspension(call, user, isSuspended),
        () -> acknowledgements.forEach(Runnable::run));
  }

  boolean isSuspended(String user) {
    return suspendedUsers.contains(user);
  }

  /**
   * Places a legal hold, requires that a purge is refused, and releases the hold. The checkers know
   * of no purge, so they fail if a late attempt removes the patient.
   */
  CompletableFuture<?> attemptBlockedPurge(String patient) {
    var request = new AdminService.PurgeRequest(patient, List.of(), "blocked");
    return setLegalHold(patient, true)
        .thenCompose(
            _ ->
                changeAccess(
                    "purge " + patient + " despite its hold",
                    (service, call) -> service.purge(call, request),
                    () -> {}))
        .handle(
            (_, failure) ->
                failure != null
                    && Failures.unwrap(failure) instanceof ApiException refusal
                    && refusal.getCode() == ErrorCode.LEGAL_HOLD)
        .thenAccept(
            isRefused ->
                checkers
                    .violations()
                    .require(isRefused, "a legal hold has not blocked a purge", patient))
        .thenCompose(_ -> setLegalHold(patient, false));
  }

  /** Purges {@code records}, or the whole patient if there are none. */
  public CompletableFuture<String> purgePatient(String patient, List<String> records) {
    return changeAccess(
            "purge " + patient + " " + records,
            (service, call) ->
                service.purge(call, new AdminService.PurgeRequest(patient, records, null)),
            checkers.access().startPurge(patient, records))
        .thenApply(result -> result.outcome().purge());
  }

  public CompletableFuture<?> truncateFeeds(long beforeMillis) {
    checkers.access().startTruncation();
    return changeAccess(
        "truncate", (service, call) -> service.truncateFeeds(call, beforeMillis), () -> {});
  }

  /** Repeats {@code call} while the answer is 503. The future fails with any other refusal. */
  public <T> CompletableFuture<T> repeatCall(
      String description, Function<ClusterNode, CompletableFuture<T>> call, Consumer<T> onSuccess) {
    LOGGER.debug("Starting: {}", description);
    runningCallCount++;
    CompletableFuture<T> answer = new CompletableFuture<>();
    sendAttempt(call, answer);
    if (choices.drawBoolean(0.2)) {
      // A concurrent repeat must not be acknowledged before the first call is complete.
      scheduler.scheduleMillis(choices.drawLogUniform(1, 200), () -> sendAttempt(call, answer));
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    cluster.handleResult(
        answer, onSuccess.andThen(result::complete), result::completeExceptionally);
    return result.whenComplete(
        (_, failure) -> {
          runningCallCount--;
          LOGGER.debug("Finished: {} {}", description, failure == null ? "" : failure.toString());
        });
  }

  /**
   * Like {@link #repeatCall}, with one idempotency key for all attempts. An attempt that was
   * abandoned can arrive after later calls on the same target have finished.
   */
  public <T> CompletableFuture<T> repeatChange(
      String description,
      BiFunction<ClusterNode, AdminCall, CompletableFuture<T>> change,
      Consumer<T> onSuccess) {
    String key = Long.toHexString(choices.random().nextLong());
    Function<ClusterNode, CompletableFuture<T>> attempt =
        process -> {
          AdminCall call =
              new AdminCall(
                  ACTOR, key, 0, cluster.getWallMillis() + CALL_LIFETIME_MILLIS, () -> false);
          return process
              .getAdminService()
              .reserveKey(call)
              .thenCompose(_ -> change.apply(process, call));
        };
    if (choices.drawBoolean(lateAttemptProbability)) {
      scheduler.scheduleMillis(
          choices.drawLogUniform(200, 15_000),
          () ->
              cluster.handleResult(
                  cluster.callNode(choices.selectElement(nodes), attempt),
                  _ -> checkers.statistics().countEvent("late attempts of administrators' calls"),
                  _ -> {}));
    }
    return repeatCall(description, attempt, onSuccess);
  }

  void setLateAttemptProbability(double probability) {
    lateAttemptProbability = probability;
  }

  private CompletableFuture<?> setLegalHold(String patient, boolean isActive) {
    return changeAccess(
        (isActive ? "place" : "release") + " the legal hold of " + patient,
        (service, call) -> service.setLegalHold(call, patient, isActive, null),
        () -> {});
  }

  private Set<String> getGrantedTeams(String user) {
    return grantedTeams.computeIfAbsent(user, _ -> new TreeSet<>());
  }

  private <T> CompletableFuture<T> changeAccess(
      String description,
      BiFunction<AdminService, AdminCall, CompletableFuture<T>> change,
      Runnable onAcknowledged) {
    Set<T> results = new HashSet<>();
    return repeatChange(
        description,
        (process, call) ->
            change
                .apply(process.getAdminService(), call)
                .thenApply(
                    result -> {
                      results.add(result);
                      checkers
                          .violations()
                          .require(
                              !(result instanceof AccessResult) || results.size() == 1,
                              "I14: attempts of one call have different results",
                              description,
                              results);
                      return result;
                    }),
        _ -> onAcknowledged.run());
  }

  /**
   * Without a {@code sourceVersion}, only its key keeps a late attempt from undoing a later call.
   */
  private Long drawSourceVersion() {
    return choices.drawBoolean(0.3) ? Long.valueOf(++lastSourceVersion) : null;
  }

  private <T> void sendAttempt(
      Function<ClusterNode, CompletableFuture<T>> call, CompletableFuture<T> answer) {
    if (answer.isDone()) {
      return;
    }
    cluster.handleResult(
        cluster.callNode(choices.selectElement(nodes), call),
        answer::complete,
        failure -> {
          if (((ApiException) failure).getCode().getHttpStatus()
              == ErrorCode.UNAVAILABLE.getHttpStatus()) {
            scheduler.scheduleMillis(
                choices.drawLogUniform(20, 500), () -> sendAttempt(call, answer));
          } else {
            answer.completeExceptionally(failure);
          }
        });
  }
}

package io.epochsync.simulation.workload;

import io.epochsync.cluster.ClusterNode;
import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.HeldWriteService;
import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.core.command.Command;
import io.epochsync.core.model.Author;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.check.Checkers;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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

  private final SimulatedCluster cluster;
  private final List<SimulatedNode> nodes;
  private final Scheduler scheduler;
  private final Checkers checkers;
  private final Choices choices;
  private int runningCallCount;
  private long lastSourceVersion;
  private int importCount;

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
        "create " + team, service -> service.createTeam(AdminCall.of(ACTOR), team), () -> {});
  }

  public CompletableFuture<?> importPatient(
      String patient, List<String> teams, Operations records) {
    checkers.writes().recordImport(patient, records);
    AdminCall call =
        new AdminCall(ACTOR, "import-" + ++importCount, 0, AdminCall.NO_EXPIRY, () -> false);
    return changeAccess(
        "import " + patient + " into " + teams,
        service ->
            service.importPatients(
                call, List.of(new AdminService.ImportedPatient(patient, teams, records))),
        checkers.access().startAssignment(patient, teams));
  }

  public CompletableFuture<?> assignPatient(String patient, List<String> teams) {
    long sourceVersion = ++lastSourceVersion;
    return changeAccess(
        "assign " + patient + " to " + teams,
        service -> service.assignPatient(AdminCall.of(ACTOR), patient, teams, sourceVersion),
        checkers.access().startAssignment(patient, teams));
  }

  public CompletableFuture<?> setMembership(String team, String user, boolean isMember) {
    long sourceVersion = ++lastSourceVersion;
    return changeAccess(
        (isMember ? "grant " : "revoke ") + user + " in " + team,
        service -> service.setMembership(AdminCall.of(ACTOR), team, user, isMember, sourceVersion),
        checkers.access().startMembershipChange(team, user, isMember));
  }

  public CompletableFuture<?> revokeDevice(Author author) {
    return changeAccess(
        "revoke " + author,
        service -> service.revokeDevice(AdminCall.of(ACTOR), author.user(), author.device()),
        checkers.access().startDeviceRevoke(author));
  }

  /** Purges {@code records}, or the whole patient if there are none. */
  public CompletableFuture<String> purgePatient(String patient, List<String> records) {
    return changeAccess(
        "purge " + patient + " " + records,
        service ->
            service
                .purge(AdminCall.of(ACTOR), new AdminService.PurgeRequest(patient, records, null))
                .thenApply(result -> result.outcome().purge()),
        checkers.access().startPurge(patient, records));
  }

  public CompletableFuture<?> truncateFeeds(long beforeMillis) {
    checkers.access().startTruncation();
    return changeAccess(
        "truncate", service -> service.truncateFeeds(AdminCall.of(ACTOR), beforeMillis), () -> {});
  }

  public CompletableFuture<MutationResult> resolveHeldWrite(Mutation mutation, boolean release) {
    return repeatCall(
        (release ? "release " : "discard ") + mutation.key(),
        process ->
            release
                ? process
                    .getHeldWriteService()
                    .releaseHeldWrites(
                        AdminCall.of(ACTOR),
                        mutation.patient(),
                        new HeldWriteService.Release(
                            List.of(mutation.key()),
                            Command.ReleaseHeld.OnConflict.OVERWRITE,
                            null,
                            false))
                    .thenApply(
                        result ->
                            ((HeldWriteService.ReleaseResult.Released) result).results().getFirst())
                : process
                    .getHeldWriteService()
                    .discardHeldWrite(AdminCall.of(ACTOR), mutation.patient(), mutation.key()),
        result -> checkers.writes().checkResponse(mutation.key(), result));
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

  private <T> CompletableFuture<T> changeAccess(
      String description,
      Function<AdminService, CompletableFuture<T>> call,
      Runnable onAcknowledged) {
    return repeatCall(
        description, process -> call.apply(process.getAdminService()), _ -> onAcknowledged.run());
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

package io.epochsync.cluster.data.admin;

import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.ApiCalls;
import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.cluster.data.DataContext;
import io.epochsync.cluster.data.maintenance.Retention;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.directory.AccessOperation;
import io.epochsync.core.directory.AccessOutcome;
import io.epochsync.core.directory.Target;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Moves the calls of administrators onto the event loop, and turns them into access operations. */
public final class NodeAdminService implements AdminService {
  private final DataContext context;
  private final Purges purges;

  public NodeAdminService(DataContext context) {
    this.context = context;
    purges = new Purges(context);
  }

  @Override
  public CompletableFuture<Void> createTeam(String team) {
    return runOnLoop(() -> context.view.createTeam(team).thenAccept(_ -> {}));
  }

  @Override
  public CompletableFuture<Void> setMembership(
      Origin origin, String team, String user, boolean isMember) {
    return runOnLoop(
        () ->
            context
                .requireTeam(team)
                .thenCompose(
                    found ->
                        context.directories.runOperation(
                            Target.ofUser(user),
                            origin.actor(),
                            new AccessOperation.SetMembership(
                                found, isMember, getSourceVersion(origin))))
                .thenAccept(_ -> {}));
  }

  @Override
  public CompletableFuture<Void> revokeDevice(String actor, String user, String device) {
    return runOnLoop(
        () ->
            context
                .directories
                .runOperation(Target.ofUser(user), actor, new AccessOperation.RevokeDevice(device))
                .thenAccept(_ -> {}));
  }

  @Override
  public CompletableFuture<Long> assignPatient(Origin origin, String patient, List<String> teams) {
    return runOnLoop(
        () ->
            Futures.callAll(teams, context::requireTeam)
                .thenCompose(
                    found ->
                        context.directories.runOperation(
                            Target.ofPatient(patient),
                            origin.actor(),
                            new AccessOperation.AssignPatient(found, getSourceVersion(origin))))
                .thenApply(
                    outcome -> {
                      if (outcome.status() == AccessOutcome.Status.PATIENT_PURGED) {
                        throw new ApiException(
                            ErrorCode.PATIENT_PURGED, "patient " + patient + " was purged");
                      }
                      return outcome.assignmentEpoch();
                    }));
  }

  @Override
  public CompletableFuture<List<ImportOutcome>> importPatients(
      String actor, List<ImportedPatient> patients) {
    return runOnLoop(() -> new PatientImport(context, actor, patients).run());
  }

  @Override
  public void readPatient(String patient, ResponseChannel channel) {
    new PatientRead(
            context,
            patient,
            channel,
            (assignment, image) ->
                new GatedResponse.Patient(
                    patient,
                    assignment.getTeamNames(),
                    assignment.epoch(),
                    image.getVersion(),
                    image.getRecords().encodeAll()))
        .start();
  }

  @Override
  public CompletableFuture<String> purge(String actor, PurgeRequest request) {
    return runOnLoop(() -> purges.purge(actor, request));
  }

  @Override
  public CompletableFuture<PurgeStatus> getPurge(String purge) {
    return runOnLoop(() -> purges.getStatus(purge));
  }

  @Override
  public CompletableFuture<Long> startErasureSweep() {
    return runOnLoop(purges::startSweep);
  }

  @Override
  public CompletableFuture<Void> truncateFeeds(long beforeMillis) {
    return runOnLoop(
        () ->
            context
                .router
                .callAllLeaders(
                    Retention.TRUNCATE, new Retention.Request(Math.max(0, beforeMillis)))
                .thenAccept(_ -> {}));
  }

  @Override
  public int getDirectoryPartition(Target target) {
    return context.directories.getPartition(target.id());
  }

  private <T> CompletableFuture<T> runOnLoop(Supplier<CompletableFuture<T>> call) {
    return ApiCalls.runOnLoop(context.loop, call);
  }

  private static @Nullable Long getSourceVersion(Origin origin) {
    return origin.sourceVersion().isPresent() ? origin.sourceVersion().getAsLong() : null;
  }
}

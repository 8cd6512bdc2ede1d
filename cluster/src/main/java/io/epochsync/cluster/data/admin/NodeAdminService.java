package io.epochsync.cluster.data.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.ApiCalls;
import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.cluster.control.state.InconsistencyRecord;
import io.epochsync.cluster.data.admission.AdmissionQueue;
import io.epochsync.cluster.data.authorization.SuspensionFence;
import io.epochsync.cluster.data.erasure.DeviceConfirmations;
import io.epochsync.cluster.data.maintenance.Retention;
import io.epochsync.cluster.data.routing.AdminRouter;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.cluster.data.sync.LateNoteCheck;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.consensus.runtime.WorkClass;
import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.AccessOutcome;
import io.epochsync.core.access.AccessResult;
import io.epochsync.core.access.Target;
import io.epochsync.core.command.Command;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.TeamRef;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Moves the calls of administrators onto the event loop, and turns them into access operations. */
public final class NodeAdminService implements AdminService {
  private final EventLoop loop;
  private final ClusterView view;
  private final Hashes hashes;
  private final PartitionRouter router;
  private final AdminRouter adminRouter;
  private final Directories directories;
  private final SuspensionFence suspensions;
  private final AdmissionQueue importedPatients;
  private final PatientRead.Factory patientReads;
  private final Purges purges;
  private final CallKeys keys;
  private final DeviceLookup deviceLookup;

  public NodeAdminService(
      EventLoop loop,
      ClusterView view,
      Hashes hashes,
      PartitionRouter router,
      AdminRouter adminRouter,
      Directories directories,
      SuspensionFence suspensions,
      AdmissionQueue importedPatients,
      DeviceConfirmations devices,
      PatientRead.Factory patientReads) {
    this.loop = loop;
    this.view = view;
    this.hashes = hashes;
    this.router = router;
    this.adminRouter = adminRouter;
    this.directories = directories;
    this.suspensions = suspensions;
    this.importedPatients = importedPatients;
    this.patientReads = patientReads;
    purges = new Purges(view, hashes, router, directories, devices);
    deviceLookup = new DeviceLookup(loop, router, directories);
    keys = new CallKeys(loop, hashes, adminRouter, directories);
  }

  @Override
  public CompletableFuture<Void> reserveKey(AdminCall call) {
    return ApiCalls.runOnLoop(loop, () -> keys.reserveKey(call));
  }

  @Override
  public CompletableFuture<Boolean> createTeam(AdminCall call, String team) {
    return runOnLoop(() -> createUnknownTeam(call, team));
  }

  @Override
  public CompletableFuture<Boolean> setLateNotes(AdminCall call, String team, boolean isEnabled) {
    Command.Setting setting = new Command.SetLateNotes(team, isEnabled, call.actor());
    return runOnLoop(
        () ->
            view.requireTeam(team)
                .thenCompose(
                    found -> adminRouter.executeOnce(call, hashes, found.partition(), setting)));
  }

  @Override
  public CompletableFuture<Void> resetTimelines(AdminCall call) {
    return runOnLoop(
        () ->
            view.getHistory().isClosed()
                ? adminRouter.executeInAllPartitions(
                    call, new Command.ResetTimeline(view.getHistory().getId()))
                : CompletableFuture.allOf());
  }

  @Override
  public CompletableFuture<Boolean> readLateNotes(String team) {
    return runOnLoop(() -> view.requireTeam(team).thenCompose(this::readLateNoteSetting));
  }

  @Override
  public CompletableFuture<AccessResult> setMembership(
      AdminCall call, String team, String user, boolean isMember, @Nullable Long sourceVersion) {
    return runOnLoop(
        isMember ? WorkClass.LIVE : WorkClass.REMOVAL,
        () ->
            view.requireTeam(team)
                .thenCompose(
                    found ->
                        directories.runCall(
                            call,
                            Target.ofUser(user),
                            new AccessOperation.SetMembership(found, isMember, sourceVersion))));
  }

  @Override
  public CompletableFuture<DeviceRevocation> revokeDevice(
      AdminCall call, @Nullable String user, String device) {
    Target target = user == null ? Target.ofDevice(device) : Target.ofUser(user);
    AccessOperation revocation =
        user == null
            ? new AccessOperation.RevokeSharedDevice()
            : new AccessOperation.RevokeDevice(device);
    return runOnLoop(
        WorkClass.REMOVAL,
        () ->
            directories
                .runCall(call, target, revocation)
                .thenCombine(
                    keys.decideOnce(call, () -> deviceLookup.hasEverPulled(user, device)),
                    (result, wasSeen) ->
                        new DeviceRevocation(
                            result.outcome().status() == AccessOutcome.Status.CHANGED, wasSeen)));
  }

  @Override
  public CompletableFuture<AccessResult> setSuspension(
      AdminCall call, String user, boolean isSuspended) {
    return runOnLoop(
        isSuspended ? WorkClass.REMOVAL : WorkClass.LIVE,
        () -> {
          if (isSuspended && user.equals(call.actor())) {
            throw new ApiException(
                ErrorCode.CONFLICT,
                "user " + user + " is the caller, and only another administrator can suspend them");
          }
          if (user.equals(call.actor())) {
            // In the directory's queue, the call could end a suspension that has overtaken it.
            return suspensions
                .readActiveUser(user)
                .thenApply(
                    entry ->
                        new AccessResult(
                            new AccessOutcome(AccessOutcome.Status.UNCHANGED, 0, null),
                            entry.teams(),
                            List.of()));
          }
          return directories.runCall(
              call, Target.ofUser(user), new AccessOperation.SetSuspension(isSuspended));
        });
  }

  @Override
  public CompletableFuture<Void> authorizeUser(String user) {
    return ApiCalls.runOnLoop(loop, () -> suspensions.authorizeUser(user));
  }

  @Override
  public CompletableFuture<Void> authorizeOperator(
      String user, long timeoutMillis, boolean needsController) {
    return ApiCalls.runOnLoop(
        loop, () -> suspensions.authorizeOperator(user, timeoutMillis, needsController));
  }

  @Override
  public CompletableFuture<Boolean> recordRefusal(AdminCall call, Target target) {
    return runOnLoop(
        () ->
            directories
                .recordStatus(call, target, AccessOutcome.Status.REFUSED)
                .thenApply(status -> status == AccessOutcome.Status.REFUSED));
  }

  @Override
  public CompletableFuture<AccessResult> setLegalHold(
      AdminCall call, String patient, boolean isActive, @Nullable String reference) {
    AccessOperation change = new AccessOperation.SetLegalHold(isActive, reference);
    return runOnLoop(
        () ->
            purges
                .reservePatientIfClosed(call, patient)
                .thenCompose(_ -> directories.runCall(call, Target.ofPatient(patient), change))
                .thenApply(result -> requirePatient(patient, result)));
  }

  @Override
  public CompletableFuture<AccessResult> releaseLegalHold(
      AdminCall call, String patient, long placedAtMillis) {
    AccessOperation change = new AccessOperation.ReleaseLegalHold(placedAtMillis);
    return runOnLoop(
        () ->
            directories
                .runCall(call, Target.ofPatient(patient), change)
                .thenApply(
                    result -> {
                      if (result.outcome().status() == AccessOutcome.Status.OUTDATED) {
                        throw new ApiException(
                            ErrorCode.CONFLICT,
                            "patient "
                                + patient
                                + " has another legal hold than that of placedAt; read it again");
                      }
                      return requirePatient(patient, result);
                    }));
  }

  @Override
  public CompletableFuture<LegalHoldStatus> readLegalHold(String patient) {
    return runOnLoop(() -> purges.readLegalHold(patient));
  }

  @Override
  public CompletableFuture<AccessResult> assignPatient(
      AdminCall call, String patient, List<String> teams, @Nullable Long sourceVersion) {
    return runOnLoop(
        () ->
            Futures.callAll(teams, view::requireTeam)
                .thenCompose(
                    found ->
                        directories.runCall(
                            call,
                            Target.ofPatient(patient),
                            markRepeat(new AccessOperation.AssignPatient(found, sourceVersion))))
                .thenApply(result -> requirePatient(patient, result)));
  }

  @Override
  public CompletableFuture<List<ImportOutcome>> importPatients(
      AdminCall call, List<ImportedPatient> patients) {
    return runOnLoop(WorkClass.BULK_PUSH, () -> createImport(call, patients).run());
  }

  @Override
  public CompletableFuture<List<ImportOutcome>> previewImport(
      String actor, List<ImportedPatient> patients) {
    return runOnLoop(() -> createImport(AdminCall.of(actor), patients).previewOutcomes());
  }

  @Override
  public CompletableFuture<AccessResult> previewPurge(PurgeRequest request) {
    return runOnLoop(() -> purges.previewPurge(request));
  }

  @Override
  public void readPatient(String patient, ResponseChannel channel) {
    Futures.onComplete(
        loop,
        runOnLoop(() -> completedFuture(patient)),
        _ -> startPatientRead(patient, channel),
        failure -> channel.fail(ApiCalls.toApiException(failure)));
  }

  private void startPatientRead(String patient, ResponseChannel channel) {
    patientReads
        .createRead(
            new PatientRead.Query(
                patient,
                null,
                (assignment, image) ->
                    new GatedResponse.Patient(
                        patient,
                        assignment.getTeamNames(),
                        assignment.epoch(),
                        image.getVersion(),
                        image.getRecords().encodeChunks())),
            channel)
        .start();
  }

  @Override
  public CompletableFuture<AccessResult> purge(AdminCall call, PurgeRequest request) {
    return runOnLoop(WorkClass.REMOVAL, () -> purges.purge(call, request));
  }

  @Override
  public CompletableFuture<PurgeStatus> getPurge(String purge) {
    return runOnLoop(() -> purges.getStatus(purge));
  }

  @Override
  public CompletableFuture<Long> startErasureSweep(AdminCall call) {
    return runOnLoop(() -> keys.runOnce(call, () -> countAndSweep(call)));
  }

  @Override
  public CompletableFuture<Boolean> truncateFeeds(AdminCall call, long beforeMillis) {
    return runOnLoop(() -> keys.decideOnce(call, () -> predictAndTruncate(call, beforeMillis)));
  }

  @Override
  public int getDirectoryPartition(Target target) {
    return directories.getPartition(target.id());
  }

  private <T> CompletableFuture<T> runOnLoop(Supplier<CompletableFuture<T>> call) {
    return runOnLoop(WorkClass.LIVE, call);
  }

  /** Fails if partitions disagree. Only the steps that the export needs bypass it. */
  private <T> CompletableFuture<T> runOnLoop(
      WorkClass workClass, Supplier<CompletableFuture<T>> call) {
    return ApiCalls.runOnLoop(
        loop,
        workClass,
        () -> {
          InconsistencyRecord inconsistency = view.findInconsistency();
          if (inconsistency != null) {
            throw new ApiException(ErrorCode.UNAVAILABLE, inconsistency.describeRefusal());
          }
          return call.get();
        });
  }

  /** While the cluster is closed, the operator repeats the calls that a restore may have lost. */
  private AccessOperation markRepeat(AccessOperation.AssignPatient operation) {
    return view.getHistory().isClosed()
        ? new AccessOperation.RepeatAssignment(operation, view.getHistory().getId())
        : operation;
  }

  private PatientImport createImport(AdminCall call, List<ImportedPatient> patients) {
    return new PatientImport(
        loop,
        view,
        hashes,
        adminRouter,
        directories,
        suspensions,
        importedPatients,
        call,
        patients);
  }

  /**
   * The result is stored first. A team is never deleted, so a repeated or delayed creation cannot
   * undo a later call.
   */
  private CompletableFuture<Boolean> createUnknownTeam(AdminCall call, String team) {
    return keys.decideOnce(call, () -> view.resolveTeam(team).thenApply(Optional::isEmpty))
        .thenCompose(
            isNew -> {
              if (!isNew || view.findCachedTeam(team) != null) {
                return completedFuture(isNew);
              }
              call.requireRemainingMillis(loop.getWallMillis());
              return view.createTeam(team).thenApply(_ -> true);
            });
  }

  private CompletableFuture<Boolean> readLateNoteSetting(TeamRef team) {
    return router
        .callLeader(team.partition(), LateNoteCheck.READ_SETTING, team)
        .thenApply(LateNoteCheck.Setting::isEnabled);
  }

  /** The count is stored first, because the sweep of a failed attempt can erase the purges. */
  private CompletableFuture<Long> countAndSweep(AdminCall call) {
    return keys.runOnce(call.createPrediction(), purges::countUnerasedPurges)
        .thenCompose(
            count -> {
              call.requireRemainingMillis(loop.getWallMillis());
              return purges.startSweep().thenApply(_ -> count);
            });
  }

  /**
   * The stored prediction is the result of a repeat whose first attempt failed after its effect.
   */
  private CompletableFuture<Boolean> predictAndTruncate(AdminCall call, long beforeMillis) {
    return keys.decideOnce(
            call.createPrediction(), () -> truncatePartitions(call, beforeMillis, true))
        .thenCompose(
            isPredicted ->
                truncatePartitions(call, beforeMillis, false)
                    .thenApply(hasDropped -> isPredicted || hasDropped));
  }

  private CompletableFuture<Boolean> truncatePartitions(
      AdminCall call, long beforeMillis, boolean isDryRun) {
    return Futures.callAll(
            router.listPartitions(),
            partition ->
                adminRouter.callLeader(
                    call,
                    partition,
                    Retention.TRUNCATE,
                    deadline ->
                        new Retention.Request(Math.max(0, beforeMillis), isDryRun, deadline)))
        .thenApply(responses -> responses.stream().anyMatch(Retention.Response::hasDroppedChanges));
  }

  private static AccessResult requirePatient(String patient, AccessResult result) {
    return switch (result.outcome().status()) {
      case AMBIGUOUS ->
          throw new ApiException(
              ErrorCode.CONFLICT,
              "a call without sourceVersion has moved patient "
                  + patient
                  + " while the cluster is closed, and this sourceVersion is the stored one; if this"
                  + " call is the later of the two, send it without sourceVersion");
      case PATIENT_UNKNOWN -> throw Directories.createUnknownPatientError(patient);
      case PATIENT_PURGED ->
          throw new ApiException(ErrorCode.PATIENT_PURGED, "patient " + patient + " was purged");
      default -> result;
    };
  }
}

package io.epochsync.cluster.data.admin;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.ApiCalls;
import io.epochsync.cluster.control.state.HistoryRecord;
import io.epochsync.cluster.data.erasure.DeviceConfirmations;
import io.epochsync.cluster.data.erasure.SweepCoordinator;
import io.epochsync.cluster.data.erasure.SweepPreparation;
import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.AccessOutcome;
import io.epochsync.core.access.AccessResult;
import io.epochsync.core.access.PurgeFindings;
import io.epochsync.core.access.Target;
import io.epochsync.core.directory.LegalHold;
import io.epochsync.core.directory.PatientEntry;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.export.BackupCatalog;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.partition.PurgeDecider;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.team.DeviceSync;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Starts purges and reports their progress. Owned by the event loop. */
public final class Purges {
  public static final PartitionCall<Query, Response> READ =
      PartitionCall.create(
          RpcTypes.READ_PURGE, Query.class, Response.class, Purges::readInPartition);

  public static final PartitionCall<Query, Original> FIND_ORIGINAL =
      PartitionCall.createQuery(
          RpcTypes.FIND_ORIGINAL_PURGE,
          Query.class,
          Original.class,
          (state, query) ->
              new Original(state.getDirectory().getPurgeLedger().findOriginalId(query.purge)));

  public static final PartitionCall<WriteQuery, WriteResponse> FIND_DISCARDED_WRITE =
      PartitionCall.createQuery(
          RpcTypes.FIND_DISCARDED_WRITE,
          WriteQuery.class,
          WriteResponse.class,
          Purges::findDiscardedWrite);

  public static final PartitionCall<Time, Expiry> FIND_BACKUP_EXPIRY =
      PartitionCall.createQuery(
          RpcTypes.FIND_BACKUP_EXPIRY,
          Time.class,
          Expiry.class,
          (state, purge) -> new Expiry(state.getBackups().findLastExpiry(purge.millis)));

  public static final PartitionCall<Sequence, Expiry> FIND_ATTACHMENT_DELETION =
      PartitionCall.createQuery(
          RpcTypes.FIND_ATTACHMENT_DELETION,
          Sequence.class,
          Expiry.class,
          (state, purge) ->
              new Expiry(
                  state
                      .getDirectory()
                      .getPurgeLedger()
                      .attachments
                      .findDeletionMillis(purge.sequence)
                      .orElse(null)));

  public static final PartitionCall<Target, HoldStatus> READ_LEGAL_HOLD =
      PartitionCall.createQuery(
          RpcTypes.READ_LEGAL_HOLD,
          Target.class,
          HoldStatus.class,
          (state, patient) ->
              new HoldStatus(
                  state.getDirectory().findPatient(patient.id()),
                  state.getDirectory().findLegalHold(patient.id())));

  public static final PartitionCall<RecordQuery, Preview> PREVIEW =
      PartitionCall.createQuery(
          RpcTypes.PREVIEW_PURGE, RecordQuery.class, Preview.class, Purges::previewAtHome);

  public static final PartitionCall<ResultQuery, AccessResult> PREVIEW_RESULT =
      PartitionCall.createQuery(
          RpcTypes.PREVIEW_PURGE_RESULT,
          ResultQuery.class,
          AccessResult.class,
          (state, query) ->
              state
                  .getDirectory()
                  .previewPurge(query.patient, query.purge, query.findings, query.createsPatient));

  private final ClusterView view;
  private final Hashes hashes;
  private final PartitionRouter router;
  private final Directories directories;
  private final DeviceConfirmations devices;

  record HoldStatus(@Nullable PatientEntry patient, @Nullable LegalHold hold) {}

  record RecordQuery(String home, String patient, List<String> records) {}

  /** {@code findings} is null if the home is moving. */
  record Preview(@Nullable PurgeFindings findings) {}

  record ResultQuery(
      String patient,
      AccessOperation.PurgePatient purge,
      @Nullable PurgeFindings findings,
      boolean createsPatient) {}

  record Time(long millis) {}

  record Sequence(long sequence) {}

  record Expiry(@Nullable Long millis) {}

  record Query(String purge) {}

  record Response(@Nullable Purge purge) {}

  record Original(@Nullable String purge) {}

  record WriteQuery(String home, String patient, String key) {}

  /** {@code authorHash} is null if the write was never held in this history. */
  record WriteResponse(boolean isAtHome, boolean wasDiscarded, @Nullable Long authorHash) {}

  Purges(
      ClusterView view,
      Hashes hashes,
      PartitionRouter router,
      Directories directories,
      DeviceConfirmations devices) {
    this.view = view;
    this.hashes = hashes;
    this.router = router;
    this.directories = directories;
    this.devices = devices;
  }

  CompletableFuture<AccessResult> purge(AdminCall call, AdminService.PurgeRequest request) {
    return runUnlessRestored(request, () -> runPurge(call, request));
  }

  CompletableFuture<AccessResult> previewPurge(AdminService.PurgeRequest request) {
    return runUnlessRestored(request, () -> runPreview(request));
  }

  /**
   * Returns the result of a repeat if a backup with another number of partitions had {@code
   * request}, under an ID that its directory would not recognize. Otherwise runs {@code call}.
   */
  private CompletableFuture<AccessResult> runUnlessRestored(
      AdminService.PurgeRequest request, Supplier<CompletableFuture<AccessResult>> call) {
    if (view.getHistory().restores().stream().noneMatch(HistoryRecord.Restore::isLogical)) {
      return call.get();
    }
    Query query = new Query(createOperation(request).purge());
    return router
        .callLeader(directories.getPartition(request.patient()), FIND_ORIGINAL, query)
        .thenCompose(
            original ->
                original.purge == null
                    ? call.get()
                    : readPurge(original.purge)
                        .thenApply(
                            purge ->
                                new AccessResult(
                                    new AccessOutcome(
                                        AccessOutcome.Status.UNCHANGED, 0, purge.id()),
                                    List.of(),
                                    purge.listMissingRecords())));
  }

  private CompletableFuture<AccessResult> runPurge(
      AdminCall call, AdminService.PurgeRequest request) {
    // A restore can have lost the discard, and a tablet would then replay the write.
    CompletableFuture<?> preparation =
        view.getHistory().isClosed()
            ? reservePatientIfClosed(call, request.patient())
            : requireDiscardedWrite(request);
    return preparation.thenCompose(_ -> submitPurge(call, request));
  }

  /** A restore can have lost {@code patient}, whose admission a tablet would then replay. */
  CompletableFuture<?> reservePatientIfClosed(AdminCall call, String patient) {
    return view.getHistory().isClosed()
        ? directories.runOperation(
            Target.ofPatient(patient), call.actor(), new AccessOperation.ReservePatient())
        : CompletableFuture.allOf();
  }

  private CompletableFuture<AccessResult> runPreview(AdminService.PurgeRequest request) {
    String patient = request.patient();
    AccessOperation.PurgePatient purge = createOperation(request);
    boolean isClosed = view.getHistory().isClosed();
    return (isClosed ? CompletableFuture.allOf() : requireDiscardedWrite(request))
        .thenCompose(_ -> previewFindings(patient, purge.records()))
        .thenCompose(
            preview ->
                router.callLeader(
                    directories.getPartition(patient),
                    PREVIEW_RESULT,
                    new ResultQuery(patient, purge, preview.findings, isClosed)))
        .thenApply(result -> requireAccepted(patient, result));
  }

  /** The purge of a whole patient has no findings, and a patient without a home has no records. */
  private CompletableFuture<Preview> previewFindings(String patient, List<String> records) {
    if (records.isEmpty()) {
      return completedFuture(new Preview(null));
    }
    boolean isWrite = HeldWrite.findPurgedKey(records) != null;
    return MovingPatients.ignoreUnknownPatient(
            directories.callHomeLeader(
                patient,
                PREVIEW,
                home -> new RecordQuery(home, patient, records),
                preview -> preview.findings != null))
        .thenApply(
            previews ->
                previews.isEmpty()
                    ? new Preview(new PurgeFindings(isWrite, isWrite ? List.of() : records))
                    : previews.getFirst());
  }

  private static Preview previewAtHome(Partition state, RecordQuery query) {
    PatientCopy home = state.findCopy(query.home, query.patient);
    return new Preview(
        (home == null || home.getRole() == PatientCopy.Role.MIRROR)
            ? null
            : PurgeDecider.decidePurge(state, home, query.records).findings());
  }

  CompletableFuture<AdminService.LegalHoldStatus> readLegalHold(String patient) {
    return readHoldStatus(patient)
        .thenApply(
            status ->
                new AdminService.LegalHoldStatus(
                    status.hold, Objects.requireNonNull(status.patient).isPurged()));
  }

  private CompletableFuture<HoldStatus> readHoldStatus(String patient) {
    return router
        .callLeader(directories.getPartition(patient), READ_LEGAL_HOLD, Target.ofPatient(patient))
        .thenApply(
            status -> {
              if (status.patient == null) {
                throw Directories.createUnknownPatientError(patient);
              }
              return status;
            });
  }

  private static ApiException createLegalHoldError(String patient) {
    return new ApiException(
        ErrorCode.LEGAL_HOLD,
        "patient " + patient + " is under a legal hold, which blocks every purge");
  }

  /** A discard is final, so the answer still holds when the purge runs. */
  private CompletableFuture<Void> requireDiscardedWrite(AdminService.PurgeRequest request) {
    String patient = request.patient();
    String key = HeldWrite.findPurgedKey(request.records());
    if (key == null) {
      return CompletableFuture.allOf();
    }
    return MovingPatients.ignoreUnknownPatient(fetchWrite(patient, key))
        .thenCompose(
            responses ->
                responses.isEmpty()
                    // For a purged patient, the directory has the result of an earlier attempt.
                    ? readHoldStatus(patient)
                        .thenApply(status -> requireNonNull(status.patient).isPurged())
                    : completedFuture(responses.getFirst().wasDiscarded))
        .thenAccept(
            isPermitted -> {
              if (!isPermitted) {
                throw new ApiException(
                    ErrorCode.CONFLICT,
                    "patient " + patient + " has no discarded write with key " + key);
              }
            });
  }

  private CompletableFuture<WriteResponse> fetchWrite(String patient, String key) {
    return awaitHome(patient)
        .thenCompose(
            _ ->
                directories.callHomeLeader(
                    patient,
                    FIND_DISCARDED_WRITE,
                    home -> new WriteQuery(home, patient, key),
                    WriteResponse::isAtHome));
  }

  /** The handoff to the home of {@code patient} can wait for disk space until this is queued. */
  private CompletableFuture<Void> awaitHome(String patient) {
    return directories
        .callHome(patient, home -> directories.locatePatient(patient, home).thenApply(Optional::of))
        .thenCompose(
            location ->
                location.transfer() == null
                    ? CompletableFuture.allOf()
                    : directories
                        .runOperation(
                            Target.ofPatient(patient),
                            /* actor= */ "",
                            new AccessOperation.AwaitHome())
                        .thenAccept(_ -> {}));
  }

  private static WriteResponse findDiscardedWrite(Partition state, WriteQuery query) {
    PatientCopy home = state.findCopy(query.home, query.patient);
    if (home == null || home.getRole() == PatientCopy.Role.MIRROR) {
      return new WriteResponse(false, false, null);
    }
    return new WriteResponse(
        true,
        home.getPurgedRecords().contains(HeldWrite.createPurgeId(query.key))
            || home.listHeldWrites().stream()
                .anyMatch(write -> write.isDiscarded() && write.key().equals(query.key)),
        home.getImage().getLedger().findHeldAuthorHash(query.key));
  }

  private CompletableFuture<AccessResult> submitPurge(
      AdminCall call, AdminService.PurgeRequest request) {
    return directories
        .runCall(call, Target.ofPatient(request.patient()), createOperation(request))
        .thenApply(result -> requireAccepted(request.patient(), result));
  }

  private AccessOperation.PurgePatient createOperation(AdminService.PurgeRequest request) {
    List<String> records = request.records().stream().distinct().sorted().toList();
    String description =
        request.patient()
            + " "
            + String.join(" ", records)
            + (request.reference() == null ? "" : "\n" + request.reference());
    String id =
        Purge.formatId(directories.getPartition(request.patient()), hashes.hashText(description));
    return new AccessOperation.PurgePatient(id, records, request.reference());
  }

  private static AccessResult requireAccepted(String patient, AccessResult result) {
    return switch (result.outcome().status()) {
      case LEGAL_HOLD -> throw createLegalHoldError(patient);
      case PATIENT_UNKNOWN -> throw Directories.createUnknownPatientError(patient);
      default -> result;
    };
  }

  CompletableFuture<AdminService.PurgeStatus> getStatus(String id) {
    return readPurge(id)
        .thenCompose(
            purge -> {
              var nodes = listPendingNodes(purge);
              var pendingDevices = listPendingDevices(purge);
              var expiry =
                  router.callLeader(
                      BackupCatalog.PARTITION,
                      FIND_BACKUP_EXPIRY,
                      new Time(purge.fencedAtMillis()));
              var deletion =
                  router.callLeader(
                      Purge.findPartition(id, view.getPartitionCount()).orElseThrow(),
                      FIND_ATTACHMENT_DELETION,
                      new Sequence(purge.sequence()));
              return CompletableFuture.allOf(nodes, pendingDevices, expiry, deletion)
                  .thenApply(
                      _ ->
                          new AdminService.PurgeStatus(
                              nodes.join().isEmpty() ? purge : purge.withoutErasure(),
                              nodes.join(),
                              pendingDevices.join(),
                              expiry.join().millis,
                              deletion.join().millis));
            });
  }

  /** Only its author's device has a discarded write. If that is unknown, any device may. */
  private CompletableFuture<List<DeviceSync>> listPendingDevices(Purge purge) {
    var stores = devices.listPendingDevices(purge.teams(), purge.patient(), purge.records());
    String key = HeldWrite.findPurgedKey(purge.records());
    if (key == null) {
      return stores;
    }
    return fetchWrite(purge.patient(), key)
        .exceptionallyCompose(
            failure ->
                ApiCalls.toApiException(failure).getCode() == ErrorCode.NOT_FOUND
                    ? completedFuture(new WriteResponse(false, false, null))
                    : CompletableFuture.failedFuture(failure))
        .thenCombine(
            stores,
            (write, found) ->
                found.stream()
                    .filter(
                        store ->
                            write.authorHash == null
                                || write.authorHash == hashes.hashAuthor(store.reader()))
                    .toList());
  }

  CompletableFuture<Long> countUnerasedPurges() {
    return router
        .callAllLeaders(SweepPreparation.COUNT_UNERASED_PURGES, PartitionCall.EMPTY)
        .thenApply(counts -> counts.stream().mapToLong(Long::longValue).sum());
  }

  /** Marks the purges first, so that a coordinator that takes over resumes the sweep. */
  CompletableFuture<Void> startSweep() {
    return router
        .callAllLeaders(SweepPreparation.SELECT_PURGES, PartitionCall.EMPTY)
        .thenCompose(
            _ ->
                router.callLeader(
                    SweepCoordinator.PARTITION,
                    SweepCoordinator.REQUEST_SWEEP,
                    PartitionCall.EMPTY))
        .thenAccept(_ -> {});
  }

  private CompletableFuture<List<Integer>> listPendingNodes(Purge purge) {
    var position =
        new SweepCoordinator.PurgePosition(
            directories.getPartition(purge.patient()),
            purge.sequence(),
            purge.stage() == Purge.Stage.ERASED);
    return router
        .callLeader(SweepCoordinator.PARTITION, SweepCoordinator.LIST_PENDING_NODES, position)
        .thenApply(SweepCoordinator.PendingNodes::nodes);
  }

  private CompletableFuture<Purge> readPurge(String id) {
    OptionalInt partition = Purge.findPartition(id, view.getPartitionCount());
    CompletableFuture<Response> lookup =
        partition.isPresent()
            ? router.callLeader(partition.getAsInt(), READ, new Query(id))
            : completedFuture(new Response(null));
    return lookup.thenApply(
        response -> {
          if (response.purge == null) {
            throw new ApiException(ErrorCode.NOT_FOUND, "purge " + id + " does not exist");
          }
          return response.purge;
        });
  }

  private static CompletableFuture<Response> readInPartition(
      PartitionReplica replica, Query query) {
    return replica
        .getGroup()
        .confirmLeadership()
        .thenApply(
            _ ->
                replica
                    .getState()
                    .getDirectory()
                    .getPurgeLedger()
                    .createReader(List.of(query.purge)))
        .thenCompose(
            reader ->
                replica.store.runJob(
                    EventLoop.Priority.READ,
                    store -> new Response(reader.apply(store).findAny().orElse(null))));
  }
}

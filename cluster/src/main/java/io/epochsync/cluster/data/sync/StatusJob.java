package io.epochsync.cluster.data.sync;

import io.epochsync.cluster.api.ApiCalls;
import io.epochsync.cluster.api.Caller;
import io.epochsync.cluster.api.SyncService.WriteQuery;
import io.epochsync.cluster.data.admission.DataPlaneConfig;
import io.epochsync.cluster.data.replica.OutboxShipper;
import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.cluster.data.routing.PatientLocation;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.directory.PatientEntry;
import io.epochsync.core.directory.UserEntry;
import io.epochsync.core.message.OutboxPosition;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.partition.WriteStatus;
import io.epochsync.core.patient.ContentSnapshot;
import io.epochsync.core.patient.Handoff;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.protocol.Identifiers;
import io.epochsync.protocol.MutationResult;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads the outcomes of a tablet's writes from their patients' homes. Each read loads a patient, so
 * a job has only one in flight for each partition. Owned by the event loop.
 */
public final class StatusJob {
  public static final PartitionCall<Query, Response> READ =
      PartitionCall.create(
          RpcTypes.READ_WRITE_STATUSES,
          Query.class,
          Response.class,
          (replica, query) ->
              replica.getGroup().confirmLeadership().thenCompose(_ -> readAtHome(replica, query)));

  public static final PartitionCall<VersionQuery, Boolean> FIND_LAGGING_COPY =
      PartitionCall.createQuery(
          RpcTypes.FIND_LAGGING_COPY,
          VersionQuery.class,
          Boolean.class,
          (state, query) ->
              query.teams.stream()
                  .map(team -> state.findCopy(team, query.patient))
                  .anyMatch(copy -> copy != null && copy.getVersion() < query.version));

  /**
   * A pending home is usually activated within this time. Only then does a job depend on the
   * partitions of the patient's former teams.
   */
  private static final long ACTIVATION_TIMEOUT_MILLIS = 1_000;

  /** The results of one call list at most this many purged records that it has not named. */
  private static final int MAX_UNNAMED_RECORDS = 20_000;

  private static final WriteStatus UNKNOWN = new WriteStatus(null, List.of());
  private static final WriteStatus PATIENT_PURGED =
      new WriteStatus(MutationResult.refused(MutationResult.Reason.PURGED), List.of());
  private static final WriteStatus WRITE_PURGED =
      new WriteStatus(MutationResult.refused(MutationResult.Reason.WRITE_PURGED), List.of());
  private static final WriteStatus RETRY =
      new WriteStatus(MutationResult.refused(MutationResult.Reason.UNAVAILABLE), List.of());
  private static final Response MOVING = new Response(List.of(), null);

  private final EventLoop loop;
  private final PartitionRouter router;
  private final Directories directories;
  private final Caller caller;
  private final List<WriteQuery> writes;
  private final Map<String, List<Integer>> indexesByPatient = new LinkedHashMap<>();
  private final Map<Integer, CompletableFuture<Void>> lastReadsByPartition = new HashMap<>();
  private final List<WriteStatus> statuses;
  private final long deadlineMillis;
  private final long activationDeadlineMillis;

  /**
   * A write that names no purged record gets at most {@code maxPurgedCount} record IDs.
   *
   * @param checksCopies whether the caller accepts an answer with a {@code requiredVersion}
   */
  record Query(
      PatientLocation location,
      Author author,
      List<WriteQuery> writes,
      int maxPurgedCount,
      boolean checksCopies) {}

  /**
   * {@code statuses} is empty if the home is moving.
   *
   * @param requiredVersion unless it is null, the answer holds only if no team has a copy with a
   *     lower version
   */
  record Response(List<WriteStatus> statuses, @Nullable Long requiredVersion) {}

  /** Asks whether one of {@code teams} has a copy of {@code patient} below {@code version}. */
  record VersionQuery(String patient, List<String> teams, long version) {}

  StatusJob(
      EventLoop loop,
      DataPlaneConfig config,
      PartitionRouter router,
      Directories directories,
      Caller caller,
      List<WriteQuery> writes) {
    this.loop = loop;
    this.router = router;
    this.directories = directories;
    this.caller = caller;
    this.writes = writes;
    statuses = new ArrayList<>(Collections.nCopies(writes.size(), RETRY));
    deadlineMillis = loop.getMonotonicMillis() + config.requestTimeoutMillis();
    activationDeadlineMillis = loop.getMonotonicMillis() + ACTIVATION_TIMEOUT_MILLIS;
    for (int index = 0; index < writes.size(); index++) {
      indexesByPatient
          .computeIfAbsent(writes.get(index).patient(), _ -> new ArrayList<>())
          .add(index);
    }
  }

  CompletableFuture<List<WriteStatus>> run() {
    CompletableFuture<UserEntry> user = directories.readUser(caller);
    Collection<List<String>> groups =
        indexesByPatient.keySet().stream()
            .collect(Collectors.groupingBy(directories::getPartition))
            .values();
    return Futures.callAll(groups, patients -> readGroup(patients, user))
        .thenCombine(user, (_, _) -> statuses);
  }

  /** If the directory of {@code patients} fails, only their statuses remain {@link #RETRY}. */
  private CompletableFuture<?> readGroup(List<String> patients, CompletableFuture<UserEntry> user) {
    return directories
        .readPatients(patients)
        .thenCombine(
            user,
            (entries, userEntry) ->
                Futures.callAll(
                    patients, patient -> answerOrRead(patient, entries.get(patient), userEntry)))
        .thenCompose(reads -> reads)
        .exceptionally(
            failure -> {
              // The conversion logs an unexpected failure.
              var _ = ApiCalls.toApiException(failure);
              return List.of();
            });
  }

  /** Sets the statuses that the directories decide, or else queues a read at the patient's home. */
  private CompletableFuture<Void> answerOrRead(
      String patient, @Nullable PatientEntry entry, UserEntry user) {
    List<Integer> indexes = Objects.requireNonNull(indexesByPatient.get(patient));
    if (entry == null || !WriteRoute.hasEverHadAccess(caller, entry, user)) {
      indexes.forEach(index -> statuses.set(index, UNKNOWN));
    } else if (entry.isPurged()) {
      indexes.forEach(index -> statuses.set(index, PATIENT_PURGED));
    } else {
      int partition = entry.assignment().home().partition();
      CompletableFuture<Void> read =
          lastReadsByPartition
              .getOrDefault(partition, CompletableFuture.allOf())
              .thenCompose(_ -> readPatient(patient));
      lastReadsByPartition.put(partition, read);
      return read;
    }
    return CompletableFuture.allOf();
  }

  /** After a failure or the deadline, the patient's statuses remain {@link #RETRY}. */
  private CompletableFuture<Void> readPatient(String patient) {
    if (loop.getMonotonicMillis() >= deadlineMillis) {
      return CompletableFuture.allOf();
    }
    List<Integer> indexes = Objects.requireNonNull(indexesByPatient.get(patient));
    List<WriteQuery> queried = indexes.stream().map(writes::get).toList();
    return directories
        .callHome(
            patient,
            home ->
                readAt(new PatientLocation(patient, home, null), queried)
                    .thenCompose(
                        response ->
                            response.isPresent()
                                ? CompletableFuture.completedFuture(response)
                                : readEvictedCopy(patient, home, queried)))
        .thenApply(Response::statuses)
        .exceptionally(
            failure -> {
              // The conversion logs an unexpected failure.
              var _ = ApiCalls.toApiException(failure);
              return List.of();
            })
        .thenAccept(
            found -> {
              for (int index = 0; index < found.size(); index++) {
                statuses.set(indexes.get(index), found.get(index));
              }
            });
  }

  /** The handoff to {@code home} can wait for disk space, and the copy cannot change until then. */
  private CompletableFuture<Optional<Response>> readEvictedCopy(
      String patient, TeamRef home, List<WriteQuery> queried) {
    return directories
        .locatePatient(patient, home)
        .thenCompose(
            location ->
                location.transfer() == null
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : readAt(location, queried));
  }

  /** Returns empty if the copy is moving. */
  private CompletableFuture<Optional<Response>> readAt(
      PatientLocation location, List<WriteQuery> queried) {
    Query query =
        new Query(
            location,
            new Author(caller.user(), caller.device()),
            queried,
            Math.max(1, MAX_UNNAMED_RECORDS / writes.size()),
            loop.getMonotonicMillis() >= activationDeadlineMillis);
    return router
        .callLeader(location.getPartition(), READ, query)
        .thenCompose(
            response ->
                (response.requiredVersion == null
                        ? CompletableFuture.completedFuture(response.statuses.isEmpty())
                        : hasLaggingCopy(location.patient(), response.requiredVersion))
                    .thenApply(isMoving -> isMoving ? Optional.empty() : Optional.of(response)));
  }

  /**
   * A former team serves its copy until it has evicted it. A team without a copy does not lag,
   * because a patient takes no write while a handoff is pending.
   */
  private CompletableFuture<Boolean> hasLaggingCopy(String patient, long version) {
    return directories
        .readPatients(List.of(patient))
        .thenCompose(
            entries -> {
              PatientEntry entry = entries.get(patient);
              if (entry == null) {
                return CompletableFuture.completedFuture(List.of(true));
              }
              Map<Integer, List<String>> teamsByPartition =
                  entry.getCurrentAndFormerTeams().stream()
                      .collect(
                          Collectors.groupingBy(
                              TeamRef::partition,
                              Collectors.mapping(TeamRef::name, Collectors.toList())));
              return Futures.callAll(
                  teamsByPartition.entrySet(),
                  teams ->
                      router.callLeader(
                          teams.getKey(),
                          FIND_LAGGING_COPY,
                          new VersionQuery(patient, teams.getValue(), version)));
            })
        .thenApply(responses -> responses.contains(true));
  }

  private static CompletableFuture<Response> readAtHome(PartitionReplica replica, Query query) {
    return replica
        .loader
        .runQuery(state -> Optional.ofNullable(query.location.findCopy(state)))
        .thenCompose(copy -> readCopy(replica, query, copy.orElse(null)));
  }

  /**
   * A new home is pending until the mirrors have the writes of the former one. The source of a
   * handoff has sent those itself, but {@link #awaitMirrors} omits a mirror that it has just lost.
   */
  private static boolean canConfirmDelivery(
      PartitionReplica replica, PatientLocation location, PatientCopy copy) {
    return copy.getRole() == PatientCopy.Role.HOME
        || location.transfer() != null
        || replica.getState().getOutgoingHandoffs().listHandoffs().stream()
            .map(Handoff::getPlan)
            .filter(plan -> plan.finalRole() != null && plan.patient().equals(location.patient()))
            .filter(plan -> plan.home().equals(location.home().name()))
            .anyMatch(
                plan -> plan.finalRole() == PatientCopy.Role.HOME || areOutboxesDelivered(replica));
  }

  private static boolean areOutboxesDelivered(PartitionReplica replica) {
    OutboxShipper shipper = replica.getLeadership().shipper;
    return replica.getState().getOutboxes().stream()
        .allMatch(
            outbox ->
                shipper.getDeliveredSequence(outbox.getDestination()) >= outbox.getLastSequence());
  }

  private static CompletableFuture<Response> readCopy(
      PartitionReplica replica, Query query, @Nullable PatientCopy copy) {
    if (copy == null || !replica.isLeader()) {
      return CompletableFuture.completedFuture(MOVING);
    }
    boolean confirmsDelivery = canConfirmDelivery(replica, query.location, copy);
    if (!confirmsDelivery && !query.checksCopies) {
      return CompletableFuture.completedFuture(MOVING);
    }
    ContentSnapshot snapshot = copy.createSnapshot();
    long loadBytes = copy.estimateLoadBytes();
    Function<PatientImage, Response> reader = createReader(copy, query, confirmsDelivery);
    return awaitMirrors(replica, copy)
        .thenCompose(
            _ ->
                replica.loader.readContent(
                    loadBytes,
                    store ->
                        Optional.ofNullable(
                                snapshot.readImage(
                                    store, PatientImage.Scope.RECORDS_AND_LEDGER, reader))
                            .orElse(MOVING)));
  }

  /** The status {@code applied} acknowledges a write, so the feed of each mirror must hold it. */
  private static CompletableFuture<?> awaitMirrors(PartitionReplica replica, PatientCopy copy) {
    List<Integer> partitions = copy.getMirrors().stream().map(TeamRef::partition).toList();
    return Futures.callAll(
        replica.getState().getOutboxes().stream()
            .filter(outbox -> partitions.contains(outbox.getDestination()))
            .map(outbox -> new OutboxPosition(outbox.getDestination(), outbox.getLastSequence()))
            .toList(),
        replica.getLeadership().shipper::awaitDelivery);
  }

  /** Returns a function that a worker can run, because it no longer uses {@code copy}. */
  private static Function<PatientImage, Response> createReader(
      PatientCopy copy, Query query, boolean confirmsDelivery) {
    List<WriteQuery> writes = query.writes;
    long keyHorizonMillis = copy.getKeyHorizonMillis();
    Set<String> purgedKeys =
        writes.stream()
            .map(WriteQuery::key)
            .filter(key -> copy.getPurgedRecords().contains(HeldWrite.createPurgeId(key)))
            .collect(Collectors.toSet());
    // A held write that record purges have emptied must not read as a purge of the patient. Its own
    // record IDs are erased, so the patient's stand for them.
    WriteStatus emptied =
        new WriteStatus(
            PATIENT_PURGED.result(),
            copy.getPurgedRecords().stream()
                .filter(Identifiers::isValid)
                .limit(query.maxPurgedCount)
                .toList());

    long version = copy.getVersion();
    // A checkpoint can add later purges, or later writes that the mirrors still lack.
    return image ->
        image.getVersion() != version
            ? MOVING
            : new Response(
                writes.stream()
                    .map(
                        write ->
                            purgedKeys.contains(write.key())
                                ? WRITE_PURGED
                                : WriteStatus.read(
                                    image,
                                    keyHorizonMillis,
                                    query.author,
                                    write.key(),
                                    write.streamRecords()))
                    .map(status -> status.equals(PATIENT_PURGED) ? emptied : status)
                    .toList(),
                confirmsDelivery ? null : version);
  }
}

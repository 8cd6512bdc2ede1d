package io.epochsync.cluster.data.admin;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.ApiCalls;
import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.HeldWriteService.Reviewer;
import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.cluster.data.admission.DataPlaneConfig;
import io.epochsync.cluster.data.authorization.ReviewerFence;
import io.epochsync.cluster.data.authorization.SuspensionFence;
import io.epochsync.cluster.data.fence.GatedTransmission;
import io.epochsync.cluster.data.fence.PageMemory;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.cluster.data.routing.PatientLocation;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Shard;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.page.PageScope;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.partition.ReleasePlan;
import io.epochsync.core.patient.Assignment;
import io.epochsync.core.patient.ContentSnapshot;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.store.Store;
import io.epochsync.core.team.SizeEstimator;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Limits;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A read of one patient's record data, from a replica of its home or of a {@link Member}'s team,
 * through that replica's gate. While a new home awaits its copy, the former home's partition serves
 * it, except to a reviewer.
 */
public final class PatientRead implements GatedTransmission.Sender {
  private final Shard shard;
  private final EventLoop loop;
  private final DataPlaneConfig config;
  private final PartitionRouter router;
  private final Directories directories;
  private final SuspensionFence suspensions;
  private final PageMemory pageMemory;
  private final IntFunction<PatientRead.Factory> ownerReads;
  private final String patient;
  private final @Nullable Reviewer reviewer;
  private final @Nullable Member member;
  private final ResponseChannel channel;

  /** Null once the response is written, because the gate keeps this object for longer. */
  private @Nullable Query query;

  /**
   * What is read, and by whom.
   *
   * @param reviewer the read fails if its user loses one of its teams
   * @param responseBytes the size of the response, or 0 if that depends on the patient
   * @param isReview whether the response retains the image and a {@link ReleasePlan}
   * @param extractor runs on a worker, and can throw {@link ApiException}
   */
  public record Query(
      String patient,
      @Nullable Reviewer reviewer,
      @Nullable Member member,
      int responseBytes,
      boolean isReview,
      BiFunction<Assignment, PatientImage, GatedResponse> extractor) {
    Query(
        String patient,
        @Nullable Reviewer reviewer,
        BiFunction<Assignment, PatientImage, GatedResponse> extractor) {
      this(patient, reviewer, null, 0, false, extractor);
    }

    Query withMember(Member reader) {
      return new Query(patient, reviewer, reader, responseBytes, isReview, extractor);
    }

    Query withResponseBytes(int byteCount) {
      return new Query(patient, reviewer, member, byteCount, isReview, extractor);
    }

    Query markReview() {
      return new Query(patient, reviewer, member, responseBytes, true, extractor);
    }
  }

  /** A tablet that reads the copy of {@code team}, which can be a mirror. */
  public record Member(Author author, TeamRef team) {}

  /** Creates the reads of one shard. Any thread may call it. */
  public interface Factory {
    PatientRead createRead(Query query, ResponseChannel channel);
  }

  /** {@code ownerReads} returns the factory of the shard that owns a partition. */
  public PatientRead(
      Shard shard,
      EventLoop loop,
      DataPlaneConfig config,
      PartitionRouter router,
      Directories directories,
      SuspensionFence suspensions,
      PageMemory pageMemory,
      IntFunction<PatientRead.Factory> ownerReads,
      Query query,
      ResponseChannel channel) {
    this.shard = shard;
    this.loop = loop;
    this.config = config;
    this.router = router;
    this.directories = directories;
    this.suspensions = suspensions;
    this.pageMemory = pageMemory;
    this.ownerReads = ownerReads;
    this.query = query;
    this.channel = channel;
    patient = query.patient;
    reviewer = query.reviewer;
    member = query.member;
  }

  static ApiException createAccessChangeError(String patient) {
    return new ApiException(
        ErrorCode.UNAVAILABLE, "the access to patient " + patient + " is changing");
  }

  /**
   * Completes when the response has entered the gate, or the channel has failed. Any thread may
   * call this method.
   */
  CompletableFuture<?> start() {
    return ApiCalls.runOnLoop(loop, () -> directories.callHome(patient, this::readHome))
        .handle(
            (_, failure) -> {
              if (failure != null) {
                channel.fail(ApiCalls.toApiException(failure));
              }
              return true;
            });
  }

  @Override
  public void onWritten() {
    query = null;
  }

  @Override
  public void onWithdrawn() {
    start();
  }

  /** No fence of the former home's partition would end a reviewer's access. */
  private CompletableFuture<Optional<GatedResponse>> readHome(TeamRef home) {
    if (member != null) {
      return readOnOwner(new PatientLocation(patient, member.team, null));
    }
    return reviewer == null
        ? directories.locatePatient(patient, home).thenCompose(this::readOnOwner)
        : readOnOwner(new PatientLocation(patient, home, null));
  }

  private CompletableFuture<Optional<GatedResponse>> readOnOwner(PatientLocation location) {
    return shard.callOwner(
        location.getPartition(),
        () ->
            ownerReads
                .apply(location.getPartition())
                .createRead(requireNonNull(query), channel)
                .readAt(location));
  }

  /** Returns the response that has entered the gate, or empty if the read must be repeated. */
  private CompletableFuture<Optional<GatedResponse>> readAt(PatientLocation location) {
    PartitionReplica replica = router.getReadableReplica(location.getPartition());
    Partition state = replica.getState();
    return reviewer == null
        ? readReplica(replica, state, location, () -> true)
        : new ReviewerFence(router, directories)
            .authorizeReview(replica, location.home().name(), reviewer)
            .thenCompose(isAuthorized -> readReplica(replica, state, location, isAuthorized));
  }

  private CompletableFuture<Optional<GatedResponse>> readReplica(
      PartitionReplica replica,
      Partition state,
      PatientLocation location,
      BooleanSupplier isAuthorized) {
    return replica
        .leases
        .acquire()
        .thenCompose(_ -> suspensions.authorizeReader(replica, channel))
        .thenCompose(
            _ ->
                replica.loader.runQuery(
                    current -> Optional.ofNullable(findCopy(location, current))))
        .thenCompose(
            found -> {
              PatientCopy copy = found.orElse(null);
              if (member != null && replica.isServing(state)) {
                requireMemberAccess(state, member, copy);
              }
              Team team = copy == null ? null : state.findTeam(copy.getAdmission().team());
              if (team == null || copy == null || !replica.isServing(state)) {
                return completedFuture(Optional.empty());
              }
              PageScope scope =
                  PageScope.ofPatient(team, member == null ? null : member.author, patient);
              long readEpoch = team.getReadEpoch();
              Assignment assignment = location.getAssignment(copy);
              ContentSnapshot snapshot = copy.createSnapshot();
              long loadBytes = estimateJobBytes(copy);
              return reserveMemory(copy)
                  .thenCompose(
                      memory ->
                          replica
                              .loader
                              .readContent(
                                  loadBytes, store -> extractResponse(assignment, snapshot, store))
                              .thenCompose(extraction -> extraction)
                              .thenApply(
                                  extracted ->
                                      extracted.map(
                                          response ->
                                              addHistory(response, replica.partition, state)))
                              .thenCompose(
                                  extracted ->
                                      directories
                                          .isCurrent(location)
                                          .thenApply(isCurrent -> extracted.filter(_ -> isCurrent)))
                              .thenCompose(replica::keepUntilGateOpens)
                              .thenApply(
                                  extracted ->
                                      extracted.filter(
                                          response ->
                                              replica.isServing(state)
                                                  && team.getReadEpoch() == readEpoch
                                                  && !location.hasEnded(state)
                                                  && isAuthorized.getAsBoolean()
                                                  && replica.gate.trySend(
                                                      response, scope, memory, channel, this)))
                              .whenComplete(
                                  (sent, failure) -> {
                                    if (failure != null || sent.isEmpty()) {
                                      memory.release();
                                    }
                                  }));
            });
  }

  private @Nullable PatientCopy findCopy(PatientLocation location, Partition state) {
    return member == null ? location.findCopy(state) : state.findCopy(member.team.name(), patient);
  }

  /**
   * A repeat of the request after {@link #createAccessChangeError} finds the member's other teams.
   */
  private void requireMemberAccess(Partition state, Member reader, @Nullable PatientCopy copy) {
    Team team = state.findTeam(reader.team.name());
    if (team == null || copy == null || team.findDenial(reader.author) != null) {
      throw createAccessChangeError(patient);
    }
  }

  /** The position is read after the image, which can include later entries than its snapshot. */
  private static GatedResponse addHistory(GatedResponse response, int partition, Partition state) {
    return response instanceof GatedResponse.HeldWrite held
        ? new GatedResponse.HeldWrite(
            held.summary(), held.review(), ReviewHistory.format(partition, state))
        : response;
  }

  /** A response holds all records once, or else one review. Its text is encoded in parts. */
  private CompletableFuture<PageMemory.Reservation> reserveMemory(PatientCopy copy) {
    int responseBytes = requireNonNull(query).responseBytes;
    if (responseBytes > 0) {
      return pageMemory.reserve(new PageMemory.Demand(responseBytes, 0));
    }
    if (query.isReview) {
      return pageMemory.reserve(new PageMemory.Demand(0, estimateJobBytes(copy)));
    }
    long recordBytes = Math.min(copy.getRecordBytesBound(), Limits.MAX_PATIENT_BYTES);
    long partBytes = Math.min(recordBytes, Limits.MAX_RECORD_BYTES);
    return pageMemory.reserve(
        new PageMemory.Demand(recordBytes, SizeEstimator.JSON.estimateBytes(partBytes, 1)));
  }

  private long estimateJobBytes(PatientCopy copy) {
    return copy.estimateLoadBytes()
        + (requireNonNull(query).isReview
            ? ReleasePlan.estimateBytes(copy, config.contentSizes())
            : 0);
  }

  /** Returns a completed future, because an exception on a worker would stop the node. */
  private CompletableFuture<Optional<GatedResponse>> extractResponse(
      Assignment assignment, ContentSnapshot snapshot, Store store) {
    try {
      return completedFuture(
          Optional.ofNullable(
              snapshot.readImage(
                  store,
                  PatientImage.Scope.RECORDS_AND_LEDGER,
                  image -> requireNonNull(query).extractor.apply(assignment, image))));
    } catch (ApiException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
  }
}

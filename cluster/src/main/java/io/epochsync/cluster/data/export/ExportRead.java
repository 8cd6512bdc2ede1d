package io.epochsync.cluster.data.export;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.ApiCalls;
import io.epochsync.cluster.api.ExportService;
import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.cluster.data.admission.BulkLoad;
import io.epochsync.cluster.data.authorization.SuspensionFence;
import io.epochsync.cluster.data.fence.GatedTransmission;
import io.epochsync.cluster.data.fence.PageMemory;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.cluster.data.routing.PatientLocation;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.consensus.runtime.Shard;
import io.epochsync.core.export.ExportLog;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.page.PageScope;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.recovery.ExportCursor;
import io.epochsync.core.recovery.ExportPage;
import io.epochsync.core.recovery.ExportPlanner;
import io.epochsync.core.store.Store;
import io.epochsync.core.team.SizeEstimator;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One request for a page of the export, which a local replica sends through its gate. Any thread
 * may start it, and it then runs on the event loop.
 */
public final class ExportRead implements GatedTransmission.Sender {
  /** A waiting reader polls, so that a write notifies nobody. */
  private static final long POLL_MILLIS = 100;

  /**
   * The longest that a page of a snapshot yields to catch-ups, so that an overload cannot stop it.
   */
  private static final long MAX_YIELD_MILLIS = 5_000;

  private final Shard shard;
  private final EventLoop loop;
  private final ClusterView view;
  private final Hashes hashes;
  private final PartitionRouter router;
  private final Directories directories;
  private final SuspensionFence suspensions;
  private final PageMemory pageMemory;
  private final BulkLoad bulkLoad;
  private final IntFunction<ExportRead.Factory> ownerExports;
  private final ExportService.PageEncoder encoder;
  private final ResponseChannel channel;

  /** Runs the request from its start. */
  private Runnable attempt = () -> {};

  private EventLoop.Priority priority = EventLoop.Priority.READ;

  /** An encoded page, and the patients whose purge must stop it. */
  private record Result(GatedResponse response, Set<String> patients) {}

  /** A plan, and the {@link Team#getReadEpoch} of {@code gateTeam} when it was made. */
  private record Planned(ExportPlanner.Plan plan, Team gateTeam, long purgeCount) {}

  /** Creates the reads of one shard. Any thread may call it. */
  public interface Factory {
    ExportRead createRead(ExportService.PageEncoder encoder, ResponseChannel channel);
  }

  /** {@code ownerExports} returns the factory of the shard that owns a partition. */
  public ExportRead(
      Shard shard,
      EventLoop loop,
      ClusterView view,
      Hashes hashes,
      PartitionRouter router,
      Directories directories,
      SuspensionFence suspensions,
      PageMemory pageMemory,
      BulkLoad bulkLoad,
      IntFunction<ExportRead.Factory> ownerExports,
      ExportService.PageEncoder encoder,
      ResponseChannel channel) {
    this.shard = shard;
    this.loop = loop;
    this.view = view;
    this.hashes = hashes;
    this.router = router;
    this.directories = directories;
    this.suspensions = suspensions;
    this.pageMemory = pageMemory;
    this.bulkLoad = bulkLoad;
    this.ownerExports = ownerExports;
    this.encoder = encoder;
    this.channel = channel;
  }

  void startPage(ExportCursor cursor, int maxBytes, long waitMillis) {
    priority = cursor.isInSnapshot() ? EventLoop.Priority.BULK_READ : EventLoop.Priority.READ;
    long deadlineMillis =
        loop.getMonotonicMillis() + (cursor.isInSnapshot() ? MAX_YIELD_MILLIS : waitMillis);
    start(() -> readPage(cursor, maxBytes, deadlineMillis));
  }

  void startPatient(String patient) {
    start(
        () ->
            view.findInconsistency() == null
                ? directories
                    .callHome(
                        patient,
                        home ->
                            directories.locatePatient(patient, home).thenCompose(this::readOnOwner))
                    .thenApply(_ -> true)
                : SurvivingCopy.searchTeams(directories, router, patient)
                    .thenCompose(this::readSurvivingCopy));
  }

  @Override
  public void onWritten() {}

  @Override
  public void onWithdrawn() {
    attempt.run();
  }

  /** Runs {@code read} until it has sent its page. */
  private void start(Supplier<CompletableFuture<Boolean>> read) {
    attempt =
        () ->
            ApiCalls.runOnLoop(loop, read)
                .whenComplete(
                    (isSent, failure) -> {
                      if (failure != null) {
                        channel.fail(ApiCalls.toApiException(failure));
                      } else if (!isSent && channel.isOpen()) {
                        attempt.run();
                      }
                    });
    attempt.run();
  }

  private CompletableFuture<Boolean> readPage(
      ExportCursor cursor, int maxBytes, long deadlineMillis) {
    if (cursor.stream() >= view.getPartitionCount()) {
      throw new ApiException(
          ErrorCode.HISTORY_CHANGED,
          "the cursor of stream " + cursor.stream() + " is from another cluster");
    }
    PartitionReplica replica = router.getReadableReplica(cursor.stream());
    ExportLog log = replica.getState().getExportLog();
    boolean mustWait =
        cursor.isInSnapshot() ? bulkLoad.hasWaitingCatchUps() : cursor.offset() == log.getHead();
    if (mustWait && loop.getMonotonicMillis() < deadlineMillis) {
      return Futures.completeAfter(loop, POLL_MILLIS, false);
    }
    long heartbeatMillis = loop.getWallMillis();
    return sendPage(
        replica,
        cursor::checkAgainst,
        state -> new ExportPlanner(state, cursor, maxBytes, heartbeatMillis).planPage(),
        () -> completedFuture(true));
  }

  private CompletableFuture<Optional<Boolean>> readOnOwner(PatientLocation location) {
    return callOwner(location.getPartition(), read -> read.readPatient(location));
  }

  private CompletableFuture<Boolean> readSurvivingCopy(SurvivingCopy source) {
    int partition = source.team().partition();
    return callOwner(
        partition,
        read ->
            read.sendPage(
                read.router.getReadableReplica(partition),
                _ -> {},
                state -> {
                  PatientCopy copy = source.findCopy(state);
                  return copy == null ? null : ExportPlanner.planPatient(copy, source.assignment());
                },
                () -> completedFuture(true)));
  }

  /** Runs {@code call} with a read of the same request on the shard that owns {@code partition}. */
  private <T> CompletableFuture<T> callOwner(
      int partition, Function<ExportRead, CompletableFuture<T>> call) {
    return shard.callOwner(
        partition,
        () -> {
          ExportRead read = ownerExports.apply(partition).createRead(encoder, channel);
          read.attempt = attempt;
          return call.apply(read);
        });
  }

  /** Returns empty if the home is moving. */
  private CompletableFuture<Optional<Boolean>> readPatient(PatientLocation location) {
    return sendPage(
            router.getReadableReplica(location.getPartition()),
            _ -> {},
            state -> {
              PatientCopy copy = location.findCopy(state);
              return copy == null
                  ? null
                  : ExportPlanner.planPatient(copy, location.getAssignment(copy));
            },
            () -> directories.isCurrent(location))
        .thenApply(isSent -> isSent ? Optional.of(true) : Optional.empty());
  }

  /**
   * Returns false if the read must be repeated.
   *
   * @param check throws {@link ApiException} if the page cannot be served, also after its read
   * @param confirmation returns whether the plan is current
   */
  private CompletableFuture<Boolean> sendPage(
      PartitionReplica replica,
      Consumer<Partition> check,
      Function<Partition, ExportPlanner.@Nullable Plan> planner,
      Supplier<CompletableFuture<Boolean>> confirmation) {
    Partition state = replica.getState();
    return replica
        .leases
        .acquire()
        .thenCompose(_ -> suspensions.authorizeReader(replica, channel))
        .thenRun(() -> check.accept(replica.getState()))
        .thenCompose(
            _ ->
                replica.loader.runQuery(
                    current -> {
                      Team team = requireGateTeam(current);
                      return Optional.ofNullable(planner.apply(current))
                          .map(plan -> new Planned(plan, team, team.getReadEpoch()));
                    }))
        .thenCompose(
            planned -> confirmation.get().thenApply(isCurrent -> planned.filter(_ -> isCurrent)))
        .thenCompose(
            planned ->
                planned.isEmpty()
                    ? completedFuture(false)
                    : sendPlanned(replica, state, planned.get(), check));
  }

  private CompletableFuture<Boolean> sendPlanned(
      PartitionReplica replica, Partition state, Planned planned, Consumer<Partition> check) {
    long byteCount = planned.plan.estimatedBytes();
    boolean isInconsistent = view.findInconsistency() != null;
    Team team = planned.gateTeam;
    return pageMemory
        .reserve(new PageMemory.Demand(byteCount, SizeEstimator.JSON.estimateBytes(byteCount, 1)))
        .thenCompose(
            memory ->
                buildPage(replica, planned.plan, isInconsistent)
                    .thenCompose(replica::keepUntilGateOpens)
                    .thenApply(
                        result -> {
                          if (result.isEmpty()
                              || !replica.isServing(state)
                              || (!isInconsistent && view.findInconsistency() != null)
                              || team.getReadEpoch() != planned.purgeCount) {
                            return false;
                          }
                          check.accept(state);
                          PageScope scope =
                              new PageScope(
                                  team, null, team.getAccessEpoch(), result.get().patients, 0, 0);
                          return replica.gate.trySend(
                              result.get().response, scope, memory, channel, this);
                        })
                    .whenComplete(
                        (isSent, failure) -> {
                          if (failure != null || !isSent) {
                            memory.release();
                          }
                        }));
  }

  /** If {@code isInconsistent}, the partition can have lost purges that the directories have. */
  private CompletableFuture<Optional<Result>> buildPage(
      PartitionReplica replica, ExportPlanner.Plan plan, boolean isInconsistent) {
    List<String> replicas = router.getReplicaUrls(replica.partition);
    Function<Store, ExportPage> reader = plan.reader().andThen(page -> page.withReplicas(replicas));
    // The rows and their encoding are in memory at once.
    long byteCount = 2 * plan.estimatedBytes();
    if (!isInconsistent) {
      return replica.loader.readContent(priority, byteCount, reader.andThen(this::encodePage));
    }
    return replica
        .loader
        .readContent(priority, byteCount, reader)
        .thenCompose(
            page ->
                PurgeSearch.findPurges(directories, router, page.collectPatients())
                    .thenCompose(
                        purges ->
                            replica.loader.readContent(
                                priority,
                                byteCount,
                                _ -> encodePage(page.applyPurges(purges, hashes)))));
  }

  /** Returns empty if the only patient of the page has left. */
  private Optional<Result> encodePage(ExportPage page) {
    return page.cursor() == null && page.records().isEmpty()
        ? Optional.empty()
        : Optional.of(new Result(encoder.encodePage(page, hashes), page.collectPatients()));
  }

  private static Team requireGateTeam(Partition state) {
    Team team = state.findExportTeam();
    if (team == null || !state.getExportLog().isEnabled()) {
      throw new ApiException(ErrorCode.CONFLICT, "the export has not been started");
    }
    return team;
  }
}

package io.epochsync.cluster.data.sync;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.epochsync.cluster.api.ApiCalls;
import io.epochsync.cluster.api.Caller;
import io.epochsync.cluster.api.RequestDeadline;
import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.cluster.api.SyncService;
import io.epochsync.cluster.control.state.HistoryRecord;
import io.epochsync.cluster.data.admission.AdmissionQueue;
import io.epochsync.cluster.data.admission.BulkWriteScheduler;
import io.epochsync.cluster.data.admission.DataPlaneConfig;
import io.epochsync.cluster.data.admission.DeviceQuota;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.cluster.data.routing.PushRouter;
import io.epochsync.cluster.runtime.LatencySamples;
import io.epochsync.cluster.runtime.MemoryGrant;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.consensus.runtime.WorkClass;
import io.epochsync.core.cursor.CursorCodec;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.partition.WriteStatus;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.PullRequest;
import io.epochsync.protocol.TeamRoute;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Moves the calls of tablets onto one shard's loop, and bounds the memory of unanswered pushes. */
public final class ShardSyncService implements SyncService {
  /** Less than the 20 s after which a client repeats an unanswered request. */
  private static final long PUSH_TIMEOUT_MILLIS = 19_000;

  private final EventLoop loop;
  private final ClusterView view;
  private final DataPlaneConfig config;
  private final CursorCodec cursors;
  private final PartitionTable<PartitionReplica> replicas;
  private final PartitionRouter router;
  private final PushRouter pushRouter;
  private final Directories directories;
  private final BulkWriteScheduler bulkWrites;
  private final PushRerouter rerouter;
  private final PullStarter pullStarter;

  private final PushRedirector redirector;
  private final LatencySamples requestLatencies;
  private long pendingPushBytes;

  public ShardSyncService(
      EventLoop loop,
      ClusterView view,
      DataPlaneConfig config,
      CursorCodec cursors,
      PartitionTable<PartitionReplica> replicas,
      PartitionRouter router,
      PushRouter pushRouter,
      Directories directories,
      BulkWriteScheduler bulkWrites,
      AdmissionQueue pushedPatients,
      DeviceQuota createdPatientQuota,
      LatencySamples requestLatencies,
      PullStarter pullStarter) {
    this.loop = loop;
    this.view = view;
    this.config = config;
    this.cursors = cursors;
    this.replicas = replicas;
    this.router = router;
    this.pushRouter = pushRouter;
    this.directories = directories;
    this.bulkWrites = bulkWrites;
    rerouter =
        new PushRerouter(
            loop,
            view,
            cursors,
            replicas,
            router,
            directories,
            pushedPatients,
            createdPatientQuota,
            config.requestTimeoutMillis());
    this.pullStarter = pullStarter;
    this.requestLatencies = requestLatencies;
    redirector = new PushRedirector(loop, view);
    config.memory().trackUsage(MemoryGrant.PUSHES, () -> pendingPushBytes);
  }

  @Override
  public CompletableFuture<List<TeamRoute>> listTeams(Caller caller) {
    return ApiCalls.runOnLoop(
        loop,
        () -> {
          requireOpenCluster(caller);
          return directories
              .readUser(caller)
              .thenApply(
                  user ->
                      user.revokedDevices().contains(caller.device())
                          ? List.of()
                          : user.teams().stream()
                              .sorted(Comparator.comparing(TeamRef::name))
                              .map(
                                  team ->
                                      new TeamRoute(
                                          team.name(), router.getReplicaUrls(team.partition())))
                              .toList());
        });
  }

  @Override
  public RequestDeadline createPushDeadline(BooleanSupplier isAbandoned) {
    long nowMillis = loop.getMonotonicMillis();
    return new RequestDeadline(nowMillis, nowMillis + PUSH_TIMEOUT_MILLIS, isAbandoned);
  }

  @Override
  public CompletableFuture<List<MutationResult>> push(
      Caller caller, List<Mutation> mutations, RequestDeadline deadline) {
    PushPlan plan = new PushPlan(mutations);
    HistoryCheck histories = new HistoryCheck(view, cursors, replicas, router, caller, plan);
    return ApiCalls.runOnLoop(
        loop,
        plan.isBulk ? WorkClass.BULK_PUSH : WorkClass.LIVE,
        () -> {
          requireOpenCluster(caller);
          if (mutations.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
          }
          ApiException refusal = redirector.tryRedirect(caller, mutations.getFirst().team());
          if (refusal == null) {
            refusal = findMemoryRefusal(plan.isBulk);
          }
          if (refusal != null) {
            throw refusal;
          }
          pendingPushBytes += plan.memoryBytes;
          return histories
              .checkAndPush(
                  checked ->
                      new PushJob(
                              loop, view, router, pushRouter, rerouter, caller, checked, deadline)
                          .run())
              .whenComplete(
                  (_, _) -> {
                    pendingPushBytes -= plan.memoryBytes;
                    if (!plan.isBulk) {
                      long latencyMillis = loop.getMonotonicMillis() - deadline.arrivalMillis();
                      bulkWrites.recordLivePush(latencyMillis);
                      requestLatencies.addSample(latencyMillis);
                    }
                  });
        });
  }

  @Override
  public CompletableFuture<List<WriteStatus>> readWriteStatuses(
      Caller caller, List<WriteQuery> writes) {
    return ApiCalls.runOnLoop(
        loop,
        () -> {
          requireOpenCluster(caller);
          return new StatusJob(loop, config, router, directories, caller, writes).run();
        });
  }

  @Override
  public CompletableFuture<List<String>> listAccessiblePatients(
      Caller caller, List<WriteQuery> writes) {
    List<String> patients = writes.stream().map(WriteQuery::patient).distinct().toList();
    return ApiCalls.runOnLoop(
        loop,
        () -> {
          requireOpenCluster(caller);
          return directories
              .readPatients(patients)
              .thenCombine(
                  directories.readUser(caller),
                  (entries, user) ->
                      patients.stream()
                          .filter(
                              patient -> WriteRoute.hasAccess(caller, entries.get(patient), user))
                          .toList());
        });
  }

  @Override
  public <T> CompletableFuture<T> admitBulkPush(
      Caller caller,
      @Nullable String team,
      int bodyBytes,
      RequestDeadline deadline,
      Function<RequestDeadline, CompletableFuture<T>> parse) {
    return ApiCalls.runOnLoop(
        loop,
        () ->
            redirector.redirectOrEnqueue(
                caller,
                team,
                deadline,
                waiting ->
                    bulkWrites.submitParse(
                        team,
                        bodyBytes,
                        waiting,
                        queued ->
                            startParse(
                                () ->
                                    parse.apply(
                                        new RequestDeadline(
                                            queued.arrivalMillis(),
                                            queued.expiryMillis(),
                                            deadline.isAbandoned()))))));
  }

  private <T> CompletableFuture<T> startParse(Supplier<CompletableFuture<T>> parse) {
    ApiException refusal = findMemoryRefusal(true);
    if (refusal != null) {
      return failedFuture(refusal);
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    Futures.continueOnLoop(loop, parse.get(), result::complete, result::completeExceptionally);
    return result;
  }

  private void requireOpenCluster(Caller caller) {
    if (!caller.isAdministrator() && view.getHistory().isClosed()) {
      throw HistoryRecord.createClosedError();
    }
  }

  /** Live writes are still accepted when bulk pushes have used their budget. */
  private @Nullable ApiException findMemoryRefusal(boolean isBulk) {
    return pendingPushBytes
            > config.memory().getGrantedBytes(MemoryGrant.PUSHES) * (isBulk ? 4 : 5) / 5
        ? new ApiException(
            ErrorCode.OVERLOADED,
            "the node has " + pendingPushBytes + " bytes of unanswered pushes")
        : null;
  }

  @Override
  public void pull(
      Caller caller, PullRequest request, PageEncoding encoding, ResponseChannel channel) {
    loop.execute(
        () -> pullStarter.startPull(new Pull(caller, request, encoding, channel, directories)));
  }
}

package io.epochsync.cluster.data.sync;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.epochsync.cluster.MemoryGrant;
import io.epochsync.cluster.api.ApiCalls;
import io.epochsync.cluster.api.Caller;
import io.epochsync.cluster.api.RequestDeadline;
import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.cluster.api.SyncService;
import io.epochsync.cluster.control.state.HistoryRecord;
import io.epochsync.cluster.data.DataContext;
import io.epochsync.consensus.runtime.Futures;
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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Moves the calls of tablets onto one shard's loop, and bounds the memory of unanswered pushes. */
public final class ShardSyncService implements SyncService {
  /** Less than the 20 s after which a client repeats an unanswered request. */
  private static final long PUSH_TIMEOUT_MILLIS = 19_000;

  private final DataContext context;
  private final ReaderBalancer balancer;
  private long pendingPushBytes;

  public ShardSyncService(DataContext context) {
    this.context = context;
    balancer = new ReaderBalancer(context);
    context.config.memory().trackUsage(MemoryGrant.PUSHES, () -> pendingPushBytes);
  }

  @Override
  public CompletableFuture<List<TeamRoute>> listTeams(Caller caller) {
    return ApiCalls.runOnLoop(
        context.loop,
        () -> {
          requireOpenCluster(caller);
          return context
              .directories
              .readUser(caller.user())
              .thenApply(
                  user ->
                      user.revokedDevices().contains(caller.device())
                          ? List.of()
                          : user.teams().stream()
                              .sorted(Comparator.comparing(TeamRef::name))
                              .map(
                                  team ->
                                      new TeamRoute(
                                          team.name(), context.getReplicaUrls(team.partition())))
                              .toList());
        });
  }

  @Override
  public RequestDeadline createPushDeadline(BooleanSupplier isAbandoned) {
    long nowMillis = context.loop.getMonotonicMillis();
    return new RequestDeadline(nowMillis, nowMillis + PUSH_TIMEOUT_MILLIS, isAbandoned);
  }

  @Override
  public CompletableFuture<List<MutationResult>> push(
      Caller caller, List<Mutation> mutations, RequestDeadline deadline) {
    PushPlan plan = new PushPlan(mutations);
    HistoryCheck histories = new HistoryCheck(context, caller, plan);
    return ApiCalls.runOnLoop(
        context.loop,
        () -> {
          requireOpenCluster(caller);
          ApiException refusal = findMemoryRefusal(plan.isBulk);
          if (refusal != null) {
            throw refusal;
          }
          pendingPushBytes += plan.memoryBytes;
          return histories
              .checkAndPush(checked -> new PushJob(context, caller, checked, deadline).run())
              .whenComplete(
                  (_, _) -> {
                    pendingPushBytes -= plan.memoryBytes;
                    if (!plan.isBulk) {
                      context.bulkWrites.recordLivePush(
                          context.loop.getMonotonicMillis() - deadline.arrivalMillis());
                    }
                  });
        });
  }

  @Override
  public CompletableFuture<List<WriteStatus>> readWriteStatuses(
      Caller caller, List<WriteQuery> writes) {
    return ApiCalls.runOnLoop(
        context.loop,
        () -> {
          requireOpenCluster(caller);
          return new StatusJob(context, caller, writes).run();
        });
  }

  @Override
  public <T> CompletableFuture<T> admitBulkPush(
      @Nullable String team,
      int bodyBytes,
      RequestDeadline deadline,
      Supplier<CompletableFuture<T>> parse) {
    return ApiCalls.runOnLoop(
        context.loop,
        () -> context.bulkWrites.submitParse(bodyBytes, deadline, () -> startParse(parse)));
  }

  private <T> CompletableFuture<T> startParse(Supplier<CompletableFuture<T>> parse) {
    ApiException refusal = findMemoryRefusal(true);
    if (refusal != null) {
      return failedFuture(refusal);
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    Futures.continueOnLoop(
        context.loop, parse.get(), result::complete, result::completeExceptionally);
    return result;
  }

  private void requireOpenCluster(Caller caller) {
    if (!caller.isAdministrator() && context.view.getHistory().isClosed()) {
      throw HistoryRecord.createClosedError();
    }
  }

  /** Live writes are still accepted when bulk pushes have used their budget. */
  private @Nullable ApiException findMemoryRefusal(boolean isBulk) {
    return pendingPushBytes > context.getGrantedBytes(MemoryGrant.PUSHES) * (isBulk ? 4 : 5) / 5
        ? new ApiException(
            ErrorCode.OVERLOADED,
            "the node has " + pendingPushBytes + " bytes of unanswered pushes")
        : null;
  }

  @Override
  public void pull(
      Caller caller, PullRequest request, PageEncoding encoding, ResponseChannel channel) {
    context.loop.execute(
        () -> new Pull(caller, request, encoding, channel).start(context, balancer));
  }
}

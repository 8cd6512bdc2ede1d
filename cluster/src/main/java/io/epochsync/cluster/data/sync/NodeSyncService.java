package io.epochsync.cluster.data.sync;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.epochsync.cluster.MemoryGrant;
import io.epochsync.cluster.api.ApiCalls;
import io.epochsync.cluster.api.Caller;
import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.cluster.api.SyncService;
import io.epochsync.cluster.api.WriteCost;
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
import java.util.function.Supplier;

/** Moves the calls of tablets onto the event loop, and bounds the memory of unanswered pushes. */
public final class NodeSyncService implements SyncService {
  private static final int MUTATION_OVERHEAD_BYTES = 300;

  /** Less than the 20 s after which a client repeats an unanswered request. */
  private static final long MAX_ADMISSION_WAIT_MILLIS = 19_500;

  private final DataContext context;
  private final ReaderSpill spill;
  private long pendingPushBytes;

  public NodeSyncService(DataContext context) {
    this.context = context;
    spill = new ReaderSpill(context);
    context.config.memory().trackUsage(MemoryGrant.PUSHES, () -> pendingPushBytes);
  }

  @Override
  public CompletableFuture<List<TeamRoute>> listTeams(Caller caller) {
    return ApiCalls.runOnLoop(
        context.loop,
        () ->
            context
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
                                .toList()));
  }

  @Override
  public CompletableFuture<List<MutationResult>> push(Caller caller, List<Mutation> mutations) {
    long byteCount = estimateBytes(mutations);
    boolean isBulk = WriteCost.of(mutations).isBulk();
    // Live writes are still accepted when bulk pushes have used their budget.
    long budgetBytes = context.getGrantedBytes(MemoryGrant.PUSHES) * (isBulk ? 4 : 5) / 5;
    return ApiCalls.runOnLoop(
        context.loop,
        () -> {
          if (pendingPushBytes > budgetBytes) {
            throw new ApiException(
                ErrorCode.OVERLOADED,
                "the node has " + pendingPushBytes + " bytes of unanswered pushes");
          }
          pendingPushBytes += byteCount;
          if (!isBulk) {
            context.windows.recordLivePush();
          }
          return new PushJob(context, caller, mutations, isBulk)
              .run()
              .whenComplete((_, _) -> pendingPushBytes -= byteCount);
        });
  }

  @Override
  public CompletableFuture<List<WriteStatus>> readWriteStatuses(
      Caller caller, List<WriteQuery> writes) {
    return ApiCalls.runOnLoop(context.loop, () -> new StatusJob(context, caller, writes).run());
  }

  @Override
  public <T> CompletableFuture<T> admitBulkPush(
      int bodyBytes, Supplier<CompletableFuture<T>> parseAndPush) {
    long queuedMillis = context.loop.getMonotonicMillis();
    return ApiCalls.runOnLoop(
        context.loop,
        () ->
            context.bulkPushes.submit(
                bodyBytes, () -> startBulkPush(queuedMillis, bodyBytes, parseAndPush)));
  }

  private <T> CompletableFuture<T> startBulkPush(
      long queuedMillis, int bodyBytes, Supplier<CompletableFuture<T>> parseAndPush) {
    long waitMillis = context.loop.getMonotonicMillis() - queuedMillis;
    context.windows.recordBulkPush(waitMillis, bodyBytes, context.bulkPushes.getQueuedWeight());
    if (waitMillis > MAX_ADMISSION_WAIT_MILLIS) {
      return failedFuture(
          new ApiException(
              ErrorCode.OVERLOADED, "the push waited " + waitMillis + " ms for admission"));
    }
    // A push that the parser refuses ends on the parser's thread.
    CompletableFuture<T> result = new CompletableFuture<>();
    Futures.continueOnLoop(
        context.loop, parseAndPush.get(), result::complete, result::completeExceptionally);
    return result;
  }

  @Override
  public void pull(
      Caller caller, PullRequest request, PageEncoding encoding, ResponseChannel channel) {
    context.loop.execute(() -> new Pull(caller, request, encoding, channel).start(context, spill));
  }

  private static long estimateBytes(List<Mutation> mutations) {
    long byteCount = 0;
    for (Mutation mutation : mutations) {
      byteCount += MUTATION_OVERHEAD_BYTES + mutation.operations().getByteCount();
    }
    return byteCount;
  }
}

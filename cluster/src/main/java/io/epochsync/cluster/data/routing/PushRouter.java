package io.epochsync.cluster.data.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.epochsync.cluster.api.RequestDeadline;
import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.replica.RunningPushes;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.message.OutboxPosition;
import io.epochsync.protocol.ApiException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes the commands of pushes to their leaders, with their deadlines. A command that waits at a
 * remote leader is polled, not sent again; see {@link RunningPushes}. Owned by the event loop.
 */
public final class PushRouter {
  public static final PartitionCall<RunningPushes.Request, RunningPushes.Response> EXECUTE =
      PartitionCall.create(
          RpcTypes.EXECUTE_PUSH,
          RunningPushes.Request.class,
          RunningPushes.Response.class,
          (replica, request) -> replica.getLeadership().pushes.handleRequest(request));

  /** A partition that has finished none of its bulk commands for this long is stalled. */
  private static final long STALL_MILLIS = 1_000;

  private final EventLoop loop;
  private final PartitionRouter router;
  private final long timeoutMillis;
  private final long maxPendingWeight;

  /** By partition, the weight of the bulk commands without a result. */
  private final long[] pendingWeights;

  /** By partition, when a bulk command last succeeded or none was pending. */
  private final long[] progressMillis;

  /** The IDs of an earlier process of this node, and those of other nodes, are elsewhere. */
  private long nextCallId;

  /**
   * @param timeoutMillis how long a command is sent again after failures
   * @param maxPendingWeight the limit for a stalled partition, so that it leaves memory for the
   *     pushes to others
   */
  public PushRouter(
      EventLoop loop,
      PartitionRouter router,
      int partitionCount,
      long timeoutMillis,
      long maxPendingWeight) {
    this.loop = loop;
    this.router = router;
    this.timeoutMillis = timeoutMillis;
    this.maxPendingWeight = maxPendingWeight;
    pendingWeights = new long[partitionCount];
    progressMillis = new long[partitionCount];
    nextCallId = loop.getRandom().nextLong();
  }

  /**
   * Commits {@code push}, and runs {@code onUnknownOutcome} after each failed attempt that may have
   * taken effect.
   *
   * @param bulkWeight 0 unless the command waits for admission
   * @param mirror the local leader of the mirror that has forwarded {@code push}, or null. It sees
   *     the write arrive one round trip before the home could report that.
   */
  public CompletableFuture<CommandResult> executePush(
      int partition,
      Command.Push push,
      long bulkWeight,
      RequestDeadline deadline,
      @Nullable PartitionReplica mirror,
      Runnable onUnknownOutcome) {
    long nowMillis = loop.getMonotonicMillis();
    if (pendingWeights[partition] == 0) {
      progressMillis[partition] = nowMillis;
    } else if (bulkWeight > 0
        && pendingWeights[partition] > maxPendingWeight
        && nowMillis - progressMillis[partition] > STALL_MILLIS) {
      return failedFuture(
          ApiException.createOverload(
              "the node has "
                  + pendingWeights[partition]
                  + " bytes of unanswered writes for partition "
                  + partition,
              0));
    }
    Call call = new Call(partition, push, bulkWeight, deadline, mirror, onUnknownOutcome);
    pendingWeights[partition] += bulkWeight;
    call.start();
    return call.result;
  }

  /** One command and its attempts. */
  private final class Call {
    final CompletableFuture<CommandResult> result = new CompletableFuture<>();
    private final int partition;
    private final Command.Push push;
    private final long bulkWeight;
    private final RequestDeadline deadline;
    private final Runnable onUnknownOutcome;
    private final long startMillis = loop.getMonotonicMillis();
    private long id = nextCallId++;
    private @Nullable PartitionReplica mirror;

    Call(
        int partition,
        Command.Push push,
        long bulkWeight,
        RequestDeadline deadline,
        @Nullable PartitionReplica mirror,
        Runnable onUnknownOutcome) {
      this.mirror = mirror;
      this.partition = partition;
      this.push = push;
      this.bulkWeight = bulkWeight;
      this.deadline = deadline;
      this.onUnknownOutcome = onUnknownOutcome;
    }

    void start() {
      PartitionReplica leader = router.findLocalLeader(partition);
      if (leader == null) {
        sendRequest(true);
      } else {
        Futures.onComplete(
            loop,
            leader.getLeadership().executePush(push, bulkWeight, deadline, null),
            this::complete,
            this::sendAgain);
      }
    }

    private void sendRequest(boolean includesCommand) {
      Futures.onComplete(
          loop,
          router.callLeaderWithFactory(
              partition, EXECUTE, () -> createRequest(includesCommand), onUnknownOutcome),
          response -> {
            switch (response) {
              case RunningPushes.Finished finished -> awaitMirror(finished.result());
              case RunningPushes.Running _ -> sendRequest(false);
              case RunningPushes.Unknown _ ->
                  sendAgain(
                      new UnavailableException(
                          "the leader of partition " + partition + " has dropped the push"));
            }
          },
          this::fail);
    }

    private CompletableFuture<RunningPushes.Request> createRequest(boolean includesCommand) {
      long nowMillis = loop.getMonotonicMillis();
      // A command that has started is awaited, because a repeat of the push would cost more.
      if (includesCommand ? deadline.hasPassed(nowMillis) : deadline.isAbandoned().getAsBoolean()) {
        return failedFuture(
            new UnavailableException(
                "the push did not reach partition " + partition + " before its deadline"));
      }
      return completedFuture(
          includesCommand
              ? new RunningPushes.Start(
                  id,
                  nowMillis - deadline.arrivalMillis(),
                  deadline.expiryMillis() - nowMillis,
                  bulkWeight,
                  push,
                  mirror == null ? null : mirror.partition)
              : new RunningPushes.Poll(id));
    }

    private void awaitMirror(CommandResult commandResult) {
      if (mirror != null && commandResult instanceof CommandResult.Written written) {
        for (OutboxPosition position : written.dependencies()) {
          if (position.destination() == mirror.partition) {
            Futures.onComplete(
                loop,
                mirror.inboxWaiters.awaitMessage(partition, position.sequence()),
                _ -> complete(commandResult),
                failure -> {
                  // A repeat with the same ID could get the result that has not awaited the mirror.
                  id = nextCallId++;
                  mirror = null;
                  sendAgain(failure);
                });
            return;
          }
        }
      }
      complete(commandResult);
    }

    private void sendAgain(Throwable failure) {
      onUnknownOutcome.run();
      if (failure instanceof UnavailableException
          && loop.getMonotonicMillis() - startMillis < timeoutMillis) {
        loop.execute(() -> sendRequest(true));
      } else {
        fail(failure);
      }
    }

    private void complete(CommandResult commandResult) {
      pendingWeights[partition] -= bulkWeight;
      if (bulkWeight > 0) {
        progressMillis[partition] = loop.getMonotonicMillis();
      }
      result.complete(commandResult);
    }

    private void fail(Throwable failure) {
      pendingWeights[partition] -= bulkWeight;
      result.completeExceptionally(failure);
    }
  }
}

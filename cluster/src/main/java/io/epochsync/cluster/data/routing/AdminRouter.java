package io.epochsync.cluster.data.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.CommandDeadline;
import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.data.replica.PartitionLeader;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.model.Hashes;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Sends the steps of administrators' calls to partition leaders. Each attempt first checks that the
 * caller still waits, and carries a {@link CommandDeadline}, so a copy that is delayed on its way
 * to the log is dropped. Owned by the event loop.
 */
public final class AdminRouter {
  /** Returns the leader's current time, as a deadline. */
  public static final PartitionCall<PartitionCall.Empty, CommandDeadline> READ_CLOCK =
      PartitionCall.create(
              RpcTypes.READ_CLOCK,
              PartitionCall.Empty.class,
              CommandDeadline.class,
              (replica, _) -> completedFuture(replica.getLeadership().commands.readClock()))
          .expedite();

  private static final long MAX_SAMPLE_AGE_MILLIS = 1_000;

  private final EventLoop loop;
  private final PartitionRouter router;
  private final long timeoutMillis;
  private final Map<Integer, CompletableFuture<ClockSample>> samplesByPartition = new HashMap<>();

  /** A leader's time, and this node's monotonic time when it arrived. */
  private record ClockSample(CommandDeadline leaderTime, long receivedMillis) {}

  public AdminRouter(EventLoop loop, PartitionRouter router, long timeoutMillis) {
    this.loop = loop;
    this.router = router;
    this.timeoutMillis = timeoutMillis;
  }

  /** Commits {@code command} as a step of {@code call}. */
  public CompletableFuture<CommandResult> executeCommand(
      AdminCall call, int partition, Command command) {
    return callLeader(
        call,
        partition,
        PartitionLeader.EXECUTE_BEFORE,
        deadline -> new PartitionLeader.ExpiringCommand(command, deadline, call.getKeyShare()));
  }

  /**
   * Commits {@code setting} together with its result, unless {@code call} has done that before.
   * Returns whether the first commit was a change.
   */
  public CompletableFuture<Boolean> executeOnce(
      AdminCall call, Hashes hashes, int partition, Command.Setting setting) {
    Command command =
        new Command.RunOnce(
            call.createId(hashes, loop),
            call.fingerprint(),
            call.getRetentionMillis(loop.getWallMillis()),
            setting);
    return executeCommand(call, partition, command)
        .thenApply(
            result -> {
              var recorded = (CommandResult.CallRecorded) result;
              call.requireFingerprint(recorded.fingerprint());
              return Objects.requireNonNull(recorded.value()) != 0;
            });
  }

  public CompletableFuture<Void> executeInAllPartitions(AdminCall call, Command command) {
    return Futures.callAll(
            router.listPartitions(), partition -> executeCommand(call, partition, command))
        .thenAccept(_ -> {});
  }

  /** As {@link PartitionRouter#callLeader}, with a new request for each attempt's deadline. */
  public <Q, R> CompletableFuture<R> callLeader(
      AdminCall call,
      int partition,
      PartitionCall<Q, R> type,
      Function<CommandDeadline, Q> createRequest) {
    long endMillis = loop.getMonotonicMillis() + timeoutMillis;
    return router.callLeaderWithFactory(
        partition,
        type,
        () ->
            sampleClock(partition)
                .thenApply(
                    sample -> {
                      long nowMillis = loop.getMonotonicMillis();
                      long remainingMillis =
                          Math.min(
                              endMillis - nowMillis,
                              call.requireRemainingMillis(loop.getWallMillis()));
                      return createRequest.apply(
                          sample.leaderTime.extend(
                              nowMillis - sample.receivedMillis + remainingMillis));
                    }),
        () ->
            samplesByPartition.computeIfPresent(
                partition, (_, sample) -> sample.isDone() ? null : sample));
  }

  /** Concurrent and closely following steps share one sample. */
  private CompletableFuture<ClockSample> sampleClock(int partition) {
    CompletableFuture<ClockSample> sample = samplesByPartition.get(partition);
    if (sample == null
        || sample.isCompletedExceptionally()
        || (sample.isDone()
            && loop.getMonotonicMillis() - sample.join().receivedMillis > MAX_SAMPLE_AGE_MILLIS)) {
      sample =
          router
              .callLeader(partition, READ_CLOCK, PartitionCall.EMPTY)
              .thenApply(time -> new ClockSample(time, loop.getMonotonicMillis()));
      samplesByPartition.put(partition, sample);
    }
    return sample;
  }
}

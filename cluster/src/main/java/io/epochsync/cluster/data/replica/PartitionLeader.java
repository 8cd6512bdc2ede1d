package io.epochsync.cluster.data.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.CommandDeadline;
import io.epochsync.cluster.api.RequestDeadline;
import io.epochsync.cluster.data.admission.AdmissionQueue;
import io.epochsync.cluster.data.admission.BulkWriteScheduler;
import io.epochsync.cluster.data.admission.DataPlaneConfig;
import io.epochsync.cluster.data.admission.DeviceQuota;
import io.epochsync.cluster.data.admission.ShortageGuard;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.protocol.ApiException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The work of a partition's leader during one term. Owned by the event loop. */
public final class PartitionLeader {
  /** Commits a command. The result of a write waits until every mirror has committed it. */
  public static final PartitionCall<Command, CommandResult> EXECUTE =
      PartitionCall.create(
              RpcTypes.EXECUTE_COMMAND,
              Command.class,
              CommandResult.class,
              (target, command) -> target.getLeadership().execute(command, CommandDeadline.NONE))
          .expediteIf(CommandQueue::isAccessStep);

  /** As {@link #EXECUTE}, with a deadline. */
  public static final PartitionCall<ExpiringCommand, CommandResult> EXECUTE_BEFORE =
      PartitionCall.create(
          RpcTypes.EXECUTE_COMMAND_BEFORE,
          ExpiringCommand.class,
          CommandResult.class,
          (target, request) -> target.getLeadership().executeBefore(request));

  /**
   * A command that must not enter the log after {@code deadline}. {@code keyShare} is that of its
   * call.
   */
  public record ExpiringCommand(
      Command command, CommandDeadline deadline, AdminCall.KeyShare keyShare) {}

  /** A small command of an older request is a part of a bulk push that has waited for admission. */
  private static final long MAX_LIVE_AGE_MILLIS = 1_000;

  public final CommandQueue commands;
  public final RunningPushes pushes;
  public final OutboxShipper shipper;
  public final HandoffSender handoffs;
  public final LeaseGrantor leases;
  public final FenceTracker fences;
  final SequenceCheck sequences;
  final AccessDriver access;
  private final List<LeaderTask> tasks = new ArrayList<>();

  private final PartitionReplica replica;
  private final CallKeyLimit callKeys;

  public PartitionLeader(
      EventLoop loop,
      PeerRpc rpc,
      ClusterView view,
      DataPlaneConfig config,
      PartitionTable<PartitionReplica> replicas,
      LeaderCaller router,
      BulkWriteScheduler bulkWrites,
      AdmissionQueue purges,
      AdmissionQueue smallHandoffs,
      AdmissionQueue outboxBatches,
      DeviceQuota heldWriteQuota,
      ShortageGuard shortages,
      StalledDestinations stalledDestinations,
      PartitionReplica replica) {
    this.replica = replica;
    callKeys = new CallKeyLimit(loop, config, replicas, replica, this::commitCommand);
    commands =
        new CommandQueue(
            loop,
            view,
            bulkWrites,
            heldWriteQuota,
            shortages,
            this::awaitFanOut,
            callKeys,
            replica);
    pushes = new RunningPushes(loop, this::executePush);
    shipper = new OutboxShipper(loop, view, router, outboxBatches, replica, commands);
    sequences = new SequenceCheck(loop, view, router, replica, shipper);
    leases = new LeaseGrantor(loop, rpc, config, replicas, replica);
    fences = new FenceTracker(loop, router, replica.partition, replica.getState(), leases);
    handoffs =
        new HandoffSender(
            loop,
            view,
            config,
            router,
            smallHandoffs,
            shortages.fanOuts,
            stalledDestinations,
            replica,
            commands,
            shipper,
            leases);
    access =
        new AccessDriver(
            loop,
            config,
            fences,
            purges,
            replica.getState().getDirectory(),
            replica.store,
            commands,
            shipper);
    replica.getState().getOutboxes().forEach(shipper::scheduleDelivery);
    replica.getState().getOutgoingHandoffs().listHandoffs().forEach(handoffs::scheduleHandoff);
    replica.getState().getDirectory().listPendingFences().forEach(access::scheduleFence);
    callKeys.scheduleExpiry();
  }

  /** Keeps {@code task} until the end of this term. */
  public void addTask(LeaderTask task) {
    tasks.add(task);
  }

  /** Returns the task of {@code type}, which must have been added. */
  public <T extends LeaderTask> T getTask(Class<T> type) {
    return tasks.stream().filter(type::isInstance).map(type::cast).findFirst().orElseThrow();
  }

  /** Fails everything that waits for this term. */
  void close() {
    UnavailableException failure = new UnavailableException("the partition's leader has changed");
    commands.close(failure);
    shipper.close(failure);
    sequences.close();
    handoffs.close(failure);
    leases.close();
    callKeys.close();
    access.close(failure);
    tasks.forEach(LeaderTask::close);
  }

  /**
   * Commits {@code push}, unless this team only mirrors its patients. A mirror checks the author's
   * membership, for which a lease or else a current state is enough. The result waits for all
   * mirrors but those in {@code senderPartition}.
   */
  public CompletableFuture<CommandResult> executePush(
      Command.Push push,
      long bulkWeight,
      RequestDeadline deadline,
      @Nullable Integer senderPartition) {
    CommandResult forwards = replica.getState().previewForwards(push);
    if (forwards == null) {
      return commitPush(push, bulkWeight, deadline, senderPartition);
    }
    // A later leader's fence can end before this lease does, and then closes only the gate.
    if (replica.leases.checkAndRenew() && replica.gate.isOpen()) {
      return completedFuture(forwards);
    }
    return replica
        .getGroup()
        .confirmLeadership()
        .thenCompose(
            _ -> {
              CommandResult result = replica.getState().previewForwards(push);
              return result == null
                  ? commitPush(push, bulkWeight, deadline, senderPartition)
                  : completedFuture(result);
            });
  }

  private CompletableFuture<CommandResult> commitPush(
      Command.Push push,
      long bulkWeight,
      RequestDeadline deadline,
      @Nullable Integer senderPartition) {
    boolean isLive =
        bulkWeight == 0
            && replica.loop.getMonotonicMillis() - deadline.arrivalMillis() < MAX_LIVE_AGE_MILLIS;
    return awaitMirrors(commands.commitPush(push, bulkWeight, deadline), senderPartition, isLive);
  }

  private void commitCommand(Command command) {
    var _ = commands.commit(command);
  }

  private CompletableFuture<CommandResult> executeBefore(ExpiringCommand request) {
    ApiException refusal = callKeys.findRefusal(request.command, request.keyShare);
    return refusal == null
        ? execute(request.command, request.deadline)
        : CompletableFuture.failedFuture(refusal);
  }

  private CompletableFuture<CommandResult> execute(Command command, CommandDeadline deadline) {
    if (command instanceof Command.Deliver deliver && !sequences.isChecked(deliver.source())) {
      return sequences.awaitCheck(deliver.source()).thenCompose(_ -> execute(command, deadline));
    }
    return awaitMirrors(commands.commit(command, deadline), null, /* isLive= */ false);
  }

  /** Completes when every team has the data that {@code command} adds. */
  private CompletableFuture<?> awaitFanOut(
      Command command, CompletableFuture<CommandResult> commit) {
    return command instanceof Command.SubmitCall call
        ? access.awaitRequest(call.submit().request().id(), commit)
        : awaitMirrors(commit, null, /* isLive= */ false);
  }

  private CompletableFuture<CommandResult> awaitMirrors(
      CompletableFuture<CommandResult> commit, @Nullable Integer senderPartition, boolean isLive) {
    return commit.thenCompose(
        result ->
            result instanceof CommandResult.Written written && !written.dependencies().isEmpty()
                ? Futures.callAll(
                        written.dependencies(),
                        position -> {
                          if (isLive) {
                            shipper.expediteDelivery(position);
                          }
                          return senderPartition != null
                                  && senderPartition == position.destination()
                              ? completedFuture(position.sequence())
                              : shipper.awaitDelivery(position);
                        })
                    .thenApply(_ -> result)
                : completedFuture(result));
  }
}

package io.epochsync.cluster.data.replica;

import io.epochsync.cluster.api.CommandDeadline;
import io.epochsync.cluster.data.admission.AdmissionQueue;
import io.epochsync.cluster.data.admission.DataPlaneConfig;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.Backoff;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.consensus.runtime.Retrier;
import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.AccessOutcome;
import io.epochsync.core.access.AccessResult;
import io.epochsync.core.command.Command;
import io.epochsync.core.directory.Directory;
import io.epochsync.core.message.OutboxPosition;
import io.epochsync.core.model.TeamRef;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A directory leader's part in access operations: it awaits their fences, commits their completion
 * and answers their callers. Owned by the event loop.
 */
public final class AccessDriver {
  public static final PartitionCall<Command.Submit, AccessOutcome> RUN_OPERATION =
      PartitionCall.create(
          RpcTypes.RUN_ACCESS_OPERATION,
          Command.Submit.class,
          AccessOutcome.class,
          (replica, submit) ->
              replica
                  .getLeadership()
                  .access
                  .runOperation(submit, submit, CommandDeadline.NONE)
                  .outcome);

  public static final PartitionCall<CallRequest, AccessResult> RUN_CALL =
      PartitionCall.create(
              RpcTypes.RUN_ADMIN_CALL,
              CallRequest.class,
              AccessResult.class,
              (replica, request) -> {
                PartitionLeader leader = replica.getLeadership();
                AccessOperation operation = request.command.submit().request().operation();
                return leader
                    .access
                    .runCall(request, () -> replica.view.renewCloneMarkers(replica.partition))
                    .thenCompose(
                        result ->
                            confirmRemoval(replica, leader, operation, result)
                                .thenApply(_ -> result));
              })
          .expediteIf(request -> CommandQueue.isAccessStep(request.command));

  /** A request times out this much before its caller, which then learns what is pending. */
  private static final long ANSWER_MARGIN_MILLIS = LeaderCaller.MIN_RETRY_MILLIS / 2;

  private final EventLoop loop;
  private final DataPlaneConfig config;
  private final FenceTracker fences;
  private final AdmissionQueue purges;
  private final Directory directory;
  private final StoreJobs store;
  private final CommandQueue commands;
  private final OutboxShipper shipper;
  private final Map<Long, Waiter> waiters = new LinkedHashMap<>();
  private final Map<Long, CompletableFuture<Void>> completionsByRequest = new LinkedHashMap<>();
  private final Retrier retrier;
  private boolean isClosed;

  /** An administrator's operation, which must not enter the log after {@code deadline}. */
  public record CallRequest(Command.SubmitCall command, CommandDeadline deadline) {}

  /** {@code start} completes once the operation is known to have changed the directory. */
  private record Waiter(
      CompletableFuture<Void> start,
      CompletableFuture<AccessOutcome> outcome,
      EventLoop.Timer timeout) {}

  AccessDriver(
      EventLoop loop,
      DataPlaneConfig config,
      FenceTracker fences,
      AdmissionQueue purges,
      Directory directory,
      StoreJobs store,
      CommandQueue commands,
      OutboxShipper shipper) {
    this.shipper = shipper;
    this.loop = loop;
    this.config = config;
    this.fences = fences;
    this.purges = purges;
    this.directory = directory;
    this.store = store;
    this.commands = commands;
    retrier = new Retrier(loop, Backoff.DELIVERY, "A fence of partition " + store.partition);
  }

  void scheduleFence(Directory.PendingFence fence) {
    loop.execute(() -> completeFence(fence));
  }

  void finishRequest(long requestId, AccessOutcome outcome) {
    completeRequest(requestId, future -> future.complete(outcome));
    CompletableFuture<Void> completion = completionsByRequest.get(requestId);
    if (completion != null) {
      completion.complete(null);
    }
  }

  /** Completes when the request that {@code commit} submits has finished. It has no timeout. */
  CompletableFuture<Void> awaitRequest(long requestId, CompletableFuture<?> commit) {
    CompletableFuture<Void> completion =
        completionsByRequest.computeIfAbsent(requestId, _ -> new CompletableFuture<>());
    Futures.onComplete(loop, commit, _ -> {}, completion::completeExceptionally);
    return completion.whenComplete((_, _) -> completionsByRequest.remove(requestId));
  }

  void close(UnavailableException failure) {
    isClosed = true;
    List.copyOf(waiters.keySet()).forEach(requestId -> failRequest(requestId, failure));
    List.copyOf(completionsByRequest.values())
        .forEach(completion -> completion.completeExceptionally(failure));
  }

  /**
   * A copy of the directory from after an operation's start finishes it, and a removal's fences
   * renew the markers of its teams. So only earlier copies must be detected, by {@code
   * markerRenewer}.
   */
  private CompletableFuture<AccessResult> runCall(
      CallRequest request, Supplier<CompletableFuture<Void>> markerRenewer) {
    Command.Submit submit = request.command.submit();
    Waiter waiter = runOperation(submit, request.command, request.deadline);
    CompletableFuture<Void> renewal =
        canRemoveAccess(submit.request().operation())
            ? waiter.start.thenCompose(_ -> markerRenewer.get())
            : CompletableFuture.allOf();
    return waiter
        .outcome
        .thenApply(
            _ -> {
              AccessResult result = directory.findResult(submit.target(), submit.request().id());
              if (result == null) {
                throw new UnavailableException(
                    "the access change of "
                        + submit.target().id()
                        + " outlasted the retention of its result");
              }
              return result;
            })
        .thenCompose(result -> addMissingRecords(submit.request().operation(), result))
        .thenCompose(result -> renewal.thenApply(_ -> result));
  }

  /** A revoke or purge is acknowledged only if no lost entry can have made it ineffective. */
  private static CompletableFuture<?> confirmRemoval(
      PartitionReplica replica,
      PartitionLeader leader,
      AccessOperation operation,
      AccessResult result) {
    if (!canRemoveAccess(operation)) {
      return CompletableFuture.allOf();
    }
    // Only these partitions can have the effect of a lost operation and get no message of this one.
    List<Integer> peers =
        switch (operation.getOriginal()) {
          case AccessOperation.SetMembership membership -> List.of(membership.team().partition());
          case AccessOperation.AssignPatient _ ->
              result.teams().stream().map(TeamRef::partition).toList();
          case AccessOperation.RevokeDevice _ ->
              IntStream.range(0, replica.view.getPartitionCount()).boxed().toList();
          default -> List.of();
        };
    return Futures.callAll(peers, leader.sequences::awaitComparison);
  }

  private static boolean canRemoveAccess(AccessOperation operation) {
    return switch (operation.getOriginal()) {
      case AccessOperation.AssignPatient _,
          AccessOperation.PurgePatient _,
          AccessOperation.RevokeDevice _,
          AccessOperation.RevokeSharedDevice _ ->
          true;
      case AccessOperation.SetMembership membership -> !membership.isMember();
      case AccessOperation.SetSuspension suspension -> suspension.isSuspended();
      default -> false;
    };
  }

  private CompletableFuture<AccessResult> addMissingRecords(
      AccessOperation operation, AccessResult result) {
    if (!(operation instanceof AccessOperation.PurgePatient purge)
        || purge.records().isEmpty()
        || !purge.purge().equals(result.outcome().purge())) {
      return CompletableFuture.completedFuture(result);
    }
    return store
        .runJob(EventLoop.Priority.URGENT, directory.getPurgeLedger().createResultReader(result))
        .thenApply(
            whole ->
                whole.orElseThrow(
                    () -> new UnavailableException("the replica lacks purge " + purge.purge())));
  }

  /** Commits {@code command}, which is or contains {@code submit}, and awaits the operation. */
  private Waiter runOperation(Command.Submit submit, Command command, CommandDeadline deadline) {
    long requestId = submit.request().id();
    Waiter waiter = waiters.get(requestId);
    if (waiter == null) {
      String target = submit.target().id();
      List<OutboxPosition> messages = new ArrayList<>();
      waiter =
          new Waiter(
              new CompletableFuture<>(),
              new CompletableFuture<>(),
              loop.schedule(
                  config.requestTimeoutMillis() - ANSWER_MARGIN_MILLIS,
                  () ->
                      failRequest(
                          requestId,
                          new UnavailableException(
                              "the access change of "
                                  + target
                                  + " has not finished yet"
                                  + describePendingPartitions(messages)))));
      waiters.put(requestId, waiter);
      CompletableFuture<AccessOutcome> outcome = waiter.outcome;
      CompletableFuture<Void> start = waiter.start;
      outcome.thenRun(() -> start.complete(null));
      Supplier<CompletableFuture<?>> commit =
          () ->
              commands
                  .commit(command, deadline)
                  .thenRun(
                      () -> {
                        if (concernsAllPartitions(submit.request().operation())) {
                          messages.addAll(shipper.listUndeliveredEnds());
                        }
                        if (!outcome.isDone() && directory.isRunning(submit.target(), requestId)) {
                          start.complete(null);
                        }
                      });
      Futures.onComplete(
          loop,
          submitOperation(submit, commit, outcome),
          _ -> {},
          failure -> {
            // Otherwise requestId can belong to the waiter of a later attempt.
            if (!outcome.isDone()) {
              failRequest(requestId, failure);
            }
          });
    }
    return waiter;
  }

  private static boolean concernsAllPartitions(AccessOperation operation) {
    return operation.getOriginal() instanceof AccessOperation.SetSuspension
        || operation.getOriginal() instanceof AccessOperation.RevokeSharedDevice;
  }

  private String describePendingPartitions(List<OutboxPosition> messages) {
    List<Integer> partitions =
        messages.stream()
            .filter(end -> shipper.getDeliveredSequence(end.destination()) < end.sequence())
            .map(OutboxPosition::destination)
            .sorted()
            .toList();
    return partitions.isEmpty() ? "" : "; partitions " + partitions + " are pending";
  }

  /** A purge is not submitted if its {@code outcome} has failed while it waited for admission. */
  private CompletableFuture<?> submitOperation(
      Command.Submit submit,
      Supplier<CompletableFuture<?>> commit,
      CompletableFuture<AccessOutcome> outcome) {
    return submit.request().operation() instanceof AccessOperation.PurgePatient
        ? purges.submit(
            1, () -> outcome.isDone() ? outcome : commit.get().thenCompose(_ -> outcome))
        : commit.get();
  }

  private void completeFence(Directory.PendingFence fence) {
    retrier.runUntilSuccess(
        () ->
            isClosed || !directory.isPending(fence)
                ? CompletableFuture.completedFuture(null)
                : Futures.callAll(fence.partitions(), fences::awaitFence)
                    .thenCompose(_ -> commands.commit(new Command.CompleteFence(fence))),
        _ -> isClosed);
  }

  private void failRequest(long requestId, Throwable failure) {
    completeRequest(requestId, future -> future.completeExceptionally(failure));
  }

  private void completeRequest(
      long requestId, Consumer<CompletableFuture<AccessOutcome>> completion) {
    Waiter waiter = waiters.remove(requestId);
    if (waiter != null) {
      waiter.timeout.cancel();
      loop.execute(() -> completion.accept(waiter.outcome));
    }
  }
}

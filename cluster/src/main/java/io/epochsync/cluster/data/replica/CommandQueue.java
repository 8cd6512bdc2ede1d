package io.epochsync.cluster.data.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.epochsync.cluster.api.CommandDeadline;
import io.epochsync.cluster.api.RequestDeadline;
import io.epochsync.cluster.api.WriteCost;
import io.epochsync.cluster.control.state.InconsistencyRecord;
import io.epochsync.cluster.data.admission.BulkWriteScheduler;
import io.epochsync.cluster.data.admission.DeviceQuota;
import io.epochsync.cluster.data.admission.FanOutAdmission;
import io.epochsync.cluster.data.admission.HeldWriteQuota;
import io.epochsync.cluster.data.admission.ShortageGuard;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.RaftGroup;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.LogEntry;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.export.RestoreItem;
import io.epochsync.core.message.Inbox;
import io.epochsync.core.partition.Reservation;
import io.epochsync.core.partition.StoredReleases;
import io.epochsync.core.patient.ContentChunk;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Batches a leader's commands into log entries. Bulk commands first pass the shard's admission
 * queue, so that live writes overtake them. Owned by the event loop.
 */
public final class CommandQueue {
  private static final int MAX_ENTRY_WEIGHT = 256 << 10;

  /** Marks a command that shares its entry with no other. */
  private static final long OWN_ENTRY_WEIGHT = Integer.MAX_VALUE;

  /** Leaves room for the earlier commands of the entry. */
  private static final int MAX_COMMAND_BYTES =
      RaftGroup.MAX_PAYLOAD_BYTES - MAX_ENTRY_WEIGHT - 1024;

  /** Outside the sync cycle, commands wait to share an entry while this many are uncommitted. */
  private static final int BATCHING_ENTRY_COUNT = 2;

  /** If commits are slow, they wait only this long after the previous entry. */
  private static final long MAX_BATCHING_MILLIS = 20;

  /** One entry for each sync cycle, in a commit between distant replicas. */
  private static final int MAX_UNCOMMITTED_ENTRIES = 32;

  /** The typical size of the IDs and the key that accompany record data. */
  private static final int IDENTIFIER_BYTES = 50;

  /** The creation of an empty patient, as a push requests it, weighs less. */
  private static final int MIN_IMPORT_WEIGHT = 256;

  private final EventLoop loop;
  private final ClusterView view;
  private final BulkWriteScheduler bulkWrites;
  private final DeviceQuota heldWriteQuota;
  private final ShortageGuard shortages;

  private final BiFunction<Command, CompletableFuture<CommandResult>, CompletableFuture<?>>
      awaitFanOut;
  private final CallKeyLimit callKeys;
  private final PartitionReplica replica;
  private final Deque<Pending> queue = new ArrayDeque<>();

  private int uncommittedCount;
  private long lastProposalMillis;
  private boolean isFlushScheduled;
  private boolean isExpeditedFlushScheduled;
  private boolean isTimerScheduled;
  private @Nullable UnavailableException closure;

  private record Pending(
      byte[] encoded,
      int writeLevel,
      long weight,
      CommandDeadline deadline,
      Reservation reservation,
      FanOutAdmission.@Nullable Grant diskSpace,
      CompletableFuture<CommandResult> result) {
    /** Call it only if the command has certainly not entered the log. */
    void cancelReservations() {
      reservation.cancelDecisions();
      if (diskSpace != null) {
        diskSpace.release();
      }
    }
  }

  CommandQueue(
      EventLoop loop,
      ClusterView view,
      BulkWriteScheduler bulkWrites,
      DeviceQuota heldWriteQuota,
      ShortageGuard shortages,
      BiFunction<Command, CompletableFuture<CommandResult>, CompletableFuture<?>> awaitFanOut,
      CallKeyLimit callKeys,
      PartitionReplica replica) {
    this.loop = loop;
    this.view = view;
    this.bulkWrites = bulkWrites;
    this.heldWriteQuota = heldWriteQuota;
    this.shortages = shortages;
    this.awaitFanOut = awaitFanOut;
    this.callKeys = callKeys;
    this.replica = replica;
  }

  /** Returns a deadline that passes now. */
  public CommandDeadline readClock() {
    return CommandDeadline.readClocks(view.getLocalNode(), loop);
  }

  public CompletableFuture<CommandResult> commit(Command command) {
    return commit(command, CommandDeadline.NONE);
  }

  /** Fails without effect unless {@code command} enters the log before {@code deadline}. */
  public CompletableFuture<CommandResult> commit(Command command, CommandDeadline deadline) {
    if (command instanceof Command.Review review
        && review.action() != Command.Review.Action.DISCARD
        && review.action() != Command.Review.Action.WITHDRAW) {
      return commitRelease(review, deadline);
    }
    long bulkWeight =
        command instanceof Command.StageChunk stage
            ? countBulkBytes(stage.chunk())
            : estimateBulkWeight(command);
    // An access change or a push that has started waits for these, so they go first.
    boolean isAwaited = command instanceof Command.StageChunk || bulkWeight < MIN_IMPORT_WEIGHT;
    long sinceMillis = isAwaited ? Long.MIN_VALUE / 2 : loop.getMonotonicMillis();
    return admitCommand(
        command, deadline, bulkWeight, RequestDeadline.createUnlimited(sinceMillis));
  }

  /** Fails without effect if {@code request} passes while the push waits for admission. */
  CompletableFuture<CommandResult> commitPush(
      Command.Push push, long bulkWeight, RequestDeadline request) {
    return admitCommand(push, CommandDeadline.NONE, bulkWeight, request);
  }

  private CompletableFuture<CommandResult> commitRelease(
      Command.Review release, CommandDeadline deadline) {
    ApiException refusal = shortages.findRefusal(replica.partition);
    if (refusal != null) {
      return failedFuture(refusal);
    }
    return enqueue(release, deadline, 0);
  }

  private CompletableFuture<CommandResult> admitCommand(
      Command command, CommandDeadline deadline, long bulkWeight, RequestDeadline request) {
    InconsistencyRecord inconsistency = view.findInconsistency();
    if (inconsistency != null && startsChange(command)) {
      return failedFuture(new ApiException(ErrorCode.UNAVAILABLE, inconsistency.describeRefusal()));
    }
    ApiException refusal = addsData(command) ? shortages.findRefusal(replica.partition) : null;
    if (refusal != null) {
      return failedFuture(refusal);
    }
    return bulkWeight > 0
        ? bulkWrites.submitCommand(
            replica.partition, bulkWeight, request, () -> enqueue(command, deadline, bulkWeight))
        : enqueue(command, deadline, 0);
  }

  /** Returns whether an access change other than an import waits for {@code command}. */
  static boolean isAccessStep(Command command) {
    return switch (command) {
      case Command.SubmitCall call -> !addsData(call);
      case Command.Deliver deliver -> !Inbox.hasOnlyMirroredWrites(deliver.fragments());
      case Command.DecidedDelivery _, Command.CompleteFence _ -> true;
      default -> false;
    };
  }

  /** If partitions disagree, such a command could have no effect, or stop the replicas. */
  private static boolean startsChange(Command command) {
    return command instanceof Command.Push
        || command instanceof Command.Submit
        || command instanceof Command.SubmitCall
        || command instanceof Command.Deliver
        || command instanceof Command.AdvancePurges;
  }

  void close(UnavailableException failure) {
    closure = failure;
    while (!queue.isEmpty()) {
      Pending pending = queue.remove();
      pending.cancelReservations();
      pending.result.completeExceptionally(failure);
    }
  }

  /**
   * Returns the weight of a bulk command, as in {@link WriteCost#getEquivalentBytes}, and 0 for any
   * other.
   */
  private static long estimateBulkWeight(Command command) {
    return switch (command) {
      case Command.Push push -> {
        WriteCost cost = WriteCost.of(push.mutations());
        yield cost.isBulk() || push.authority() instanceof Authority.AsImporter
            ? cost.getEquivalentBytes()
            : 0;
      }
      case Command.Restore restore ->
          restore.items().stream().mapToLong(RestoreItem::countBytes).sum();
      case Command.SubmitCall call -> estimateBulkWeight(call.submit());
      case Command.Submit submit
          when submit.request().operation() instanceof AccessOperation.CreatePatient creation ->
          IDENTIFIER_BYTES + creation.image().length;
      default -> 0;
    };
  }

  /**
   * Apart from a release, any other command removes data, changes access or finishes work that has
   * committed.
   */
  private static boolean addsData(Command command) {
    return switch (command) {
      case Command.Push _, Command.Restore _ -> true;
      case Command.SubmitCall call -> addsData(call.submit());
      case Command.Submit submit ->
          submit.request().operation() instanceof AccessOperation.CreatePatient
              || submit.request().operation() instanceof AccessOperation.RequestAdmission;
      default -> false;
    };
  }

  /** An access change awaits its chunks, so a single one waits only while checkpoints lag. */
  private int countBulkBytes(@Nullable ContentChunk chunk) {
    return chunk != null && (chunk.count() > 1 || bulkWrites.isPaused()) ? chunk.countBytes() : 0;
  }

  /** The command is prepared here, because a purge can overtake a command that awaits admission. */
  private CompletableFuture<CommandResult> enqueue(
      Command command, CommandDeadline deadline, long bulkWeight) {
    Reservation reservation = new Reservation(new HeldWriteQuota(heldWriteQuota));
    int writeLevel = replica.getWriteLevel();
    return replica.loader.runOperation(
        bulkWeight > 0 ? EventLoop.Priority.BULK_WRITE : EventLoop.Priority.URGENT,
        prefetch -> {
          if (command instanceof Command.Review) {
            prefetch.setCancellation(() -> deadline.hasPassed(view.getLocalNode(), loop));
          }
          return closure == null && !prefetch.isCanceled()
              ? replica
                  .getState()
                  .prepareCommand(command, writeLevel, loop.getWallMillis(), reservation, prefetch)
              : command;
        },
        prepared -> enqueuePrepared(prepared, writeLevel, reservation, deadline, bulkWeight));
  }

  private CompletableFuture<CommandResult> enqueuePrepared(
      Command command,
      int writeLevel,
      Reservation reservation,
      CommandDeadline deadline,
      long bulkWeight) {
    if (closure != null) {
      return failedFuture(closure);
    }
    if (command instanceof Command.Review undecided) {
      if (deadline.hasPassed(view.getLocalNode(), loop)) {
        return failedFuture(CommandDeadline.createFailure());
      }
      // Its entry would have this result too, and the caller repeats it every few milliseconds.
      return completedFuture(
          new CommandResult.Written(
              Collections.nCopies(undecided.keys().size(), new WriteOutcome.Reroute()), List.of()));
    }

    ApiException excess =
        command instanceof Command.SubmitCall call
            ? callKeys.findTargetRefusal(call.submit())
            : null;
    if (excess != null) {
      reservation.cancelDecisions();
      return failedFuture(excess);
    }
    byte[] encoded = Command.CODEC.encode(command);
    FanOutAdmission.Grant diskSpace;
    try {
      requireEntrySpace(encoded);
      diskSpace = shortages.fanOuts.reserveSpace(replica.partition, reservation.getFanOuts());
    } catch (ApiException refusal) {
      reservation.cancelDecisions();
      return failedFuture(refusal);
    }

    replica.addLoad(1 + encoded.length / 1024);
    Pending pending =
        new Pending(
            encoded,
            writeLevel,
            StoredReleases.needsOwnEntry(command)
                ? OWN_ENTRY_WEIGHT
                : Math.max(encoded.length, bulkWeight),
            deadline,
            reservation,
            diskSpace,
            new CompletableFuture<>());
    if (diskSpace != null) {
      diskSpace.releaseAfter(awaitFanOut.apply(command, pending.result));
    }
    queue.add(pending);
    if (!isExpeditedFlushScheduled && isAccessStep(command)) {
      isExpeditedFlushScheduled = true;
      loop.executeAfterBatch(this::flushExpedited);
    }
    scheduleFlush();
    return pending.result;
  }

  /** An oversized command would fail the others of its entry too, and at every attempt. */
  private static void requireEntrySpace(byte[] command) {
    if (command.length > MAX_COMMAND_BYTES) {
      throw new ApiException(
          ErrorCode.TOO_LARGE,
          "the request needs a log entry of "
              + command.length
              + " bytes, and the limit is "
              + MAX_COMMAND_BYTES);
    }
  }

  private void scheduleFlush() {
    if (isFlushScheduled || !canPropose()) {
      return;
    }
    isFlushScheduled = replica.getGroup().runBeforeNextFrames(this::flushCommands);
    if (isFlushScheduled) {
      return;
    }
    long delayMillis = getBatchingMillis();
    if (delayMillis <= 0) {
      isFlushScheduled = true;
      loop.executeAfterBatch(this::flushCommands);
    } else if (!isTimerScheduled) {
      isTimerScheduled = true;
      loop.schedule(
          delayMillis,
          () -> {
            isTimerScheduled = false;
            scheduleFlush();
          });
    }
  }

  /** The cycle's waits would add up over the four commits of a revoke. */
  private void flushExpedited() {
    isExpeditedFlushScheduled = false;
    if (canPropose() && replica.getGroup().expediteFrames()) {
      proposeEntries();
    }
  }

  private void proposeEntries() {
    while (canPropose()) {
      proposeEntry();
    }
  }

  private void flushCommands() {
    proposeEntries();
    isFlushScheduled = false;
    scheduleFlush();
  }

  private boolean canPropose() {
    return !queue.isEmpty() && uncommittedCount < MAX_UNCOMMITTED_ENTRIES;
  }

  /** Returns how much longer the queued commands wait for others to share their entry. */
  private long getBatchingMillis() {
    return uncommittedCount < BATCHING_ENTRY_COUNT
        ? 0
        : lastProposalMillis + MAX_BATCHING_MILLIS - loop.getMonotonicMillis();
  }

  private void proposeEntry() {
    List<byte[]> commands = new ArrayList<>();
    List<Pending> proposed = new ArrayList<>();
    long timeMillis = loop.getWallMillis();
    int writeLevel = replica.getWriteLevel();
    for (long weight = 0; weight < MAX_ENTRY_WEIGHT && !queue.isEmpty(); ) {
      if (!commands.isEmpty() && queue.element().weight == OWN_ENTRY_WEIGHT) {
        break;
      }
      Pending pending = queue.remove();
      // A command that was prepared before a level was committed is repeated like a late one.
      if (pending.writeLevel != writeLevel
          || pending.deadline.hasPassed(view.getLocalNode(), loop)) {
        pending.cancelReservations();
        loop.execute(() -> pending.result.completeExceptionally(CommandDeadline.createFailure()));
        continue;
      }
      commands.add(pending.encoded);
      proposed.add(pending);
      weight += pending.weight;
    }
    if (commands.isEmpty()) {
      return;
    }
    lastProposalMillis = loop.getMonotonicMillis();
    byte[] payload = LogEntry.encode(writeLevel, timeMillis, commands);
    uncommittedCount++;
    CompletableFuture<Object> proposal = replica.getGroup().propose(payload);
    // Only an immediate failure is a refusal. After a later one, the entry can still commit.
    if (proposal.isCompletedExceptionally()) {
      proposed.forEach(Pending::cancelReservations);
    }
    Futures.onComplete(
        loop,
        proposal,
        results -> {
          finishEntry();
          for (int index = 0; index < proposed.size(); index++) {
            CommandResult result = (CommandResult) ((List<?>) results).get(index);
            proposed.get(index).reservation.releaseUnusedQuota(result);
            proposed.get(index).result.complete(result);
          }
        },
        failure -> {
          finishEntry();
          proposed.forEach(pending -> pending.result.completeExceptionally(failure));
        });
  }

  private void finishEntry() {
    uncommittedCount--;
    scheduleFlush();
  }
}

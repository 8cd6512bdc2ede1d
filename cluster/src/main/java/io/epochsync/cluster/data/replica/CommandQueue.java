package io.epochsync.cluster.data.replica;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.epochsync.cluster.api.CommandDeadline;
import io.epochsync.cluster.api.SyncService;
import io.epochsync.cluster.data.DataContext;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.LogEntry;
import io.epochsync.core.directory.AccessOperation;
import io.epochsync.core.patient.ContentChunk;
import io.epochsync.protocol.Mutation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Batches a leader's commands into log entries. Bulk commands first pass the node's admission
 * queue, so that live writes overtake them. Owned by the event loop.
 */
public final class CommandQueue {
  private static final int MAX_ENTRY_BYTES = 256 << 10;
  private static final int MAX_UNCOMMITTED_ENTRIES = 2;

  /** The typical size of the IDs and the key that accompany record data. */
  private static final int IDENTIFIER_BYTES = 50;

  private final DataContext context;
  private final PartitionReplica replica;
  private final Deque<Pending> queue = new ArrayDeque<>();
  private int uncommittedEntries;
  private boolean isFlushScheduled;
  private @Nullable UnavailableException closure;

  private record Pending(
      byte[] command, CommandDeadline deadline, CompletableFuture<CommandResult> result) {}

  CommandQueue(DataContext context, PartitionReplica replica) {
    this.context = context;
    this.replica = replica;
  }

  /** Returns whether a push of {@code mutationCount} mutations yields to smaller ones. */
  public static boolean isBulkPush(int mutationCount) {
    return mutationCount > SyncService.MAX_LIVE_MUTATIONS;
  }

  /** Returns a deadline that passes now. */
  public CommandDeadline readClock() {
    return new CommandDeadline(context.view.getLocalNode(), context.loop.getWallMillis());
  }

  public CompletableFuture<CommandResult> commit(Command command) {
    return commit(command, CommandDeadline.NONE);
  }

  /** Fails without effect unless {@code command} enters the log before {@code deadline}. */
  public CompletableFuture<CommandResult> commit(Command command, CommandDeadline deadline) {
    int bulkBytes =
        command instanceof Command.StageChunk stage
            ? countBulkBytes(stage.chunk())
            : estimateBulkBytes(command);
    return bulkBytes > 0
        ? context.bulkWrites.submit(
            bulkBytes, () -> enqueue(command, deadline, EventLoop.Priority.READ))
        : enqueue(command, deadline, EventLoop.Priority.URGENT);
  }

  void close(UnavailableException failure) {
    closure = failure;
    while (!queue.isEmpty()) {
      queue.remove().result.completeExceptionally(failure);
    }
  }

  /** Returns about the encoded size of a bulk command, and 0 for any other. */
  public static int estimateBulkBytes(Command command) {
    int byteCount = 0;
    // Forwarded and held writes have passed an admission queue on their first route.
    if (command instanceof Command.Push push
        && (isBulkPush(push.mutations().size()) || push.authority() instanceof Authority.AsImporter)
        && !(push.authority() instanceof Authority.ViaMirror
            || push.authority() instanceof Authority.Denied)) {
      for (Mutation mutation : push.mutations()) {
        byteCount += IDENTIFIER_BYTES + mutation.operations().getByteCount();
      }
    } else if (command instanceof Command.SubmitCall call) {
      byteCount = estimateBulkBytes(call.submit());
    } else if (command instanceof Command.Submit submit
        && submit.request().operation() instanceof AccessOperation.CreatePatient creation) {
      byteCount = IDENTIFIER_BYTES + creation.image().length;
    }
    return byteCount;
  }

  /** An access change awaits its chunks, so a single one waits only while checkpoints lag. */
  private int countBulkBytes(@Nullable ContentChunk chunk) {
    return chunk != null && (chunk.count() > 1 || context.bulkWrites.isPaused())
        ? chunk.countBytes()
        : 0;
  }

  /** The command is prepared here, because a purge can overtake a command that awaits admission. */
  private CompletableFuture<CommandResult> enqueue(
      Command command, CommandDeadline deadline, EventLoop.Priority priority) {
    return replica.loader.runOperation(
        priority,
        prefetch ->
            closure == null
                ? replica.getState().prepareCommand(command, context.loop.getWallMillis(), prefetch)
                : command,
        prepared -> enqueuePrepared(prepared, deadline));
  }

  private CompletableFuture<CommandResult> enqueuePrepared(
      Command command, CommandDeadline deadline) {
    if (closure != null) {
      return failedFuture(closure);
    }
    byte[] encoded = Command.CODEC.encode(command);
    replica.addLoad(1 + encoded.length / 1024);
    Pending pending = new Pending(encoded, deadline, new CompletableFuture<>());
    queue.add(pending);
    scheduleFlush();
    return pending.result;
  }

  private void scheduleFlush() {
    if (!isFlushScheduled && canPropose()) {
      isFlushScheduled = true;
      context.loop.executeAfterBatch(
          () -> {
            isFlushScheduled = false;
            while (canPropose()) {
              proposeEntry();
            }
          });
    }
  }

  private boolean canPropose() {
    return !queue.isEmpty() && uncommittedEntries < MAX_UNCOMMITTED_ENTRIES;
  }

  private void proposeEntry() {
    List<byte[]> commands = new ArrayList<>();
    List<CompletableFuture<CommandResult>> futures = new ArrayList<>();
    long timeMillis = context.loop.getWallMillis();
    for (int byteCount = 0; byteCount < MAX_ENTRY_BYTES && !queue.isEmpty(); ) {
      Pending pending = queue.remove();
      if (pending.deadline.hasPassed(context.view.getLocalNode(), timeMillis)) {
        context.loop.execute(
            () -> pending.result.completeExceptionally(CommandDeadline.createFailure()));
        continue;
      }
      commands.add(pending.command);
      futures.add(pending.result);
      byteCount += pending.command.length;
    }
    if (commands.isEmpty()) {
      return;
    }
    uncommittedEntries++;
    long proposalMillis = context.loop.getMonotonicMillis();
    Futures.onComplete(
        context.loop,
        replica.getGroup().propose(LogEntry.encode(replica.getWriteLevel(), timeMillis, commands)),
        results -> {
          context.windows.recordCommit(proposalMillis);
          finishEntry();
          for (int index = 0; index < futures.size(); index++) {
            futures.get(index).complete((CommandResult) ((List<?>) results).get(index));
          }
        },
        failure -> {
          finishEntry();
          futures.forEach(future -> future.completeExceptionally(failure));
        });
  }

  private void finishEntry() {
    uncommittedEntries--;
    scheduleFlush();
  }
}

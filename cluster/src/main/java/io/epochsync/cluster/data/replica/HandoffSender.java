package io.epochsync.cluster.data.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.epochsync.cluster.data.DataContext;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.message.HandoffKey;
import io.epochsync.core.message.OutboxPosition;
import io.epochsync.core.patient.ContentChunk;
import io.epochsync.core.patient.ContentExport;
import io.epochsync.core.patient.Handoff;
import io.epochsync.core.patient.PatientCopy;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A leader's part in handoffs: it reads each patient's rows on a worker, commits them in chunks at
 * the recipients' partitions, and then commits the end of the handoff. Owned by the event loop.
 */
public final class HandoffSender {
  private static final int MIN_CHUNK_BYTES = 64;
  private static final int MAX_CHUNK_BYTES = 256 << 10;
  private static final int CHUNKS_PER_CHECKPOINT_BUDGET = 64;
  private static final long MAX_SMALL_EXPORT_BYTES = 1 << 20;
  private static final int MAX_CONCURRENT_RECIPIENTS = 4;
  private static final long RETRY_DELAY_MILLIS = 100;

  private final DataContext context;
  private final PartitionReplica replica;
  private final CommandQueue commands;
  private final OutboxShipper shipper;
  private final int chunkBytes;
  private final Map<Long, CompletableFuture<Void>> completions = new LinkedHashMap<>();
  private @Nullable UnavailableException closure;

  HandoffSender(
      DataContext context, PartitionReplica replica, CommandQueue commands, OutboxShipper shipper) {
    this.context = context;
    this.replica = replica;
    this.commands = commands;
    this.shipper = shipper;
    chunkBytes =
        Math.clamp(
            context.config.checkpointBytes() / CHUNKS_PER_CHECKPOINT_BUDGET,
            MIN_CHUNK_BYTES,
            MAX_CHUNK_BYTES);
  }

  /** Completes when the handoffs that are pending now have ended. */
  public CompletableFuture<Void> awaitHandoffs() {
    return closure != null
        ? failedFuture(closure)
        : Futures.callAll(completions.values(), completion -> completion).thenAccept(_ -> {});
  }

  void scheduleHandoff(Handoff handoff) {
    Job job = new Job(handoff);
    completions.put(job.id, job.completion);
    context.loop.execute(job::runStep);
  }

  void close(UnavailableException failure) {
    closure = failure;
    List.copyOf(completions.values())
        .forEach(completion -> completion.completeExceptionally(failure));
  }

  private final class Job {
    final long id;
    final CompletableFuture<Void> completion = new CompletableFuture<>();
    private final List<Handoff.Recipient> remaining;

    Job(Handoff handoff) {
      id = handoff.getPlan().id();
      remaining = new ArrayList<>(handoff.getPlan().recipients());
    }

    void runStep() {
      if (closure != null) {
        return;
      }
      if (remaining.isEmpty()) {
        continueAfter(
            commands.commit(new Command.FinishHandoff(id)),
            () -> {
              completions.remove(id);
              completion.complete(null);
            });
      } else {
        continueAfter(serveRecipients(remaining.getFirst().role()), this::runStep);
      }
    }

    private void continueAfter(CompletableFuture<?> step, Runnable continuation) {
      Futures.onComplete(
          context.loop,
          step,
          _ -> continuation.run(),
          _ -> context.loop.schedule(RETRY_DELAY_MILLIS, this::runStep));
    }

    /** The announcements come first, so a recipient without a leader occupies no export queue. */
    private CompletableFuture<Void> serveRecipients(PatientCopy.Role role) {
      return Futures.callAll(
              listRecipients(role),
              recipient ->
                  shipper.awaitDelivery(
                      new OutboxPosition(recipient.team().partition(), recipient.sequence())))
          .thenCompose(
              _ -> useSourceCopy(copy -> queueExport(role, ContentExport.estimateBytes(copy))));
    }

    private CompletableFuture<Void> queueExport(PatientCopy.Role role, long byteCount) {
      boolean isSmall = byteCount <= MAX_SMALL_EXPORT_BYTES;
      EventLoop.Priority priority =
          isSmall ? EventLoop.Priority.READ : EventLoop.Priority.MAINTENANCE;
      return (isSmall ? context.smallExports : context.largeExports)
          .submit(byteCount, () -> useSourceCopy(copy -> exportCopy(copy, role, priority)));
    }

    private CompletableFuture<Void> exportCopy(
        PatientCopy copy, PatientCopy.Role role, EventLoop.Priority priority) {
      ContentExport export = new ContentExport(copy, role);
      return replica
          .store
          .runJob(priority, store -> export.readChunks(store, chunkBytes))
          .thenCompose(chunks -> sendExport(role, chunks));
    }

    /** Skips {@code task} if a command of an earlier leader has ended the handoff. */
    private CompletableFuture<Void> useSourceCopy(
        Function<PatientCopy, CompletableFuture<Void>> task) {
      if (closure != null) {
        return failedFuture(closure);
      }
      return replica
          .loader
          .runQuery(state -> Optional.ofNullable(state.getOutgoingHandoffs().findSourceCopy(id)))
          .thenCompose(
              copy -> {
                if (copy.isPresent()) {
                  return task.apply(copy.get());
                }
                remaining.clear();
                return completedFuture(null);
              });
    }

    private CompletableFuture<Void> sendExport(PatientCopy.Role role, List<ContentChunk> chunks) {
      List<Handoff.Recipient> recipients =
          listRecipients(role).stream().limit(MAX_CONCURRENT_RECIPIENTS).toList();
      if (recipients.isEmpty() || chunks.isEmpty()) {
        return completedFuture(null);
      }
      return Futures.callAll(
              recipients,
              recipient -> {
                CompletableFuture<Void> adoption = new CompletableFuture<>();
                sendChunk(recipient, chunks, 0, adoption);
                return adoption.thenApply(_ -> remaining.remove(recipient));
              })
          .thenCompose(_ -> sendExport(role, chunks));
    }

    private void sendChunk(
        Handoff.Recipient recipient,
        List<ContentChunk> chunks,
        @Nullable Integer index,
        CompletableFuture<Void> adoption) {
      if (index == null) {
        adoption.complete(null);
      } else if (closure != null) {
        adoption.completeExceptionally(closure);
      } else {
        HandoffKey key = new HandoffKey(replica.partition, id, recipient.team().name());
        Futures.onComplete(
            context.loop,
            context.router.callLeader(
                recipient.team().partition(),
                PartitionLeader.EXECUTE,
                new Command.StageChunk(key, chunks.get(index))),
            result ->
                sendChunk(recipient, chunks, ((CommandResult.Staged) result).nextIndex(), adoption),
            adoption::completeExceptionally);
      }
    }

    private List<Handoff.Recipient> listRecipients(PatientCopy.Role role) {
      return remaining.stream().filter(recipient -> recipient.role() == role).toList();
    }
  }
}

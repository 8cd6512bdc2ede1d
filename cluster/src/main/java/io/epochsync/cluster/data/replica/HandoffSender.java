package io.epochsync.cluster.data.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.epochsync.cluster.data.AdmissionQueue;
import io.epochsync.cluster.data.CopyAdmission;
import io.epochsync.cluster.data.DataPlaneConfig;
import io.epochsync.cluster.data.fence.LeaseGrantor;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.FailureLog;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.message.HandoffKey;
import io.epochsync.core.message.OutboxPosition;
import io.epochsync.core.partition.Copies;
import io.epochsync.core.patient.ContentChunk;
import io.epochsync.core.patient.ContentExport;
import io.epochsync.core.patient.Handoff;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.protocol.ApiException;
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

  /** Each attempt of a handoff that lacks disk space reads the patient again. */
  private static final long SPACE_RETRY_DELAY_MILLIS = 5_000;

  /** A recipient that has not committed a chunk in this time is stalled. */
  private static final long STALL_MILLIS = 2_000;

  private final EventLoop loop;
  private final PartitionRouter router;
  private final AdmissionQueue smallExports;
  private final AdmissionQueue largeExports;
  private final CopyAdmission copyAdmission;
  private final FailureLog failures;
  private final StalledDestinations stalledDestinations;
  private final PartitionReplica replica;
  private final CommandQueue commands;
  private final OutboxShipper shipper;
  private final LeaseGrantor leases;
  private final int chunkBytes;
  private final Map<Long, CompletableFuture<Void>> completions = new LinkedHashMap<>();
  private @Nullable UnavailableException closure;

  HandoffSender(
      EventLoop loop,
      DataPlaneConfig config,
      PartitionRouter router,
      AdmissionQueue smallExports,
      AdmissionQueue largeExports,
      CopyAdmission copyAdmission,
      StalledDestinations stalledDestinations,
      PartitionReplica replica,
      CommandQueue commands,
      OutboxShipper shipper,
      LeaseGrantor leases) {
    this.loop = loop;
    this.router = router;
    this.smallExports = smallExports;
    this.largeExports = largeExports;
    this.copyAdmission = copyAdmission;
    failures = new FailureLog(loop, "A handoff of partition " + replica.partition);
    this.stalledDestinations = stalledDestinations;
    this.replica = replica;
    this.commands = commands;
    this.shipper = shipper;
    this.leases = leases;
    chunkBytes =
        Math.clamp(
            config.checkpointBytes() / CHUNKS_PER_CHECKPOINT_BUDGET,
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
    loop.execute(job::runStep);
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
    private boolean lacksDiskSpace;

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
          loop,
          step,
          _ -> continuation.run(),
          failure -> {
            failures.recordFailure(failure);
            loop.schedule(
                lacksDiskSpace ? SPACE_RETRY_DELAY_MILLIS : RETRY_DELAY_MILLIS, this::runStep);
          });
    }

    /** A recipient that is stalled or lacks its announcement occupies no export queue. */
    private CompletableFuture<Void> serveRecipients(PatientCopy.Role role) {
      // The report of a moved patient's new home ends the operation, so the fence precedes it.
      CompletableFuture<?> fence =
          role == PatientCopy.Role.HOME ? leases.awaitFence() : completedFuture(null);
      return Futures.callAll(listRecipients(role), this::awaitRecipient)
          .thenCompose(_ -> fence)
          .thenCompose(
              _ -> useSourceCopy(copy -> queueExport(role, ContentExport.estimateBytes(copy))));
    }

    private CompletableFuture<?> awaitRecipient(Handoff.Recipient recipient) {
      int partition = recipient.team().partition();
      return shipper
          .awaitDelivery(new OutboxPosition(partition, recipient.sequence()))
          .thenCompose(
              _ -> stalledDestinations.awaitRecovery(partition, () -> stageChunk(recipient, null)));
    }

    private CompletableFuture<Void> queueExport(PatientCopy.Role role, long byteCount) {
      boolean isSmall = byteCount <= MAX_SMALL_EXPORT_BYTES;
      EventLoop.Priority priority =
          isSmall ? EventLoop.Priority.URGENT : EventLoop.Priority.MAINTENANCE;
      AdmissionQueue queue = isSmall ? smallExports : largeExports;
      return queue.submit(
          byteCount,
          () ->
              hasStalledRecipient(role)
                  ? completedFuture(null)
                  : useSourceCopy(copy -> exportCopy(copy, role, priority, queue)));
    }

    private boolean hasStalledRecipient(PatientCopy.Role role) {
      return listRecipients(role).stream()
          .anyMatch(recipient -> stalledDestinations.contains(recipient.team().partition()));
    }

    private CompletableFuture<Void> exportCopy(
        PatientCopy copy,
        PatientCopy.Role role,
        EventLoop.Priority priority,
        AdmissionQueue queue) {
      ContentExport export = new ContentExport(copy, role);
      return replica
          .store
          .runJob(priority, store -> export.readChunks(store, chunkBytes))
          .thenCompose(chunks -> sendExport(role, chunks, queue));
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

    private CompletableFuture<Void> sendExport(
        PatientCopy.Role role, List<ContentChunk> chunks, AdmissionQueue queue) {
      List<Handoff.Recipient> recipients =
          listRecipients(role).stream().limit(MAX_CONCURRENT_RECIPIENTS).toList();
      if (recipients.isEmpty() || chunks.isEmpty()) {
        return completedFuture(null);
      }
      CopyAdmission.Grant diskSpace;
      try {
        diskSpace =
            copyAdmission.reserveHandoffSpace(
                new Copies(
                    listRecipients(role).stream().map(Handoff.Recipient::team).toList(),
                    chunks.stream().mapToLong(ContentChunk::countBytes).sum()),
                recipients.size());
        lacksDiskSpace = false;
      } catch (ApiException refusal) {
        lacksDiskSpace = true;
        return failedFuture(refusal);
      }

      CompletableFuture<?> transfers =
          Futures.callAll(
              recipients,
              recipient ->
                  new Transfer(recipient, chunks, queue)
                      .start()
                      .thenApply(_ -> remaining.remove(recipient)));
      if (diskSpace != null) {
        // A failed transfer sends nothing more, and its repeat reserves again.
        diskSpace.releaseAfter(transfers.handle((_, _) -> true));
      }
      return transfers.thenCompose(_ -> sendExport(role, chunks, queue));
    }

    /**
     * Without a {@code chunk}, the command stores nothing, and shows that the partition commits.
     */
    private CompletableFuture<CommandResult> stageChunk(
        Handoff.Recipient recipient, @Nullable ContentChunk chunk) {
      HandoffKey key = new HandoffKey(replica.partition, id, recipient.team().name());
      return router.callLeader(
          recipient.team().partition(),
          PartitionLeader.EXECUTE,
          new Command.StageChunk(key, chunk));
    }

    /**
     * Sends an export to one recipient. If that stalls while other exports wait in {@code queue},
     * the transfer fails and drops the rows. The next one continues after the committed chunks.
     */
    private final class Transfer {
      private final Handoff.Recipient recipient;
      private final AdmissionQueue queue;
      private final CompletableFuture<Void> adoption = new CompletableFuture<>();
      private List<ContentChunk> chunks;
      private EventLoop.@Nullable Timer stallTimer;

      Transfer(Handoff.Recipient recipient, List<ContentChunk> chunks, AdmissionQueue queue) {
        this.recipient = recipient;
        this.chunks = chunks;
        this.queue = queue;
      }

      CompletableFuture<Void> start() {
        sendChunk(0);
        return adoption;
      }

      private void sendChunk(@Nullable Integer index) {
        cancelStallTimer();
        if (adoption.isDone()) {
          return;
        }
        if (index == null) {
          adoption.complete(null);
        } else if (closure != null) {
          adoption.completeExceptionally(closure);
        } else {
          stallTimer = loop.schedule(STALL_MILLIS, this::checkStall);
          Futures.onComplete(
              loop,
              stageChunk(recipient, chunks.get(index)),
              result -> sendChunk(((CommandResult.Staged) result).nextIndex()),
              this::fail);
        }
      }

      private void checkStall() {
        if (queue.getQueuedWeight() > 0) {
          fail(new UnavailableException("team " + recipient.team().name() + " commits no chunk"));
        } else {
          stallTimer = loop.schedule(RETRY_DELAY_MILLIS, this::checkStall);
        }
      }

      private void fail(Throwable failure) {
        cancelStallTimer();
        if (!adoption.isDone()) {
          chunks = List.of();
          stalledDestinations.addPartition(recipient.team().partition());
          adoption.completeExceptionally(failure);
        }
      }

      private void cancelStallTimer() {
        if (stallTimer != null) {
          stallTimer.cancel();
          stallTimer = null;
        }
      }
    }

    private List<Handoff.Recipient> listRecipients(PatientCopy.Role role) {
      return remaining.stream().filter(recipient -> recipient.role() == role).toList();
    }
  }
}

package io.epochsync.cluster.data.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.epochsync.cluster.data.admission.AdmissionQueue;
import io.epochsync.cluster.data.admission.DataPlaneConfig;
import io.epochsync.cluster.data.admission.FanOutAdmission;
import io.epochsync.cluster.data.admission.WorkMemory;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.Backoff;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.consensus.runtime.Retrier;
import io.epochsync.core.access.Target;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.message.HandoffKey;
import io.epochsync.core.message.OutboxPosition;
import io.epochsync.core.partition.FanOut;
import io.epochsync.core.patient.ContentChunk;
import io.epochsync.core.patient.Handoff;
import io.epochsync.core.patient.HandoffContent;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.store.Store;
import io.epochsync.protocol.ApiException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A leader's part in handoffs: it reads each patient's rows on a worker, commits them in chunks at
 * the recipients' partitions, and then commits the end of the handoff. Owned by the event loop.
 *
 * <p>A handoff that lacks disk space waits. If a removal then waits for it, the new home gets its
 * copy from the reserve, and the copies of the mirrors are canceled until the removal has run.
 */
public final class HandoffSender {
  public static final PartitionCall<Target, Boolean> FIND_URGENT_REQUEST =
      PartitionCall.createQuery(
          RpcTypes.FIND_URGENT_REQUEST,
          Target.class,
          Boolean.class,
          (state, patient) -> state.getDirectory().hasUrgentRequest(patient.id()));

  private static final int MIN_CHUNK_BYTES = 64;
  private static final int MAX_CHUNK_BYTES = 256 << 10;
  private static final int CHUNKS_PER_CHECKPOINT_BUDGET = 64;
  private static final long MAX_SMALL_HANDOFF_BYTES = 1 << 20;
  private static final int MAX_CONCURRENT_RECIPIENTS = 4;
  private static final long STALL_CHECK_INTERVAL_MILLIS = 100;

  /** The chunks that share a round trip. A recipient ignores one that overtakes another. */
  private static final int CHUNKS_PER_BATCH = 4;

  /** A recipient that has not committed a batch in this time is stalled. */
  private static final long STALL_MILLIS = 2_000;

  /** The timeout of a routed call, which fails the batch anyway. */
  private static final long MAX_STALL_MILLIS = 8_000;

  private final EventLoop loop;
  private final LeaderCaller router;
  private final ClusterView view;
  private final AdmissionQueue smallHandoffs;
  private final FanOutAdmission fanOutAdmission;
  private final Retrier retrier;

  /** For a handoff that waits for disk space. */
  private final Retrier spaceRetrier;

  private final StalledDestinations stalledDestinations;
  private final PartitionReplica replica;
  private final CommandQueue commands;
  private final OutboxShipper shipper;
  private final LeaseGrantor leases;
  private final int chunkBytes;
  private final Map<Long, Job> jobs = new LinkedHashMap<>();
  private @Nullable UnavailableException closure;

  HandoffSender(
      EventLoop loop,
      ClusterView view,
      DataPlaneConfig config,
      LeaderCaller router,
      AdmissionQueue smallHandoffs,
      FanOutAdmission fanOutAdmission,
      StalledDestinations stalledDestinations,
      PartitionReplica replica,
      CommandQueue commands,
      OutboxShipper shipper,
      LeaseGrantor leases) {
    this.loop = loop;
    this.view = view;
    this.router = router;
    this.smallHandoffs = smallHandoffs;
    this.fanOutAdmission = fanOutAdmission;
    String task = "A handoff of partition " + replica.partition;
    retrier = new Retrier(loop, Backoff.DELIVERY, task);
    spaceRetrier = new Retrier(loop, Backoff.BACKGROUND, task);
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

  /**
   * Completes when no handoff that is pending now can hold data of an earlier purge. Each has then
   * ended, or waits for disk space: its patient's later purges cannot have run, and a checkpoint
   * erases the earlier ones from its copy.
   */
  public CompletableFuture<Void> awaitHandoffs() {
    return closure != null
        ? failedFuture(closure)
        : Futures.callAll(jobs.values(), Job::addSweep).thenAccept(_ -> {});
  }

  void scheduleHandoff(Handoff handoff) {
    Job job = new Job(handoff);
    jobs.put(job.id, job);
    loop.execute(job::runStep);
  }

  void close(UnavailableException failure) {
    closure = failure;
    List.copyOf(jobs.values())
        .forEach(job -> job.sweeps.forEach(sweep -> sweep.completeExceptionally(failure)));
  }

  private final class Job {
    final long id;

    /** The results of {@link #awaitHandoffs} that wait for this handoff. */
    final List<CompletableFuture<Void>> sweeps = new ArrayList<>();

    /** A new home is first, so that the patient can be read and purged while mirrors wait. */
    private final List<Handoff.Recipient> remaining;

    /** The size of a copy for the first remaining recipient, while the disks lack its space. */
    private @Nullable Long refusedBytes;

    /** An earlier leader can have served recipients, which then need no space. */
    private boolean hasProbedRecipient;

    /** Whether a removal or a legal hold has waited for this handoff. */
    private boolean isUrgent;

    private int failureCount;

    /** It doubles at each stall, so that a recipient that is only slow gets its copy. */
    private long stallMillis = STALL_MILLIS;

    private final String patient;

    Job(Handoff handoff) {
      patient = handoff.getPlan().patient();
      id = handoff.getPlan().id();
      remaining = new ArrayList<>(handoff.getPlan().recipients());
      remaining.sort(
          Comparator.comparing(recipient -> recipient.role() == PatientCopy.Role.MIRROR));
    }

    CompletableFuture<Void> addSweep() {
      sweeps.add(new CompletableFuture<>());
      return sweeps.getLast();
    }

    void runStep() {
      if (closure != null) {
        return;
      }
      if (remaining.isEmpty()) {
        continueAfter(commands.commit(new Command.FinishHandoff(id)), this::removeJob);
      } else if (isUrgent && remaining.getFirst().role() == PatientCopy.Role.MIRROR) {
        continueAfter(commands.commit(new Command.CancelHandoff(id)), this::removeJob);
      } else if (refusedBytes == null) {
        continueAfter(serveRecipients(remaining.getFirst().role()), this::runStep);
      } else if (!hasProbedRecipient || !sweeps.isEmpty()) {
        continueAfter(probeRecipient(remaining.getFirst()), this::runStep);
      } else {
        continueAfter(retryReservation(refusedBytes), this::runStep);
      }
    }

    private void removeJob() {
      jobs.remove(id);
      sweeps.forEach(sweep -> sweep.complete(null));
    }

    /** While {@code recipient} lacks its copy, the patient's directory runs no other operation. */
    private CompletableFuture<Void> probeRecipient(Handoff.Recipient recipient) {
      int earlierSweepCount = sweeps.size();
      return awaitRecipient(recipient)
          .thenCompose(_ -> stageChunk(recipient, null))
          .thenAccept(
              result -> {
                hasProbedRecipient = ((CommandResult.Staged) result).nextIndex() != null;
                if (hasProbedRecipient) {
                  for (int count = 0; count < earlierSweepCount; count++) {
                    sweeps.removeFirst().complete(null);
                  }
                } else {
                  remaining.remove(recipient);
                  if (listRecipients(recipient.role()).isEmpty()) {
                    refusedBytes = null;
                  }
                }
              });
    }

    /** Does not read the patient again before its copies fit. */
    private CompletableFuture<Void> retryReservation(long byteCount) {
      try {
        reserveSpace(remaining.getFirst().role(), byteCount).grant.release();
        refusedBytes = null;
        return completedFuture(null);
      } catch (ApiException refusal) {
        return isUrgent ? failedFuture(refusal) : requireUrgency(refusal);
      }
    }

    /** Fails with {@code refusal} unless the patient's directory has an urgent request. */
    private CompletableFuture<Void> requireUrgency(ApiException refusal) {
      int directory =
          replica.getState().getHashes().getDirectoryPartition(patient, view.getPartitionCount());
      return router
          .callLeader(directory, FIND_URGENT_REQUEST, Target.ofPatient(patient))
          .thenAccept(
              hasUrgentRequest -> {
                if (!hasUrgentRequest) {
                  throw refusal;
                }
                isUrgent = true;
              });
    }

    private FanOutAdmission.HandoffStep reserveSpace(PatientCopy.Role role, long byteCount) {
      return fanOutAdmission.reserveHandoffSpace(
          new FanOut(
              listRecipients(role).stream().map(Handoff.Recipient::team).toList(), byteCount),
          MAX_CONCURRENT_RECIPIENTS,
          isUrgent,
          role == PatientCopy.Role.MIRROR);
    }

    private void continueAfter(CompletableFuture<?> step, Runnable continuation) {
      Futures.onComplete(
          loop,
          step,
          _ -> {
            failureCount = 0;
            continuation.run();
          },
          failure ->
              (refusedBytes != null && hasProbedRecipient ? spaceRetrier : retrier)
                  .scheduleRetry(failure, ++failureCount, this::runStep));
    }

    /** A recipient that is stalled or lacks its announcement occupies no handoff queue. */
    private CompletableFuture<Void> serveRecipients(PatientCopy.Role role) {
      // The report of a moved patient's new home ends the operation, so the fence precedes it.
      CompletableFuture<?> fence =
          role == PatientCopy.Role.HOME ? leases.awaitFence() : completedFuture(null);
      return Futures.callAll(listRecipients(role), this::awaitRecipient)
          .thenCompose(_ -> fence)
          .thenCompose(
              _ -> useSourceCopy(copy -> queueContent(role, HandoffContent.estimateBytes(copy))));
    }

    private CompletableFuture<?> awaitRecipient(Handoff.Recipient recipient) {
      int partition = recipient.team().partition();
      return shipper
          .awaitDelivery(new OutboxPosition(partition, recipient.sequence()))
          .thenCompose(
              _ -> stalledDestinations.awaitRecovery(partition, () -> stageChunk(recipient, null)));
    }

    private CompletableFuture<Void> queueContent(PatientCopy.Role role, long byteCount) {
      if (byteCount <= MAX_SMALL_HANDOFF_BYTES) {
        return smallHandoffs.submit(
            byteCount,
            () ->
                transferContent(
                    role,
                    job -> replica.store.runJob(EventLoop.Priority.URGENT, job),
                    () -> smallHandoffs.getQueuedWeight() > 0));
      }
      WorkMemory.Reservation memory = replica.workMemory.createReservation(WorkMemory.Kind.HANDOFF);
      // The copy is looked up after the wait, and outside the job, because that can await an entry.
      return memory
          .runJob(byteCount, () -> completedFuture(true))
          .thenCompose(
              _ ->
                  transferContent(
                      role,
                      job ->
                          memory.runJob(
                              0,
                              () ->
                                  replica.store.runJob(
                                      EventLoop.Priority.AWAITED_MAINTENANCE, job)),
                      () -> replica.workMemory.hasWaiters(WorkMemory.Kind.HANDOFF)))
          .whenComplete((_, _) -> memory.release());
    }

    private boolean hasStalledRecipient(PatientCopy.Role role) {
      return listRecipients(role).stream()
          .anyMatch(recipient -> stalledDestinations.contains(recipient.team().partition()));
    }

    /** {@code hasWaiters} returns whether other handoffs wait for the memory of this one. */
    private CompletableFuture<Void> transferContent(
        PatientCopy.Role role,
        Function<Function<Store, List<ContentChunk>>, CompletableFuture<List<ContentChunk>>> runJob,
        BooleanSupplier hasWaiters) {
      if (hasStalledRecipient(role)) {
        return completedFuture(null);
      }
      return useSourceCopy(
          copy -> {
            HandoffContent export = new HandoffContent(copy, role);
            return runJob
                .apply(store -> export.readChunks(store, chunkBytes))
                .thenCompose(chunks -> sendContent(role, chunks, hasWaiters));
          });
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

    private CompletableFuture<Void> sendContent(
        PatientCopy.Role role, List<ContentChunk> chunks, BooleanSupplier hasWaiters) {
      if (listRecipients(role).isEmpty() || chunks.isEmpty()) {
        return completedFuture(null);
      }
      long byteCount = chunks.stream().mapToLong(ContentChunk::countBytes).sum();
      FanOutAdmission.HandoffStep step;
      try {
        step = reserveSpace(role, byteCount);
      } catch (ApiException refusal) {
        refusedBytes = byteCount;
        return failedFuture(refusal);
      }

      CompletableFuture<?> transfers =
          Futures.callAll(
              listRecipients(role).subList(0, step.teamCount),
              recipient ->
                  new Transfer(recipient, chunks, hasWaiters, step)
                      .start()
                      .thenApply(_ -> remaining.remove(recipient)));
      // A failed transfer sends nothing more, and its repeat reserves again.
      step.grant.releaseAfter(transfers.handle((_, _) -> true));
      return transfers.thenCompose(_ -> sendContent(role, chunks, hasWaiters));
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
     * Sends an export to one recipient. If that stalls while other exports wait for memory, the
     * transfer fails and drops the rows. The next one continues after the committed chunks.
     */
    private final class Transfer {
      private final Handoff.Recipient recipient;
      private final BooleanSupplier hasWaiters;
      private final FanOutAdmission.HandoffStep step;
      private final CompletableFuture<Void> adoption = new CompletableFuture<>();
      private List<ContentChunk> chunks;
      private EventLoop.@Nullable Timer stallTimer;

      Transfer(
          Handoff.Recipient recipient,
          List<ContentChunk> chunks,
          BooleanSupplier hasWaiters,
          FanOutAdmission.HandoffStep step) {
        this.step = step;
        this.recipient = recipient;
        this.chunks = chunks;
        this.hasWaiters = hasWaiters;
      }

      CompletableFuture<Void> start() {
        sendBatch(0);
        return adoption;
      }

      private void sendBatch(@Nullable Integer index) {
        cancelStallTimer();
        if (adoption.isDone()) {
          return;
        }
        if (index == null) {
          adoption.complete(null);
        } else if (closure != null) {
          adoption.completeExceptionally(closure);
        } else {
          List<ContentChunk> batch =
              chunks.subList(index, Math.min(chunks.size(), index + CHUNKS_PER_BATCH));
          try {
            step.requireSpace(
                recipient.team(), batch.stream().mapToLong(ContentChunk::countBytes).sum());
          } catch (ApiException refusal) {
            chunks = List.of();
            adoption.completeExceptionally(refusal);
            return;
          }
          stallTimer = loop.schedule(stallMillis, this::checkStall);
          Futures.onComplete(
              loop,
              Futures.callAll(batch, chunk -> stageChunk(recipient, chunk)),
              results -> continueTransfer(batch, findNextIndex(results)),
              this::fail);
        }
      }

      private void continueTransfer(List<ContentChunk> batch, @Nullable Integer nextIndex) {
        if (nextIndex != null && nextIndex == batch.getFirst().index()) {
          String team = recipient.team().name();
          fail(new UnavailableException("team " + team + " has refused chunk " + nextIndex));
        } else {
          sendBatch(nextIndex);
        }
      }

      /** Returns null if the recipient has all chunks. */
      private static @Nullable Integer findNextIndex(List<CommandResult> results) {
        int highestIndex = 0;
        for (CommandResult result : results) {
          Integer index = ((CommandResult.Staged) result).nextIndex();
          if (index == null) {
            return null;
          }
          highestIndex = Math.max(highestIndex, index);
        }
        return highestIndex;
      }

      private void checkStall() {
        if (hasWaiters.getAsBoolean()) {
          stallMillis = Math.min(2 * stallMillis, MAX_STALL_MILLIS);
          fail(new UnavailableException("team " + recipient.team().name() + " commits no chunk"));
        } else {
          stallTimer = loop.schedule(STALL_CHECK_INTERVAL_MILLIS, this::checkStall);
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

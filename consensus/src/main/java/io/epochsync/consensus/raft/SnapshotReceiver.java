package io.epochsync.consensus.raft;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.consensus.ReplicatedStateMachine.SnapshotSink;
import io.epochsync.consensus.log.GroupLog;
import io.epochsync.consensus.raft.SnapshotRequest.Outcome;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.consensus.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Receives one snapshot at a time for a replica. A snapshot is committed state, so it is valid
 * whatever its sender's term. The state is replaced before the log: after a crash in between, the
 * state is ahead of the log, and the next offer completes without a transfer.
 */
final class SnapshotReceiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotReceiver.class);
  private static final int IDLE_TIMEOUT_FACTOR = 60;

  private final HostContext context;
  private final Replica replica;
  private final GroupLog log;
  private final EntryApplier applier;
  private @Nullable SnapshotSink sink;
  private CompletableFuture<Outcome> lastStep = completedFuture(Outcome.REFUSED);
  private long transferId;
  private long index;
  private int sequence;
  private long requestMillis;
  private boolean isInstalling;

  SnapshotReceiver(HostContext context, Replica replica, GroupLog log, EntryApplier applier) {
    this.context = context;
    this.replica = replica;
    this.log = log;
    this.applier = applier;
  }

  boolean isInstalling() {
    return isInstalling;
  }

  CompletableFuture<Outcome> handleRequest(SnapshotRequest request) {
    boolean isSameTransfer = request.transferId() == transferId;
    if (isSameTransfer && request.sequence() <= sequence) {
      return lastStep;
    }
    boolean isAcceptable =
        isSameTransfer ? sink != null : request.sequence() == 0 && lastStep.isDone();
    if (!isAcceptable || !replica.isFollowing()) {
      return completedFuture(Outcome.REFUSED);
    }
    if (isSameTransfer && request.sequence() > sequence + 1) {
      return Failures.createUnavailable("chunk " + (sequence + 1) + " has not arrived");
    }

    transferId = request.transferId();
    index = request.position().index();
    sequence = request.sequence();
    requestMillis = context.getActiveMillis();
    lastStep =
        isSameTransfer
            ? lastStep.thenCompose(previous -> runQueuedStep(request, previous))
            : runStep(request);
    return lastStep;
  }

  void abortIfIdle() {
    if (context.getActiveMillis() - requestMillis
        > IDLE_TIMEOUT_FACTOR * context.config().electionTimeoutMillis()) {
      abort();
    }
  }

  /** Deletes the received part of a state that is older than {@code limitIndex}. */
  void abortBefore(long limitIndex) {
    if (index < limitIndex) {
      abort();
    }
  }

  private void abort() {
    SnapshotSink aborted = sink;
    if (aborted != null) {
      sink = null;
      lastStep.thenRun(aborted::abort);
    }
  }

  private CompletableFuture<Outcome> runQueuedStep(SnapshotRequest request, Outcome previous) {
    if (previous != Outcome.CONTINUE) {
      return completedFuture(previous);
    }
    return sink != null && replica.isFollowing()
        ? runStep(request)
        : completedFuture(Outcome.REFUSED);
  }

  private CompletableFuture<Outcome> runStep(SnapshotRequest request) {
    // A log that has the position must be kept: it may have acknowledged the entries after it.
    if (index <= log.getCommitIndex()
        || log.contains(request.position())
        || resetLogIfApplied(request)) {
      abort();
      return completedFuture(Outcome.COMPLETE);
    }
    if (request.sequence() == 0) {
      abort();
      sink = replica.getStateMachine().receiveSnapshot();
      return completedFuture(Outcome.CONTINUE);
    }
    SnapshotSink current = requireNonNull(sink);
    if (request.chunk().length > 0) {
      return finishStep(
          current.writeChunk(request.chunk()),
          isWritten -> isWritten ? Outcome.CONTINUE : Outcome.REFUSED);
    }
    sink = null;
    isInstalling = true;
    applier.pause();
    return finishStep(current.install(), isInstalled -> finishInstallation(request, isInstalled));
  }

  private Outcome finishInstallation(SnapshotRequest request, boolean isInstalled) {
    isInstalling = false;
    if (!isInstalled) {
      replica.fail("a snapshot could not be installed", null);
    }
    if (replica.isStopped()) {
      return Outcome.REFUSED;
    }
    applier.resume();
    return resetLogIfApplied(request) ? Outcome.COMPLETE : Outcome.REFUSED;
  }

  private boolean resetLogIfApplied(SnapshotRequest request) {
    boolean isApplied = applier.getAppliedIndex() >= index;
    if (isApplied) {
      replica.resetLog(request.position(), request.configuration());
    }
    return isApplied;
  }

  private CompletableFuture<Outcome> finishStep(
      CompletableFuture<Void> operation, Function<Boolean, Outcome> toOutcome) {
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    Futures.continueOnLoop(
        context.loop(),
        operation,
        _ -> outcome.complete(toOutcome.apply(true)),
        failure -> {
          LOGGER.warn("Group {} cannot store a snapshot.", log.getGroup(), failure);
          abort();
          outcome.complete(toOutcome.apply(false));
        });
    return outcome;
  }
}

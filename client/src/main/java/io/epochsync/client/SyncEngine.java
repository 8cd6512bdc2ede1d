package io.epochsync.client;

import io.epochsync.client.runtime.Cancellable;
import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.StorageException;
import io.epochsync.client.wire.Problem;
import io.epochsync.protocol.PullRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the request loops of a client: the team directory, the status checker, a puller for each
 * team, and an uploader for each team with writes. They run while the client follows or a sync is
 * unfinished.
 *
 * <p>Every state change ends in {@link #advance}, which starts what is due and completes the syncs
 * that are done. All methods run under the client's lock.
 */
final class SyncEngine implements RequestLoop.Observer {
  /** The uploader of writes to patients that are in none of the stored teams. */
  private static final String NO_TEAM = "";

  /** Pushes have their own limit, so that pulls cannot starve them. */
  private static final int MAX_PUSHES = 4;

  /** One call of {@link SyncClient#sync}: it waits for the uploads, and then for a later pull. */
  private static final class Sync {
    final CompletableFuture<Void> future = new CompletableFuture<>();
    final Set<RequestLoop> failedLoops = new HashSet<>();
    final long lastSequence;
    final long startGeneration;
    long pullGeneration = Long.MAX_VALUE;
    @Nullable Problem permanentProblem;
    @Nullable Problem lastProblem;
    @Nullable Cancellable timeoutTimer;

    /** Completes {@link #future}. It is null until the sync is finished. */
    @Nullable Runnable completion;

    Sync(long lastSequence, long startGeneration) {
      this.lastSequence = lastSequence;
      this.startGeneration = startGeneration;
    }
  }

  private final SyncContext context;
  private final WriteQueue writeQueue;
  private final PageProcessor pageProcessor;
  private final Maintenance maintenance;
  private final OutdatedCopies outdatedCopies;
  private final TeamDirectory directory;
  private final OwnerProver ownerProver;
  private final StatusChecker statusChecker;
  private final RemovalPuller removalPuller;
  private final PullScheduler pullScheduler;
  private final Transfers transfers;
  private final Map<String, TeamUploader> uploaders = new TreeMap<>();
  private final List<Sync> syncs = new ArrayList<>();

  /** The finished syncs whose futures wait for the listeners. */
  private final Set<Sync> finishedSyncs = new LinkedHashSet<>();

  private final List<SingleCall<?>> calls = new ArrayList<>();
  private List<String> priorityPatients = Collections.emptyList();
  private long requiredDirectoryGeneration;
  private boolean hasDirectoryFailed;

  SyncEngine(
      SyncContext context,
      WriteQueue writeQueue,
      PatientReader patientReader,
      PageProcessor pageProcessor) {
    this.context = context;
    this.writeQueue = writeQueue;
    this.pageProcessor = pageProcessor;
    maintenance = new Maintenance(context, patientReader, pageProcessor);
    outdatedCopies = new OutdatedCopies(context);
    directory = new TeamDirectory(context, this, this::handleTeamList);
    ownerProver = new OwnerProver(context, this, directory.getReplicas(NO_TEAM));
    statusChecker = new StatusChecker(context, this, directory.getReplicas(NO_TEAM), writeQueue);
    removalPuller = new RemovalPuller(context, this, directory, pageProcessor);
    pullScheduler = new PullScheduler(context, removalPuller);
    transfers = new Transfers(context, this, directory.getReplicas(NO_TEAM));
    if (context.store.getMetadata().storeId() == null) {
      Random random = context.runtime.random();
      context.tryUpdate(
          () ->
              context.store.setStoreId(new UUID(random.nextLong(), random.nextLong()).toString()));
    }
    updateTeams(context.store.listTeams());
    context.store.getWrites().listWrites().stream()
        .filter(LocalWrite::isQueued)
        .forEach(this::addUpload);
    StartOrder.shuffleLoops(uploaders.values(), MAX_PUSHES, context.runtime.random());
  }

  /** Adds {@code write} to the uploader that has the patient's other writes, or to its team's. */
  void addUpload(LocalWrite write) {
    for (TeamUploader uploader : uploaders.values()) {
      if (uploader.hasWritesOf(write.mutation().patient())) {
        uploader.addWrite(write);
        return;
      }
    }
    String team = write.mutation().team();
    uploaders
        .computeIfAbsent(
            team == null ? NO_TEAM : team,
            key -> new TeamUploader(context, this, directory.getReplicas(key), writeQueue))
        .addWrite(write);
  }

  void recheckHeldWrites() {
    statusChecker.requestRound();
  }

  void setPriorityPatients(List<String> patients) {
    priorityPatients = patients;
    updatePriorityPatients();
    advance();
  }

  void setFollowing(boolean isFollowing) {
    writeQueue.history.requireProbe();
    if (isFollowing && !context.isFollowing) {
      requiredDirectoryGeneration = ++context.generation;
      pullScheduler.getPullers().forEach(TeamPuller::restartPriorityRound);
    }
    context.isFollowing = isFollowing;
    advance();
  }

  CompletableFuture<Void> startSync(long timeoutMillis) {
    writeQueue.history.requireProbe();
    requiredDirectoryGeneration = ++context.generation;
    Stream.of(directory, ownerProver, statusChecker, removalPuller)
        .forEach(RequestLoop::endLongPause);
    pullScheduler.getPullers().forEach(RequestLoop::endLongPause);
    pullScheduler.getPullers().forEach(TeamPuller::restartPriorityRound);
    uploaders.values().forEach(RequestLoop::endLongPause);
    Sync sync = new Sync(writeQueue.getLastSequence(), context.generation);
    statusChecker.requestRound();
    if (!hasUploads(sync)) {
      sync.pullGeneration = context.generation;
    }
    sync.timeoutTimer =
        context.startTimer(
            timeoutMillis,
            () -> {
              if (sync.completion == null) {
                finishSync(
                    sync,
                    new SyncException(
                        "sync did not finish within " + timeoutMillis + " ms",
                        sync.permanentProblem != null ? sync.permanentProblem : sync.lastProblem));
              }
              // A listener that blocks must not delay the result any longer.
              transfers.removeSync(sync.future);
              startCompletion(sync);
              advance();
            });
    syncs.add(sync);
    advance();
    return sync.future;
  }

  /** Sends a GET, or a POST of {@code body}, whether or not the client syncs. */
  <T> CompletableFuture<T> startCall(
      String path, byte @Nullable [] body, Function<byte[], T> decoder, Duration timeout) {
    return startCall(
        SingleCall.createJsonCall(
            context, this, directory.getReplicas(NO_TEAM), path, body, decoder),
        timeout);
  }

  CompletableFuture<Optional<Attachment>> startDownload(
      PatientReader reader, AttachmentDownload.Target target, Duration timeout) {
    return startCall(
        new AttachmentDownload(context, this, directory.getReplicas(target.team()), reader, target),
        timeout);
  }

  private <T> CompletableFuture<T> startCall(SingleCall<T> call, Duration timeout) {
    ClientConfig.requirePositive("timeout", timeout);
    calls.add(call);
    return call.start(timeout.toMillis());
  }

  /** Ends all requests and timers, and fails the unfinished syncs with {@code reason}. */
  void close(String reason) {
    context.isFollowing = false;
    for (Sync sync : new ArrayList<>(syncs)) {
      finishSync(sync, new SyncException(reason, null));
    }
    // No timer runs after a close, so a listener that waits for one of them would wait for ever.
    new ArrayList<>(finishedSyncs).forEach(this::startCompletion);
    calls.forEach(call -> call.fail(reason));
    cancelRequests();
    pullScheduler.getPullers().forEach(puller -> context.progress.removeTeam(puller.team));
    transfers.close();
    maintenance.close();
  }

  @Override
  public void advance() {
    calls.removeIf(SingleCall::isFinished);
    new ArrayList<>(calls).forEach(RequestLoop::poll);
    addRequeuedUploads();
    pullScheduler.updateIndexes();
    if (isActive() && context.ownership.needsProof()) {
      advanceOwnerProof();
    } else if (isActive()) {
      advanceRequests();
    }
    if (!isActive()) {
      cancelRequests();
    }
    if (writeQueue.takeAnswerFlag()) {
      transfers.requestUploads();
    }
    if (!context.ownership.needsProof()) {
      transfers.startRequests(
          this::hasUrgentRequest,
          directory.settledGeneration > 0 && pullScheduler.getCurrentGeneration() > 0);
    }
    maintenance.scheduleErasure();
  }

  @Override
  public void reportProblem(RequestLoop source, Problem problem, boolean isPermanent) {
    if (source instanceof SingleCall<?> call) {
      call.recordProblem(problem, isPermanent);
      return;
    }
    if (source instanceof TeamPuller puller && problem.replicas().isEmpty()) {
      puller.recordFailure();
    }
    hasDirectoryFailed |= source instanceof TeamDirectory;
    if (source instanceof TeamDirectory && problem.canDependOnToken()) {
      updateStorage(writeQueue::retainWritesOfUnpulledTeams);
      if (syncs.isEmpty()) {
        statusChecker.requestRound();
      }
    }
    for (Sync sync : syncs) {
      sync.lastProblem = problem;
      if (isPermanent) {
        // The sync continues with the pulls, which deliver a removal even to an expired token.
        sync.permanentProblem = problem;
        sync.failedLoops.add(source);
      }
    }
    if (problem.replicas().isEmpty()) {
      context.notifyListeners(listener -> listener.onProblem(problem));
    }
  }

  @Override
  public void reportHistory(@Nullable String history) {
    updateStorage(() -> writeQueue.history.recordResponse(history));
  }

  /** Returns whether a push is open, or a pull that has not reached the head. */
  private boolean hasUrgentRequest() {
    return uploaders.values().stream().anyMatch(RequestLoop::hasOpenRequest)
        || pullScheduler.getPullers().stream()
            .anyMatch(puller -> puller.hasOpenRequest() && !puller.isWaitingForEvents());
  }

  private boolean isActive() {
    return context.isFollowing || !syncs.isEmpty();
  }

  /**
   * Sends nothing else, because no request may have a token that is not known to be the owner's.
   */
  private void advanceOwnerProof() {
    ownerProver.poll();
    for (Sync sync : new ArrayList<>(syncs)) {
      if (sync.future.isDone() || sync.failedLoops.contains(ownerProver)) {
        finishSync(sync, new SyncException("sync failed", sync.permanentProblem));
      }
    }
  }

  private void advanceRequests() {
    if (directory.settledGeneration < requiredDirectoryGeneration) {
      directory.refreshNow();
    }
    directory.poll();
    if (directory.settledGeneration == 0
        && !hasDirectoryFailed
        && context.tokenSource.getProblem() == null) {
      // The first list names the leaders, which saves the other requests a redirect.
      return;
    }
    StartOrder.startLoops(uploaders.values(), MAX_PUSHES);
    if (writeQueue.takeStatusRequest()) {
      statusChecker.requestRound();
    }
    statusChecker.poll();
    boolean hasOutdatedCopy = outdatedCopies.takePullRequest();
    if (writeQueue.takePullRequest() || hasOutdatedCopy) {
      context.generation++;
      syncs.forEach(sync -> sync.pullGeneration = Long.MAX_VALUE);
    }
    for (Sync sync : syncs) {
      if (hasUploads(sync)) {
        // A write can be queued again after a restore.
        sync.pullGeneration = Long.MAX_VALUE;
      } else if (sync.pullGeneration == Long.MAX_VALUE) {
        sync.pullGeneration = ++context.generation;
      }
    }
    pullScheduler.startPulls();
    long settledGeneration = pullScheduler.getSettledGeneration();
    long currentGeneration = pullScheduler.getCurrentGeneration();
    if (directory.settledGeneration > 0) {
      updateStorage(() -> writeQueue.settleWrites(currentGeneration));
      updateStorage(() -> outdatedCopies.settleCopies(currentGeneration));
      if (addRequeuedUploads() || writeQueue.hasStatusRequest()) {
        advanceRequests();
        return;
      }
    }
    for (Sync sync : new ArrayList<>(syncs)) {
      if (sync.future.isDone()
          || (directory.settledGeneration >= sync.startGeneration
              && statusChecker.settledGeneration >= sync.startGeneration
              && settledGeneration >= sync.pullGeneration)) {
        updateStorage(pageProcessor::eraseRemovedData);
        finishSync(
            sync,
            sync.permanentProblem == null
                ? null
                : new SyncException("sync failed", sync.permanentProblem));
      }
    }
  }

  /** Returns whether any write was queued again since the last call. */
  private boolean addRequeuedUploads() {
    List<LocalWrite> writes = writeQueue.replayer.takeRequeuedWrites();
    writes.forEach(this::addUpload);
    return !writes.isEmpty();
  }

  /** If {@code update} fails, so do the syncs, but only after they have received all removals. */
  private void updateStorage(Runnable update) {
    try {
      update.run();
    } catch (StorageException e) {
      context.reportStorageFailure(e);
      syncs.forEach(sync -> sync.permanentProblem = Problem.ofStorageFailure(e));
    }
  }

  private boolean hasUploads(Sync sync) {
    return uploaders.values().stream()
        .anyMatch(
            uploader ->
                !sync.failedLoops.contains(uploader)
                    && uploader.hasWritesThrough(sync.lastSequence));
  }

  private void finishSync(Sync sync, @Nullable SyncException failure) {
    syncs.remove(sync);
    finishedSyncs.add(sync);
    if (failure == null && !sync.future.isDone()) {
      context.lastSyncSuccessMillis = context.runtime.scheduler().getWallClockMillis();
    }
    if (failure != null) {
      pullScheduler.getPullers().stream()
          .filter(puller -> puller.currentGeneration < sync.startGeneration)
          .forEach(puller -> context.progress.recordFailure(puller.team));
    }
    sync.completion =
        failure == null
            ? () -> sync.future.complete(null)
            : () -> sync.future.completeExceptionally(failure);
    Runnable notification = () -> context.runCallback(() -> startCompletion(sync));
    if (failure == null) {
      transfers.finishSync(sync.future, notification);
    } else {
      notification.run();
    }
  }

  private void startCompletion(Sync sync) {
    synchronized (context) {
      finishedSyncs.remove(sync);
      Objects.requireNonNull(sync.timeoutTimer).cancel();
      context.runtime.scheduler().runCompletionTask(Objects.requireNonNull(sync.completion));
    }
  }

  /** A following client uses each periodic list for the checks that a sync would make. */
  private void handleTeamList(List<String> teams) {
    context.acceptsUploadPatients = directory.hasCapability(PullRequest.UPLOAD_CAPABILITY);
    updateTeams(teams);
    if (syncs.isEmpty()) {
      statusChecker.requestRound();
      if (writeQueue.hasAppliedWrites()) {
        // After a restore of the server, no page will include them. New pulls settle them.
        context.generation++;
      }
    }
  }

  /** Adds the pullers that {@code teams} lack, and updates all routes from the directory. */
  private void updateTeams(List<String> teams) {
    pullScheduler.addTeams(
        teams,
        team ->
            new TeamPuller(
                context, this, team, directory.getReplicas(team), pageProcessor, pullScheduler));
    pullScheduler
        .getPullers()
        .forEach(puller -> puller.route.updateReplicas(directory.getReplicas(puller.team)));
    updatePriorityPatients();
    uploaders.forEach((key, uploader) -> uploader.route.updateReplicas(directory.getReplicas(key)));
    statusChecker.route.updateReplicas(directory.getReplicas(NO_TEAM));
    transfers.updateNodes(directory.getReplicas(NO_TEAM));
  }

  /** A node without the capability refuses a pull that has priority patients. */
  private void updatePriorityPatients() {
    List<String> patients =
        directory.hasCapability(PullRequest.PRIORITY_CAPABILITY)
            ? priorityPatients
            : Collections.emptyList();
    pullScheduler.getPullers().forEach(puller -> puller.setPriorityPatients(patients));
  }

  private void cancelRequests() {
    directory.cancel();
    ownerProver.cancel();
    removalPuller.cancel();
    statusChecker.cancelAndReduceSize();
    pullScheduler.getPullers().forEach(RequestLoop::cancelAndReduceSize);
    uploaders.values().forEach(RequestLoop::cancelAndReduceSize);
    context.watchSender.cancelRequests();
  }
}

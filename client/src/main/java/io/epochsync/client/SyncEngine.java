package io.epochsync.client;

import io.epochsync.client.runtime.Cancellable;
import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.StorageException;
import io.epochsync.client.wire.Problem;
import io.epochsync.protocol.MutationResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs the request loops of a client: the team directory, a puller for each team, and an uploader
 * for each team with writes. They run while the client follows or a sync is unfinished.
 *
 * <p>Every state change ends in {@link #advance}, which starts what is due and completes the syncs
 * that are done. All methods run under the client's lock.
 */
final class SyncEngine implements RequestLoop.Observer {
  /** The uploader of writes to patients that are in none of the stored teams. */
  private static final String NO_TEAM = "";

  private static final long HELD_RECHECK_INTERVAL_MILLIS = 60 * 60_000;

  /** One call of {@link SyncClient#sync}: it waits for the uploads, and then for a later pull. */
  private static final class Sync {
    final CompletableFuture<Void> future = new CompletableFuture<>();
    final long lastSequence;
    final long startGeneration;
    long pullGeneration = Long.MAX_VALUE;
    boolean hasUploadFailed;
    @Nullable Problem permanentProblem;
    @Nullable Problem lastProblem;
    @Nullable Cancellable timeoutTimer;

    Sync(long lastSequence, long startGeneration) {
      this.lastSequence = lastSequence;
      this.startGeneration = startGeneration;
    }
  }

  private final SyncContext context;
  private final WriteQueue writeQueue;
  private final PageProcessor pageProcessor;
  private final Maintenance maintenance;
  private final TeamDirectory directory;
  private final Map<String, TeamPuller> pullers = new TreeMap<>();
  private final Map<String, TeamUploader> uploaders = new TreeMap<>();
  private final List<Sync> syncs = new ArrayList<>();
  private long requiredDirectoryGeneration;
  private boolean hasDirectoryFailed;
  private long nextHeldRecheckMillis = Long.MIN_VALUE;

  SyncEngine(SyncContext context, WriteQueue writeQueue, PatientReader patientReader) {
    this.context = context;
    this.writeQueue = writeQueue;
    pageProcessor = new PageProcessor(context, writeQueue, patientReader);
    maintenance = new Maintenance(context, patientReader);
    directory = new TeamDirectory(context, this, this::updateTeams);
    updateTeams(context.store.listTeams());
    context.store.getWrites().listWrites().stream()
        .filter(LocalWrite::isQueued)
        .forEach(this::addUpload);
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

  /**
   * Pushes the held writes again. Only that reveals a release, a discard, or the purge of a patient
   * that has left this device's teams.
   */
  void recheckHeldWrites() {
    nextHeldRecheckMillis =
        context.runtime.scheduler().getMonotonicMillis() + HELD_RECHECK_INTERVAL_MILLIS;
    context.store.getWrites().listWrites().stream()
        .filter(write -> write.hasStatus(MutationResult.Status.HELD))
        .forEach(this::addUpload);
  }

  void setFollowing(boolean isFollowing) {
    if (isFollowing && !context.isFollowing) {
      requiredDirectoryGeneration = ++context.generation;
    }
    context.isFollowing = isFollowing;
    advance();
  }

  CompletableFuture<Void> startSync(long timeoutMillis) {
    requiredDirectoryGeneration = ++context.generation;
    Sync sync = new Sync(writeQueue.getLastSequence(), context.generation);
    recheckHeldWritesIfDue();
    if (!hasUploads(sync)) {
      sync.pullGeneration = context.generation;
    }
    sync.timeoutTimer =
        context.startTimer(
            timeoutMillis,
            () -> {
              finishSync(
                  sync,
                  new SyncException(
                      "sync did not finish within " + timeoutMillis + " ms",
                      sync.permanentProblem != null ? sync.permanentProblem : sync.lastProblem));
              advance();
            });
    syncs.add(sync);
    advance();
    return sync.future;
  }

  void close() {
    context.isFollowing = false;
    new ArrayList<>(syncs)
        .forEach(sync -> finishSync(sync, new SyncException("the client was closed", null)));
    cancelRequests();
    maintenance.close();
  }

  @Override
  public void advance() {
    pullers.values().removeIf(puller -> puller.isTeamRemoved);
    try {
      if (isActive()) {
        advanceRequests();
      }
    } catch (StorageException e) {
      Problem problem = Problem.ofStorageFailure(e);
      context.notifyListeners(listener -> listener.onProblem(problem));
      new ArrayList<>(syncs)
          .forEach(sync -> finishSync(sync, new SyncException("sync failed", problem)));
      directory.pause(context.config.backoff().maxDelayMillis());
    }
    if (!isActive()) {
      cancelRequests();
    }
    maintenance.scheduleErasure();
  }

  @Override
  public void reportProblem(RequestLoop source, Problem problem, boolean isPermanent) {
    hasDirectoryFailed |= source instanceof TeamDirectory;
    for (Sync sync : syncs) {
      sync.lastProblem = problem;
      if (isPermanent) {
        // The sync continues with the pulls, which deliver a removal even to an expired token.
        sync.permanentProblem = problem;
        sync.hasUploadFailed |= source instanceof TeamUploader;
      }
    }
    if (problem.replicas().isEmpty()) {
      context.notifyListeners(listener -> listener.onProblem(problem));
    }
  }

  private boolean isActive() {
    return context.isFollowing || !syncs.isEmpty();
  }

  private void advanceRequests() {
    if (directory.settledGeneration < requiredDirectoryGeneration) {
      directory.refreshNow();
    }
    directory.poll();
    if (directory.settledGeneration == 0 && !hasDirectoryFailed) {
      // The first list names the leaders, which saves the other requests a redirect.
      return;
    }
    recheckHeldWritesIfDue();
    uploaders.values().forEach(RequestLoop::poll);
    for (Sync sync : syncs) {
      if (sync.pullGeneration == Long.MAX_VALUE && !hasUploads(sync)) {
        sync.pullGeneration = ++context.generation;
      }
    }
    long settledGeneration = context.generation;
    long currentGeneration = context.generation;
    for (TeamPuller puller : pullers.values()) {
      puller.poll();
      settledGeneration = Math.min(settledGeneration, puller.settledGeneration);
      currentGeneration = Math.min(currentGeneration, puller.currentGeneration);
    }
    if (directory.settledGeneration > 0) {
      writeQueue.settleWrites(currentGeneration);
    }
    for (Sync sync : new ArrayList<>(syncs)) {
      if (sync.future.isDone()
          || (directory.settledGeneration >= sync.startGeneration
              && settledGeneration >= sync.pullGeneration)) {
        context.storage.completeErasure();
        finishSync(
            sync,
            sync.permanentProblem == null
                ? null
                : new SyncException("sync failed", sync.permanentProblem));
      }
    }
  }

  private void recheckHeldWritesIfDue() {
    if (context.runtime.scheduler().getMonotonicMillis() >= nextHeldRecheckMillis) {
      recheckHeldWrites();
    }
  }

  private boolean hasUploads(Sync sync) {
    return !sync.hasUploadFailed
        && uploaders.values().stream()
            .anyMatch(uploader -> uploader.hasWritesThrough(sync.lastSequence));
  }

  private void finishSync(Sync sync, @Nullable SyncException failure) {
    syncs.remove(sync);
    if (sync.timeoutTimer != null) {
      sync.timeoutTimer.cancel();
    }
    context.runCallback(
        () -> {
          if (failure == null) {
            sync.future.complete(null);
          } else {
            sync.future.completeExceptionally(failure);
          }
        });
  }

  /** Adds the pullers that {@code teams} lack, and updates all routes from the directory. */
  private void updateTeams(List<String> teams) {
    for (String team : teams) {
      pullers.computeIfAbsent(
          team,
          unused ->
              new TeamPuller(context, this, team, directory.getReplicas(team), pageProcessor));
    }
    pullers.forEach((key, puller) -> puller.route.updateReplicas(directory.getReplicas(key)));
    uploaders.forEach((key, uploader) -> uploader.route.updateReplicas(directory.getReplicas(key)));
  }

  private void cancelRequests() {
    directory.cancel();
    pullers.values().forEach(RequestLoop::cancel);
    uploaders.values().forEach(RequestLoop::cancel);
  }
}

package io.epochsync.client;

import io.epochsync.client.runtime.Cancellable;
import io.epochsync.client.store.StorageException;
import io.epochsync.client.wire.Problem;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the uploads of attachments and the downloads of reference data, while the client follows or
 * a sync waits for them. Their requests yield to pushes and catch-ups, and their failures fail no
 * sync. All methods run under the client's lock.
 */
final class Transfers implements RequestLoop.Observer {
  /** A client that polls many teams always has an open pull. */
  private static final long MAX_YIELD_MILLIS = 10_000;

  private final SyncContext context;
  private final RequestLoop.Observer engine;
  private final AttachmentUploader uploader;
  private final ReferenceDownloader downloader;

  private final List<WaitingSync> syncs = new ArrayList<>();

  private @Nullable Cancellable refreshTimer;
  private @Nullable Long yieldStartMillis;

  private record WaitingSync(CompletableFuture<?> future, Runnable completion) {}

  Transfers(SyncContext context, RequestLoop.Observer engine, List<String> baseUrls) {
    this.context = context;
    this.engine = engine;
    uploader = new AttachmentUploader(context, this, baseUrls);
    downloader = new ReferenceDownloader(context, this, baseUrls);
  }

  void updateNodes(List<String> baseUrls) {
    uploader.route.updateReplicas(baseUrls);
    downloader.route.updateReplicas(baseUrls);
  }

  /**
   * Runs {@code completion} after a pass, unless {@code sync} ends first. It does not wait for the
   * uploads of a following client, which continue.
   */
  void finishSync(CompletableFuture<?> sync, Runnable completion) {
    requestPasses();
    syncs.add(new WaitingSync(sync, completion));
  }

  /** Call it when the server has answered a write, whose attachments may now be due. */
  void requestUploads() {
    if (context.isFollowing && mayHaveUploads()) {
      uploader.requestPass();
    }
  }

  /** Ends the wait of {@code sync}, whose timeout has passed. */
  void removeSync(CompletableFuture<?> sync) {
    syncs.removeIf(waiting -> waiting.future == sync);
  }

  /** Starts what is due, and completes the syncs that are done. */
  void startRequests(BooleanSupplier hasUrgentRequest, boolean areTeamsCurrent) {
    syncs.removeIf(waiting -> waiting.future.isDone());
    updateRefreshTimer();
    if (context.isFollowing || !syncs.isEmpty()) {
      pollLoops(hasUrgentRequest, areTeamsCurrent || !syncs.isEmpty());
    }
    if (!downloader.isAwaited() && (context.isFollowing || !uploader.isAwaited())) {
      List<WaitingSync> due = new ArrayList<>(syncs);
      syncs.clear();
      due.forEach(waiting -> waiting.completion.run());
    }
    if (!context.isFollowing && syncs.isEmpty()) {
      close();
    }
  }

  /** Ends all requests. The engine completes the waiting syncs. */
  void close() {
    syncs.clear();
    uploader.stop();
    downloader.stop();
    updateRefreshTimer();
  }

  @Override
  public void advance() {
    engine.advance();
  }

  @Override
  public void reportHistory(@Nullable String history) {
    engine.reportHistory(history);
  }

  @Override
  public void reportProblem(RequestLoop source, Problem problem, boolean isPermanent) {
    ((TransferLoop) source).recordFailure(problem, isPermanent);
    if (problem.replicas().isEmpty()) {
      context.notifyListeners(listener -> listener.onProblem(problem));
    }
  }

  private void requestPasses() {
    if (mayHaveUploads()) {
      uploader.requestPass();
    }
    if (!context.config.referenceCollections().isEmpty()) {
      downloader.requestPass();
    }
  }

  /** After a failure of the storage, the uploader's own read reports it. */
  private boolean mayHaveUploads() {
    try {
      return !context.store.getFiles().listUploads().isEmpty();
    } catch (StorageException e) {
      return true;
    }
  }

  private void pollLoops(BooleanSupplier hasUrgentRequest, boolean areTeamsCurrent) {
    boolean isUploadDue = uploader.hasWork() && uploader.isIdle();
    boolean isDownloadDue = areTeamsCurrent && downloader.hasWork() && downloader.isIdle();
    if ((isUploadDue || isDownloadDue) && hasUrgentRequest.getAsBoolean()) {
      long nowMillis = context.getMonotonicMillis();
      yieldStartMillis = yieldStartMillis == null ? nowMillis : yieldStartMillis;
      if (nowMillis - yieldStartMillis < MAX_YIELD_MILLIS) {
        return;
      }
    }
    yieldStartMillis = null;
    uploader.poll();
    if (isDownloadDue) {
      downloader.poll();
    }
  }

  private void updateRefreshTimer() {
    if (context.isFollowing && refreshTimer == null) {
      requestPasses();
      refreshTimer =
          context.startTimer(
              context.config.teamRefreshInterval().toMillis(),
              () -> {
                refreshTimer = null;
                engine.advance();
              });
    } else if (!context.isFollowing && refreshTimer != null) {
      refreshTimer.cancel();
      refreshTimer = null;
    }
  }
}

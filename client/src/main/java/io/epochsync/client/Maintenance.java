package io.epochsync.client;

import io.epochsync.client.runtime.Cancellable;
import io.epochsync.client.store.StorageException;
import org.jspecify.annotations.Nullable;

/** The timers that also run offline: erasure of removed data, and notice of expired teams. */
final class Maintenance {
  /** Erasure takes several fsyncs, so the removals within this delay share one. */
  private static final long ERASURE_DELAY_MILLIS = 2000;

  private static final long EXPIRY_CHECK_INTERVAL_MILLIS = 10_000;

  private final SyncContext context;
  private final PatientReader patientReader;
  private final PageProcessor pageProcessor;
  private @Nullable Cancellable erasureTimer;
  private @Nullable Cancellable expiryTimer;

  Maintenance(SyncContext context, PatientReader patientReader, PageProcessor pageProcessor) {
    this.context = context;
    this.patientReader = patientReader;
    this.pageProcessor = pageProcessor;
    runPeriodicChecks();
  }

  /** Makes sure that an erasure which the storage has recorded is completed soon. */
  void scheduleErasure() {
    if (erasureTimer == null) {
      erasureTimer =
          context.startTimer(
              ERASURE_DELAY_MILLIS,
              () -> {
                erasureTimer = null;
                runAndReport(pageProcessor::eraseRemovedData);
              });
    }
  }

  void close() {
    if (erasureTimer != null) {
      erasureTimer.cancel();
    }
    if (expiryTimer != null) {
      expiryTimer.cancel();
    }
  }

  private void runPeriodicChecks() {
    // This completes an erasure that a crash interrupted or that failed.
    scheduleErasure();
    // Listing the teams hides those that have expired, and notifies the listeners.
    runAndReport(patientReader::listTeams);
    context.offlineClock.trySaveIfDue();
    long intervalMillis =
        Math.min(
            EXPIRY_CHECK_INTERVAL_MILLIS, context.config.maxOfflineDuration().toMillis() / 2 + 1);
    expiryTimer = context.startTimer(intervalMillis, this::runPeriodicChecks);
  }

  private void runAndReport(Runnable task) {
    try {
      task.run();
    } catch (StorageException e) {
      context.reportStorageFailure(e);
    }
  }
}

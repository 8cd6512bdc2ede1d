package io.epochsync.cluster.data.admission;

import java.util.function.BooleanSupplier;

/**
 * Tells other work whether it should wait for the bulk work of its shard. Runs on the event loop.
 */
public record BulkLoad(
    BulkWriteScheduler bulkWrites,
    AdmissionQueue changePages,
    AdmissionQueue resyncPages,
    BooleanSupplier hasWaitingReaders) {
  /** Returns whether bulk writes or pages have recently had to wait, so that other work should. */
  public boolean isUnderBulkLoad() {
    return hasWaitingCatchUps()
        || bulkWrites.wasRecentlyBusy()
        || resyncPages.wasRecentlyBusy()
        || hasWaitingReaders.getAsBoolean();
  }

  /** Returns whether a resync is being built, or any pages have recently had to wait. */
  public boolean hasWaitingPages() {
    return changePages.wasRecentlyBusy()
        || resyncPages.getRunningWeight() > 0
        || hasWaitingReaders.getAsBoolean();
  }

  /** Returns whether the pushes or changes of returning tablets have recently had to wait. */
  public boolean hasWaitingCatchUps() {
    return bulkWrites.hasPushBacklog() || changePages.wasRecentlyBusy();
  }
}

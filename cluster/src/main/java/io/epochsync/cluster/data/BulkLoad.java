package io.epochsync.cluster.data;

import io.epochsync.cluster.SchedulingDecision;
import io.epochsync.cluster.data.sync.ReaderBalancer;
import java.util.Map;

/**
 * Tells other work whether it should wait for the bulk work of its shard, and counts what that work
 * decides. Runs on the event loop.
 */
public record BulkLoad(
    BulkWriteScheduler bulkWrites,
    AdmissionQueue changePages,
    AdmissionQueue resyncPages,
    ReaderBalancer readers,
    Map<SchedulingDecision, Long> decisionCounts) {
  public void countDecision(SchedulingDecision decision) {
    decisionCounts.merge(decision, 1L, Long::sum);
  }

  /** Returns whether bulk writes or pages have recently had to wait, so that other work should. */
  public boolean isUnderBulkLoad() {
    return hasWaitingCatchUps()
        || bulkWrites.wasRecentlyBusy()
        || resyncPages.wasRecentlyBusy()
        || readers.hasWaitingReaders();
  }

  /** Returns whether the pushes or changes of returning tablets have recently had to wait. */
  public boolean hasWaitingCatchUps() {
    return bulkWrites.hasPushBacklog() || changePages.wasRecentlyBusy();
  }
}

package io.epochsync.cluster.data.admission;

import io.epochsync.consensus.runtime.EventLoop;
import java.util.function.BooleanSupplier;

/**
 * Tells other work whether it should wait for the bulk work of its shard. Runs on the event loop.
 */
public final class BulkLoad {
  private static final long INTERVAL_MILLIS = 200;

  /** The controller repeats its report with each response to a heartbeat. */
  private static final long CLUSTER_BACKLOG_MILLIS = 1_500;

  public final BulkWriteScheduler bulkWrites;
  public final StormDetector storms = new StormDetector();

  private final EventLoop loop;
  private final AdmissionQueue changePages;
  private final AdmissionQueue resyncPages;
  private final AdmissionQueue priorityPages;
  private final BooleanSupplier hasWaitingReaders;
  private long clusterBacklogEndMillis = Long.MIN_VALUE;

  public BulkLoad(EventLoop loop, AdmissionQueues queues, BooleanSupplier hasWaitingReaders) {
    this.loop = loop;
    this.hasWaitingReaders = hasWaitingReaders;
    bulkWrites = queues.bulkWrites;
    changePages = queues.changePages;
    resyncPages = queues.resyncPages;
    priorityPages = queues.priorityPages;
  }

  /** Starts the updates of {@link #storms}. */
  public void schedule() {
    loop.schedule(
        INTERVAL_MILLIS,
        () -> {
          storms.recordInterval(
              INTERVAL_MILLIS,
              isUnderBulkLoad() || loop.getMonotonicMillis() < clusterBacklogEndMillis);
          schedule();
        });
  }

  /** Records that bulk requests wait on many nodes, which can move their work to this one. */
  public void recordClusterBacklog() {
    clusterBacklogEndMillis = loop.getMonotonicMillis() + CLUSTER_BACKLOG_MILLIS;
  }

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
        || priorityPages.wasRecentlyBusy()
        || resyncPages.getRunningWeight() > 0
        || hasWaitingReaders.getAsBoolean();
  }

  /** Returns whether the pushes or pages of returning tablets have recently had to wait. */
  public boolean hasWaitingCatchUps() {
    return bulkWrites.hasPushBacklog()
        || changePages.wasRecentlyBusy()
        || priorityPages.wasRecentlyBusy();
  }
}

package io.epochsync.consensus.netty;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * The waiting jobs of one pool. Bulk jobs yield to the others, but one of them goes first whenever
 * none has started for {@link #MAX_BULK_WAIT}, so that no load starves them. Thread-safe.
 */
final class RankedJobs {
  static final Duration MAX_BULK_WAIT = Duration.ofMillis(100);

  private final LongSupplier nanoClock;
  private final Queue<Runnable> preferredJobs = new ArrayDeque<>();
  private final Queue<Runnable> bulkJobs = new ArrayDeque<>();
  private long bulkWaitStartNanos;

  /** Keeps bulk jobs that outlast {@link #MAX_BULK_WAIT} from starving the others. */
  private boolean wasLastJobBulk;

  RankedJobs(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  synchronized void addJob(Runnable job, boolean isBulk) {
    if (isBulk && bulkJobs.isEmpty()) {
      bulkWaitStartNanos = nanoClock.getAsLong();
    }
    (isBulk ? bulkJobs : preferredJobs).add(job);
  }

  /** Removes the next job, of which there must be one. */
  synchronized Runnable takeJob() {
    wasLastJobBulk = preferredJobs.isEmpty() || (!wasLastJobBulk && isBulkJobOverdue());
    if (!wasLastJobBulk) {
      return preferredJobs.remove();
    }
    bulkWaitStartNanos = nanoClock.getAsLong();
    return bulkJobs.remove();
  }

  private boolean isBulkJobOverdue() {
    return !bulkJobs.isEmpty()
        && nanoClock.getAsLong() - bulkWaitStartNanos >= MAX_BULK_WAIT.toNanos();
  }
}

package io.epochsync.cluster.data.erasure;

import io.epochsync.cluster.data.admission.BulkLoad;
import io.epochsync.consensus.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Limits a sweep's share of a node's time by a pause after each job, which a storm extends to its
 * end. Owned by the event loop.
 */
final class SweepThrottle {
  /** The pause after a job, as a multiple of the job's duration. */
  private static final int PAUSE_FACTOR = 2;

  /** The same, while pages or bulk writes wait for their turn. */
  private static final int OVERLOAD_PAUSE_FACTOR = 10;

  private static final long MAX_PAUSE_MILLIS = 10_000;
  private static final long STORM_POLL_MILLIS = 500;

  /** After this time only overload adds pauses, so that a large store is erased within the hour. */
  private static final long MAX_THROTTLED_MILLIS = 15 * 60_000;

  private static final long NO_SWEEP = Long.MAX_VALUE;

  private final EventLoop loop;
  private final BulkLoad bulkLoad;
  private long throttleEndMillis = NO_SWEEP;

  SweepThrottle(EventLoop loop, BulkLoad bulkLoad) {
    this.loop = loop;
    this.bulkLoad = bulkLoad;
  }

  /** A repeat after a failure keeps the start time of the first attempt. */
  void startSweep() {
    throttleEndMillis =
        Math.min(throttleEndMillis, loop.getMonotonicMillis() + MAX_THROTTLED_MILLIS);
  }

  void finishSweep() {
    throttleEndMillis = NO_SWEEP;
  }

  CompletableFuture<Void> runJob(Supplier<CompletableFuture<?>> job) {
    return runAndPause(job, loop.getMonotonicMillis() < throttleEndMillis ? PAUSE_FACTOR : 0);
  }

  /** The store limits the rate of a compaction, so only overload adds a pause. */
  CompletableFuture<Void> runCompaction(Supplier<CompletableFuture<?>> compaction) {
    return runAndPause(compaction, 0);
  }

  private CompletableFuture<Void> runAndPause(Supplier<CompletableFuture<?>> job, int pauseFactor) {
    long startMillis = loop.getMonotonicMillis();
    return job.get()
        .thenCompose(
            _ -> {
              long pauseMillis =
                  (loop.getMonotonicMillis() - startMillis)
                      * (bulkLoad.isUnderBulkLoad() ? OVERLOAD_PAUSE_FACTOR : pauseFactor);
              CompletableFuture<Void> end = new CompletableFuture<>();
              loop.schedule(Math.min(pauseMillis, MAX_PAUSE_MILLIS), () -> completeAfterStorm(end));
              return end;
            });
  }

  private void completeAfterStorm(CompletableFuture<Void> end) {
    if (bulkLoad.storms.isInStorm() && loop.getMonotonicMillis() < throttleEndMillis) {
      loop.schedule(STORM_POLL_MILLIS, () -> completeAfterStorm(end));
    } else {
      end.complete(null);
    }
  }
}

package io.epochsync.cluster.data.erasure;

import io.epochsync.cluster.data.DataContext;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Limits a sweep's share of a node's time by a pause after each job. Owned by the event loop. */
final class SweepThrottle {
  /** The pause after a job, as a multiple of the job's duration. */
  private static final int PAUSE_FACTOR = 2;

  /** The same, while pages or bulk writes wait for their turn. */
  private static final int OVERLOAD_PAUSE_FACTOR = 10;

  private static final long MAX_PAUSE_MILLIS = 10_000;

  private final DataContext context;

  SweepThrottle(DataContext context) {
    this.context = context;
  }

  CompletableFuture<Void> runJob(Supplier<CompletableFuture<?>> job) {
    return runAndPause(job, PAUSE_FACTOR);
  }

  /** The store limits the rate of a compaction, so only overload adds a pause. */
  CompletableFuture<Void> runCompaction(Supplier<CompletableFuture<?>> compaction) {
    return runAndPause(compaction, 0);
  }

  private CompletableFuture<Void> runAndPause(Supplier<CompletableFuture<?>> job, int pauseFactor) {
    long startMillis = context.loop.getMonotonicMillis();
    return job.get()
        .thenCompose(
            _ -> {
              long pauseMillis =
                  (context.loop.getMonotonicMillis() - startMillis)
                      * (context.isUnderBulkLoad() ? OVERLOAD_PAUSE_FACTOR : pauseFactor);
              CompletableFuture<Void> pause = new CompletableFuture<>();
              context.loop.schedule(
                  Math.min(pauseMillis, MAX_PAUSE_MILLIS), () -> pause.complete(null));
              return pause;
            });
  }
}

package io.epochsync.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.ClusterNode;
import io.epochsync.cluster.api.HeldWriteService;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The meters of the whole cluster's held writes, which one node reports. Thread-safe. */
final class HeldWriteMetrics {
  /** A count visits every patient that has held writes. */
  private static final long COUNT_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** A count often fails directly after an election. */
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ClusterNode node;
  private final MultiGauge countGauge;
  private final MultiGauge ageGauge;
  private volatile HeldWriteService.QueueSummary summary =
      new HeldWriteService.QueueSummary(List.of(), 0);
  private volatile long nextCountNanos = System.nanoTime();

  HeldWriteMetrics(MeterRegistry registry, ClusterNode node) {
    this.node = node;
    countGauge = MultiGauge.builder("epochsync.held.writes").register(registry);
    ageGauge = MultiGauge.builder("epochsync.held.write.age.seconds").register(registry);
  }

  /**
   * Starts a count if one is due. The meters are absent until one succeeds, because 0 would mean
   * that no write is held. After a later failure, the previous values stay.
   */
  void updateSummary(boolean isReporter) {
    if (!isReporter) {
      countGauge.register(List.of());
      ageGauge.register(List.of());
      nextCountNanos = System.nanoTime();
    } else if (System.nanoTime() - nextCountNanos >= 0) {
      nextCountNanos = System.nanoTime() + COUNT_INTERVAL_NANOS;
      var _ =
          completedFuture(node)
              .thenCompose(source -> source.getHeldWriteService().countHeldWrites(null))
              .thenAccept(this::publishSummary)
              .exceptionally(
                  _ -> {
                    nextCountNanos = System.nanoTime() + RETRY_DELAY_NANOS;
                    return null;
                  });
    }
  }

  private void publishSummary(HeldWriteService.QueueSummary result) {
    summary = result;
    ageGauge.register(List.of(MultiGauge.Row.of(Tags.empty(), this::computeOldestAgeSeconds)));
    countGauge.register(List.of(MultiGauge.Row.of(Tags.empty(), () -> summary.total())));
  }

  private double computeOldestAgeSeconds() {
    long nowMillis = System.currentTimeMillis();
    return summary.queues().stream()
            .mapToLong(queue -> nowMillis - queue.oldestHeldAtMillis())
            .max()
            .orElse(0)
        / 1e3;
  }
}

package io.epochsync.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.ClusterNode;
import io.epochsync.cluster.api.HeldWriteService;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The meters of the whole cluster's held writes, which one node reports. Thread-safe. */
final class HeldWriteMetrics {
  /** A count visits every patient that has held writes. */
  private static final long COUNT_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final HeldWriteService.QueueSummary EMPTY =
      new HeldWriteService.QueueSummary(List.of(), 0);

  private final ClusterNode node;
  private volatile HeldWriteService.QueueSummary summary = EMPTY;
  private volatile long nextCountNanos = System.nanoTime();

  HeldWriteMetrics(MeterRegistry registry, ClusterNode node) {
    this.node = node;
    Gauge.builder("epochsync.held.writes", () -> summary.total()).register(registry);
    Gauge.builder("epochsync.held.write.age.seconds", this::computeOldestAgeSeconds)
        .register(registry);
  }

  /** Starts a count if one is due. After a failure, the previous values stay. */
  void updateSummary(boolean isReporter) {
    if (!isReporter) {
      summary = EMPTY;
      nextCountNanos = System.nanoTime();
    } else if (System.nanoTime() - nextCountNanos >= 0) {
      nextCountNanos = System.nanoTime() + COUNT_INTERVAL_NANOS;
      var _ =
          completedFuture(node)
              .thenCompose(source -> source.getHeldWriteService().countHeldWrites(null))
              .thenAccept(result -> summary = result);
    }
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

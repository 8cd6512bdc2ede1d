package io.epochsync.server;

import io.epochsync.cluster.ClusterNode;
import io.epochsync.cluster.NodeStatistics;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The meters of the cluster node. A thread of its own samples them, so that a scrape never waits
 * for the state thread.
 */
final class ClusterMetrics implements AutoCloseable {
  private static final long SAMPLE_INTERVAL_MILLIS = 1000;

  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("metrics").daemon().factory());
  private final ClusterNode node;
  private volatile NodeStatistics statistics = new NodeStatistics(0, 0, 0, 0, 0);

  /** Returns how long the latest sample waited for the state thread, or has waited so far. */
  private volatile LongSupplier delayNanos = () -> 0;

  ClusterMetrics(MeterRegistry registry, ClusterNode node) {
    this.node = node;
    Gauge.builder("epochsync.ready", () -> node.getReadiness().isReady() ? 1 : 0)
        .register(registry);
    Gauge.builder("epochsync.replicas", () -> statistics.voterCount()).register(registry);
    Gauge.builder("epochsync.waiting.replicas", () -> statistics.waitingVoterCount())
        .register(registry);
    Gauge.builder("epochsync.stopped.replicas", () -> statistics.stoppedReplicaCount())
        .register(registry);
    Gauge.builder("epochsync.diverged.replicas", () -> statistics.digestMismatchCount())
        .register(registry);
    Gauge.builder(
            "epochsync.unerased.purge.age.seconds",
            () -> statistics.oldestUnerasedPurgeAgeMillis() / 1e3)
        .register(registry);
    Gauge.builder("epochsync.state.thread.delay.seconds", () -> delayNanos.getAsLong() / 1e9)
        .register(registry);
    executor.scheduleWithFixedDelay(
        this::sampleStatistics, 0, SAMPLE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void sampleStatistics() {
    long startNanos = System.nanoTime();
    delayNanos = () -> System.nanoTime() - startNanos;
    statistics = node.collectStatistics().join();
    long elapsedNanos = System.nanoTime() - startNanos;
    delayNanos = () -> elapsedNanos;
  }
}

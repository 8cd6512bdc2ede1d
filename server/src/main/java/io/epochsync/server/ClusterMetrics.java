package io.epochsync.server;

import io.epochsync.cluster.ClusterNode;
import io.epochsync.cluster.runtime.NodeStatistics;
import io.epochsync.cluster.runtime.QueueStatistics;
import io.epochsync.cluster.runtime.Readiness;
import io.epochsync.cluster.runtime.RuleViolation;
import io.epochsync.cluster.runtime.SchedulingDecision;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The meters of the cluster node. A thread of its own samples them, so that a scrape never waits
 * for the state thread.
 */
final class ClusterMetrics implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterMetrics.class);
  private static final long STARTUP_POLL_MILLIS = 50;
  private static final long SAMPLE_INTERVAL_MILLIS = 1000;

  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("metrics").daemon().factory());
  private final ClusterNode node;
  private final Supplier<Readiness> readiness;
  private final MeterRegistry registry;
  private final HeldWriteMetrics heldWrites;
  private final Map<String, QueueStatistics> queuesByName = new ConcurrentHashMap<>();
  private volatile NodeStatistics statistics = NodeStatistics.EMPTY;

  /** Returns how long the latest sample waited for the state thread, or has waited so far. */
  private volatile LongSupplier delayNanos = () -> 0;

  ClusterMetrics(MeterRegistry registry, ClusterNode node, Supplier<Readiness> readiness) {
    this.readiness = readiness;
    this.node = node;
    this.registry = registry;
    heldWrites = new HeldWriteMetrics(registry, node);
    Gauge.builder("epochsync.ready", () -> readiness.get().isReady() ? 1 : 0).register(registry);
    Gauge.builder("epochsync.closed", () -> node.isClosed() ? 1 : 0).register(registry);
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
    Gauge.builder("epochsync.backup.lag.seconds", () -> statistics.backupLagMillis() / 1e3)
        .register(registry);
    Gauge.builder("epochsync.state.thread.delay.seconds", () -> delayNanos.getAsLong() / 1e9)
        .register(registry);
    FunctionCounter.builder(
            "epochsync.moved.readers", this, metrics -> metrics.statistics.movedReaderCount())
        .register(registry);
    for (SchedulingDecision decision : SchedulingDecision.values()) {
      FunctionCounter.builder(
              "epochsync.scheduling.decisions",
              this,
              metrics -> metrics.statistics.decisionCounts().getOrDefault(decision, 0L))
          .tag("decision", decision.getWireName())
          .register(registry);
    }
    executor.scheduleWithFixedDelay(
        this::sampleStatistics, 0, SAMPLE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    recordStartupTime(registry);
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  /** Logs and exports the time from the start of the process until the node is first ready. */
  private void recordStartupTime(MeterRegistry registry) {
    if (readiness.get().isReady()) {
      double seconds = ManagementFactory.getRuntimeMXBean().getUptime() / 1e3;
      Gauge.builder("epochsync.startup.seconds", () -> seconds).register(registry);
      LOGGER.info("the node was ready {} s after its process started", seconds);
    } else {
      var _ =
          executor.schedule(
              () -> recordStartupTime(registry), STARTUP_POLL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void sampleStatistics() {
    long startNanos = System.nanoTime();
    delayNanos = () -> System.nanoTime() - startNanos;
    statistics = node.collectStatistics().join();
    long elapsedNanos = System.nanoTime() - startNanos;
    delayNanos = () -> elapsedNanos;
    heldWrites.updateSummary(statistics.leadsFirstPartition());
    statistics.violationCounts().keySet().forEach(this::registerViolation);
    for (QueueStatistics queue : statistics.queues()) {
      if (queuesByName.put(queue.name(), queue) == null) {
        registerQueue(queue.name());
      }
    }
  }

  /** Registering a meter again has no effect. */
  private void registerViolation(RuleViolation labels) {
    FunctionCounter.builder(
            "epochsync.rule.violations",
            this,
            metrics -> metrics.statistics.violationCounts().getOrDefault(labels, 0L))
        .tags("rule", labels.rule(), "check", labels.check())
        .tag("mode", labels.isEnforced() ? "enforce" : "report")
        .register(registry);
  }

  private void registerQueue(String name) {
    Map<String, ToDoubleFunction<QueueStatistics>> gauges =
        Map.of(
            "epochsync.queue.window", QueueStatistics::window,
            "epochsync.queue.running", QueueStatistics::runningWeight,
            "epochsync.queue.waiting", QueueStatistics::queuedWeight,
            "epochsync.queue.wait.seconds", queue -> queue.waitMillis() / 1e3);
    String label = name.replace(' ', '_');
    gauges.forEach(
        (meter, reader) ->
            Gauge.builder(meter, () -> reader.applyAsDouble(queuesByName.get(name)))
                .tag("queue", label)
                .register(registry));
    Map<String, ToDoubleFunction<QueueStatistics>> counters =
        Map.of(
            "epochsync.queue.delays", QueueStatistics::delayedCount,
            "epochsync.queue.refusals", QueueStatistics::refusedCount);
    counters.forEach(
        (meter, reader) ->
            FunctionCounter.builder(
                    meter, queuesByName, queues -> reader.applyAsDouble(queues.get(name)))
                .tag("queue", label)
                .register(registry));
  }
}

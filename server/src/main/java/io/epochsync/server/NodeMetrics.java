package io.epochsync.server;

import io.epochsync.cluster.runtime.MemoryGrant;
import io.epochsync.cluster.runtime.MemoryPool;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Locale;
import java.util.stream.Stream;

/** The meters of the process and of its data directory. They are read when metrics are scraped. */
final class NodeMetrics {
  private static final Path PROCESS_STATUS = Path.of("/proc/self/status");

  private NodeMetrics() {}

  /** Returns what stops the listener for garbage collections. */
  static AutoCloseable registerMeters(
      MeterRegistry registry, Path dataDirectory, MemoryPool memory) {
    Gauge.builder("epochsync.memory.work.bytes", () -> memory.getUsedBytes(MemoryGrant.WORK))
        .register(registry);
    for (MemoryGrant grant : EnumSet.range(MemoryGrant.CACHE, MemoryGrant.JSON)) {
      String name = grant.name().toLowerCase(Locale.ROOT);
      Gauge.builder("epochsync.memory.granted.bytes", () -> memory.getGrantedBytes(grant))
          .tag("grant", name)
          .register(registry);
      Gauge.builder("epochsync.memory.used.bytes", () -> memory.getUsedBytes(grant))
          .tag("grant", name)
          .register(registry);
    }
    new JvmMemoryMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
    new SchedulerMetrics(SchedulerStatistics.CURRENT, System::nanoTime).bindTo(registry);
    FunctionCounter.builder(
            "process.cpu.seconds",
            ProcessHandle.current(),
            process -> process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1000.0)
        .register(registry);
    Gauge.builder("process.resident.memory.bytes", NodeMetrics::readResidentBytes)
        .register(registry);
    Gauge.builder("epochsync.data.directory.bytes", () -> sumFileSizes(dataDirectory.toFile()))
        .register(registry);
    Gauge.builder("epochsync.disk.free.bytes", dataDirectory.toFile()::getUsableSpace)
        .register(registry);
    JvmGcMetrics collections = new JvmGcMetrics();
    collections.bindTo(registry);
    return collections;
  }

  private static double readResidentBytes() {
    try (Stream<String> lines = Files.lines(PROCESS_STATUS)) {
      return lines
          .filter(line -> line.startsWith("VmRSS:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("[^0-9]", "")) * 1024)
          .sum();
    } catch (IOException error) {
      return Double.NaN;
    }
  }

  /** Unlike {@link Files#walk}, this tolerates files that are deleted meanwhile. */
  private static long sumFileSizes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(NodeMetrics::sumFileSizes).sum();
  }
}

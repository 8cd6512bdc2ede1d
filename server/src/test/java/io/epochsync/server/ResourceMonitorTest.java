package io.epochsync.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.data.admission.Shortage;
import io.epochsync.server.ResourceMonitor.Sample;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import org.junit.jupiter.api.Test;

final class ResourceMonitorTest {
  private static final long MIN_FREE_BYTES = 1 << 30;

  private final SimpleMeterRegistry registry = new SimpleMeterRegistry();
  private final ResourceMonitor monitor = new ResourceMonitor(MIN_FREE_BYTES, registry);

  @Test
  void diskShortageLastsUntilSpaceIsFreed() {
    monitor.recordSample(new Sample(900 << 20, 0, 50, 0));

    assertThat(monitor.findShortage())
        .hasValue(
            new Shortage(
                Shortage.Kind.DISK,
                "lacks disk (900 MiB are free, and limits.minFreeDiskMegabytes is 1024)"));
    assertThat(registry.get("epochsync.shortage").tag("resource", "disk").gauge().value()).isOne();

    monitor.recordSample(new Sample(600 << 20, 0, 50, 0));
    assertThat(monitor.findShortage().map(Shortage::kind)).hasValue(Shortage.Kind.DISK_RESERVE);

    monitor.recordSample(new Sample(MIN_FREE_BYTES, 0, 50, 0));
    assertThat(monitor.findShortage()).isEmpty();
  }

  @Test
  void fullHeapIsAShortageOnlyAfterAFullCollection() {
    monitor.recordSample(new Sample(MIN_FREE_BYTES, 0, 95, 0));
    assertThat(monitor.findShortage()).isEmpty();

    monitor.recordSample(new Sample(MIN_FREE_BYTES, 0, 90, 1));
    monitor.recordSample(new Sample(MIN_FREE_BYTES, 0, 91, 1));
    assertThat(monitor.findShortage().orElseThrow().description())
        .startsWith("lacks memory (91% of the heap");

    monitor.recordSample(new Sample(MIN_FREE_BYTES, 0, 70, 1));
    assertThat(monitor.findShortage()).isEmpty();
  }

  @Test
  void exceededPoolIsAShortage() {
    monitor.recordSample(new Sample(MIN_FREE_BYTES, -5, 70, 0));

    assertThat(monitor.findShortage())
        .hasValue(
            new Shortage(
                Shortage.Kind.MEMORY, "lacks memory (the memory pool is exceeded by 5 bytes)"));
  }
}

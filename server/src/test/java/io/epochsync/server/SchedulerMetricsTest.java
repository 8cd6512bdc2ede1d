package io.epochsync.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SchedulerMetricsTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final MeterRegistry registry = new SimpleMeterRegistry();
  private final AtomicLong clockNanos = new AtomicLong();
  @TempDir private Path proc;

  @BeforeEach
  void registerMeters() {
    new SchedulerMetrics(new SchedulerStatistics(proc), () -> clockNanos.addAndGet(SECOND_NANOS))
        .bindTo(registry);
  }

  @Test
  void poolKeepsTheTimeOfAnEndedThread() throws IOException {
    writeThread(1, "worker-3-1", 2);
    writeThread(2, "worker-4-1", 3);
    writeThread(3, "http-5-1", 7);
    assertThat(readCounter("thread.run", "pool", "worker")).isEqualTo(5);

    Files.delete(proc.resolve("self/task/1/comm"));
    writeThread(2, "worker-4-1", 4);
    assertThat(readCounter("thread.run", "pool", "worker")).isEqualTo(6);
    assertThat(readCounter("thread.wait", "pool", "http")).isEqualTo(14);
  }

  @Test
  void onlyTheAllowedCoresCountWhileTheMaskChanges() throws IOException {
    writeCores("0-1,3", 50);
    assertThat(readCounter("core", "mode", "idle")).isZero();
    writeCores("0-1,3", 51);
    assertThat(readCounter("core", "mode", "idle")).isEqualTo(3);
    writeCores("2", 52);
    assertThat(readCounter("core", "mode", "idle")).isEqualTo(4);
  }

  private double readCounter(String name, String label, String value) {
    return registry
        .get("epochsync." + name + ".seconds")
        .tag(label, value)
        .functionCounter()
        .count();
  }

  private void writeThread(int id, String name, long runSeconds) throws IOException {
    Path directory = Files.createDirectories(proc.resolve("self/task/" + id));
    Files.writeString(directory.resolve("comm"), name + "\n");
    long runNanos = runSeconds * SECOND_NANOS;
    Files.writeString(directory.resolve("schedstat"), runNanos + " " + 2 * runNanos + " 9\n");
  }

  private void writeCores(String allowedCores, int idleSeconds) throws IOException {
    Files.writeString(
        Files.createDirectories(proc.resolve("self")).resolve("status"),
        "Name:\tjava\nCpus_allowed_list:\t" + allowedCores + "\n");
    StringBuilder text = new StringBuilder("cpu  1 1 1 1 1 1 1 1 0 0\n");
    for (int core = 0; core < 4; core++) {
      text.append("cpu%d 1 1 1 %d 1 1 1 1 0 0\n".formatted(core, 100 * idleSeconds));
    }
    Files.writeString(proc.resolve("stat"), text + "intr 5 0 0\n");
  }
}

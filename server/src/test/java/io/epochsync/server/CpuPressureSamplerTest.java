package io.epochsync.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.runtime.CpuUsage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CpuPressureSamplerTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  @Test
  void countsRunningAndWaitingRequestThreadsAgainstTheCoresThatWereNotStolen(@TempDir Path proc)
      throws IOException {
    CpuPressureSampler sampler = new CpuPressureSampler(proc, () -> 4, () -> 0, () -> 0);
    writeStatistics(proc, 1, 0);
    sampler.recordTick(0);
    writeStatistics(proc, 2, 0);
    sampler.recordTick(SECOND_NANOS);
    assertThat(sampler.getUsage().pressurePermille()).isEqualTo(250);

    writeStatistics(proc, 3, 400_000);
    sampler.recordTick(2 * SECOND_NANOS);
    assertThat(sampler.getUsage().pressurePermille()).isEqualTo(500);
  }

  @Test
  void availableCoresAreTheUsedAndTheIdleOnes(@TempDir Path proc) throws IOException {
    CpuUsage confined = sampleUsage(proc, 1, CpuPressureSampler.TICK_MILLIS);
    assertThat(confined).isEqualTo(new CpuUsage(1_000, 1, 1_000, true, 0, 0));
    assertThat(sampleUsage(proc, 4, CpuPressureSampler.TICK_MILLIS))
        .isEqualTo(new CpuUsage(250, 4, 2_600, false, 0, 0));
  }

  @Test
  void idleCoresCountAsFarAsTheHypervisorWouldLeaveThem(@TempDir Path proc) throws IOException {
    CpuPressureSampler sampler = new CpuPressureSampler(proc, () -> 4, () -> 0, () -> 0);
    writeStatistics(proc, 1, 0);
    sampler.recordTick(0);
    writeStatistics(proc, 2, 200_000);
    sampler.recordTick(SECOND_NANOS);

    // A third of the time is idle, and half of the rest is stolen.
    assertThat(sampler.getUsage().availableMillicores()).isEqualTo(667);
  }

  @Test
  void probeTimeOmitsInterruptedProbes(@TempDir Path proc) throws IOException {
    AtomicLong probeCount = new AtomicLong();
    CpuPressureSampler sampler =
        new CpuPressureSampler(
            proc, () -> 4, () -> 0, () -> probeCount.incrementAndGet() % 5 == 0 ? 900_000 : 50_000);
    writeStatistics(proc, 1, 0);
    for (long millis = 0; millis <= 500; millis += CpuPressureSampler.TICK_MILLIS) {
      sampler.recordTick(1_000_000 * millis);
    }
    assertThat(sampler.getUsage().probeNanos()).isEqualTo(50_000);
  }

  @Test
  void lateTicksArePauses(@TempDir Path proc) throws IOException {
    assertThat(sampleUsage(proc, 4, 125)).isEqualTo(new CpuUsage(250, 4, 2_600, true, 920, 0));
  }

  /** Returns the usage after 0.5 s of a process that has only the request threads. */
  private static CpuUsage sampleUsage(Path proc, int coreCount, long tickMillis)
      throws IOException {
    AtomicLong millis = new AtomicLong();
    CpuPressureSampler sampler =
        new CpuPressureSampler(proc, () -> coreCount, () -> 600_000 * millis.get(), () -> 0);
    for (; millis.get() <= 500; millis.addAndGet(tickMillis)) {
      writeStatistics(proc, millis.get() / 1e3, 0);
      sampler.recordTick(1_000_000 * millis.get());
    }
    return sampler.getUsage();
  }

  @Test
  void reportsZeroWithoutStatistics(@TempDir Path proc) {
    CpuPressureSampler sampler = new CpuPressureSampler(proc, () -> 4, () -> 0, () -> 0);
    sampler.recordTick(0);
    sampler.recordTick(SECOND_NANOS);
    assertThat(sampler.getUsage().pressurePermille()).isZero();
  }

  /**
   * In each second, every thread runs for 0.3 s and waits for 0.2 s, and two of the four allowed
   * cores are idle.
   */
  private static void writeStatistics(Path proc, double seconds, long stolenTicks)
      throws IOException {
    long ticks = Math.round(100_000 * seconds);
    String busyColumns = ticks + " 0 0 0 0 0 0 " + stolenTicks / 2 + " 0 0\n";
    String idleColumns = "0 0 0 " + ticks + " 0 0 0 0 0 0\n";
    Files.writeString(
        proc.resolve("stat"),
        "cpu  1 2 3\ncpu0 %scpu1 %scpu2 %scpu3 %scpu4 %s"
            .formatted(busyColumns, busyColumns, idleColumns, idleColumns, idleColumns));
    Files.writeString(
        Files.createDirectories(proc.resolve("self")).resolve("status"),
        "Cpus_allowed_list:\t0-3\n");
    String[] names = {"state-1-1", "http-2-1", "worker-3-1", "C2 CompilerThre"};
    for (int thread = 0; thread < names.length; thread++) {
      Path directory = Files.createDirectories(proc.resolve("self/task/" + thread));
      Files.writeString(directory.resolve("comm"), names[thread] + "\n");
      Files.writeString(
          directory.resolve("schedstat"),
          Math.round(300_000_000 * seconds) + " " + Math.round(200_000_000 * seconds) + " 9\n");
    }
  }
}

package io.epochsync.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CpuPressureSamplerTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  @Test
  void countsRunningAndWaitingRequestThreadsAgainstTheCoresThatWereNotStolen(@TempDir Path proc)
      throws IOException {
    CpuPressureSampler sampler = new CpuPressureSampler(proc, () -> 4);
    writeStatistics(proc, 1, 0);
    sampler.recordSample(0);
    writeStatistics(proc, 2, 0);
    sampler.recordSample(SECOND_NANOS);
    assertThat(sampler.getPressurePermille()).isEqualTo(250);

    writeStatistics(proc, 3, 400_000);
    sampler.recordSample(2 * SECOND_NANOS);
    assertThat(sampler.getPressurePermille()).isEqualTo(500);
  }

  @Test
  void reportsZeroWithoutStatistics(@TempDir Path proc) {
    CpuPressureSampler sampler = new CpuPressureSampler(proc, () -> 4);
    sampler.recordSample(0);
    sampler.recordSample(SECOND_NANOS);
    assertThat(sampler.getPressurePermille()).isZero();
  }

  /** In each second, every thread runs for 0.3 s and waits for 0.2 s. */
  private static void writeStatistics(Path proc, long seconds, long stolenTicks)
      throws IOException {
    Files.writeString(
        proc.resolve("stat"),
        "cpu  " + 400_000 * seconds + " 0 0 0 0 0 0 " + stolenTicks + " 0 0\ncpu0 1 2 3\n");
    String[] names = {"state-1-1", "http-2-1", "worker-3-1", "C2 CompilerThre"};
    for (int thread = 0; thread < names.length; thread++) {
      Path directory = Files.createDirectories(proc.resolve("self/task/" + thread));
      Files.writeString(directory.resolve("comm"), names[thread] + "\n");
      Files.writeString(
          directory.resolve("schedstat"),
          300_000_000 * seconds + " " + 200_000_000 * seconds + " 9\n");
    }
  }
}

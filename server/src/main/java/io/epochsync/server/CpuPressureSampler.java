package io.epochsync.server;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the time in which the state and HTTP threads run or wait for a core, as a share of the
 * process's cores. Background threads do not count, because they use whatever is left. The result
 * stays 0 without Linux's scheduler statistics. One thread at a time records samples, and any
 * thread may read the result.
 */
final class CpuPressureSampler {
  private static final Logger LOGGER = LoggerFactory.getLogger(CpuPressureSampler.class);
  private static final int SAMPLES_PER_THREAD_LISTING = 20;

  /** The columns of /proc/stat from user time to the time that the hypervisor took. */
  private static final int STEAL_COLUMN = 8;

  private record Sample(long timeNanos, long runnableNanos, long totalTicks, long stolenTicks) {}

  private final Path procDirectory;
  private final IntSupplier coreCount;
  private List<Path> statisticsFiles = List.of();
  private @Nullable Sample previous;
  private long sampleCount;
  private volatile int pressurePermille;

  CpuPressureSampler(Path procDirectory, IntSupplier coreCount) {
    this.procDirectory = procDirectory;
    this.coreCount = coreCount;
  }

  static boolean isStateThread(String threadName) {
    return threadName.startsWith("state-");
  }

  static boolean isHttpThread(String threadName) {
    return threadName.startsWith("http-") && !threadName.startsWith("http-worker");
  }

  int getPressurePermille() {
    return pressurePermille;
  }

  void recordSample(long nowNanos) {
    try {
      Sample last = readSample(nowNanos);
      if (previous != null) {
        pressurePermille = computePermille(previous, last);
      }
      previous = last;
      if (sampleCount++ % SAMPLES_PER_THREAD_LISTING == 0) {
        statisticsFiles = listStatisticsFiles();
        previous = readSample(nowNanos);
      }
    } catch (IOException error) {
      LOGGER.debug("cannot read the scheduler statistics in {}", procDirectory, error);
      statisticsFiles = List.of();
      previous = null;
      sampleCount = 0;
    }
  }

  private int computePermille(Sample first, Sample last) {
    double stolenFraction =
        (last.stolenTicks - first.stolenTicks) / (last.totalTicks - first.totalTicks + 1.0);
    double capacityNanos =
        (last.timeNanos - first.timeNanos) * coreCount.getAsInt() * (1 - stolenFraction);
    return (int) Math.round(1_000 * (last.runnableNanos - first.runnableNanos) / capacityNanos);
  }

  private Sample readSample(long nowNanos) throws IOException {
    long runnableNanos = 0;
    for (Path file : statisticsFiles) {
      String[] columns = readColumns(file);
      runnableNanos += Long.parseLong(columns[0]) + Long.parseLong(columns[1]);
    }
    String[] machine = readColumns(procDirectory.resolve("stat"));
    long totalTicks = 0;
    for (int column = 1; column <= STEAL_COLUMN; column++) {
      totalTicks += Long.parseLong(machine[column]);
    }
    return new Sample(nowNanos, runnableNanos, totalTicks, Long.parseLong(machine[STEAL_COLUMN]));
  }

  private List<Path> listStatisticsFiles() throws IOException {
    Path threadDirectory = procDirectory.resolve("self/task");
    List<Path> files = new ArrayList<>();
    for (String thread :
        Objects.requireNonNullElse(threadDirectory.toFile().list(), new String[0])) {
      String name = readColumns(threadDirectory.resolve(thread, "comm"))[0];
      if (isStateThread(name) || isHttpThread(name)) {
        files.add(threadDirectory.resolve(thread, "schedstat"));
      }
    }
    return files;
  }

  private static String[] readColumns(Path file) throws IOException {
    return Files.readString(file, StandardCharsets.ISO_8859_1).split("\\s+", STEAL_COLUMN + 2);
  }
}

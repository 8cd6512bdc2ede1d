package io.epochsync.server;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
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

  private record Sample(long timeNanos, long runnableNanos, long totalTicks, long stolenTicks) {}

  private final SchedulerStatistics statistics;
  private final IntSupplier coreCount;
  private List<String> threadIds = List.of();
  private @Nullable Sample previous;
  private long sampleCount;
  private volatile int pressurePermille;

  CpuPressureSampler(Path procDirectory, IntSupplier coreCount) {
    statistics = new SchedulerStatistics(procDirectory);
    this.coreCount = coreCount;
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
        threadIds = listRequestThreads();
        previous = readSample(nowNanos);
      }
    } catch (IOException error) {
      LOGGER.debug("cannot read the scheduler statistics in {}", statistics.procDirectory(), error);
      threadIds = List.of();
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
    for (String threadId : threadIds) {
      SchedulerStatistics.ThreadTimes times = statistics.readTimes(threadId);
      runnableNanos += times.runNanos() + times.waitNanos();
    }
    long[] ticks =
        Objects.requireNonNull(statistics.readCoreTicks().get(SchedulerStatistics.MACHINE));
    // The last mode is the time that the hypervisor took.
    return new Sample(nowNanos, runnableNanos, Arrays.stream(ticks).sum(), ticks[ticks.length - 1]);
  }

  private List<String> listRequestThreads() throws IOException {
    List<String> requestThreads = new ArrayList<>();
    for (String threadId : statistics.listThreadIds()) {
      ThreadPool pool = statistics.readPool(threadId);
      if (pool == ThreadPool.STATE || pool == ThreadPool.HTTP) {
        requestThreads.add(threadId);
      }
    }
    return requestThreads;
  }
}

package io.epochsync.server;

import io.epochsync.cluster.runtime.CpuUsage;
import io.epochsync.server.SchedulerStatistics.CoreMode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures a node's {@link CpuUsage}. Its pressure counts only the state and HTTP threads, because
 * background threads use whatever is left. The usage stays unknown without Linux's scheduler
 * statistics. One thread records ticks, and any thread may read the result.
 */
final class CpuPressureSampler {
  private static final Logger LOGGER = LoggerFactory.getLogger(CpuPressureSampler.class);

  /** How often {@link #recordTick} must be called. */
  static final long TICK_MILLIS = 20;

  private static final long TICK_NANOS = TICK_MILLIS * 1_000_000;

  /** A tick that is later than this shows a pause of the process, and not a wait for a core. */
  private static final long MAX_TICK_NANOS = 2 * TICK_NANOS;

  private static final long SAMPLE_INTERVAL_NANOS = 450_000_000;
  private static final int SAMPLES_PER_THREAD_LISTING = 20;

  /** The share of its cores from which a process's runnable threads saturate them. */
  private static final double MIN_SATURATION = 0.8;

  /**
   * Threads that wait this multiple of the CPU time are saturated, whatever the JVM's core count.
   */
  private static final int MIN_WAIT_RATIO = 2;

  private record Sample(
      long timeNanos,
      long runNanos,
      long waitNanos,
      long processNanos,
      long pausedNanos,
      Map<String, long[]> ticksByCore) {}

  private final SchedulerStatistics statistics;
  private final IntSupplier coreCount;
  private final LongSupplier processNanos;
  private final LongSupplier probe;
  private final List<Long> probeNanos = new ArrayList<>();
  private List<String> threadIds = List.of();
  private @Nullable Sample previous;
  private long sampleCount;
  private long lastTickNanos;
  private long nextSampleNanos = Long.MIN_VALUE;
  private long pausedNanos;
  private volatile CpuUsage usage = CpuUsage.UNKNOWN;

  /**
   * {@code processNanos} returns the CPU time of all threads, and {@code probe} that of fixed work.
   */
  CpuPressureSampler(
      Path procDirectory, IntSupplier coreCount, LongSupplier processNanos, LongSupplier probe) {
    this.probe = probe;
    statistics = new SchedulerStatistics(procDirectory);
    this.coreCount = coreCount;
    this.processNanos = processNanos;
  }

  CpuUsage getUsage() {
    return usage;
  }

  void recordTick(long nowNanos) {
    if (nowNanos - lastTickNanos > MAX_TICK_NANOS) {
      // On average, the pause has begun in the middle of the interval.
      pausedNanos += nowNanos - lastTickNanos - TICK_NANOS / 2;
    }
    lastTickNanos = nowNanos;
    probeNanos.add(probe.getAsLong());
    if (nowNanos >= nextSampleNanos) {
      nextSampleNanos = nowNanos + SAMPLE_INTERVAL_NANOS;
      recordSample(nowNanos);
      probeNanos.clear();
    }
  }

  private void recordSample(long nowNanos) {
    try {
      Sample last = readSample(nowNanos);
      if (previous != null) {
        usage = computeUsage(previous, last);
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

  @SuppressWarnings("EnumOrdinal")
  private CpuUsage computeUsage(Sample first, Sample last) throws IOException {
    double elapsedNanos = last.timeNanos - first.timeNanos;
    long[] ticks = statistics.sumAllowedTicks(first.ticksByCore, last.ticksByCore);
    double totalTicks = Math.max(1, Arrays.stream(ticks).sum());
    double stolenFraction = ticks[CoreMode.STEAL.ordinal()] / totalTicks;
    double idleFraction =
        (ticks[CoreMode.IDLE.ordinal()] + ticks[CoreMode.IOWAIT.ordinal()]) / totalTicks;
    double pausedFraction = (last.pausedNanos - first.pausedNanos) / elapsedNanos;
    double capacityNanos = elapsedNanos * coreCount.getAsInt() * (1 - stolenFraction);
    double waitNanos = last.waitNanos - first.waitNanos;
    double usedNanos = last.processNanos - first.processNanos + 1.0;
    double saturation = (usedNanos + waitNanos) / (capacityNanos * (1 - pausedFraction));
    // The hypervisor would take the same share of the idle time as of the rest.
    double idleCores =
        statistics.readAllowedCores().size()
            * idleFraction
            * (1 - stolenFraction / Math.max(1e-9, 1 - idleFraction));
    return new CpuUsage(
        toPermille((last.runNanos - first.runNanos + waitNanos) / capacityNanos),
        coreCount.getAsInt(),
        toPermille(Math.min(coreCount.getAsInt(), usedNanos / elapsedNanos + idleCores)),
        saturation >= MIN_SATURATION
            || waitNanos >= Math.max(elapsedNanos, MIN_WAIT_RATIO * usedNanos),
        toPermille(pausedFraction),
        averageProbeNanos());
  }

  /** Omits the slowest quarter, which interrupts have lengthened. */
  private int averageProbeNanos() {
    return (int)
        probeNanos.stream()
            .mapToLong(Long::longValue)
            .sorted()
            .limit(probeNanos.size() - probeNanos.size() / 4)
            .average()
            .orElse(0);
  }

  private static int toPermille(double fraction) {
    return Math.clamp(Math.round(1_000 * fraction), 0, Integer.MAX_VALUE);
  }

  private Sample readSample(long nowNanos) throws IOException {
    long runNanos = 0;
    long waitNanos = 0;
    for (String threadId : threadIds) {
      SchedulerStatistics.ThreadTimes times = statistics.readTimes(threadId);
      runNanos += times.runNanos();
      waitNanos += times.waitNanos();
    }
    return new Sample(
        nowNanos,
        runNanos,
        waitNanos,
        processNanos.getAsLong(),
        pausedNanos,
        statistics.readCoreTicks());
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

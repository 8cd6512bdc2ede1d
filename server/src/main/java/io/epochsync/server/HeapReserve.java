package io.epochsync.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.Optional;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Keeps free heap for a storm by collecting the old generation while the node is calm. G1 alone
 * starts when the heap is nearly full, which a storm is the most likely cause of. Not thread-safe.
 */
final class HeapReserve {
  private static final int CHECK_INTERVAL_SECONDS = 1;

  /** All three are fractions of the maximum heap. */
  private static final double MIN_USED_FRACTION = 0.58;

  private static final double MIN_GARBAGE_FRACTION = 0.08;
  private static final double MAX_CALM_GROWTH_FRACTION = 0.004;

  private final long heapBytes;
  private long previousUsedBytes;

  /** The least usage since the last collection was requested. */
  private long minUsedBytes;

  HeapReserve(long heapBytes) {
    this.heapBytes = heapBytes;
  }

  /** Schedules the checks, unless an explicit collection would pause this JVM. */
  static void scheduleChecks(ScheduledExecutorService executor) {
    boolean isConcurrent =
        Boolean.parseBoolean(
            ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("ExplicitGCInvokesConcurrent")
                .getValue());
    HeapReserve reserve = new HeapReserve(Runtime.getRuntime().maxMemory());
    MemoryPoolMXBean pool = findOldGeneration().orElse(null);
    if (isConcurrent && pool != null) {
      Runnable check =
          () -> {
            if (reserve.recordUsage(pool.getUsage().getUsed())) {
              System.gc();
            }
          };
      var _ = executor.scheduleWithFixedDelay(check, 0, CHECK_INTERVAL_SECONDS, TimeUnit.SECONDS);
    }
  }

  /** Returns empty if the collector is not G1. */
  static Optional<MemoryPoolMXBean> findOldGeneration() {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getName().equals("G1 Old Gen"))
        .findFirst();
  }

  /** Records the size of the old generation, and returns whether to collect it now. */
  boolean recordUsage(long usedBytes) {
    boolean isDue =
        Math.abs(usedBytes - previousUsedBytes) < MAX_CALM_GROWTH_FRACTION * heapBytes
            && usedBytes > MIN_USED_FRACTION * heapBytes
            && usedBytes > minUsedBytes + MIN_GARBAGE_FRACTION * heapBytes;
    previousUsedBytes = usedBytes;
    minUsedBytes = isDue ? usedBytes : Math.min(minUsedBytes, usedBytes);
    return isDue;
  }
}

package io.epochsync.server;

import io.epochsync.cluster.data.admission.DiskSpace;
import io.epochsync.cluster.data.admission.Shortage;
import io.epochsync.cluster.runtime.MemoryPool;
import io.epochsync.consensus.ConsensusConfig;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether the node lacks memory or disk. One thread at a time records samples, and any
 * thread may read the result.
 */
final class ResourceMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResourceMonitor.class);
  private static final String DISK = "disk";
  private static final String MEMORY = "memory";
  private static final int MAX_LIVE_HEAP_PERCENT = 85;

  private final long minFreeDiskBytes;
  private final Map<String, Shortage> shortagesByResource = new ConcurrentSkipListMap<>();
  private volatile @Nullable DiskSpace diskSpace;
  private long fullCollectionCount;
  private boolean isHeapExhausted;

  /**
   * The state of the resources at one time.
   *
   * @param sparePoolBytes see {@link MemoryPool#getSpareBytes}
   * @param oldGenerationPercent relative to the maximum heap size
   */
  record Sample(
      long freeDiskBytes,
      long sparePoolBytes,
      long oldGenerationPercent,
      long fullCollectionCount) {

    static Sample readCurrent(Path dataDirectory, MemoryPool memory) {
      return new Sample(
          dataDirectory.toFile().getUsableSpace(),
          memory.getSpareBytes(),
          ManagementFactory.getMemoryPoolMXBeans().stream()
              .filter(pool -> pool.getName().equals("G1 Old Gen"))
              .findFirst()
              .map(pool -> 100 * pool.getUsage().getUsed() / Runtime.getRuntime().maxMemory())
              .orElse(0L),
          ManagementFactory.getGarbageCollectorMXBeans().stream()
              .filter(collector -> collector.getName().equals("G1 Old Generation"))
              .mapToLong(GarbageCollectorMXBean::getCollectionCount)
              .sum());
    }
  }

  ResourceMonitor(long minFreeDiskBytes, MeterRegistry registry) {
    this.minFreeDiskBytes = minFreeDiskBytes;
    for (String resource : List.of(DISK, MEMORY)) {
      Gauge.builder("epochsync.shortage", () -> shortagesByResource.containsKey(resource) ? 1 : 0)
          .tag("resource", resource)
          .register(registry);
    }
  }

  /** Returns a current shortage, that of the disk first. */
  Optional<Shortage> findShortage() {
    return shortagesByResource.values().stream().findFirst();
  }

  /** Returns the space of the latest sample. */
  Optional<DiskSpace> findDiskSpace() {
    return Optional.ofNullable(diskSpace);
  }

  void recordSample(Sample sample) {
    // Only a full collection shows that a large old generation is not garbage.
    isHeapExhausted =
        sample.oldGenerationPercent > MAX_LIVE_HEAP_PERCENT
            && (isHeapExhausted || sample.fullCollectionCount > fullCollectionCount);
    fullCollectionCount = sample.fullCollectionCount;
    updateShortage(MEMORY, Shortage.Kind.MEMORY, findMemoryShortage(sample));
    long reserveBytes =
        Math.min(
            minFreeDiskBytes, (minFreeDiskBytes + ConsensusConfig.DEFAULT.minFreeDiskBytes()) / 2);
    diskSpace = new DiskSpace(sample.freeDiskBytes, reserveBytes);
    updateShortage(
        DISK,
        sample.freeDiskBytes < reserveBytes ? Shortage.Kind.DISK_RESERVE : Shortage.Kind.DISK,
        sample.freeDiskBytes < minFreeDiskBytes
            ? (sample.freeDiskBytes >> 20)
                + " MiB are free, and limits.minFreeDiskMegabytes is "
                + (minFreeDiskBytes >> 20)
            : null);
  }

  private @Nullable String findMemoryShortage(Sample sample) {
    if (isHeapExhausted) {
      return sample.oldGenerationPercent + "% of the heap is in use after a full collection";
    }
    return sample.sparePoolBytes < 0
        ? "the memory pool is exceeded by " + -sample.sparePoolBytes + " bytes"
        : null;
  }

  private void updateShortage(String resource, Shortage.Kind kind, @Nullable String cause) {
    if (cause != null) {
      String description = "lacks " + resource + " (" + cause + ")";
      if (shortagesByResource.put(resource, new Shortage(kind, description)) == null) {
        LOGGER.error("This node {}.", description);
      }
    } else if (shortagesByResource.remove(resource) != null) {
      LOGGER.info("This node has enough {} again.", resource);
    }
  }
}

package io.epochsync.cluster.runtime;

import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The one budget of a node. It divides the heap, and the cache outside it, among all consumers
 * whose size depends on the load. Each consumer enforces its own grant and reports its usage.
 * Thread-safe.
 */
public final class MemoryPool {
  /** A node does not start with a smaller heap. */
  public static final int MIN_HEAP_MEGABYTES = 384;

  /** The rest holds connections, teams and short jobs' data, and is the collector's reserve. */
  public static final int HEAP_PERCENT = 85;

  /** The default size of {@link MemoryGrant#CACHE}, relative to the heap. */
  private static final int CACHE_PERCENT = 75;

  private final long sharedBytes;
  private final Map<MemoryGrant, Long> grantedBytes = new EnumMap<>(MemoryGrant.class);
  private final List<UsageSource> sources = new CopyOnWriteArrayList<>();
  private final List<MemoryPool> slices = new CopyOnWriteArrayList<>();
  private final @Nullable MemoryPool parent;
  private volatile Map<MemoryGrant, Long> usedBytes = Map.of();

  private record UsageSource(MemoryGrant grant, LongSupplier byteCount) {}

  /**
   * Creates a pool in which {@code overrides} replace default shares. {@link MemoryGrant#BLOCKS}
   * gets the remainder, which is negative if the overrides do not fit.
   */
  public MemoryPool(long heapBytes, Map<MemoryGrant, Long> overrides) {
    parent = null;
    long remainingBytes = heapBytes * HEAP_PERCENT / 100;
    grantedBytes.put(
        MemoryGrant.CACHE,
        overrides.getOrDefault(MemoryGrant.CACHE, getDefaultCacheBytes(heapBytes)));
    for (MemoryGrant grant : EnumSet.complementOf(EnumSet.of(MemoryGrant.CACHE))) {
      long byteCount = overrides.getOrDefault(grant, heapBytes * grant.defaultThousandths / 1000);
      grantedBytes.put(grant, byteCount);
      remainingBytes -= byteCount;
    }
    grantedBytes.merge(MemoryGrant.BLOCKS, remainingBytes, Long::sum);
    sharedBytes =
        Stream.of(MemoryGrant.values())
            .filter(MemoryGrant::isShared)
            .mapToLong(this::getGrantedBytes)
            .sum();
  }

  private MemoryPool(MemoryPool parent, int sliceCount) {
    this.parent = parent;
    sharedBytes = parent.sharedBytes / sliceCount;
    parent.grantedBytes.forEach(
        (grant, byteCount) -> grantedBytes.put(grant, byteCount / sliceCount));
  }

  /**
   * Returns the pool of one of {@code sliceCount} shards, with an equal part of each grant. The
   * consumers that remain in this pool must be thread-safe.
   */
  public MemoryPool createSlice(int sliceCount) {
    MemoryPool slice = new MemoryPool(this, sliceCount);
    slices.add(slice);
    return slice;
  }

  public static long getDefaultCacheBytes(long heapBytes) {
    return heapBytes * CACHE_PERCENT / 100;
  }

  public long getGrantedBytes(MemoryGrant grant) {
    return grantedBytes.getOrDefault(grant, 0L);
  }

  /** Returns the usage of {@code grant} at the latest {@link #sampleUsage}. */
  public long getUsedBytes(MemoryGrant grant) {
    return usedBytes.getOrDefault(grant, 0L)
        + slices.stream().mapToLong(slice -> slice.getUsedBytes(grant)).sum();
  }

  /** Adds {@code byteCount}, which is called on the event loop, to the usage of {@code grant}. */
  public void trackUsage(MemoryGrant grant, LongSupplier byteCount) {
    sources.add(new UsageSource(grant, byteCount));
  }

  /** Reads the usage of all consumers. Call it on the event loop. */
  public void sampleUsage() {
    Map<MemoryGrant, Long> sample = new EnumMap<>(MemoryGrant.class);
    sources.forEach(source -> sample.merge(source.grant, source.byteCount.getAsLong(), Long::sum));
    usedBytes = sample;
    if (parent != null) {
      parent.sampleUsage();
    }
  }

  /** Returns what the other consumers leave for {@link MemoryGrant#BLOCKS}; it can be negative. */
  public long getSpareBytes() {
    return sharedBytes
        - sumOtherBytes()
        - (parent == null ? 0 : parent.sumOtherBytes() / parent.slices.size());
  }

  private long sumOtherBytes() {
    return usedBytes.entrySet().stream()
        .filter(usage -> usage.getKey() != MemoryGrant.BLOCKS && usage.getKey().isShared())
        .mapToLong(Map.Entry::getValue)
        .sum();
  }
}

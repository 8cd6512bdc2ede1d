package io.epochsync.cli.warmup;

import com.sun.management.UnixOperatingSystemMXBean;
import io.epochsync.cluster.runtime.MemoryGrant;
import io.epochsync.cluster.runtime.MemoryPool;
import java.io.IOException;
import java.lang.management.ManagementFactory;

/**
 * What a real node leaves for its warm-up, which must never make it run out of a resource.
 *
 * @param sparePoolBytes the part of the heap's pool that the node does not use
 * @param nativeBytes the machine's or the container's memory beyond the heap and the whole cache
 */
record Headroom(long sparePoolBytes, long nativeBytes, long freeDescriptorCount) {
  private static final long MIN_SPARE_POOL_BYTES = 160L << 20;

  /** For the JVM, the stores of all nodes, the private nodes' files, and the generator. */
  private static final long MIN_NATIVE_BYTES = 1_536L << 20;

  /** The real node keeps as many as the private ones take. */
  private static final long MIN_DESCRIPTOR_COUNT = 2L * PrivateCluster.MAX_DESCRIPTOR_COUNT;

  static Headroom measure(MemoryPool memory) {
    var system = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);
    return new Headroom(
        memory.getSpareBytes(),
        system.getTotalMemorySize()
            - Runtime.getRuntime().maxMemory()
            - memory.getGrantedBytes(MemoryGrant.CACHE),
        system.getMaxFileDescriptorCount() - system.getOpenFileDescriptorCount());
  }

  /** Throws unless a warm-up can start. */
  void requireForStart() throws IOException {
    requireHeadroom(MIN_DESCRIPTOR_COUNT);
  }

  /** Throws unless a warm-up, which has taken its descriptors, can continue. */
  void requireForContinuation() throws IOException {
    requireHeadroom(MIN_DESCRIPTOR_COUNT - PrivateCluster.MAX_DESCRIPTOR_COUNT);
  }

  private void requireHeadroom(long minDescriptorCount) throws IOException {
    requireAtLeast("MiB of the memory pool", sparePoolBytes >> 20, MIN_SPARE_POOL_BYTES >> 20);
    requireAtLeast("MiB outside the heap", nativeBytes >> 20, MIN_NATIVE_BYTES >> 20);
    requireAtLeast("file descriptors", freeDescriptorCount, minDescriptorCount);
  }

  private static void requireAtLeast(String unit, long value, long minimum) throws IOException {
    if (value < minimum) {
      throw new IOException(value + " " + unit + " are free, expected at least " + minimum);
    }
  }
}

package io.epochsync.simulation;

import io.epochsync.cluster.data.admission.DiskSpace;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.workload.Choices;

/** Varies the disk space that the nodes announce, so that handoffs wait and are canceled. */
final class DiskSpaceInjector {
  private static final long RESERVE_BYTES = 4 << 20;
  private static final long AMPLE_BYTES = 1L << 40;

  private final SimulatedCluster cluster;
  private final Choices choices;

  DiskSpaceInjector(SimulatedCluster cluster) {
    this.cluster = cluster;
    choices = new Choices(cluster.getScheduler().createRandom());
  }

  /** Changes the space at random times. From {@code endMillis} on, it is ample. */
  void varySpaceUntil(long endMillis) {
    boolean hasEnded = cluster.getScheduler().getTimeMillis() >= endMillis;
    DiskSpace space = new DiskSpace(hasEnded ? AMPLE_BYTES : drawFreeBytes(), RESERVE_BYTES);
    cluster.getNodes().forEach(node -> node.setDiskSpace(space));
    if (!hasEnded) {
      cluster
          .getScheduler()
          .scheduleMillis(choices.drawLogUniform(500, 8_000), () -> varySpaceUntil(endMillis));
    }
  }

  /** A small handoff leaves half of the reserve, and an urgent one a quarter. */
  private long drawFreeBytes() {
    return switch (choices.random().nextInt(6)) {
      case 0 -> 0;
      case 1, 2 -> RESERVE_BYTES / 2;
      case 3, 4 -> RESERVE_BYTES / 2 + choices.drawLogUniform(500, 100_000);
      default -> AMPLE_BYTES;
    };
  }
}

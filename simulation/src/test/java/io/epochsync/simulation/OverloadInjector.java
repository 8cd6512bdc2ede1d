package io.epochsync.simulation;

import io.epochsync.cluster.api.Caller;
import io.epochsync.cluster.api.RequestDeadline;
import io.epochsync.consensus.simulated.SimulatedEventLoop;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.workload.Choices;
import java.util.concurrent.CompletableFuture;

/**
 * Gives nodes the queues of a reconnection storm, which four tablets cannot cause: bulk pushes wait
 * for admission, so followers postpone their entries, and other tasks overtake bulk tasks.
 */
final class OverloadInjector {
  /** Exceeds the largest window of admitted pushes. */
  private static final int BODY_BYTES = 8 << 20;

  private final SimulatedCluster cluster;
  private final Choices choices;

  OverloadInjector(SimulatedCluster cluster) {
    this.cluster = cluster;
    choices = new Choices(cluster.getScheduler().createRandom());
  }

  /** In half of the seeds, overloads random nodes repeatedly for {@code durationMillis}. */
  void startOverloads(long durationMillis) {
    if (choices.drawBoolean(0.5)) {
      injectNextOverload(cluster.getScheduler().getTimeMillis() + durationMillis);
    }
  }

  private void injectNextOverload(long endMillis) {
    if (cluster.getScheduler().getTimeMillis() < endMillis) {
      overloadNode(
          cluster,
          choices.selectElement(cluster.getNodes()),
          choices.drawLogUniform(100, 2_000),
          choices.drawLogUniform(100, 500_000));
      cluster
          .getScheduler()
          .scheduleMillis(choices.drawLogUniform(50, 1_000), () -> injectNextOverload(endMillis));
    }
  }

  /**
   * Occupies each shard's window with a push that has no mutations and takes {@code
   * durationMillis}.
   */
  static void overloadNode(
      SimulatedCluster cluster, SimulatedNode node, long durationMillis, int bulkDelayMicros) {
    SimulatedEventLoop loop = node.getMachine().getLoop();
    for (int index = 0; index < loop.getShardLoops().size(); index++) {
      int shardIndex = index;
      cluster.callNode(
          node,
          process -> {
            RequestDeadline deadline = process.getSyncService().createPushDeadline(() -> false);
            return node.getShardService(shardIndex)
                .admitBulkPush(
                    new Caller("overload", "overload", false, Long.MAX_VALUE),
                    null,
                    BODY_BYTES,
                    deadline,
                    _ -> {
                      loop.setBulkDelayMicros(bulkDelayMicros);
                      CompletableFuture<Void> end = new CompletableFuture<>();
                      loop.getShardLoops()
                          .get(shardIndex)
                          .schedule(durationMillis, () -> end.complete(null));
                      return end.thenRun(() -> loop.setBulkDelayMicros(0));
                    });
          });
    }
  }
}

package io.epochsync.cluster.runtime;

/**
 * The timing and throttling of the control plane. The controller's leader applies its own values,
 * so give every node the same ones.
 *
 * @param heartbeatMillis the interval between a node's reports to the controller, which {@link
 *     #scaleToCluster} lengthens. A node is down after five intervals of silence.
 * @param replacementTimeoutMillis the silence after which a node is dead and its replicas are
 *     recreated on other nodes
 * @param maxMovesPerNode how many replicas may be moving to, or from, one node at a time
 * @param loadWindowMillis how long a node must stay overloaded before leaders or replicas move
 *     because of load
 * @param handoverTimeoutMillis how long a stopping node tries to hand over its leaders and to save
 *     checkpoints
 */
public record ControlConfig(
    long heartbeatMillis,
    long replacementTimeoutMillis,
    int maxMovesPerNode,
    long loadWindowMillis,
    long handoverTimeoutMillis) {

  /** The settings for production. */
  public static final ControlConfig DEFAULT = new ControlConfig(500, 300_000, 2, 1_800_000, 5_000);

  /** A controller with one core must have time for its partitions too. */
  private static final long MAX_HEARTBEATS_PER_SECOND = 400;

  public ControlConfig {
    requireAtLeast("heartbeatMillis", heartbeatMillis, 50);
    requireAtLeast("replacementTimeoutMillis", replacementTimeoutMillis, 10 * heartbeatMillis);
    requireAtLeast("maxMovesPerNode", maxMovesPerNode, 1);
    requireAtLeast("loadWindowMillis", loadWindowMillis, 10 * heartbeatMillis);
    requireAtLeast("handoverTimeoutMillis", handoverTimeoutMillis, 0);
  }

  /** Returns the silence after which a node is down. */
  public long getDownTimeoutMillis() {
    return 5 * heartbeatMillis;
  }

  /** Returns the settings with which {@code nodeCount} nodes do not overload the controller. */
  public ControlConfig scaleToCluster(int nodeCount) {
    long intervalMillis =
        Math.clamp(
            1_000L * nodeCount / MAX_HEARTBEATS_PER_SECOND,
            heartbeatMillis,
            Math.min(replacementTimeoutMillis, loadWindowMillis) / 10);
    return new ControlConfig(
        intervalMillis,
        replacementTimeoutMillis,
        maxMovesPerNode,
        loadWindowMillis,
        handoverTimeoutMillis);
  }

  public ControlConfig withReplacementTimeoutMillis(long millis) {
    return new ControlConfig(
        heartbeatMillis, millis, maxMovesPerNode, loadWindowMillis, handoverTimeoutMillis);
  }

  private static void requireAtLeast(String name, long value, long minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(
          name + " must be at least " + minimum + ", but is " + value);
    }
  }
}

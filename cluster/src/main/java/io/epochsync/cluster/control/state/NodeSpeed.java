package io.epochsync.cluster.control.state;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.protocol.Tag;

/**
 * The speed of a node relative to the other nodes, which sets its share of the leaders. The node
 * repeats the controller's last value in its heartbeats, so that the next leader of the controller
 * continues with it.
 *
 * @param permille 1,000 for a node that is about as fast as most, and 0 for a slow node
 * @param signal the measurement that gives the lowest speed
 * @param reason that measurement's values, for operators
 */
public record NodeSpeed(int permille, Signal signal, String reason) {
  public static final NodeSpeed FULL = new NodeSpeed(1_000, Signal.CORES, "");
  public static final RecordCodec<NodeSpeed> CODEC = RecordCodec.of(NodeSpeed.class);

  /** A measurement that is compared between nodes. */
  public enum Signal {
    @Tag(0)
    CORES,
    @Tag(1)
    PAUSES,
    @Tag(2)
    SYNC,
    @Tag(3)
    ROUND_TRIP,
    @Tag(4)
    REQUESTS,
    @Tag(5)
    PRESSURE,
    /** Only a controller of an earlier release lowers a speed by it. */
    @Tag(6)
    WAITING_PUSHES
  }

  public boolean isReduced() {
    return permille < FULL.permille;
  }

  public String describeReduction() {
    return reason
        + (isSlow() ? ", so it leads nothing" : ", so its speed is " + permille / 10 + "%");
  }

  /** A slow node leads nothing, and sends its clients to other nodes. */
  public boolean isSlow() {
    return permille == 0;
  }
}

package io.epochsync.cluster.control.state;

import io.epochsync.cluster.api.ClusterStatus;
import io.epochsync.cluster.runtime.CpuUsage;
import io.epochsync.core.model.RecordCodec;
import java.util.List;

/**
 * What a node has measured since its previous heartbeat.
 *
 * @param syncMicros the mean duration of a sync of the log, or 0 if there was none
 * @param requestMillis the median latency of the live pushes that it has answered, or 0
 * @param load the work that the node's replicas served per second
 * @param waitingPushCount the bulk pushes that wait for their admission now
 * @param roundTrips the shortest recent round trip to each node that shares a group with it
 */
public record NodePressure(
    CpuUsage cpu,
    long syncMicros,
    long requestMillis,
    long load,
    int waitingPushCount,
    List<RoundTrip> roundTrips) {
  static final RecordCodec<NodePressure> CODEC = RecordCodec.of(NodePressure.class);

  public ClusterStatus.Sample createSample() {
    return new ClusterStatus.Sample(requestMillis, cpu.pressurePermille() / 10);
  }

  /** The time in which {@code node} has answered a probe. */
  public record RoundTrip(int node, long millis) {}
}

package io.epochsync.cluster.control.rpc;

import io.epochsync.cluster.api.ClusterStatus;
import io.epochsync.core.model.RecordCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of a {@link ClusterStatus.Node} that only the controller's leader knows. */
public record NodePerformance(
    int node,
    ClusterStatus.Sample latest,
    List<ClusterStatus.Sample> history,
    @Nullable String slowReason) {
  public static final RecordCodec<NodePerformance> CODEC = RecordCodec.of(NodePerformance.class);

  /** Returns that of a node which has not reported. */
  public static NodePerformance createUnknown(int node) {
    return new NodePerformance(node, new ClusterStatus.Sample(0, 0), List.of(), null);
  }
}

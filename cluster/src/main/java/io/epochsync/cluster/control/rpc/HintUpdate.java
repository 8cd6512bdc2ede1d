package io.epochsync.cluster.control.rpc;

import io.epochsync.cluster.spi.NodeCapacity;
import io.epochsync.core.model.RecordCodec;
import java.util.List;

/**
 * What the controller has learned from heartbeats since the position of a {@link HintRequest}.
 *
 * @param slowNodes all nodes that are slow now
 * @param hasRemoval whether a revoke or purge may have happened since then
 */
public record HintUpdate(
    Position position,
    List<Leader> leaders,
    List<NodeCapacity.Report> capacities,
    List<Integer> slowNodes,
    boolean hasRemoval) {
  static final RecordCodec<HintUpdate> CODEC = RecordCodec.of(HintUpdate.class);

  /** {@code tableId} is random for each leader of the controller, and counts its own versions. */
  public record Position(long tableId, long version) {
    public static final Position START = new Position(0, 0);
  }

  public record Leader(int partition, int node) {}
}

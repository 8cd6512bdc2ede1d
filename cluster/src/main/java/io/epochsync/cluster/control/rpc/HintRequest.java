package io.epochsync.cluster.control.rpc;

import io.epochsync.cluster.spi.NodeCapacity;
import io.epochsync.core.model.RecordCodec;

/**
 * The part of a heartbeat that the controller passes on to the other nodes.
 *
 * @param position that of the last {@link HintUpdate} that the node has applied
 * @param removalCount grows with each revoke or purge that a leader on the node takes part in
 */
public record HintRequest(HintUpdate.Position position, NodeCapacity capacity, long removalCount) {
  public static final RecordCodec<HintRequest> CODEC = RecordCodec.of(HintRequest.class);
}

package io.epochsync.consensus.peer;

import java.util.List;

/** A message between nodes. A frame of the network holds any number of them. */
public sealed interface PeerMessage {
  /**
   * A message between two replicas of {@code group}, whose nodes the connection identifies.
   *
   * @param term the sender's current term, also in a pre-vote
   */
  record GroupMessage(
      int group, long senderGeneration, long targetGeneration, int term, RaftMessage body)
      implements PeerMessage {}

  /**
   * Replaces the heartbeats and their responses of all quiescent groups that two nodes share. It
   * confirms no read, and {@code groups} is never empty.
   */
  record Keepalive(List<QuiescentGroup> groups) implements PeerMessage {}

  /** The sender leads {@code group} in {@code term}, or else has heard the receiver lead it. */
  record QuiescentGroup(int group, int term, boolean isLeader) {}

  /**
   * A request to the shard that owns {@code group}, or to each one if that is {@link #ALL_SHARDS}.
   */
  record RpcRequest(long callId, int group, int type, byte[] payload) implements PeerMessage {
    static final int ALL_SHARDS = -1;
  }

  /** A response. The payload of a failure is its description in UTF-8. */
  record RpcResponse(long callId, boolean isFailure, byte[] payload) implements PeerMessage {}
}

package io.epochsync.consensus.peer;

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
   * A request to the shard that owns {@code group}, or to each one if that is {@link #ALL_SHARDS}.
   */
  record RpcRequest(long callId, int group, int type, byte[] payload) implements PeerMessage {
    static final int ALL_SHARDS = -1;
  }

  /** A response. The payload of a failure is its description in UTF-8. */
  record RpcResponse(long callId, boolean isFailure, byte[] payload) implements PeerMessage {}
}

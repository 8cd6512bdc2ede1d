package io.epochsync.consensus;

import io.epochsync.consensus.runtime.Network;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Requests between shards, over the batched connections that Raft uses. A request or its response
 * can be lost or delivered twice. All methods and futures run on the event loop.
 */
public interface PeerRpc {
  /** The largest request or response. The rest of its frame is for the messages that precede it. */
  int MAX_RPC_BYTES = Network.MAX_FRAME_BYTES - (512 << 10);

  /** Serves the requests of one type. A future that fails sends a failure to the caller. */
  interface Handler {
    CompletableFuture<byte[]> handleRequest(int sourceNode, byte[] request);
  }

  /**
   * Registers this shard's handler of {@code type}. Types below 16 belong to the consensus module.
   */
  void registerHandler(int type, Handler handler);

  /**
   * Sends {@code request} to the shard of {@code node} that owns {@code group}, whether or not it
   * has a replica. That may be this shard. {@link RaftHost#CONTROLLER_GROUP} selects the main
   * shard. The future fails with {@link UnavailableException} after {@code timeoutMillis}, or
   * sooner if the connection fails.
   */
  CompletableFuture<byte[]> call(int node, int group, int type, byte[] request, long timeoutMillis);

  /**
   * Sends the frame for {@code node} at the end of this loop iteration, although a busy node would
   * let it wait for more messages. Returns false, and has no effect, while such calls are frequent.
   */
  boolean expediteFrame(int node);

  /** As {@link #call}, with the response of every shard of {@code node}. It fails if any does. */
  CompletableFuture<List<byte[]>> callAllShards(
      int node, int type, byte[] request, long timeoutMillis);
}

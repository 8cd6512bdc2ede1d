package io.epochsync.consensus;

import java.util.concurrent.CompletableFuture;

/**
 * Requests between nodes, over the batched connections that Raft uses. A request or its response
 * can be lost or delivered twice. All methods and futures run on the event loop.
 */
public interface PeerRpc {
  /** Serves the requests of one type. A future that fails sends a failure to the caller. */
  interface Handler {
    CompletableFuture<byte[]> handleRequest(int sourceNode, byte[] request);
  }

  /** Registers the handler of {@code type}. Types below 16 belong to the consensus module. */
  void registerHandler(int type, Handler handler);

  /**
   * Sends {@code request} to {@code node}, which may be this node. The future fails with {@link
   * UnavailableException} after {@code timeoutMillis}, or sooner if the connection fails.
   */
  CompletableFuture<byte[]> call(int node, int type, byte[] request, long timeoutMillis);
}

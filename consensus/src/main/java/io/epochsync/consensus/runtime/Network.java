package io.epochsync.consensus.runtime;

import io.epochsync.consensus.RestoreNames;
import io.epochsync.consensus.UnavailableException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Frames between the nodes of one cluster. Connections open on demand, and close when idle. A frame
 * can be lost, delayed, reordered or duplicated, but never altered, and no frame of a peer's
 * earlier process arrives after a frame of its later one. All methods, callbacks and futures run on
 * the main shard's loop.
 */
public interface Network {
  /** The largest frame, discovery request or discovery response. */
  int MAX_FRAME_BYTES = 32 << 20;

  /** Receives what peers send. */
  interface Receiver {
    void onFrame(int sourceNode, byte[] frame);

    /**
     * Reports that frames to or from {@code node} may have been lost. A connection that fails is
     * opened again at once, so the end of a peer's process is reported as a refusal without any
     * send, unless the two nodes have exchanged no frame for minutes.
     *
     * @param isRefused whether the peer's host refused a connection, which means that the peer's
     *     process is not running
     */
    void onConnectionFailure(int node, boolean isRefused);
  }

  /** Serves {@link #discover} requests. A future that fails sends a failure to the caller. */
  interface DiscoveryHandler {
    CompletableFuture<byte[]> handleRequest(byte[] request);
  }

  /** Starts to exchange frames with nodes that have the same {@code clusterId}. Call it once. */
  void start(long clusterId, int localNode, Receiver receiver);

  /** Refuses each peer that is incompatible with the value of {@code names} when it connects. */
  void setRestoreNames(Supplier<RestoreNames> names);

  /** Sets or changes the address of {@code node}, as {@code host:port}. */
  void setAddress(int node, String address);

  /** Closes the connection of {@link #send} to {@code node}, so that a new one replaces it. */
  void resetConnection(int node);

  /** Forgets the address of {@code node} and closes its connections. */
  void removeAddress(int node);

  /**
   * Queues the first {@code length} bytes of {@code frame} for another node, without keeping the
   * array. A frame that cannot be queued is dropped and reported as a connection failure.
   */
  void send(int node, byte[] frame, int length);

  /** Like {@link #send}, on a path where {@code frame} does not delay that method's frames. */
  default void sendBulk(int node, byte[] frame, int length) {
    send(node, frame, length);
  }

  /** Sets the handler of requests from nodes that may not have an identity yet. */
  void setDiscoveryHandler(DiscoveryHandler handler);

  /**
   * Sends one request to the discovery handler at {@code address}. It works before {@link #start}
   * on both sides, and so does not check cluster IDs. The future fails with {@link
   * UnavailableException}.
   */
  CompletableFuture<byte[]> discover(String address, byte[] request, long timeoutMillis);
}

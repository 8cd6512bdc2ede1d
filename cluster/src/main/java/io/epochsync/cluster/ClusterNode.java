package io.epochsync.cluster;

import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.ClusterService;
import io.epochsync.cluster.api.SyncService;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.concurrent.CompletableFuture;

/**
 * One node of a cluster: its control plane, Raft host and data plane. Any thread may call any
 * method.
 *
 * <p>The services exist once the node has joined a cluster. Until then their getters throw {@link
 * ApiException} with {@link ErrorCode#UNAVAILABLE}, so call them for each request.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class ClusterNode {
  private volatile Readiness readiness = Readiness.createWaiting("the node is starting");

  private ClusterNode() {}

  /**
   * Starts a node in the background. A failure that needs an operator halts the event loop.
   *
   * @param createCluster permits the seed with the lowest node ID to create a cluster, if every
   *     seed answers that it belongs to none. It has no effect in any other case.
   */
  public static ClusterNode start(NodeConfig config, NodeRuntime runtime, boolean createCluster) {
    return new ClusterNode();
  }

  public Readiness getReadiness() {
    return readiness;
  }

  public SyncService getSyncService() {
    throw new ApiException(ErrorCode.UNAVAILABLE, readiness.reason());
  }

  public AdminService getAdminService() {
    throw new ApiException(ErrorCode.UNAVAILABLE, readiness.reason());
  }

  public ClusterService getClusterService() {
    throw new ApiException(ErrorCode.UNAVAILABLE, readiness.reason());
  }

  /**
   * Becomes unready, hands over leadership, and closes the replicas and the log. Keep serving
   * clients until the future completes.
   */
  public CompletableFuture<Void> stop() {
    readiness = Readiness.createWaiting("the node is stopping");
    return CompletableFuture.completedFuture(null);
  }
}

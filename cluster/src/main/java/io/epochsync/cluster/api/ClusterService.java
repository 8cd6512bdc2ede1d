package io.epochsync.cluster.api;

import io.epochsync.core.model.TeamRef;
import io.epochsync.core.recovery.ClusterManifest;
import io.epochsync.protocol.ApiException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The calls of operators on the cluster. Any thread may call them, on any node. Futures complete on
 * the event loop and fail only with {@link ApiException}.
 *
 * <p>A call that changes a node completes when the controller has committed the change. Replicas
 * then move in the background, and {@link #getStatus} shows their progress. Its result says whether
 * a mode changed.
 */
public interface ClusterService {
  /** The newest cursor key. {@code isChanged} is false if its rotation was already under way. */
  record KeyRotation(boolean isChanged, int keyId) {}

  /**
   * Returns the controller's status, or this node's cached one if the controller is unavailable.
   */
  CompletableFuture<ClusterStatus> getStatus();

  /**
   * Returns true as soon as the node with {@code clientUrl} has stopped responding to this one,
   * which itself reaches the controller. Returns false within about 15 s otherwise.
   */
  CompletableFuture<Boolean> watchPeer(String clientUrl);

  /** Returns up to {@code limit} teams whose IDs follow {@code after}, in ID order. */
  CompletableFuture<AdminService.Listing<TeamRef>> listTeams(@Nullable String after, int limit);

  /**
   * Returns everything that a backup needs of what the controller has committed before the call.
   */
  CompletableFuture<ClusterManifest> readManifest();

  /** Commits {@code step}, and returns the manifest after it. */
  CompletableFuture<ClusterManifest> advanceRestore(ClusterManifest.Step step);

  /**
   * Makes {@code nodes} take their share of replicas. A new node joins by itself when it starts, so
   * this call activates a spare, cancels a drain, or lets a removed node join again.
   */
  CompletableFuture<Boolean> addNodes(AdminCall call, int... nodes);

  /** Moves every replica off {@code nodes}, which stay in the cluster and forward requests. */
  CompletableFuture<Boolean> drainNodes(AdminCall call, int... nodes);

  /**
   * Moves every replica off {@code nodes}, running or not, and then removes them from the cluster.
   */
  CompletableFuture<Boolean> removeNodes(AdminCall call, int... nodes);

  /** Activates {@code replacementNode}, which must have joined, and removes {@code node}. */
  CompletableFuture<Boolean> replaceNode(AdminCall call, int node, int replacementNode);

  /**
   * Returns what could be lost if {@code node} never returns, and changes nothing. It works without
   * the controller. Fails if the node is running, or if a group cannot continue without it.
   */
  CompletableFuture<LossAssessment> assessLoss(int node);

  /**
   * States permanently that {@code node} never returns, so that no restarted replica waits for it.
   * Returns false if that was known. It works without the controller.
   *
   * @param confirmation must equal that of a current {@link #assessLoss}
   * @param callerCheck runs after the other nodes have answered, which may know of a suspension
   */
  CompletableFuture<Boolean> declareLost(
      AdminCall call, int node, String confirmation, Supplier<CompletableFuture<Void>> callerCheck);

  /** Starts to sign cursors with a new key, and returns its ID. Earlier cursors stay valid. */
  CompletableFuture<KeyRotation> rotateCursorKey(AdminCall call);

  /**
   * Starts a new history after a restore from copies of disks, and closes the cluster to tablets on
   * every node. Returns false if a restore with {@code name} was declared before.
   */
  CompletableFuture<Boolean> declareRestore(AdminCall call, String name);

  /** Serves tablets again. Returns false if the cluster was open. */
  CompletableFuture<Boolean> openCluster(AdminCall call);

  /** Raises the feature level permanently. Every node must be up and support {@code level}. */
  CompletableFuture<Boolean> commitFeatureLevel(AdminCall call, int level);
}

package io.epochsync.cluster.control.controller;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.control.replica.ReplicaStorage;
import io.epochsync.cluster.control.rpc.ControllerClient;
import io.epochsync.cluster.control.rpc.ControllerRequest;
import io.epochsync.cluster.control.rpc.ControllerResponse;
import io.epochsync.cluster.control.state.StateCache;
import io.epochsync.cluster.runtime.ControlConfig;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.cluster.spi.DataPlane;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.RaftGroup;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.ReplicatedStateMachine;
import io.epochsync.consensus.runtime.Disk;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.StateFile;
import io.epochsync.core.store.CorruptStoreException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Opens this node's replica of the controller, if it has one, and receives {@link
 * ControllerRequest}s. Runs on the event loop.
 */
public final class ControllerHost implements ReplicaStorage {
  private static final String FILE_NAME = "controller-state";

  private final EventLoop loop;
  private final PeerRpc rpc;
  private final ControlConfig config;
  private final StateCache cache;
  private final StateFile file;
  private @Nullable RaftGroup group;
  private @Nullable ControllerLeader leader;

  public ControllerHost(
      EventLoop loop, Disk disk, PeerRpc rpc, StateCache cache, ControlConfig config) {
    this.loop = loop;
    this.config = config;
    this.cache = cache;
    file = new StateFile(loop, disk, FILE_NAME);
    this.rpc = rpc;
    rpc.registerHandler(
        RpcTypes.CONTROLLER, (_, request) -> handleRequest(ControllerRequest.decode(request)));
  }

  @Override
  public CompletableFuture<DataPlane.Replica> openReplica(
      Consumer<RuntimeException> failureHandler) {
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    file.readContent(
        content -> {
          if (content.damage() == null) {
            result.complete(content.bytes());
          } else {
            result.completeExceptionally(new CorruptStoreException(content.damage(), null));
          }
        });
    return result.thenApply(bytes -> new ControllerReplica(bytes, failureHandler));
  }

  @Override
  public CompletableFuture<Void> deleteState() {
    return file.writeContent(() -> new byte[0]);
  }

  /** Completes when the controller no longer uses the disk. Close its replica first. */
  public CompletableFuture<Void> close() {
    return file.close();
  }

  private CompletableFuture<byte[]> handleRequest(ControllerRequest request) {
    if (leader != null) {
      return leader.handleRequest(request).thenApply(ControllerResponse::encode);
    }
    int leaderNode = group == null ? RaftGroup.NO_LEADER : group.getLeaderNode();
    if (!request.unreachableNodes().contains(leaderNode)) {
      return completedFuture(new ControllerResponse.Redirect(leaderNode).encode());
    }
    return rpc.call(
            leaderNode,
            RaftHost.CONTROLLER_GROUP,
            RpcTypes.CONTROLLER,
            request.createRelayedRequest().encode(),
            ControllerClient.RELAY_TIMEOUT_MILLIS)
        .<ControllerResponse>thenApply(
            response -> new ControllerResponse.Relayed(leaderNode, response))
        .exceptionally(_ -> new ControllerResponse.Redirect(RaftGroup.NO_LEADER))
        .thenApply(ControllerResponse::encode);
  }

  private void stopLeader() {
    if (leader != null) {
      leader.stop();
      leader = null;
    }
  }

  private final class ControllerReplica implements DataPlane.Replica {
    private final ControllerStateMachine stateMachine;

    ControllerReplica(byte[] fileContent, Consumer<RuntimeException> failureHandler) {
      stateMachine =
          new ControllerStateMachine(
              file,
              fileContent,
              cache.getState()::getRecords,
              this::handleLeadershipChange,
              failureHandler);
    }

    private void handleLeadershipChange(boolean isLeader) {
      stopLeader();
      if (isLeader) {
        leader = new ControllerLeader(loop, config, requireNonNull(group), stateMachine);
      }
    }

    @Override
    public ReplicatedStateMachine getStateMachine() {
      return stateMachine;
    }

    @Override
    public void start(RaftGroup startedGroup) {
      group = startedGroup;
    }

    @Override
    public long getLoadCounter() {
      return 0;
    }

    @Override
    public CompletableFuture<Void> close() {
      stopLeader();
      group = null;
      return completedFuture(null);
    }
  }
}

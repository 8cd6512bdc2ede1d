package io.epochsync.cluster.control.rpc;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.ClusterStatus;
import io.epochsync.cluster.control.state.HistoryLoss;
import io.epochsync.cluster.control.state.NodeDescriptor;
import io.epochsync.cluster.control.state.NodeReport;
import io.epochsync.cluster.control.state.Observation;
import io.epochsync.cluster.control.state.RecentCalls;
import io.epochsync.cluster.control.state.StateCache;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.RaftGroup;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.Backoff;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.recovery.ClusterManifest;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.ErrorCode;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the controller's leader and sends requests to it. Each success updates the node's {@link
 * StateCache} before its future completes. Futures fail with {@link UnavailableException}, or with
 * {@link ApiException} for a refusal. While only the link to the leader is cut, a follower relays
 * the requests. Runs on the event loop.
 */
public final class ControllerClient {
  /** The controller's view of the cluster. */
  public record Status(
      boolean hasConverged, Observation observation, List<NodePerformance> performances) {}

  private record Call(
      ControllerRequest.Type type,
      byte[] body,
      long deadlineMillis,
      int failureCount,
      CompletableFuture<ByteReader> result) {
    Call addFailure() {
      return new Call(type, body, deadlineMillis, failureCount + 1, result);
    }
  }

  private static final long ATTEMPT_TIMEOUT_MILLIS = 1_500;

  /** A relay gives up before its caller, which would otherwise count it as unreachable. */
  public static final long RELAY_TIMEOUT_MILLIS = ATTEMPT_TIMEOUT_MILLIS - 100;

  /** Longer than an election, so that callers do not notice a change of leader. */
  static final long CALL_TIMEOUT_MILLIS = 5_000;

  private static final long STATUS_TIMEOUT_MILLIS = 2_000;

  private final EventLoop loop;
  private final PeerRpc rpc;
  private final StateCache cache;

  /** The nodes that have failed a request since the leader last answered directly. */
  private final Set<Integer> unreachableNodes = new TreeSet<>();

  /** The leader, or the follower that relays to it. */
  private int leaderNode = RaftGroup.NO_LEADER;

  private int lastFailedNode = RaftGroup.NO_LEADER;
  private int memberIndex;
  private long responseMillis;
  private boolean isProbing;

  public ControllerClient(EventLoop loop, PeerRpc rpc, StateCache cache) {
    this.loop = loop;
    this.rpc = rpc;
    this.cache = cache;
    responseMillis = loop.getMonotonicMillis();
  }

  /** Returns the time since a request last succeeded, or since this client was created. */
  public long getSilenceMillis() {
    return loop.getMonotonicMillis() - responseMillis;
  }

  /** Sends {@code report} once, because a repeated report would be out of date. */
  public CompletableFuture<HeartbeatResponse> sendHeartbeat(NodeReport report, HintRequest hints) {
    ByteWriter body = new ByteWriter();
    report.write(body);
    HintRequest.CODEC.write(hints, body);
    return startCall(ControllerRequest.Type.HEARTBEAT, body, 0).thenApply(HeartbeatResponse::read);
  }

  public CompletableFuture<Void> synchronizeCache() {
    return runCommand(ControllerRequest.Type.SYNCHRONIZE, new ByteWriter());
  }

  public CompletableFuture<Void> createTeams(Collection<String> teams) {
    return runCommand(ControllerRequest.Type.CREATE_TEAMS, new ByteWriter().writeStrings(teams));
  }

  public CompletableFuture<Void> registerNode(NodeDescriptor descriptor) {
    ByteWriter body = new ByteWriter();
    descriptor.write(body);
    return runCommand(ControllerRequest.Type.REGISTER_NODE, body);
  }

  public CompletableFuture<RecentCalls.Call> changeModes(
      AdminCall call, Map<Integer, ClusterStatus.NodeMode> modes) {
    return new OperatorExchange(loop, this, call)
        .sendRequest(
            ControllerRequest.Type.CHANGE_MODES,
            new ByteWriter()
                .writeList(
                    new TreeMap<>(modes).entrySet(),
                    (entry, writer) ->
                        writer.writeVarint(entry.getKey()).writeEnum(entry.getValue())));
  }

  public CompletableFuture<RecentCalls.Call> rotateCursorKey(AdminCall call) {
    return new OperatorExchange(loop, this, call)
        .sendRequest(ControllerRequest.Type.ROTATE_CURSOR_KEY, new ByteWriter());
  }

  public CompletableFuture<RecentCalls.Call> commitFeatureLevel(AdminCall call, int level) {
    return new OperatorExchange(loop, this, call)
        .sendRequest(
            ControllerRequest.Type.COMMIT_FEATURE_LEVEL, new ByteWriter().writeVarint(level));
  }

  public CompletableFuture<RecentCalls.Call> declareRestore(AdminCall call, String name) {
    return new OperatorExchange(loop, this, call)
        .sendRequest(ControllerRequest.Type.DECLARE_RESTORE, new ByteWriter().writeString(name));
  }

  public CompletableFuture<Void> declareLoss(HistoryLoss loss) {
    return runCommand(
        ControllerRequest.Type.DECLARE_LOSS,
        new ByteWriter().writeRaw(HistoryLoss.CODEC.encode(loss)));
  }

  public CompletableFuture<RecentCalls.Call> openCluster(AdminCall call) {
    return new OperatorExchange(loop, this, call)
        .sendRequest(ControllerRequest.Type.OPEN_CLUSTER, new ByteWriter());
  }

  /** Stores {@code isChanged} as the result of {@code call} unless it has one, and returns that. */
  public CompletableFuture<RecentCalls.Call> recordCall(AdminCall call, boolean isChanged) {
    return new OperatorExchange(loop, this, call)
        .sendRequest(ControllerRequest.Type.RECORD_CALL, new ByteWriter().writeBoolean(isChanged));
  }

  public CompletableFuture<Void> advanceRestore(ClusterManifest.Step step) {
    return runCommand(
        ControllerRequest.Type.ADVANCE_RESTORE,
        new ByteWriter().writeRaw(ClusterManifest.Step.CODEC.encode(step)));
  }

  public CompletableFuture<Status> getStatus() {
    return startCall(ControllerRequest.Type.GET_STATUS, new ByteWriter(), STATUS_TIMEOUT_MILLIS)
        .thenApply(
            reader ->
                new Status(
                    reader.readBoolean(),
                    Observation.read(reader),
                    reader.readList(input -> NodePerformance.CODEC.decode(input.readBytes()))));
  }

  private CompletableFuture<Void> runCommand(ControllerRequest.Type type, ByteWriter body) {
    return startCall(type, body, CALL_TIMEOUT_MILLIS).thenAccept(_ -> {});
  }

  CompletableFuture<ByteReader> startCall(
      ControllerRequest.Type type, ByteWriter body, long timeoutMillis) {
    Call call =
        new Call(
            type,
            body.toByteArray(),
            loop.getMonotonicMillis() + timeoutMillis,
            0,
            new CompletableFuture<>());
    attemptCall(call);
    return call.result();
  }

  private void attemptCall(Call call) {
    int node = chooseNode();
    byte[] request =
        new ControllerRequest(
                call.type(),
                cache.getState().getVersion(),
                List.copyOf(unreachableNodes),
                call.body())
            .encode();
    Futures.onComplete(
        loop,
        rpc.call(
                node,
                RaftHost.CONTROLLER_GROUP,
                RpcTypes.CONTROLLER,
                request,
                ATTEMPT_TIMEOUT_MILLIS)
            .thenApply(ControllerResponse::decode),
        response -> {
          if (response instanceof ControllerResponse.Success) {
            unreachableNodes.clear();
          }
          handleResponse(call, node, response);
        },
        _ -> {
          unreachableNodes.add(node);
          retryCall(call, node, RaftGroup.NO_LEADER);
        });
  }

  /** Ends the relaying once {@code node} answers directly. */
  private void probeLeader(int node) {
    if (isProbing) {
      return;
    }
    isProbing = true;
    rpc.call(
            node,
            RaftHost.CONTROLLER_GROUP,
            RpcTypes.CHECK_RUNNING,
            new byte[0],
            ATTEMPT_TIMEOUT_MILLIS)
        .whenComplete(
            (_, failure) -> {
              isProbing = false;
              if (failure == null) {
                unreachableNodes.remove(node);
                leaderNode = node;
              }
            });
  }

  private int chooseNode() {
    if (leaderNode != RaftGroup.NO_LEADER) {
      return leaderNode;
    }
    List<Integer> nodes = getControllerNodes();
    int node = nodes.get(Math.floorMod(memberIndex++, nodes.size()));
    // Another timeout at the node that has just failed would let this node count as down.
    return node == lastFailedNode ? nodes.get(Math.floorMod(memberIndex++, nodes.size())) : node;
  }

  private List<Integer> getControllerNodes() {
    return cache.getState().getPlacement(RaftHost.CONTROLLER_GROUP).getHostedNodes();
  }

  private void handleResponse(Call call, int node, ControllerResponse response) {
    switch (response) {
      case ControllerResponse.Success(byte[] changes, long version, long digest, byte[] body) -> {
        leaderNode = node;
        responseMillis = loop.getMonotonicMillis();
        cache.applyChanges(changes);
        if (cache.getState().getVersion() == version && cache.getState().getDigest() != digest) {
          cache.haltOnDivergence();
        } else {
          call.result().complete(new ByteReader(body));
        }
      }
      case ControllerResponse.Relayed(int actualLeader, byte[] relayed) -> {
        probeLeader(actualLeader);
        handleResponse(call, node, ControllerResponse.decode(relayed));
      }
      case ControllerResponse.Rollback _ -> cache.haltOnDivergence();
      case ControllerResponse.Refusal(ErrorCode code, String detail) ->
          call.result().completeExceptionally(new ApiException(code, detail));
      case ControllerResponse.Redirect(int suggestedNode) -> retryCall(call, node, suggestedNode);
    }
  }

  private void retryCall(Call call, int failedNode, int suggestedNode) {
    lastFailedNode = failedNode;
    if (leaderNode == failedNode || leaderNode == RaftGroup.NO_LEADER) {
      leaderNode = suggestedNode;
    }
    if (loop.getMonotonicMillis() < call.deadlineMillis()) {
      Call retry = call.addFailure();
      loop.schedule(Backoff.REQUEST.getDelayMillis(retry.failureCount()), () -> attemptCall(retry));
    } else {
      call.result()
          .completeExceptionally(
              new UnavailableException(
                  "the controller is unavailable: it needs a majority of nodes "
                      + getControllerNodes()));
    }
  }
}

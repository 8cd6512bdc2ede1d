package io.epochsync.cluster.control.controller;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.epochsync.cluster.api.ClusterStatus;
import io.epochsync.cluster.api.ClusterStatus.NodeMode;
import io.epochsync.cluster.control.planning.FeatureLevelPlanner;
import io.epochsync.cluster.control.planning.LossPlanner;
import io.epochsync.cluster.control.planning.NodePlanner;
import io.epochsync.cluster.control.planning.RestoreStepPlanner;
import io.epochsync.cluster.control.planning.TeamPlacement;
import io.epochsync.cluster.control.rpc.ControllerRequest;
import io.epochsync.cluster.control.rpc.ControllerResponse;
import io.epochsync.cluster.control.rpc.HeartbeatResponse;
import io.epochsync.cluster.control.rpc.HintRequest;
import io.epochsync.cluster.control.rpc.NodePerformance;
import io.epochsync.cluster.control.rpc.OperatorCall;
import io.epochsync.cluster.control.state.ClusterState;
import io.epochsync.cluster.control.state.CursorKeyRing;
import io.epochsync.cluster.control.state.HistoryLoss;
import io.epochsync.cluster.control.state.HistoryRecord;
import io.epochsync.cluster.control.state.InconsistencyRecord;
import io.epochsync.cluster.control.state.NodeDescriptor;
import io.epochsync.cluster.control.state.NodeRecord;
import io.epochsync.cluster.control.state.NodeReport;
import io.epochsync.cluster.control.state.NodeSpeed;
import io.epochsync.cluster.control.state.Observation;
import io.epochsync.cluster.control.state.RecentCalls;
import io.epochsync.cluster.control.state.StateRecord;
import io.epochsync.cluster.runtime.ControlConfig;
import io.epochsync.consensus.RaftGroup;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.core.model.Lists;
import io.epochsync.core.recovery.ClusterManifest;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Serves the requests of one term of the controller's leadership, and drives its {@link Balancer}.
 * Runs on the event loop.
 */
final class ControllerLeader {
  private static final byte[] EMPTY_BODY = new byte[0];

  private final EventLoop loop;
  private final ControlConfig config;
  private final RaftGroup group;
  private final ClusterState state;
  private final ChangeQueue changes;
  private final CallRetention retention;
  private final FailureDetector detector;
  private final HintTable hints;
  private final Balancer balancer;
  private final PressureHistory history = new PressureHistory();
  private boolean isStopped;

  ControllerLeader(
      EventLoop loop, ControlConfig config, RaftGroup group, ControllerStateMachine stateMachine) {
    this.loop = loop;
    this.config = config;
    this.group = group;
    state = stateMachine.getState();
    changes = new ChangeQueue(loop, group, stateMachine);
    retention = new CallRetention(loop);
    detector = new FailureDetector(() -> state.scaleConfig(config));
    hints = new HintTable(loop.getRandom().nextLong(1, Long.MAX_VALUE));
    balancer = new Balancer(state, config, detector, hints);
    scheduleRound();
  }

  void stop() {
    isStopped = true;
  }

  CompletableFuture<ControllerResponse> handleRequest(ControllerRequest request) {
    if (request.knownVersion() <= state.getVersion()) {
      return executeRequest(request);
    }
    return group
        .confirmLeadership()
        .thenCompose(
            _ ->
                request.knownVersion() <= state.getVersion()
                    ? executeRequest(request)
                    : completedFuture(new ControllerResponse.Rollback()));
  }

  private CompletableFuture<ControllerResponse> executeRequest(ControllerRequest request) {
    return dispatchRequest(request.type(), new ByteReader(request.body()))
        .<ControllerResponse>thenApply(
            body ->
                new ControllerResponse.Success(
                    state.encodeChanges(request.knownVersion()),
                    state.getVersion(),
                    state.getDigest(),
                    body))
        .exceptionallyCompose(
            failure ->
                Failures.unwrap(failure) instanceof ApiException refusal
                    ? completedFuture(
                        new ControllerResponse.Refusal(
                            refusal.getCode(), String.valueOf(refusal.getMessage())))
                    : failedFuture(failure));
  }

  private CompletableFuture<byte[]> dispatchRequest(ControllerRequest.Type type, ByteReader body) {
    return switch (type) {
      case HEARTBEAT ->
          completedFuture(
              handleHeartbeat(NodeReport.read(body), HintRequest.CODEC.read(body)).encode());
      case SYNCHRONIZE -> group.confirmLeadership().thenApply(_ -> EMPTY_BODY);
      case CREATE_TEAMS -> createTeams(body.readStrings());
      case REGISTER_NODE -> registerNode(NodeDescriptor.read(body));
      case CHANGE_MODES -> changeModes(OperatorCall.CODEC.read(body), body);
      case ROTATE_CURSOR_KEY -> commitCall(OperatorCall.CODEC.read(body), this::planKeyRotation);
      case READ_CLOCK ->
          completedFuture(
              new ByteWriter()
                  .writeVarint(group.getLeaderNode())
                  .writeVarint(loop.getWallMillis())
                  .writeVarint(loop.getMonotonicMillis())
                  .toByteArray());
      case COMMIT_FEATURE_LEVEL ->
          commitFeatureLevel(OperatorCall.CODEC.read(body), body.readVarintAsInt());
      case DECLARE_RESTORE -> declareRestore(OperatorCall.CODEC.read(body), body.readString());
      case DECLARE_LOSS -> {
        HistoryLoss loss = HistoryLoss.CODEC.read(body);
        yield commitChange(() -> LossPlanner.planDeclaration(state, loss, loop.getRandom()));
      }
      case OPEN_CLUSTER ->
          commitCall(
              OperatorCall.CODEC.read(body),
              this::planOpening,
              false,
              state.getHistory().isClosed());
      case RECORD_CALL ->
          commitCall(OperatorCall.CODEC.read(body), List::of, body.readBoolean(), true);
      case ADVANCE_RESTORE -> {
        ClusterManifest.Step step = ClusterManifest.Step.CODEC.read(body);
        yield commitChange(() -> RestoreStepPlanner.planStep(state, step, loop.getRandom()));
      }
      case GET_STATUS -> group.confirmLeadership().thenApply(_ -> encodeStatus());
    };
  }

  private HeartbeatResponse handleHeartbeat(NodeReport report, HintRequest request) {
    detector.recordHeartbeat(report, loop.getMonotonicMillis());
    history.recordReport(report, loop.getMonotonicMillis());
    return new HeartbeatResponse(
        hints.exchangeHints(report.descriptor().id(), request),
        balancer.takeTransfers(report.descriptor().id()),
        balancer.updateSpeed(report),
        balancer.hasClusterBacklog());
  }

  private CompletableFuture<byte[]> createTeams(List<String> teams) {
    return commitChange(() -> TeamPlacement.placeTeams(state, teams));
  }

  /** A node without data cannot change a known record, so two processes never share a node ID. */
  private CompletableFuture<byte[]> registerNode(NodeDescriptor descriptor) {
    return commitChange(
        () ->
            state.findNode(descriptor.id()) == null
                ? List.of(NodeRecord.createJoined(descriptor))
                : List.of());
  }

  private CompletableFuture<byte[]> changeModes(OperatorCall call, ByteReader body) {
    Map<Integer, NodeMode> modes = new TreeMap<>();
    for (int remaining = body.readCount(); remaining > 0; remaining--) {
      modes.put(body.readVarintAsInt(), body.readEnum(NodeMode.values()));
    }
    return commitCall(call, () -> NodePlanner.changeModes(state, observeNodes(), modes));
  }

  private CompletableFuture<byte[]> declareRestore(OperatorCall call, String name) {
    return commitCall(
        call,
        () -> {
          RestoreStepPlanner.requireRestored(state);
          return state.getHistory().hasRestore(name)
              ? List.of()
              : List.of(
                  state
                      .getHistory()
                      .withRestore(HistoryRecord.Restore.create(name, false, loop.getRandom())));
        },
        false,
        true);
  }

  private List<StateRecord> planOpening() {
    RestoreStepPlanner.requireRestored(state);
    InconsistencyRecord inconsistency = state.findInconsistency();
    if (inconsistency != null) {
      throw new ApiException(ErrorCode.CONFLICT, inconsistency.describeRefusal());
    }
    HistoryRecord history = state.getHistory();
    return history.isClosed() ? List.of(new HistoryRecord(history.restores(), false)) : List.of();
  }

  private List<StateRecord> planKeyRotation() {
    CursorKeyRing ring = state.getCursorKeys();
    boolean isRotating = ring.getSigningKeyId() != ring.getNewestKeyId();
    return isRotating ? List.of() : List.of(ring.withNewKey(loop.getRandom()));
  }

  /** Commits the change of {@code call} unless it has run before, and returns its first result. */
  private CompletableFuture<byte[]> commitCall(
      OperatorCall call, Supplier<List<StateRecord>> planner) {
    return commitCall(call, planner, false, false);
  }

  /**
   * {@code hasOtherEffect} says that {@code call} has changed something outside the controller. See
   * {@link CallRetention} for {@code usesReserve}.
   */
  private CompletableFuture<byte[]> commitCall(
      OperatorCall call,
      Supplier<List<StateRecord>> planner,
      boolean hasOtherEffect,
      boolean usesReserve) {
    return changes
        .commitChange(() -> planCall(call, planner, hasOtherEffect, usesReserve))
        .thenApply(
            _ ->
                OperatorCall.RESULT_CODEC.encode(
                    state.getRecentCalls().findCall(call.id()).orElseThrow()));
  }

  private List<StateRecord> planCall(
      OperatorCall call,
      Supplier<List<StateRecord>> planner,
      boolean hasOtherEffect,
      boolean usesReserve) {
    RecentCalls calls = state.getRecentCalls();
    RecentCalls.Call first = calls.findCall(call.id()).orElse(null);
    if (first != null) {
      retention.recordAttempt(call);
      RecentCalls extended = calls.withCall(first, call.retentionMillis());
      return extended.equals(calls) ? List.of() : List.of(extended);
    }
    if (call.deadline().hasPassed(group.getLeaderNode(), loop)) {
      throw new ApiException(
          ErrorCode.UNAVAILABLE, "the call did not reach the controller before its deadline");
    }
    RecentCalls retained = retention.requireSpace(calls, usesReserve);
    List<StateRecord> records = planner.get();
    retention.recordAttempt(call);
    CursorKeyRing ring =
        !records.isEmpty() && records.getFirst() instanceof CursorKeyRing rotated
            ? rotated
            : state.getCursorKeys();
    return Lists.append(
        records,
        retained.withCall(
            new RecentCalls.Call(
                call.id(),
                call.fingerprint(),
                hasOtherEffect || !records.isEmpty(),
                ring.getNewestKeyId()),
            call.retentionMillis()));
  }

  private CompletableFuture<byte[]> commitFeatureLevel(OperatorCall call, int level) {
    return commitCall(call, () -> FeatureLevelPlanner.raiseLevel(state, observeNodes(), level));
  }

  private Observation observeNodes() {
    return detector.observeNodes(state.getNodes(), loop.getMonotonicMillis());
  }

  private CompletableFuture<byte[]> commitChange(Supplier<List<StateRecord>> planner) {
    return changes.commitChange(planner).thenApply(_ -> EMPTY_BODY);
  }

  private byte[] encodeStatus() {
    Observation observation = observeNodes();
    ByteWriter writer = new ByteWriter().writeBoolean(balancer.hasConverged(observation));
    observation.write(writer);
    writer.writeList(
        state.getNodes().stream()
            .map(node -> describePerformance(node.getId(), observation))
            .toList(),
        (performance, output) -> output.writeBytes(NodePerformance.CODEC.encode(performance)));
    return writer.toByteArray();
  }

  private NodePerformance describePerformance(int node, Observation observation) {
    List<ClusterStatus.Sample> samples = history.listSamples(node, loop.getMonotonicMillis());
    if (!observation.isUp(node)) {
      return new NodePerformance(node, new ClusterStatus.Sample(0, 0), samples, null);
    }
    NodeReport report = detector.getReport(node);
    NodeSpeed speed = balancer.updateSpeed(report);
    return new NodePerformance(
        node,
        report.pressure().createSample(),
        samples,
        speed.isReduced() ? speed.describeReduction() : null);
  }

  private void scheduleRound() {
    loop.schedule(
        state.scaleConfig(config).heartbeatMillis(),
        () -> {
          if (!isStopped) {
            changes
                .commitChange(() -> balancer.planRound(loop.getMonotonicMillis()))
                .whenComplete((_, _) -> scheduleRound());
          }
        });
  }
}

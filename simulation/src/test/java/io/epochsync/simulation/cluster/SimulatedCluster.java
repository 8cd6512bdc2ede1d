package io.epochsync.simulation.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.ClusterNode;
import io.epochsync.cluster.api.Caller;
import io.epochsync.cluster.api.ExportService;
import io.epochsync.cluster.api.RequestDeadline;
import io.epochsync.cluster.api.SyncService;
import io.epochsync.cluster.api.WriteCost;
import io.epochsync.cluster.runtime.ClusterNodeConfig;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.consensus.simulated.SimulatedClock;
import io.epochsync.consensus.simulated.SimulatedNetwork;
import io.epochsync.core.model.Author;
import io.epochsync.core.partition.WriteStatus;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.PullRequest;
import io.epochsync.protocol.TeamRoute;
import io.epochsync.simulation.check.Checkers;
import io.epochsync.simulation.check.ExportChecker;
import io.epochsync.simulation.check.ResponseChecker;
import io.epochsync.simulation.check.WriteChecker;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The nodes of one simulation. Every push and read goes through this class to be checked. */
public final class SimulatedCluster {
  /** The author of an administrator's pushes. */
  public static final Author ADMINISTRATOR = new Author("admin", "");

  private static final long CALL_TIMEOUT_MILLIS = 20_000;

  private final Scheduler scheduler;
  private final Checkers checkers;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private ClusterShape shape;
  private SimulatedNetwork network;
  private long skippedMillis;
  private final FrameListener frameListener;

  /** Gets each frame between two nodes. */
  public interface FrameListener {
    void recordFrame(int sourceNode, int targetNode, int byteCount);
  }

  /** Starts the nodes and waits until they are ready. */
  public SimulatedCluster(Scheduler scheduler, ClusterShape shape) {
    this(scheduler, shape, (_, _, _) -> {});
  }

  public SimulatedCluster(Scheduler scheduler, ClusterShape shape, FrameListener frameListener) {
    this.frameListener = frameListener;
    SimulationLog.attachScheduler(scheduler);
    this.scheduler = scheduler;
    checkers = new Checkers(scheduler);
    replaceNodes(shape, 0);
  }

  /**
   * Destroys every node, and starts a cluster of {@code newShape} under the same URLs. It awaits
   * the restore of a backup unless {@code restoreDataId} is 0.
   */
  public void replaceNodes(ClusterShape newShape, long restoreDataId) {
    nodes.forEach(SimulatedNode::wipeDisks);
    nodes.clear();
    shape = newShape;
    network = new SimulatedNetwork(scheduler);
    for (int node = 0; node < shape.nodeCount(); node++) {
      ClusterNodeConfig config = shape.createNodeConfig(node, restoreDataId);
      nodes.add(
          new SimulatedNode(config, shape, network.addMachine(config.peerAddress()), checkers));
    }
    network.setFrameFilter(
        (source, target, frame) -> {
          frameListener.recordFrame(source, target, frame.length);
          nodes.get(source).pollMembershipChanges();
          return false;
        });
    nodes.forEach(SimulatedNode::startProcess);
    scheduler.runUntil(
        "the cluster forms", 60_000, () -> nodes.stream().allMatch(SimulatedNode::isReady));
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public ClusterShape getShape() {
    return shape;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public Checkers getCheckers() {
    return checkers;
  }

  public List<SimulatedNode> getNodes() {
    return nodes;
  }

  /** Returns the true wall time. */
  public long getWallMillis() {
    return SimulatedClock.START_WALL_MILLIS + skippedMillis + scheduler.getTimeMillis();
  }

  /** Advances every wall clock by {@code millis}, as if that time had passed without an event. */
  public void skipTime(long millis) {
    skippedMillis += millis;
    nodes.forEach(node -> node.setSkippedMillis(skippedMillis));
  }

  /**
   * Sends {@code call} to {@code node}. The future completes outside any process, at the instant of
   * the node's answer, and fails with {@link ApiException}.
   */
  public <T> CompletableFuture<T> callNode(
      SimulatedNode node, Function<ClusterNode, CompletableFuture<T>> call) {
    CompletableFuture<T> response = new CompletableFuture<>();
    Runnable disconnect =
        () ->
            response.completeExceptionally(
                new ApiException(ErrorCode.UNAVAILABLE, node + " did not answer"));
    node.getProcessExit().thenRun(() -> scheduler.scheduleMillis(1, disconnect));
    scheduler.scheduleMillis(CALL_TIMEOUT_MILLIS, disconnect);
    completedFuture(node.getProcess())
        .thenComposeAsync(call, node.getMachine().getLoop()::execute)
        .whenCompleteAsync(
            (result, failure) -> {
              if (failure == null) {
                response.complete(result);
              } else if (Failures.unwrap(failure) instanceof ApiException refusal) {
                response.completeExceptionally(refusal);
              } else {
                scheduler.reportFailure(
                    new AssertionError("a call failed without an ApiException", failure));
              }
            },
            task -> scheduler.scheduleMicros(0, task));
    return response;
  }

  /** Runs a callback after {@code future}, so that an exception in it fails the simulation. */
  public <T> void handleResult(
      CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
    future.whenComplete(
        (result, failure) ->
            scheduler.scheduleMicros(
                0,
                failure == null
                    ? () -> onSuccess.accept(result)
                    : () -> onFailure.accept(Failures.unwrap(failure))));
  }

  public CompletableFuture<List<MutationResult>> pushMutations(
      SimulatedNode node, Author author, List<Mutation> mutations) {
    return pushMutations(node, author, mutations, () -> false);
  }

  /** {@code isAbandoned} returns whether the tablet has closed its connection. */
  public CompletableFuture<List<MutationResult>> pushMutations(
      SimulatedNode node, Author author, List<Mutation> mutations, BooleanSupplier isAbandoned) {
    if (checkers.isEnabled()) {
      mutations.forEach(mutation -> checkers.writes().recordPush(author, mutation));
    }
    List<Mutation> guarded = checkers.writes().getRules().attachGuards(author, mutations);
    return checkStatuses(
        callNode(node, _ -> submitPush(node, createCaller(author), guarded, isAbandoned)),
        mutations.stream().map(SimulatedCluster::createQuery).toList(),
        result -> new WriteStatus(result, result.purgedRecords()));
  }

  public CompletableFuture<List<WriteStatus>> readWriteStatuses(
      SimulatedNode node, Author author, List<SyncService.WriteQuery> queries) {
    return checkStatuses(
        callNode(
            node,
            process -> process.getSyncService().readWriteStatuses(createCaller(author), queries)),
        queries,
        status -> {
          checkers
              .statistics()
              .countEvent(
                  "statuses " + (status.result() == null ? "UNKNOWN" : status.result().status()));
          return status;
        });
  }

  public CompletableFuture<List<String>> listAccessiblePatients(
      SimulatedNode node, Author author, List<SyncService.WriteQuery> queries) {
    return callNode(
        node,
        process -> process.getSyncService().listAccessiblePatients(createCaller(author), queries));
  }

  public static SyncService.WriteQuery createQuery(Mutation mutation) {
    return new SyncService.WriteQuery(
        mutation.patient(),
        mutation.key(),
        WriteChecker.listRecords(mutation.operations().decode()));
  }

  public CompletableFuture<List<TeamRoute>> listTeams(SimulatedNode node, Author author) {
    return callNode(node, process -> process.getSyncService().listTeams(createCaller(author)));
  }

  public CompletableFuture<Boolean> watchPeer(SimulatedNode node, String clientUrl) {
    return callNode(node, process -> process.getClusterService().watchPeer(clientUrl));
  }

  public SimulatedSocket startPull(
      SimulatedNode node,
      Author reader,
      PullRequest request,
      SyncService.PageEncoding encoding,
      SimulatedSocket.Receiver receiver) {
    return openSocket(
        node,
        checkers.createPullChecker(reader, request, encoding),
        receiver,
        (process, socket) ->
            process.getSyncService().pull(createCaller(reader), request, encoding, socket));
  }

  /** Reads {@code patient} as an administrator, or its held write if {@code key} is not null. */
  public SimulatedSocket startRead(
      SimulatedNode node, String patient, String key, SimulatedSocket.Receiver receiver) {
    return openSocket(
        node,
        checkers.createReadChecker(patient),
        receiver,
        key == null
            ? (process, socket) -> process.getAdminService().readPatient(patient, socket)
            : (process, socket) ->
                process.getHeldWriteService().readHeldWrite(patient, key, null, socket));
  }

  public SimulatedSocket startExportRead(
      SimulatedNode node,
      BiConsumer<ExportService, SimulatedSocket> request,
      SimulatedSocket.Receiver receiver) {
    return openSocket(
        node,
        new ExportChecker(checkers),
        receiver,
        (process, socket) -> request.accept(process.getExportService(), socket));
  }

  /** Returns the state of each node and replica, for the message of a timeout. */
  public String describeNodes() {
    return nodes.stream()
        .map(
            node ->
                "\n"
                    + node
                    + ": "
                    + node.getProcess().getReadiness().reason()
                    + node.listReplicas().stream()
                        .map(status -> "\n  " + status)
                        .collect(Collectors.joining()))
        .collect(Collectors.joining());
  }

  private <T> CompletableFuture<List<T>> checkStatuses(
      CompletableFuture<List<T>> response,
      List<SyncService.WriteQuery> queries,
      Function<T, WriteStatus> converter) {
    long requestTime = scheduler.getTimeMicros();
    CompletableFuture<List<T>> checkedResults = new CompletableFuture<>();
    handleResult(
        response,
        results -> {
          for (int index = 0; checkers.isEnabled() && index < queries.size(); index++) {
            checkers
                .writes()
                .checkStatus(queries.get(index), converter.apply(results.get(index)), requestTime);
          }
          checkedResults.complete(results);
        },
        checkedResults::completeExceptionally);
    return checkedResults;
  }

  /** Like the HTTP server, submits a bulk push after its admission and a job that parses it. */
  private CompletableFuture<List<MutationResult>> submitPush(
      SimulatedNode node, Caller caller, List<Mutation> mutations, BooleanSupplier isAbandoned) {
    SyncService service = node.getProcess().getSyncService();
    RequestDeadline deadline = service.createPushDeadline(isAbandoned);
    if (mutations.isEmpty()) {
      return completedFuture(List.of());
    }
    if (!WriteCost.of(mutations).isBulk()) {
      return service.push(caller, mutations, deadline);
    }
    long arrivalMillis = scheduler.getTimeMillis();
    return service
        .admitBulkPush(
            caller,
            mutations.getFirst().team(),
            mutations.stream().mapToInt(mutation -> mutation.operations().getByteCount()).sum(),
            deadline,
            queued -> {
              if (scheduler.getTimeMillis() > arrivalMillis + 1) {
                checkers.statistics().countEvent("bulk pushes that waited for admission");
              }
              CompletableFuture<RequestDeadline> parsed = new CompletableFuture<>();
              scheduler
                  .getRunningLoop()
                  .runInBackground(EventLoop.Priority.READ, () -> queued, parsed::complete);
              return parsed;
            })
        .thenCompose(queued -> service.push(caller, mutations, queued));
  }

  private SimulatedSocket openSocket(
      SimulatedNode node,
      ResponseChecker checker,
      SimulatedSocket.Receiver receiver,
      BiConsumer<ClusterNode, SimulatedSocket> request) {
    SimulatedSocket socket =
        new SimulatedSocket(checkers, node, checker, SimulatedSocket.Speed.FAST, receiver);
    node.getMachine()
        .getLoop()
        .execute(
            () -> {
              try {
                request.accept(node.getProcess(), socket);
              } catch (ApiException refusal) {
                socket.fail(refusal);
              }
            });
    return socket;
  }

  private static Caller createCaller(Author author) {
    return new Caller(author.user(), author.device(), author.equals(ADMINISTRATOR), Long.MAX_VALUE);
  }
}

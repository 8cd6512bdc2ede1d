package io.epochsync.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.AttachmentService;
import io.epochsync.cluster.api.ClusterMode;
import io.epochsync.cluster.api.ClusterService;
import io.epochsync.cluster.api.ExportService;
import io.epochsync.cluster.api.HeldWriteService;
import io.epochsync.cluster.api.ReportService;
import io.epochsync.cluster.api.SyncService;
import io.epochsync.cluster.control.CloneCheck;
import io.epochsync.cluster.control.JoinedNode;
import io.epochsync.cluster.control.ReadinessMonitor;
import io.epochsync.cluster.control.discovery.ClusterFormation;
import io.epochsync.cluster.control.discovery.Discovery;
import io.epochsync.cluster.control.state.HistoryRecord;
import io.epochsync.cluster.control.state.InconsistencyRecord;
import io.epochsync.cluster.control.state.OriginRecord;
import io.epochsync.cluster.control.state.StateCache;
import io.epochsync.cluster.runtime.ClusterNodeConfig;
import io.epochsync.cluster.runtime.FileOrigin;
import io.epochsync.cluster.runtime.NodeRuntime;
import io.epochsync.cluster.runtime.NodeStatistics;
import io.epochsync.cluster.runtime.Readiness;
import io.epochsync.cluster.spi.DataPlane;
import io.epochsync.consensus.runtime.Backoff;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.consensus.runtime.Retrier;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One node of a cluster: its control plane, and the Raft host and data plane of each shard. Any
 * thread may call any method.
 *
 * <p>A node loads its cached cluster state, joins a cluster if it has none, recovers its log, and
 * then opens its replicas. Until then the getters of its services throw {@link ApiException} with
 * {@link ErrorCode#UNAVAILABLE}, so call them for each request.
 */
public final class ClusterNode {

  private final ClusterNodeConfig config;
  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final DataPlane.Factory dataPlaneFactory;
  private final FileOrigin origin;
  private final Supplier<CompletableFuture<Void>> markerRenewer;
  private final ReadinessMonitor readiness;
  private final Retrier retrier;
  private final CompletableFuture<Void> stopRequest = new CompletableFuture<>();
  private final CompletableFuture<Void> stopCompletion = new CompletableFuture<>();
  private final CompletableFuture<Void> cloneDecision = new CompletableFuture<>();
  private final CompletableFuture<Void> cloneAdoption = new CompletableFuture<>();
  private final CompletableFuture<Void> joinCompletion = new CompletableFuture<>();
  private volatile @Nullable JoinedNode joinedNode;
  private volatile @Nullable StateCache stateCache;
  private volatile @Nullable String undeclaredRestore;

  private ClusterNode(
      ClusterNodeConfig config,
      NodeRuntime runtime,
      FileOrigin origin,
      Supplier<CompletableFuture<Void>> markerRenewer,
      DataPlane.Factory dataPlaneFactory) {
    this.origin = origin;
    this.markerRenewer = markerRenewer;
    this.config = config;
    this.runtime = runtime;
    this.dataPlaneFactory = dataPlaneFactory;
    loop = runtime.getMainLoop();
    readiness = new ReadinessMonitor(loop, config.nodeId());
    retrier = new Retrier(loop, Backoff.DELIVERY, "The declaration of the restore");
  }

  /**
   * Starts a node in the background. A failure that needs an operator halts the event loop.
   *
   * @param createCluster permits the seed with the lowest node ID to create a cluster, if every
   *     seed answers that it belongs to none. It has no effect in any other case.
   * @param origin on copies, the node serves no data until its {@link CloneCheck} has ended
   * @param markerRenewer durably replaces the marker from which {@code origin} follows, on any
   *     thread
   */
  public static ClusterNode start(
      ClusterNodeConfig config,
      NodeRuntime runtime,
      boolean createCluster,
      FileOrigin origin,
      Supplier<CompletableFuture<Void>> markerRenewer,
      DataPlane.Factory dataPlaneFactory) {
    ClusterNode node = new ClusterNode(config, runtime, origin, markerRenewer, dataPlaneFactory);
    if (origin == FileOrigin.ORIGINAL) {
      node.cloneDecision.complete(null);
      node.cloneAdoption.complete(null);
    }
    node.loop.execute(
        () -> StateCache.load(runtime, config, cache -> node.joinCluster(cache, createCluster)));
    return node;
  }

  /** Completes when the node has joined its cluster, and no longer counts its files as copies. */
  public CompletableFuture<Void> awaitFileAdoption() {
    return CompletableFuture.allOf(joinCompletion, cloneAdoption);
  }

  /**
   * Fails if {@code user} is suspended, and until this node has joined. A cluster that awaits a
   * restore has no suspensions yet.
   */
  public CompletableFuture<Void> authorizeOperator(
      String user, long timeoutMillis, boolean needsController) {
    DataPlane dataPlane = getJoinedNode().getDataPlane();
    return requireNonNull(stateCache).getState().isAwaitingRestore()
        ? CompletableFuture.allOf()
        : dataPlane.getAdminService().authorizeOperator(user, timeoutMillis, needsController);
  }

  public Readiness getReadiness() {
    return readiness.getReadiness();
  }

  public CompletableFuture<NodeStatistics> collectStatistics() {
    JoinedNode node = joinedNode;
    return node == null
        ? completedFuture(NodeStatistics.EMPTY)
        : completedFuture(node).thenComposeAsync(JoinedNode::collectStatistics, loop::execute);
  }

  /** Returns the base URLs of the cluster's nodes, or none before this node has joined. */
  public List<String> getClientUrls() {
    StateCache cache = stateCache;
    return cache == null ? List.of() : cache.getState().getClientUrls();
  }

  /** Returns the ID of the cluster's history, or null while this node refuses tablets. */
  public @Nullable String findOpenHistoryId() {
    HistoryRecord history = getHistory();
    return getMode().precedes(ClusterMode.RESTORING) || history.isClosed()
        ? null
        : history.formatId();
  }

  /** Returns whether the cluster is closed to tablets after a restore or a detected loss. */
  public boolean isClosed() {
    return undeclaredRestore != null || getHistory().isClosed();
  }

  private HistoryRecord getHistory() {
    StateCache cache = stateCache;
    return cache == null ? HistoryRecord.INITIAL : cache.getLosses().getHistory(cache.getState());
  }

  /**
   * Declares that the nodes were started on copies of their disks, unless the cluster knows the
   * restore {@code name}. Until it does, this node refuses every call that reads or changes data.
   */
  public void declareRestore(String name) {
    undeclaredRestore = name;
    loop.execute(
        () ->
            retrier
                .runUntilSuccess(() -> attemptDeclaration(name), _ -> stopRequest.isDone())
                .thenRun(() -> undeclaredRestore = null));
  }

  public SyncService getSyncService() {
    SyncService service = getDataPlane(ClusterMode.CLOSED).getSyncService();
    if (readiness.isIsolated()) {
      throw new ApiException(ErrorCode.UNAVAILABLE, getReadiness().reason());
    }
    return service;
  }

  public AdminService getAdminService() {
    return getDataPlane(ClusterMode.INCONSISTENT).getAdminService();
  }

  public ReportService getReportService() {
    return getDataPlane(ClusterMode.INCONSISTENT).getReportService();
  }

  public ExportService getExportService() {
    return getDataPlane(ClusterMode.DECLARING_RESTORE).getExportService();
  }

  public HeldWriteService getHeldWriteService() {
    return getDataPlane(ClusterMode.CLOSED).getHeldWriteService();
  }

  public AttachmentService getAttachmentService() {
    return getDataPlane(ClusterMode.CLOSED).getAttachmentService();
  }

  public ClusterService getClusterService() {
    return getJoinedNode().getClusterService();
  }

  /**
   * Becomes unready, hands over leadership, and closes the replicas and the log. Keep serving
   * clients until the future completes.
   */
  public CompletableFuture<Void> stop() {
    loop.execute(
        () -> {
          readiness.reportWaiting("the node is stopping");
          stopRequest.complete(null);
        });
    return stopCompletion;
  }

  private CompletableFuture<Void> attemptDeclaration(String name) {
    if (getHistory().hasRestore(name)) {
      return completedFuture(null);
    }
    JoinedNode node = joinedNode;
    if (node == null || stopRequest.isDone()) {
      return Failures.createUnavailable(getReadiness().reason());
    }
    return node.getClusterService()
        .declareRestore(AdminCall.of("node-" + config.nodeId()), name)
        .thenComposeAsync(
            _ ->
                getHistory().hasRestore(name)
                    ? completedFuture(null)
                    : Failures.createUnavailable("this node has not stored the restore " + name),
            loop::execute);
  }

  private ClusterMode getMode() {
    if (joinedNode == null) {
      return ClusterMode.JOINING;
    } else if (undeclaredRestore != null) {
      return ClusterMode.DECLARING_RESTORE;
    } else if (!cloneDecision.isDone()) {
      return ClusterMode.CHECKING_FILES;
    } else if (requireNonNull(stateCache).getState().isAwaitingRestore()) {
      return ClusterMode.RESTORING;
    } else if (findInconsistency() != null) {
      return ClusterMode.INCONSISTENT;
    }
    return getHistory().isClosed() ? ClusterMode.CLOSED : ClusterMode.OPEN;
  }

  private DataPlane getDataPlane(ClusterMode firstMode) {
    requireMode(firstMode);
    return getJoinedNode().getDataPlane();
  }

  /** Throws the refusal of the current mode if that precedes {@code firstMode}. */
  public void requireMode(ClusterMode firstMode) {
    ClusterMode mode = getMode();
    if (!mode.precedes(firstMode)) {
      return;
    }
    throw switch (mode) {
      case JOINING -> new ApiException(ErrorCode.UNAVAILABLE, getReadiness().reason());
      case DECLARING_RESTORE ->
          new ApiException(
              ErrorCode.UNAVAILABLE,
              "the cluster is closed after a restore, whose declaration waits for the controller");
      case CHECKING_FILES ->
          new ApiException(
              ErrorCode.UNAVAILABLE,
              "the node's files are copies, and too few other nodes have shown whether the cluster was restored");
      case RESTORING -> OriginRecord.createUnfinishedError();
      case INCONSISTENT ->
          new ApiException(
              ErrorCode.UNAVAILABLE, requireNonNull(findInconsistency()).describeRefusal());
      case CLOSED -> HistoryRecord.createClosedError();
      case OPEN -> new IllegalStateException("no mode follows " + mode);
    };
  }

  private @Nullable InconsistencyRecord findInconsistency() {
    StateCache cache = requireNonNull(stateCache);
    return cache.getLosses().findInconsistency(cache.getState());
  }

  private JoinedNode getJoinedNode() {
    JoinedNode node = joinedNode;
    if (node == null) {
      throw new ApiException(ErrorCode.UNAVAILABLE, getReadiness().reason());
    }
    return node;
  }

  private void joinCluster(StateCache cache, boolean createCluster) {
    stateCache = cache;
    CloneCheck cloneCheck =
        new CloneCheck(loop, cache, config.restoreName(), origin, cloneDecision, cloneAdoption);
    Discovery discovery = new Discovery(config, loop, runtime.network(), cache);
    CompletableFuture<Void> joining =
        new ClusterFormation(config, loop, discovery, cache, readiness::reportWaiting)
            .joinCluster(createCluster);
    stopRequest.thenRun(() -> joining.cancel(false));
    Futures.continueOnLoop(
        loop,
        joining,
        _ ->
            openHost(
                new JoinedNode.Context(
                    config,
                    runtime,
                    cache,
                    discovery,
                    readiness,
                    cloneCheck,
                    markerRenewer,
                    dataPlaneFactory)),
        _ -> stopCompletion.complete(null));
  }

  private void openHost(JoinedNode.Context context) {
    String mismatch = context.cache().getState().getSettings().findMismatch(config);
    if (mismatch != null) {
      loop.halt(new IllegalStateException(mismatch));
      return;
    }
    readiness.reportWaiting("the node is reading its write-ahead log");
    Futures.continueOnLoop(
        loop,
        JoinedNode.open(context),
        node -> {
          joinedNode = node;
          node.start();
          joinCompletion.complete(null);
          Futures.continueOnLoop(
              loop,
              stopRequest.thenCompose(_ -> node.stop()),
              stopCompletion::complete,
              stopCompletion::completeExceptionally);
        },
        loop::halt);
  }
}

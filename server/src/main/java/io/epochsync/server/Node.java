package io.epochsync.server;

import com.sun.management.OperatingSystemMXBean;
import io.epochsync.cluster.ClusterNode;
import io.epochsync.cluster.control.StartupCheck;
import io.epochsync.cluster.data.DataPlanes;
import io.epochsync.cluster.data.admission.DataPlaneConfig;
import io.epochsync.cluster.runtime.ClusterNodeConfig;
import io.epochsync.cluster.runtime.CpuUsage;
import io.epochsync.cluster.runtime.MemoryPool;
import io.epochsync.cluster.runtime.NodeRuntime;
import io.epochsync.cluster.runtime.Readiness;
import io.epochsync.consensus.netty.NettyEventLoop;
import io.epochsync.consensus.netty.NettyNetwork;
import io.epochsync.consensus.netty.PeerProbe;
import io.epochsync.consensus.netty.PeerTls;
import io.epochsync.consensus.runtime.FileDisk;
import io.epochsync.consensus.runtime.WorkClass;
import io.epochsync.consensus.runtime.Workers;
import io.epochsync.filestore.FileStore;
import io.epochsync.server.api.ApiRoutes;
import io.epochsync.server.api.Services;
import io.epochsync.server.auth.Authenticator;
import io.epochsync.server.config.NodeConfig;
import io.epochsync.server.files.FileServices;
import io.epochsync.server.http.HttpServer;
import io.epochsync.server.http.KernelCheck;
import io.epochsync.server.tls.TlsContexts;
import io.epochsync.storage.DurableFiles;
import io.epochsync.storage.RocksStoreProvider;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node: the HTTP server and the cluster node, on real threads, sockets and files. */
public final class Node implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);

  /** After the handover. A full disk blocks the last writes, which a restart does not need. */
  private static final int CLOSE_TIMEOUT_MILLIS = 2_000;

  /** A hung disk blocks the last renewal of the {@link CloneMarker}. */
  private static final int MARKER_TIMEOUT_MILLIS = 200;

  private final NodeConfig config;
  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

  /** It has two threads, because a collection blocks its thread until marking ends. */
  private final ScheduledExecutorService checkExecutor =
      Executors.newScheduledThreadPool(2, new DefaultThreadFactory("tuning", true));

  /** In the order in which they are closed. */
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  private final MemoryPool memory;
  private final Consumer<Throwable> haltHandler;
  private final CpuPressureSampler pressure =
      new CpuPressureSampler(
          Path.of("/proc"),
          Runtime.getRuntime()::availableProcessors,
          ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)::getProcessCpuTime,
          new CpuProbe()::measureNanos);
  private volatile Supplier<Readiness> readiness = () -> Readiness.createWaiting("the node starts");
  private volatile boolean isWarmUpPending;
  private volatile IntSupplier catchUpCount = () -> 0;

  private Node(NodeConfig config, MemoryPool memory, Consumer<Throwable> haltHandler) {
    this.config = config;
    this.memory = memory;
    this.haltHandler = haltHandler;
    isWarmUpPending = config.isWarmUpEnabled();
  }

  /**
   * Returns once the node listens. It joins its cluster in the background. A failure after which
   * the node cannot continue safely ends the process with exit code 1.
   *
   * @param createsCluster see {@link ClusterNode#start}
   */
  public static Node start(NodeConfig config, boolean createsCluster) throws IOException {
    TemporaryDirectoryCheck.requireExecutableFiles(Path.of(System.getProperty("java.io.tmpdir")));
    KernelCheck.checkSocketCalls();
    KernelCheck.findBacklogWarning(NetUtil.SOMAXCONN).ifPresent(LOGGER::warn);
    MemoryPool memory =
        config
            .limits()
            .createMemoryPool(
                Runtime.getRuntime().maxMemory(),
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                    .getTotalMemorySize());
    return new Node(config, memory, cause -> haltProcess(config, cause)).open(createsCluster);
  }

  /**
   * Starts a founder of a cluster that warms up the JVM of a running node. Its memory pool is that
   * of a heap of {@code heapBytes}, and a failure calls {@code haltHandler}.
   */
  public static Node startPrivate(
      NodeConfig config, long heapBytes, Consumer<Throwable> haltHandler) throws IOException {
    return new Node(config, new MemoryPool(heapBytes, Map.of()), haltHandler).open(true);
  }

  public boolean isReady() {
    return readiness.get().isReady();
  }

  /** See {@link CpuUsage#pressurePermille}. */
  public int getCpuPressurePermille() {
    return pressure.getUsage().pressurePermille();
  }

  /** See {@link HttpServer#getCatchUpCount}. */
  public int getCatchUpCount() {
    return catchUpCount.getAsInt();
  }

  public MemoryPool getMemoryPool() {
    return memory;
  }

  /** Call it when the warm-up that {@link NodeConfig#isWarmUpEnabled} requests has ended. */
  public void recordWarmUpEnd() {
    isWarmUpPending = false;
  }

  /** Hands over leadership while it still serves clients, and then releases everything. */
  @Override
  public synchronized void close() {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception error) {
        LOGGER.warn("a component of node {} did not stop cleanly", config.nodeId(), error);
      }
    }
  }

  private Node open(boolean createsCluster) throws IOException {
    try {
      startComponents(createsCluster);
    } catch (IOException | RuntimeException error) {
      close();
      throw error;
    }
    return this;
  }

  private void startComponents(boolean createsCluster) throws IOException {
    ClusterNodeConfig clusterConfig = config.toClusterConfig(memory);
    lockDataDirectory();
    ResourceMonitor monitor =
        new ResourceMonitor((long) config.limits().minFreeDiskMegabytes() << 20, registry);
    startPeriodicChecks(monitor);
    Authenticator authenticator = addResource(new Authenticator(config.auth()));
    PolicyReloader policy = addResource(new PolicyReloader(config.policy().file(), registry));
    TlsContexts tls = config.tls() == null ? null : addResource(new TlsContexts(config.tls()));
    addResource(NodeMetrics.registerMeters(registry, config.dataDirectory(), memory));
    if (tls != null) {
      Gauge.builder(
              "epochsync.certificate.expiry.timestamp.seconds",
              () -> tls.getCertificateExpiry().getEpochSecond())
          .register(registry);
    }
    NodeRuntime runtime = createRuntime(clusterConfig, tls == null ? null : tls::getPeerTls);
    DataPlaneConfig dataConfig =
        DataPlaneConfig.createDefault(memory)
            .withLimits(config.limits().getQuotas(), monitor::findShortage, monitor::findDiskSpace)
            .withMaintenance(
                new DataPlaneConfig.Maintenance(
                    Duration.ofHours(config.cluster().retentionHours()),
                    Duration.ofMinutes(config.cluster().sweepDelayMinutes()),
                    config.threads().storeBundles()));
    CloneMarker cloneMarker = new CloneMarker(config.dataDirectory());
    ScheduledExecutorService markerExecutor =
        Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("copy-marker", true));
    addResource(
        () -> {
          markerExecutor.shutdown();
          var _ = markerExecutor.awaitTermination(MARKER_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        });
    DataPlanes dataPlanes = new DataPlanes(runtime.getMainLoop()::getMonotonicMillis, dataConfig);
    ClusterNode clusterNode =
        ClusterNode.start(
            clusterConfig,
            runtime,
            createsCluster,
            cloneMarker.readOrigin(),
            () -> cloneMarker.requestRenewal(markerExecutor),
            dataPlanes);
    var _ =
        clusterNode
            .awaitFileAdoption()
            .thenRun(
                () -> cloneMarker.scheduleRenewals(markerExecutor, CloneMarker.RENEWAL_MILLIS));
    if (config.cluster().restoreName() != null) {
      clusterNode.declareRestore(config.cluster().restoreName());
    }
    readiness = () -> getReadiness(clusterNode, authenticator);
    addResource(new ClusterMetrics(registry, clusterNode, readiness));
    Gauge.builder("epochsync.warm.up.pending", () -> isWarmUpPending ? 1 : 0).register(registry);
    addResource(new Preloader(clusterNode));
    startHttpServer(
        clusterNode,
        dataPlanes,
        authenticator,
        policy,
        tls,
        (NettyEventLoop) runtime.getMainLoop());
    addResource(
        () ->
            clusterNode
                .stop()
                .get(
                    clusterConfig.control().handoverTimeoutMillis() + CLOSE_TIMEOUT_MILLIS,
                    TimeUnit.MILLISECONDS));
    LOGGER.info(
        "node {} serves clients at {} and peers at {}",
        config.nodeId(),
        config.getClientUrl(),
        config.peer().getReachableAddress());
  }

  private void startPeriodicChecks(ResourceMonitor monitor) {
    addResource(checkExecutor::shutdownNow);

    schedulePeriodically(
        () ->
            monitor.recordSample(
                ResourceMonitor.Sample.readCurrent(config.dataDirectory(), memory)));
    if (CoreReservation.isSupported()) {
      var _ =
          checkExecutor.scheduleWithFixedDelay(
              new CoreReservation(config)::updateAffinities, 1, 1, TimeUnit.SECONDS);
    }
  }

  private void schedulePeriodically(Runnable sampling) {
    var _ = checkExecutor.scheduleWithFixedDelay(sampling, 0, 500, TimeUnit.MILLISECONDS);
  }

  /** Two processes on one directory would corrupt the write-ahead log. */
  private void lockDataDirectory() throws IOException {
    DurableFiles.createDirectories(config.dataDirectory());
    FileChannel lockFile =
        addResource(
            FileChannel.open(
                config.dataDirectory().resolve("lock"),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE));
    if (lockFile.tryLock() == null) {
      throw new IOException(
          "dataDirectory " + config.dataDirectory() + " is in use by another process");
    }
    if (config.pidFile() != null) {
      Files.writeString(config.pidFile(), ProcessHandle.current().pid() + "\n");
    }
  }

  private NodeRuntime createRuntime(
      ClusterNodeConfig clusterConfig, @Nullable Supplier<PeerTls> tls) throws IOException {
    FileDisk disk = new FileDisk(config.dataDirectory().resolve("log"));
    StartupCheck.checkRelease(
        clusterConfig,
        disk,
        NodeRuntime.RELEASE_LEVELS,
        addresses -> PeerProbe.readLevels(addresses, tls));
    StartupCheck.checkIdentity(
        clusterConfig,
        disk,
        (address, clusterId, names) ->
            PeerProbe.isNodeRunning(address, clusterId, config.nodeId(), names, tls));
    Path storeDirectory = config.dataDirectory().resolve("store");
    RocksStoreProvider stores =
        addResource(
            config.cluster().replicas() > 1
                ? RocksStoreProvider.openOrReplace(storeDirectory)
                : RocksStoreProvider.open(storeDirectory));
    List<NettyEventLoop> loops =
        NettyEventLoop.startAll(
            config.threads().getShardCount(), config.threads().getWorkerCount(), haltHandler);
    loops.forEach(this::addResource);
    // Closing a loop waits for its jobs, and only closing the store ends one that waits for space.
    addResource(stores);
    addResource(() -> loops.forEach(NettyEventLoop::stop));
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    schedulePeriodically(
        () -> {
          double cpuLoad = system.getCpuLoad();
          loops.forEach(loop -> loop.setCpuLoad(cpuLoad));
          stores.setCpuLoad(cpuLoad);
        });
    NettyNetwork network =
        NettyNetwork.bind(
            loops.getFirst(),
            config.peer().listen().toSocketAddress(),
            tls,
            NodeRuntime.RELEASE_LEVELS);
    addResource(network).loadProcesses(disk);
    // The other checks can block, which would count as a pause of the process.
    ScheduledExecutorService cpuExecutor =
        Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("cpu-sampler", true));
    addResource(cpuExecutor::shutdownNow);
    var _ =
        cpuExecutor.scheduleWithFixedDelay(
            () -> pressure.recordTick(System.nanoTime()),
            0,
            CpuPressureSampler.TICK_MILLIS,
            TimeUnit.MILLISECONDS);
    Gauge.builder("epochsync.cpu.pressure", () -> pressure.getUsage().pressurePermille() / 1e3)
        .register(registry);
    return new NodeRuntime(
        loops, disk, network, stores, NodeRuntime.RELEASE_LEVELS, pressure::getUsage);
  }

  private void startHttpServer(
      ClusterNode clusterNode,
      DataPlanes dataPlanes,
      Authenticator authenticator,
      PolicyReloader policy,
      @Nullable TlsContexts tls,
      NettyEventLoop loop)
      throws IOException {
    Services services =
        new Services(
            clusterNode::getSyncService,
            clusterNode::getAdminService,
            clusterNode::getReportService,
            clusterNode::getHeldWriteService,
            clusterNode::getExportService,
            clusterNode::getAttachmentService,
            startFileServices(clusterNode),
            clusterNode::getClusterService,
            policy::getPolicy,
            clusterNode::authorizeOperator,
            clusterNode::requireMode,
            readiness,
            clusterNode::getClientUrls);
    Workers workers = loop.getWorkers();
    HttpServer.Dependencies dependencies =
        new HttpServer.Dependencies(
            authenticator,
            tls == null ? null : tls::getApiContext,
            registry,
            workers,
            memory,
            () -> 2 * loop.getBatchingMillis(),
            clusterNode::getClientUrls,
            clusterNode::findOpenHistoryId,
            dataPlanes::getLeaderGainAgeMillis);
    HttpServer server =
        addResource(
            new HttpServer(
                config,
                ApiRoutes.createRoutes(
                    services, registry, workers.getExecutor(WorkClass.BULK_PUSH)),
                dependencies));
    catchUpCount = server::getCatchUpCount;
    server.listen(config.client().listen());
  }

  private @Nullable FileServices startFileServices(ClusterNode clusterNode) throws IOException {
    String location = config.files().location();
    return location == null
        ? null
        : addResource(
            new FileServices(
                FileStore.openShared(location),
                config.files(),
                memory,
                clusterNode::getAttachmentService,
                registry));
  }

  private static Readiness getReadiness(ClusterNode clusterNode, Authenticator authenticator) {
    String reason = authenticator.findMissingKeyReason();
    return reason == null ? clusterNode.getReadiness() : Readiness.createWaiting(reason);
  }

  private <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  private static void haltProcess(NodeConfig config, Throwable cause) {
    LOGGER.error("node {} halts: {}", config.nodeId(), cause.getMessage(), cause);
    Runtime.getRuntime().halt(1);
  }
}

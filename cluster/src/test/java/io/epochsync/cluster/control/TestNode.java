package io.epochsync.cluster.control;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.ClusterNode;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.AttachmentService;
import io.epochsync.cluster.api.ClusterService;
import io.epochsync.cluster.api.ExportService;
import io.epochsync.cluster.api.HeldWriteService;
import io.epochsync.cluster.api.ReportService;
import io.epochsync.cluster.api.SyncService;
import io.epochsync.cluster.data.DataPlanes;
import io.epochsync.cluster.data.admission.DataPlaneConfig;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.runtime.BulkActivity;
import io.epochsync.cluster.runtime.ClusterNodeConfig;
import io.epochsync.cluster.runtime.CpuUsage;
import io.epochsync.cluster.runtime.FileOrigin;
import io.epochsync.cluster.runtime.MemoryPool;
import io.epochsync.cluster.runtime.NodeRuntime;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.cluster.spi.DataPlane;
import io.epochsync.consensus.LevelRange;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Shard;
import io.epochsync.consensus.simulated.SimulatedDisk;
import io.epochsync.consensus.simulated.SimulatedMachine;
import io.epochsync.core.store.InMemoryStoreProvider;
import io.epochsync.core.store.Store;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A simulated machine that runs the production control plane over {@link CounterReplica}s, or over
 * the production data plane.
 */
final class TestNode implements DataPlane {
  /** A copy of everything that a node stores. */
  record DiskCopy(SimulatedDisk disk, InMemoryStoreProvider stores) {}

  private final ClusterNodeConfig config;
  private final SimulatedMachine machine;
  private final Map<Integer, CounterReplica> replicas = new TreeMap<>();
  private final Map<Integer, PartitionReplica> partitions = new TreeMap<>();
  private final Map<Integer, CompletableFuture<Void>> loadCompletions = new TreeMap<>();
  private InMemoryStoreProvider stores = new InMemoryStoreProvider();
  private @Nullable ClusterNode node;
  private @Nullable ClusterView view;
  private @Nullable Shard mainShard;
  private LevelRange supportedLevels = NodeRuntime.RELEASE_LEVELS;
  private Supplier<CpuUsage> cpuUsage = () -> CpuUsage.UNKNOWN;
  private long requestMillis;
  private int shardCount;
  private int waitingPushCount;
  private boolean hasBulkLoad;
  private boolean usesProductionDataPlane;
  private @Nullable DataPlane productionDataPlane;

  TestNode(ClusterNodeConfig config, SimulatedMachine machine) {
    this.config = config;
    this.machine = machine;
    shardCount = 1 + config.nodeId() % 3;
  }

  /** The production data plane runs on one shard. */
  void startProcess(boolean createCluster) {
    machine.startProcess(usesProductionDataPlane ? 1 : shardCount);
    node =
        ClusterNode.start(
            config,
            new NodeRuntime(
                machine.getLoop().getShardLoops(),
                machine.getDisk(),
                machine.getNetwork(),
                stores,
                supportedLevels,
                () -> cpuUsage.get()),
            createCluster,
            FileOrigin.ORIGINAL,
            CompletableFuture::allOf,
            (host, clusterView) -> {
              if (host.getShard().isMain()) {
                view = clusterView;
                mainShard = host.getShard();
              }
              if (usesProductionDataPlane) {
                productionDataPlane =
                    new DataPlanes(
                            machine.getLoop()::getMonotonicMillis,
                            DataPlaneConfig.createDefault(new MemoryPool(1L << 30, Map.of())))
                        .createDataPlane(host, clusterView);
              }
              return this;
            });
  }

  void killProcess() {
    machine.killProcess();
    replicas.clear();
    partitions.clear();
  }

  /** Takes effect at the next start. */
  void setSupportedLevels(int minimum, int maximum) {
    supportedLevels = new LevelRange(minimum, maximum);
  }

  /** Takes effect at the next start. */
  void setShardCount(int count) {
    shardCount = count;
  }

  void setCpuPressure(IntSupplier permille) {
    cpuUsage = () -> new CpuUsage(permille.getAsInt(), 4, 4_000, false, 0, 0);
  }

  void setCpuUsage(CpuUsage usage) {
    cpuUsage = () -> usage;
  }

  void setRequestMillis(long millis) {
    requestMillis = millis;
  }

  @Override
  public List<Long> takeRequestLatencies() {
    return List.of(requestMillis);
  }

  void setWaitingPushCount(int count) {
    waitingPushCount = count;
  }

  @Override
  public int countWaitingPushes() {
    return waitingPushCount / shardCount;
  }

  void setBulkLoad(boolean isPresent) {
    hasBulkLoad = isPresent;
  }

  @Override
  public BulkActivity getBulkActivity() {
    return hasBulkLoad ? BulkActivity.BACKLOG : BulkActivity.NONE;
  }

  void useProductionDataPlane() {
    usesProductionDataPlane = true;
  }

  DataPlane getProductionDataPlane() {
    return requireNonNull(productionDataPlane);
  }

  @Nullable PartitionReplica findPartition(int partition) {
    return partitions.get(partition);
  }

  Store openStore(int partition) {
    return stores.openStore(partition);
  }

  void wipeDisk() {
    machine.getDisk().wipe();
    stores.wipe();
  }

  DiskCopy copyDisk() {
    return new DiskCopy(machine.getDisk().copy(), stores.copy());
  }

  void restoreDisk(DiskCopy copy) {
    machine.getDisk().restoreFrom(copy.disk());
    stores = copy.stores().copy();
  }

  ClusterNodeConfig getConfig() {
    return config;
  }

  int getId() {
    return config.nodeId();
  }

  SimulatedMachine getMachine() {
    return machine;
  }

  int getShardIndex(int partition) {
    return requireNonNull(mainShard).getOwnerIndex(partition);
  }

  EventLoop getLoop(int partition) {
    return machine.getLoop().getShardLoops().get(getShardIndex(partition));
  }

  ClusterNode getClusterNode() {
    return requireNonNull(node);
  }

  ClusterService getService() {
    return getClusterNode().getClusterService();
  }

  ClusterView getView() {
    return requireNonNull(view);
  }

  boolean isReady() {
    return machine.isRunning() && getClusterNode().getReadiness().isReady();
  }

  String getWaitReason() {
    return getClusterNode().getReadiness().reason();
  }

  boolean isLeader(int partition) {
    return replicas.containsKey(partition) && getReplica(partition).isLeader();
  }

  CounterReplica getReplica(int partition) {
    return requireNonNull(replicas.get(partition));
  }

  boolean hasStoredState(int partition) {
    return stores.openStore(partition).get(CounterReplica.STATE_KEY) != null;
  }

  @Override
  public CompletableFuture<Replica> openReplica(
      int partition, Store store, Consumer<RuntimeException> corruptionHandler) {
    if (productionDataPlane != null) {
      return productionDataPlane
          .openReplica(partition, store, corruptionHandler)
          .thenApply(
              opened -> {
                partitions.put(partition, (PartitionReplica) opened);
                return opened;
              });
    }
    CounterReplica replica = new CounterReplica(store, corruptionHandler);
    replicas.put(partition, replica);
    return loadCompletions.getOrDefault(partition, completedFuture(null)).thenApply(_ -> replica);
  }

  /** Keeps the next replica of {@code partition} loading until the result is run. */
  Runnable delayLoad(int partition) {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    loadCompletions.put(partition, completion);
    return () -> getLoop(partition).execute(() -> completion.complete(null));
  }

  @Override
  public SyncService getSyncService() {
    throw new AssertionError("the control plane must not use the sync service");
  }

  @Override
  public AdminService getAdminService() {
    throw new AssertionError("the control plane must not use the admin service");
  }

  @Override
  public ExportService getExportService() {
    throw new UnsupportedOperationException();
  }

  @Override
  public AttachmentService getAttachmentService() {
    throw new UnsupportedOperationException();
  }

  @Override
  public ReportService getReportService() {
    throw new AssertionError("the control plane must not use the report service");
  }

  @Override
  public HeldWriteService getHeldWriteService() {
    throw new AssertionError("the control plane must not use the held-write service");
  }

  @Override
  public long getOldestUnerasedPurgeAgeMillis() {
    return 0;
  }

  /** Makes the node find that the volume of its store does not respond. */
  void markStoreHung() {
    stores.setHung(true);
  }
}

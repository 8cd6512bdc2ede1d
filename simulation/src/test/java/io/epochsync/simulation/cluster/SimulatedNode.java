package io.epochsync.simulation.cluster;

import io.epochsync.cluster.ClusterNode;
import io.epochsync.cluster.api.SyncService;
import io.epochsync.cluster.data.DataPlanes;
import io.epochsync.cluster.data.admission.DataPlaneConfig;
import io.epochsync.cluster.data.admission.DiskSpace;
import io.epochsync.cluster.data.admission.Shortage;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.runtime.ClusterNodeConfig;
import io.epochsync.cluster.runtime.CpuUsage;
import io.epochsync.cluster.runtime.FileOrigin;
import io.epochsync.cluster.runtime.MemoryGrant;
import io.epochsync.cluster.runtime.NodeRuntime;
import io.epochsync.cluster.spi.DataPlane;
import io.epochsync.consensus.RaftReplica;
import io.epochsync.consensus.ReplicaStatus;
import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.consensus.simulated.SimulatedDisk;
import io.epochsync.consensus.simulated.SimulatedEventLoop;
import io.epochsync.consensus.simulated.SimulatedMachine;
import io.epochsync.core.store.InMemoryStoreProvider;
import io.epochsync.core.testing.MarkerScanner;
import io.epochsync.simulation.check.Checkers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** A machine that runs the production {@link ClusterNode} on simulated threads, disks and links. */
public final class SimulatedNode {
  /** Above what a device uses in a random run. */
  public static final DataPlaneConfig.Quotas QUOTAS = new DataPlaneConfig.Quotas(300, 3_000);

  /** Everything that a node stores. */
  public record Backup(SimulatedDisk disk, InMemoryStoreProvider stores, long markerVersion) {}

  private final ClusterNodeConfig config;
  private final ClusterShape shape;
  private final SimulatedMachine machine;
  private final Checkers checkers;
  private final SplittableRandom random;
  private InMemoryStoreProvider stores = new InMemoryStoreProvider();
  private ClusterNode process;
  private DataPlaneConfig dataPlaneConfig;
  private DataPlanes dataPlanes;
  private ReplicaObserver observer;
  private CompletableFuture<Void> processExit;
  private Consumer<LeaderEvent> leaderListener = _ -> {};
  private int pauseCount;
  private long skippedMillis;
  private long clockErrorMillis;
  private int oldDiskCount;
  private boolean hasUnstartedOldDisk;
  private boolean wasRemovalRequested;
  private final Map<Integer, UnaryOperator<byte[]>> responseEditors = new HashMap<>();
  private Shortage shortage;
  private DiskSpace diskSpace;

  /** The number of renewals of the marker that identifies copied files. */
  private CpuUsage cpuUsage = CpuUsage.UNKNOWN;

  private long markerVersion;

  SimulatedNode(
      ClusterNodeConfig config, ClusterShape shape, SimulatedMachine machine, Checkers checkers) {
    this.config = config;
    this.shape = shape;
    this.machine = machine;
    this.checkers = checkers;
    Scheduler scheduler = checkers.violations().scheduler();
    random = scheduler.createRandom();
    machine.setHaltHandler(
        cause -> {
          if (!SimulationLog.isInjectedFailure(cause)) {
            scheduler.reportFailure(
                new AssertionError("a node halted: " + this + ", " + cause, cause));
          }
          killProcess();
        });
  }

  /** Starts a process unless one is running. Only the first one may create the cluster. */
  public void startProcess() {
    startProcess(/* hasCopiedFiles= */ false);
  }

  /** With {@code hasCopiedFiles}, the process finds that its files are copies. */
  public void startProcess(boolean hasCopiedFiles) {
    startProcess(hasCopiedFiles ? FileOrigin.COPIED : FileOrigin.ORIGINAL);
  }

  /**
   * Starts a process after {@link #restoreBackup}, as if {@code backup} had overwritten the files.
   * It notices that only if the marker was renewed after the backup.
   */
  public void startAfterRestoreInPlace(Backup backup) {
    startProcess(
        backup.markerVersion == markerVersion ? FileOrigin.ORIGINAL : FileOrigin.RESTORED_IN_PLACE);
  }

  public long getMarkerVersion() {
    return markerVersion;
  }

  private void startProcess(FileOrigin origin) {
    hasUnstartedOldDisk = false;
    if (machine.isRunning()) {
      return;
    }
    machine.startProcess(shape.shardCount());
    processExit = new CompletableFuture<>();
    observer = new ReplicaObserver(getId(), checkers, event -> leaderListener.accept(event));
    SimulatedEventLoop loop = machine.getLoop();
    dataPlaneConfig =
        shape
            .createDataPlaneConfig()
            .withLimits(
                QUOTAS, () -> Optional.ofNullable(shortage), () -> Optional.ofNullable(diskSpace));
    dataPlanes = new DataPlanes(loop::getMonotonicMillis, dataPlaneConfig);
    process =
        ClusterNode.start(
            config,
            new NodeRuntime(
                loop.getShardLoops(),
                machine.getDisk(),
                machine.getNetwork(),
                stores,
                NodeRuntime.RELEASE_LEVELS,
                () -> cpuUsage),
            process == null,
            origin,
            () -> {
              markerVersion++;
              return CompletableFuture.allOf();
            },
            (host, view) -> {
              DataPlane dataPlane =
                  dataPlanes.createDataPlane(
                      responseEditors.isEmpty()
                          ? host
                          : ReplicaObserver.editResponses(host, responseEditors),
                      view);
              return checkers.isEnabled() ? observer.observeDataPlane(dataPlane) : dataPlane;
            });
  }

  /** Sets the resource that the node lacks, or null for none. */
  public void setShortage(Shortage shortage) {
    this.shortage = shortage;
  }

  /** Makes the node find that the volume of its store does not respond. */
  public void setCpuUsage(CpuUsage usage) {
    cpuUsage = usage;
  }

  public void markStoreHung() {
    stores.setHung(true);
  }

  /** Sets the space that the node announces. */
  public void setDiskSpace(DiskSpace diskSpace) {
    this.diskSpace = diskSpace;
  }

  public void killProcess() {
    machine.killProcess();
    finishProcess();
  }

  public void cutPower() {
    machine.cutPower();
    finishProcess();
  }

  /** Stops the process as SIGTERM does. */
  public void stopProcess() {
    process.stop().whenCompleteAsync((_, _) -> killProcess(), machine.getLoop()::execute);
  }

  public void pauseProcess() {
    pauseCount++;
    machine.getLoop().pause();
  }

  /** Sets the wall clock {@code millis} ahead of the true time. */
  public void setClockError(long millis) {
    clockErrorMillis = millis;
    machine.getClock().setWallOffset(skippedMillis + clockErrorMillis);
  }

  public Backup createBackup() {
    return new Backup(machine.getDisk().copy(), stores.copy(), markerVersion);
  }

  /** Kills the process and replaces its disks. */
  public void restoreBackup(Backup backup) {
    killProcess();
    machine.getDisk().restoreFrom(backup.disk);
    stores = backup.stores.copy();
    oldDiskCount++;
    hasUnstartedOldDisk = true;
  }

  /** Kills the process and empties its disks. */
  public void wipeDisks() {
    killProcess();
    machine.getDisk().wipe();
    stores.wipe();
  }

  /** Returns how often {@link #restoreBackup} has replaced the disks. */
  public int getOldDiskCount() {
    return oldDiskCount;
  }

  /** Returns whether no process has started since {@link #restoreBackup}. */
  public boolean hasUnstartedOldDisk() {
    return hasUnstartedOldDisk;
  }

  public boolean wasRemovalRequested() {
    return wasRemovalRequested;
  }

  public void recordRemoval() {
    wasRemovalRequested = true;
  }

  /** Restarts the process, whose responses to peer requests of {@code type} pass {@code editor}. */
  public void restartWithResponseEditor(int type, UnaryOperator<byte[]> editor) {
    responseEditors.put(type, editor);
    killProcess();
    startProcess();
  }

  /** Returns the latest replica of each partition in the latest process. Some may have stopped. */
  public List<PartitionReplica> listPartitionReplicas() {
    return observer.listPartitionReplicas();
  }

  /** Returns the markers in the stores, those in rows that are deleted but not erased included. */
  public Set<String> scanStores() {
    return MarkerScanner.findMarkers(stores::scanDisk);
  }

  /** Returns the markers in the write-ahead log. */
  public Set<String> scanLog() {
    return MarkerScanner.findMarkers(this::visitLog);
  }

  /** Passes each value in the stores and each file of the log to {@code visitor}. */
  public void visitDisks(Consumer<byte[]> visitor) {
    stores.scanDisk(visitor);
    visitLog(visitor);
  }

  private void visitLog(Consumer<byte[]> visitor) {
    machine.getDisk().listFiles().stream().map(machine.getDisk()::readFile).forEach(visitor);
  }

  public int getId() {
    return config.nodeId();
  }

  public String getClientUrl() {
    return config.clientUrl();
  }

  public SimulatedMachine getMachine() {
    return machine;
  }

  public boolean isReady() {
    return machine.isRunning() && process.getReadiness().isReady();
  }

  /** Returns the service of one shard of the latest process, which must have joined. */
  public SyncService getShardService(int shardIndex) {
    return dataPlanes.getShardService(shardIndex);
  }

  /** Returns the bytes that responses had reserved when the latest process last sampled them. */
  public long getPageMemoryBytes() {
    return dataPlaneConfig.memory().getUsedBytes(MemoryGrant.PAGES);
  }

  /** As {@link #getPageMemoryBytes}, for jobs. */
  public long getWorkMemoryBytes() {
    return dataPlaneConfig.memory().getUsedBytes(MemoryGrant.WORK);
  }

  /** Returns the latest process. */
  public ClusterNode getProcess() {
    return process;
  }

  /** Returns the status of each partition replica that the running process has started. */
  public List<ReplicaStatus> listReplicas() {
    return machine.isRunning()
        ? observer.getReplicas().values().stream().map(RaftReplica::getStatus).toList()
        : List.of();
  }

  public boolean isLeader() {
    return machine.isRunning()
        && observer.getReplicas().values().stream().anyMatch(RaftReplica::isLeader);
  }

  /** Returns a future that completes when the latest process has ended. */
  public CompletableFuture<Void> getProcessExit() {
    return processExit;
  }

  /** Sets a listener that runs inside the process, so it may only schedule a fault. */
  public void setLeaderListener(Consumer<LeaderEvent> listener) {
    leaderListener = listener;
  }

  void setSkippedMillis(long millis) {
    skippedMillis = millis;
    setClockError(clockErrorMillis);
  }

  void pollMembershipChanges() {
    observer.pollMembershipChanges();
  }

  int getPauseCount() {
    return pauseCount;
  }

  private void finishProcess() {
    stores.simulatePowerLoss(random);
    processExit.complete(null);
  }

  @Override
  public String toString() {
    return "node " + getId();
  }
}

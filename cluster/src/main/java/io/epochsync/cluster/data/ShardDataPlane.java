package io.epochsync.cluster.data;

import io.epochsync.cluster.ClusterView;
import io.epochsync.cluster.DataPlane;
import io.epochsync.cluster.QueueStatistics;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.ExportService;
import io.epochsync.cluster.api.HeldWriteService;
import io.epochsync.cluster.api.ReportService;
import io.epochsync.cluster.api.SyncService;
import io.epochsync.cluster.data.admin.AuditTrail;
import io.epochsync.cluster.data.admin.AwaitingWrites;
import io.epochsync.cluster.data.admin.DeviceLookup;
import io.epochsync.cluster.data.admin.HeldWriteCounts;
import io.epochsync.cluster.data.admin.HeldWriteListing;
import io.epochsync.cluster.data.admin.HeldWrites;
import io.epochsync.cluster.data.admin.NodeAdminService;
import io.epochsync.cluster.data.admin.NodeReportService;
import io.epochsync.cluster.data.admin.PurgeListing;
import io.epochsync.cluster.data.admin.Purges;
import io.epochsync.cluster.data.admin.ReviewHistory;
import io.epochsync.cluster.data.erasure.DeviceConfirmations;
import io.epochsync.cluster.data.erasure.SweepCoordinator;
import io.epochsync.cluster.data.erasure.SweepPreparation;
import io.epochsync.cluster.data.export.NodeExportService;
import io.epochsync.cluster.data.fence.GateRequest;
import io.epochsync.cluster.data.fence.LeaseGrantor;
import io.epochsync.cluster.data.maintenance.CacheWarmer;
import io.epochsync.cluster.data.maintenance.CheckpointScheduler;
import io.epochsync.cluster.data.maintenance.MemoryMonitor;
import io.epochsync.cluster.data.maintenance.Retention;
import io.epochsync.cluster.data.maintenance.StateWarmer;
import io.epochsync.cluster.data.replica.AccessDriver;
import io.epochsync.cluster.data.replica.DigestChecker;
import io.epochsync.cluster.data.replica.PartitionLeader;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.replica.StoreJobs;
import io.epochsync.cluster.data.routing.AdminRouter;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.cluster.data.routing.PartitionCall;
import io.epochsync.cluster.data.routing.PushRouter;
import io.epochsync.cluster.data.sync.LateNoteCheck;
import io.epochsync.cluster.data.sync.RestoreQueries;
import io.epochsync.cluster.data.sync.ShardSyncService;
import io.epochsync.cluster.data.sync.StatusJob;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.export.BackupCatalog;
import io.epochsync.core.store.Store;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Assembles the data plane of one shard. Create it on the shard's loop. */
final class ShardDataPlane implements DataPlane {
  private static final List<PartitionCall<?, ?>> CALLS =
      List.of(
          PartitionLeader.EXECUTE,
          PartitionLeader.EXECUTE_BEFORE,
          PushRouter.EXECUTE,
          AccessDriver.RUN_OPERATION,
          AccessDriver.RUN_CALL,
          AdminRouter.READ_CLOCK,
          DeviceLookup.FIND,
          LeaseGrantor.REQUEST_LEASE,
          LeaseGrantor.AWAIT_FENCE,
          Directories.READ_PATIENTS,
          Directories.READ_USER,
          HeldWriteListing.LIST,
          RestoreQueries.FIND_DIVERGENCES,
          RestoreQueries.FIND_RESTORED_VERSIONS,
          HeldWriteCounts.COUNT,
          HeldWrites.READ_ACCESS,
          AwaitingWrites.LIST,
          LateNoteCheck.CHECK,
          LateNoteCheck.READ_SETTING,
          ReviewHistory.CONFIRM,
          Purges.FIND_DISCARDED_WRITE,
          StatusJob.READ,
          Retention.TRUNCATE,
          NodeExportService.START_SNAPSHOT,
          Purges.READ,
          Purges.FIND_BACKUP_EXPIRY,
          PurgeListing.LIST,
          AuditTrail.LIST,
          DeviceConfirmations.LIST_PENDING,
          SweepPreparation.READ_BACKLOG,
          SweepPreparation.SELECT_PURGES,
          SweepPreparation.DRAIN_OUTBOXES,
          SweepCoordinator.REQUEST_SWEEP,
          SweepCoordinator.LIST_PENDING_NODES);

  final DataContext context;
  final SyncService localSyncService;

  private final SyncService syncService;
  private final AdminService adminService;
  private final ReportService reportService;
  private final HeldWriteService heldWriteService;
  private final ExportService exportService;

  ShardDataPlane(DataPlanes dataPlanes, RaftHost host, ClusterView view, DataPlaneConfig config) {
    context = new DataContext(dataPlanes, host, view, config);
    localSyncService = new ShardSyncService(context);
    syncService = dataPlanes.syncService;
    adminService = new NodeAdminService(context);
    reportService = new NodeReportService(context);
    heldWriteService = new HeldWrites(context);
    exportService = new NodeExportService(context);
    CALLS.forEach(context.router::register);
    GateRequest.registerHandler(context);
    new CheckpointScheduler(context).schedule();
    new StateWarmer(context).schedule();
    new CacheWarmer(context).schedule();
    new MemoryMonitor(context).schedule();
    new DigestChecker(context).schedule();
    Retention.schedule(context);
    context.shortages.schedule();
  }

  @Override
  public CompletableFuture<Replica> openReplica(
      int partition, Store store, Consumer<RuntimeException> failureHandler) {
    CompletableFuture<Replica> opened = new CompletableFuture<>();
    PartitionReplica replica =
        new PartitionReplica(
            context,
            partition,
            new StoreJobs(
                context.loop,
                partition,
                store,
                failure -> {
                  if (!opened.completeExceptionally(failure)) {
                    failureHandler.accept(failure);
                  }
                }));
    Futures.forwardResult(
        context.loop, replica.getStateMachine().loadState().thenApply(_ -> replica), opened);
    return opened;
  }

  @Override
  public SyncService getSyncService() {
    return syncService;
  }

  @Override
  public AdminService getAdminService() {
    return adminService;
  }

  @Override
  public ReportService getReportService() {
    return reportService;
  }

  @Override
  public HeldWriteService getHeldWriteService() {
    return heldWriteService;
  }

  @Override
  public ExportService getExportService() {
    return exportService;
  }

  @Override
  public long getBackupLagMillis() {
    // A follower can postpone its entries, and a former leader has an old report.
    PartitionReplica replica = context.replicas.get(BackupCatalog.PARTITION);
    return replica == null || !replica.isLeader()
        ? 0
        : replica.getState().getBackups().computeLagMillis(context.loop.getWallMillis());
  }

  @Override
  public long getMovedReaderCount() {
    return context.movedReaderCount;
  }

  @Override
  public List<QueueStatistics> collectQueueStatistics() {
    return context.collectQueueStatistics();
  }

  @Override
  public long getOldestUnerasedPurgeAgeMillis() {
    return context.replicas.values().stream()
        .flatMap(
            replica ->
                replica.getState().getDirectory().getPurgeLedger().getUnerasedPurges().stream()
                    .limit(1))
        .mapToLong(purge -> context.loop.getWallMillis() - purge.fencedAtMillis())
        .max()
        .orElse(0);
  }
}

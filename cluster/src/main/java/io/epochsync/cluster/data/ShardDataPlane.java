package io.epochsync.cluster.data;

import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.AttachmentService;
import io.epochsync.cluster.api.ExportService;
import io.epochsync.cluster.api.HeldWriteService;
import io.epochsync.cluster.api.ReportService;
import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.cluster.api.SyncService;
import io.epochsync.cluster.data.admin.Attachments;
import io.epochsync.cluster.data.admin.AuditTrail;
import io.epochsync.cluster.data.admin.AwaitingWrites;
import io.epochsync.cluster.data.admin.DeviceLookup;
import io.epochsync.cluster.data.admin.HeldWriteCounts;
import io.epochsync.cluster.data.admin.HeldWriteListing;
import io.epochsync.cluster.data.admin.HeldWrites;
import io.epochsync.cluster.data.admin.ImportPreview;
import io.epochsync.cluster.data.admin.NodeAdminService;
import io.epochsync.cluster.data.admin.NodeReportService;
import io.epochsync.cluster.data.admin.PatientListing;
import io.epochsync.cluster.data.admin.PatientRead;
import io.epochsync.cluster.data.admin.PurgeListing;
import io.epochsync.cluster.data.admin.Purges;
import io.epochsync.cluster.data.admin.ReviewHistory;
import io.epochsync.cluster.data.admission.AdmissionQueues;
import io.epochsync.cluster.data.admission.BulkLoad;
import io.epochsync.cluster.data.admission.DataPlaneConfig;
import io.epochsync.cluster.data.admission.DecisionCounter;
import io.epochsync.cluster.data.admission.Shortage;
import io.epochsync.cluster.data.admission.ShortageGuard;
import io.epochsync.cluster.data.admission.WorkMemory;
import io.epochsync.cluster.data.authorization.ReviewerFence;
import io.epochsync.cluster.data.authorization.SuspensionFence;
import io.epochsync.cluster.data.authorization.SuspensionPoll;
import io.epochsync.cluster.data.erasure.DeviceConfirmations;
import io.epochsync.cluster.data.erasure.OldDiskCheck;
import io.epochsync.cluster.data.erasure.ShardEraser;
import io.epochsync.cluster.data.erasure.SweepCoordinator;
import io.epochsync.cluster.data.erasure.SweepPreparation;
import io.epochsync.cluster.data.export.ExportRead;
import io.epochsync.cluster.data.export.NodeExportService;
import io.epochsync.cluster.data.export.PurgeSearch;
import io.epochsync.cluster.data.export.SurvivingCopy;
import io.epochsync.cluster.data.fence.PageMemory;
import io.epochsync.cluster.data.maintenance.BlockMerger;
import io.epochsync.cluster.data.maintenance.BundleScheduler;
import io.epochsync.cluster.data.maintenance.CacheWarmer;
import io.epochsync.cluster.data.maintenance.CheckpointScheduler;
import io.epochsync.cluster.data.maintenance.MemoryMonitor;
import io.epochsync.cluster.data.maintenance.Retention;
import io.epochsync.cluster.data.maintenance.StateWarmer;
import io.epochsync.cluster.data.maintenance.SuspensionBackfill;
import io.epochsync.cluster.data.replica.AccessDriver;
import io.epochsync.cluster.data.replica.CheckpointBacklog;
import io.epochsync.cluster.data.replica.DigestChecker;
import io.epochsync.cluster.data.replica.FenceTracker;
import io.epochsync.cluster.data.replica.GateRequest;
import io.epochsync.cluster.data.replica.HandoffSender;
import io.epochsync.cluster.data.replica.LeaseGrantor;
import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.data.replica.PartitionLeader;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.replica.SequenceCheck;
import io.epochsync.cluster.data.replica.SharedBuilds;
import io.epochsync.cluster.data.replica.StalledDestinations;
import io.epochsync.cluster.data.replica.StoreJobs;
import io.epochsync.cluster.data.replica.TeamWatchers;
import io.epochsync.cluster.data.routing.AdminRouter;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.cluster.data.routing.PushRouter;
import io.epochsync.cluster.data.sync.LateNoteCheck;
import io.epochsync.cluster.data.sync.PullStarter;
import io.epochsync.cluster.data.sync.ReaderBalancer;
import io.epochsync.cluster.data.sync.RestoreQueries;
import io.epochsync.cluster.data.sync.ShardSyncService;
import io.epochsync.cluster.data.sync.StatusJob;
import io.epochsync.cluster.runtime.BulkActivity;
import io.epochsync.cluster.runtime.LatencySamples;
import io.epochsync.cluster.runtime.MemoryGrant;
import io.epochsync.cluster.runtime.MemoryPool;
import io.epochsync.cluster.runtime.QueueStatistics;
import io.epochsync.cluster.runtime.RuleViolation;
import io.epochsync.cluster.runtime.SchedulingDecision;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.cluster.spi.DataPlane;
import io.epochsync.cluster.spi.NodeCapacity;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.ReplicaStatus;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.consensus.runtime.Shard;
import io.epochsync.core.cursor.CursorCodec;
import io.epochsync.core.export.BackupCatalog;
import io.epochsync.core.memory.NativeMemory;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.core.patient.WriteView;
import io.epochsync.core.store.StateCaches;
import io.epochsync.core.store.Store;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Assembles the data plane of one shard. Create it on the shard's loop. */
final class ShardDataPlane implements DataPlane {
  private static final List<PartitionCall<?, ?>> CALLS =
      List.of(
          PartitionLeader.EXECUTE,
          PartitionLeader.EXECUTE_BEFORE,
          PushRouter.EXECUTE,
          SequenceCheck.EXCHANGE,
          AccessDriver.RUN_OPERATION,
          AccessDriver.RUN_CALL,
          AdminRouter.READ_CLOCK,
          DeviceLookup.FIND,
          Directories.READ_USER,
          DeviceLookup.SCAN,
          PatientListing.LIST,
          Purges.READ_LEGAL_HOLD,
          Purges.PREVIEW,
          Purges.PREVIEW_RESULT,
          ImportPreview.CHECK_FILL,
          LeaseGrantor.REQUEST_LEASE,
          LeaseGrantor.AWAIT_FENCE,
          LeaseGrantor.RELEASE_LEASE,
          FenceTracker.NOTIFY,
          Directories.READ_PATIENTS,
          Directories.READ_USER_LISTING,
          Directories.FIND_ANNOUNCED_HOME,
          HandoffSender.FIND_URGENT_REQUEST,
          Directories.FIND_CALL_RESULT,
          HeldWriteListing.LIST,
          RestoreQueries.FIND_DIVERGENCES,
          RestoreQueries.FIND_RESTORED_VERSIONS,
          HeldWriteCounts.COUNT,
          HeldWrites.READ_ACCESS,
          ReviewerFence.READ_REVIEWER,
          AwaitingWrites.LIST,
          Attachments.FIND_DESCRIPTOR,
          Attachments.CHECK_PURGE,
          LateNoteCheck.CHECK,
          LateNoteCheck.READ_SETTING,
          ReviewHistory.CONFIRM,
          SurvivingCopy.DESCRIBE_COPY,
          PurgeSearch.SEARCH,
          Purges.FIND_DISCARDED_WRITE,
          StatusJob.READ,
          StatusJob.FIND_LAGGING_COPY,
          Retention.TRUNCATE,
          NodeExportService.START_SNAPSHOT,
          NodeExportService.READ_SETTING,
          Purges.READ,
          Purges.FIND_ORIGINAL,
          Purges.FIND_BACKUP_EXPIRY,
          Purges.FIND_ATTACHMENT_DELETION,
          PurgeListing.LIST,
          AuditTrail.LIST,
          DeviceConfirmations.LIST_PENDING,
          DeviceConfirmations.READ_ORIGIN,
          SweepPreparation.READ_BACKLOG,
          SweepPreparation.COUNT_UNERASED_PURGES,
          SweepPreparation.SELECT_PURGES,
          SweepPreparation.DRAIN_OUTBOXES,
          SweepCoordinator.REQUEST_SWEEP,
          SweepCoordinator.LIST_PENDING_NODES);

  final Shard shard;
  final ClusterView view;
  final Directories directories;
  final SyncService localSyncService;

  private final DataPlanes dataPlanes;
  private final SuspensionFence suspensions;
  private final EventLoop loop;
  private final RaftHost host;
  private final PeerRpc rpc;
  private final DataPlaneConfig config;
  private final Hashes hashes;
  private final CursorCodec cursors;
  private final PartitionRouter router;
  private final PushRouter pushRouter;
  private final AdminRouter adminRouter;
  private final SharedBuilds builds;
  private final StateCaches caches;
  private final CheckpointBacklog backlog;
  private final PageMemory pageMemory;
  private final BulkLoad bulkLoad;
  private final CacheWarmer cacheWarmer;
  private final DecisionCounter decisions = new DecisionCounter();
  private final LatencySamples requestLatencies = new LatencySamples();
  private final ShortageGuard shortages;
  private final DeviceConfirmations devices;
  private final ShardEraser eraser;
  private final ReaderBalancer balancer;
  private final WorkMemory workMemory;
  private final AdmissionQueues queues;
  private final PartitionTable<PartitionReplica> replicas = new PartitionTable<>();
  private final StalledDestinations stalledDestinations = new StalledDestinations();
  private final TeamWatchers.WaiterTotal shardWaiters = new TeamWatchers.WaiterTotal();
  private final AdminService adminService;
  private final ReportService reportService;
  private final HeldWrites heldWriteService;
  private final Attachments attachments;
  private final ExportService exportService;

  ShardDataPlane(DataPlanes dataPlanes, RaftHost host, ClusterView view, DataPlaneConfig config) {
    this.dataPlanes = dataPlanes;
    this.host = host;
    this.view = view;
    this.config = config;
    shard = host.getShard();
    loop = shard.getLoop();
    rpc = host.getRpc();
    MemoryPool memory = config.memory();
    hashes = new Hashes(view.getDataId());
    cursors = new CursorCodec(view.getDataId(), view::getCursorKeys);
    router = new PartitionRouter(shard, rpc, view, config, replicas);
    adminRouter = new AdminRouter(loop, router, config.requestTimeoutMillis());
    directories =
        new Directories(
            loop,
            router,
            adminRouter,
            hashes,
            view.getPartitionCount(),
            config.requestTimeoutMillis());
    SuspensionPoll suspensionPoll = new SuspensionPoll(rpc, view, directories, replicas);
    suspensionPoll.registerHandler();
    suspensions = new SuspensionFence(loop, view, router, directories, replicas, suspensionPoll);
    NativeMemory nativeMemory = new NativeMemory(memory.getGrantedBytes(MemoryGrant.CACHE));
    builds = new SharedBuilds(nativeMemory, memory.getGrantedBytes(MemoryGrant.BLOCKS));
    caches =
        new StateCaches(
            nativeMemory,
            memory.getGrantedBytes(MemoryGrant.ROSTERS),
            Math.min(
                memory.getGrantedBytes(MemoryGrant.CACHE) * 2 / 3,
                memory.getGrantedBytes(MemoryGrant.INDEXES)
                    * WriteView.MIN_CHARGE_BYTES
                    / WriteView.HEAP_BYTES),
            memory.getGrantedBytes(MemoryGrant.IMAGES));
    backlog =
        new CheckpointBacklog(
            loop, config, replicas, caches.pages(), () -> host.getLogStatus().isDiskFull());
    pageMemory =
        new PageMemory(
            loop, memory.getGrantedBytes(MemoryGrant.PAGES), config.requestTimeoutMillis());
    pushRouter =
        new PushRouter(
            loop,
            router,
            view.getPartitionCount(),
            config.requestTimeoutMillis(),
            memory.getGrantedBytes(MemoryGrant.PUSHES) / 16);

    workMemory = new WorkMemory(loop, memory.getGrantedBytes(MemoryGrant.WORK), this::makeRoom);
    queues = new AdmissionQueues(loop, memory);
    balancer =
        new ReaderBalancer(
            loop,
            rpc,
            view,
            shard.getCount(),
            dataPlanes.readerBacklog,
            replicas,
            builds,
            queues.bulkWrites,
            queues.changePages,
            queues.resyncPages);
    bulkLoad = new BulkLoad(loop, queues, balancer::hasWaitingReaders);
    cacheWarmer = new CacheWarmer(loop, host, replicas, builds, bulkLoad);
    shortages = new ShortageGuard(shard, loop, host, rpc, view, config, this::streamLeaderStatuses);
    devices = new DeviceConfirmations(loop, view, router, directories);
    eraser =
        new ShardEraser(
            shard, loop, host, rpc, view, replicas, builds, bulkLoad, shortages::isSavingSpace);
    PullStarter pullStarter =
        new PullStarter(
            shard,
            loop,
            view,
            hashes,
            cursors,
            router,
            builds,
            pageMemory,
            queues,
            devices,
            balancer,
            dataPlanes.syncService);
    localSyncService =
        new ShardSyncService(
            loop,
            view,
            config,
            cursors,
            replicas,
            router,
            pushRouter,
            directories,
            queues.bulkWrites,
            queues.pushedPatients,
            dataPlanes.createdPatientQuota,
            requestLatencies,
            pullStarter);
    adminService =
        new NodeAdminService(
            loop,
            view,
            hashes,
            router,
            adminRouter,
            directories,
            suspensions,
            queues.importedPatients,
            devices,
            this::createPatientRead);
    reportService = new NodeReportService(loop, view, cursors, router, directories, devices);
    heldWriteService =
        new HeldWrites(
            loop, view, hashes, router, adminRouter, directories, this::createPatientRead);
    attachments =
        new Attachments(
            shard,
            view,
            replicas,
            router,
            directories,
            heldWriteService,
            this::createPatientRead,
            index -> dataPlanes.getPlane(index).attachments);
    exportService =
        new NodeExportService(
            loop, view, router, adminRouter, this::createExportRead, this::getOwnerExports);
    startTasks();
  }

  /** Registers the handlers of peer requests, and starts the periodic tasks. */
  private void startTasks() {
    CALLS.forEach(router::register);
    GateRequest.registerHandler(rpc, replicas);
    LeaseGrantor.registerHandler(rpc, replicas);
    new OldDiskCheck(rpc, view).registerHandler();
    bulkLoad.schedule();
    new CheckpointScheduler(loop, host, config, replicas, caches, backlog, bulkLoad, decisions)
        .schedule();
    new StateWarmer(loop, host, view, replicas, caches, bulkLoad).schedule();
    cacheWarmer.schedule();
    new BlockMerger(loop, host, replicas, bulkLoad, decisions).schedule();
    if (config.maintenance().storesBundles()) {
      new BundleScheduler(loop, host, view, config, replicas, bulkLoad, cacheWarmer, decisions)
          .schedule();
    }
    new MemoryMonitor(
            loop,
            host,
            config,
            replicas,
            builds,
            caches,
            pageMemory,
            workMemory,
            queues.smallHandoffs)
        .schedule();
    new DigestChecker(loop, rpc, view, replicas).schedule();
    Retention.schedule(loop, config, replicas);
    new SuspensionBackfill(loop, view, directories, replicas).schedule();
    shortages.schedule();
  }

  @Override
  public CompletableFuture<Replica> openReplica(
      int partition, Store store, Consumer<RuntimeException> failureHandler) {
    CompletableFuture<Replica> opened = new CompletableFuture<>();
    PartitionReplica replica =
        new PartitionReplica(
            loop,
            view,
            config,
            hashes,
            replicas,
            router,
            builds,
            caches,
            workMemory,
            backlog,
            bulkLoad,
            decisions,
            eraser::invalidatePartition,
            shardWaiters,
            this::createLeader,
            partition,
            new StoreJobs(
                loop,
                partition,
                store,
                failure -> {
                  if (!opened.completeExceptionally(failure)) {
                    failureHandler.accept(failure);
                  }
                }));
    Futures.forwardResult(
        loop, replica.getStateMachine().loadState().thenApply(_ -> replica), opened);
    return opened;
  }

  @Override
  public SyncService getSyncService() {
    return dataPlanes.syncService;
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
  public AttachmentService getAttachmentService() {
    return attachments;
  }

  @Override
  public ExportService getExportService() {
    return exportService;
  }

  @Override
  public long getBackupLagMillis() {
    // A follower can postpone its entries, and a former leader has an old report.
    PartitionReplica replica = replicas.get(BackupCatalog.PARTITION);
    return replica == null || !replica.isLeader()
        ? 0
        : replica.getState().getBackups().computeLagMillis(loop.getWallMillis());
  }

  @Override
  public boolean hasDiskShortage() {
    return config
        .shortage()
        .get()
        .filter(shortage -> shortage.kind() != Shortage.Kind.MEMORY)
        .isPresent();
  }

  @Override
  public BulkActivity getBulkActivity() {
    if (bulkLoad.isUnderBulkLoad()) {
      return BulkActivity.BACKLOG;
    }
    return cacheWarmer.isInReassignmentBurst() ? BulkActivity.REASSIGNMENTS : BulkActivity.NONE;
  }

  @Override
  public int countWaitingPushes() {
    return queues.bulkWrites.getUnparsedPushCount();
  }

  @Override
  public void recordClusterBacklog() {
    bulkLoad.recordClusterBacklog();
  }

  @Override
  public boolean isInStorm() {
    return bulkLoad.storms.isInStorm();
  }

  @Override
  public List<Long> takeRequestLatencies() {
    return requestLatencies.takeSamples();
  }

  @Override
  public NodeCapacity measureCapacity() {
    return shortages.measureCapacity();
  }

  @Override
  public void updateCapacities(List<NodeCapacity.Report> changes) {
    shortages.updateCapacities(changes);
  }

  @Override
  public CompletableFuture<?> releaseLease(int partition) {
    return LeaseGrantor.requestRelease(router, partition, view.getLocalNode());
  }

  @Override
  public boolean leadsPartition(int partition) {
    PartitionReplica replica = replicas.get(partition);
    return replica != null && replica.isLeader();
  }

  @Override
  public long getMovedReaderCount() {
    return balancer.getMovedReaderCount();
  }

  @Override
  public Map<RuleViolation, Long> getViolationCounts() {
    return decisions.copyViolationCounts();
  }

  @Override
  public Map<SchedulingDecision, Long> getDecisionCounts() {
    return decisions.copyCounts();
  }

  @Override
  public List<QueueStatistics> collectQueueStatistics() {
    return queues.collectQueueStatistics();
  }

  @Override
  public long getOldestUnerasedPurgeAgeMillis() {
    return replicas.values().stream()
        .flatMap(
            replica ->
                replica.getState().getDirectory().getPurgeLedger().getUnerasedPurges().stream()
                    .limit(1))
        .mapToLong(purge -> loop.getWallMillis() - purge.fencedAtMillis())
        .max()
        .orElse(0);
  }

  /** Evicts the images above their grant before a job of {@code byteCount} decodes another. */
  private void makeRoom(long byteCount) {
    caches.images().recordLoad(byteCount);
    if (byteCount > caches.images().getBudgetBytes()) {
      loop.executeUrgent(caches::trimAll);
    }
  }

  private PartitionLeader createLeader(PartitionReplica replica) {
    dataPlanes.recordLeaderGain();
    PartitionLeader leader =
        new PartitionLeader(
            loop,
            rpc,
            view,
            config,
            replicas,
            router,
            queues.bulkWrites,
            queues.purges,
            queues.smallHandoffs,
            queues.outboxBatches,
            dataPlanes.heldWriteQuota,
            shortages,
            stalledDestinations,
            replica);
    if (replica.partition == SweepCoordinator.PARTITION) {
      leader.addTask(
          new SweepCoordinator(
              loop,
              rpc,
              view,
              router,
              replica.getState().getDirectory().getPurgeLedger(),
              leader.commands,
              config.maintenance().sweepDelay()));
    }
    return leader;
  }

  private Stream<ReplicaStatus> streamLeaderStatuses() {
    return replicas.values().stream()
        .filter(PartitionReplica::isLeader)
        .map(replica -> replica.getGroup().getStatus());
  }

  private PatientRead createPatientRead(PatientRead.Query query, ResponseChannel channel) {
    return new PatientRead(
        shard,
        loop,
        config,
        router,
        directories,
        suspensions,
        pageMemory,
        this::getOwnerReads,
        query,
        channel);
  }

  private ExportRead createExportRead(ExportService.PageEncoder encoder, ResponseChannel channel) {
    return new ExportRead(
        shard,
        loop,
        view,
        hashes,
        router,
        directories,
        suspensions,
        pageMemory,
        bulkLoad,
        this::getOwnerExports,
        encoder,
        channel);
  }

  private PatientRead.Factory getOwnerReads(int partition) {
    return dataPlanes.getPlane(shard.getOwnerIndex(partition))::createPatientRead;
  }

  private ExportRead.Factory getOwnerExports(int partition) {
    return dataPlanes.getPlane(shard.getOwnerIndex(partition))::createExportRead;
  }
}

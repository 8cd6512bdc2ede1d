package io.epochsync.cluster.data;

import io.epochsync.cluster.ClusterView;
import io.epochsync.cluster.MemoryGrant;
import io.epochsync.cluster.QueueStatistics;
import io.epochsync.cluster.data.erasure.DeviceConfirmations;
import io.epochsync.cluster.data.erasure.ShardEraser;
import io.epochsync.cluster.data.fence.PageMemory;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.replica.StalledDestinations;
import io.epochsync.cluster.data.routing.AdminRouter;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.cluster.data.routing.PushRouter;
import io.epochsync.cluster.data.sync.SharedBuilds;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Shard;
import io.epochsync.core.cursor.CursorCodec;
import io.epochsync.core.memory.NativeMemory;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.Lists;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.WriteView;
import io.epochsync.core.store.StateCaches;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** What all partitions and requests of one shard share. Owned by the shard's loop. */
public final class DataContext {
  private static final long MAX_PUSH_HOLD_MILLIS = 2_000;
  private static final long MAX_HOLD_MILLIS = 500;
  private static final int MAX_WAITING_PURGES = 1_024;
  private static final int MAX_WAITING_PATIENTS = 50_000;

  /** A purge costs several commits and fences, so a batch of them would delay live writes. */
  private static final int SHARED_PURGE_WINDOW = 1;

  private static final int EXCLUSIVE_PURGE_WINDOW = 256;

  /** The creation of a patient costs three commits, however small the patient is. */
  private static final int SHARED_CREATION_WINDOW = 256;

  private static final int EXCLUSIVE_CREATION_WINDOW = 4_096;

  /** Each node starts at least 40 waiting purges per second, however slow they are. */
  private static final long MAX_PURGE_HOLD_MILLIS = 25;

  /** Keeps the workers busy for an iteration of a saturated state thread, which starts the next. */
  private static final int MAX_BUILDING_PAGES = 64;

  private static final int MAX_WAITING_PAGES = 200_000;

  public final DataPlanes dataPlanes;
  public final Shard shard;
  public final EventLoop loop;
  public final RaftHost host;
  public final PeerRpc rpc;
  public final ClusterView view;
  public final DataPlaneConfig config;
  public final Hashes hashes;
  public final CursorCodec cursors;
  public final PartitionRouter router;
  public final PushRouter pushRouter;
  public final AdminRouter adminRouter;
  public final Directories directories;
  public final SharedBuilds builds;
  public final StateCaches caches;
  public final PageMemory pageMemory;
  public final BulkWriteScheduler bulkWrites;

  /** Where purges wait, at the leader of the patient's directory. */
  public final AdmissionQueue purges;

  /** Where the patients of imports wait for their creation, at the node that got the request. */
  public final AdmissionQueue importedPatients;

  /** As {@link #importedPatients}, for the patients that bulk pushes create. */
  public final AdmissionQueue pushedPatients;

  public final DeviceQuota createdPatientQuota;
  public final DeviceQuota heldWriteQuota;
  public final ShortageGuard shortages;

  /** Where handoffs wait for the memory of their rows. Large ones do not delay small ones. */
  public final AdmissionQueue smallExports;

  public final AdmissionQueue largeExports;
  public final StalledDestinations stalledDestinations = new StalledDestinations();
  public final AdmissionQueue changePages;
  public final AdmissionQueue resyncPages;
  public final DeviceConfirmations devices;
  public final ShardEraser eraser;
  public final PartitionTable<PartitionReplica> replicas = new PartitionTable<>();

  /** The pulls on this node that wait for news. */
  public int waitingPullCount;

  /** The readers that this node has redirected to a follower since it started. */
  public long movedReaderCount;

  DataContext(DataPlanes dataPlanes, RaftHost host, ClusterView view, DataPlaneConfig config) {
    this.dataPlanes = dataPlanes;
    shard = host.getShard();
    loop = shard.getLoop();
    this.host = host;
    rpc = host.getRpc();
    this.view = view;
    this.config = config;
    hashes = new Hashes(view.getDataId());
    cursors = new CursorCodec(view.getDataId(), view::getCursorKeys);
    router = new PartitionRouter(loop, rpc, view, config, replicas);
    adminRouter = new AdminRouter(loop, router, config.requestTimeoutMillis());
    directories =
        new Directories(
            loop,
            router,
            adminRouter,
            hashes,
            view.getPartitionCount(),
            config.requestTimeoutMillis());
    NativeMemory nativeMemory = new NativeMemory(getGrantedBytes(MemoryGrant.CACHE));
    builds = new SharedBuilds(nativeMemory, getGrantedBytes(MemoryGrant.BLOCKS));
    caches =
        new StateCaches(
            nativeMemory,
            getGrantedBytes(MemoryGrant.ROSTERS),
            Math.min(
                getGrantedBytes(MemoryGrant.CACHE) / 2,
                getGrantedBytes(MemoryGrant.INDEXES)
                    * WriteView.TRIMMED_BYTES
                    / WriteView.HEAP_BYTES),
            getGrantedBytes(MemoryGrant.IMAGES));
    pageMemory =
        new PageMemory(loop, getGrantedBytes(MemoryGrant.PAGES), config.requestTimeoutMillis());
    bulkWrites = new BulkWriteScheduler(loop, getGrantedBytes(MemoryGrant.REQUESTS));
    pushRouter =
        new PushRouter(
            loop,
            router,
            view.getPartitionCount(),
            config.requestTimeoutMillis(),
            getGrantedBytes(MemoryGrant.PUSHES) / 16);
    purges =
        new AdmissionQueue(
            loop,
            "purges",
            () -> bulkWrites.hasLivePushes() ? SHARED_PURGE_WINDOW : EXCLUSIVE_PURGE_WINDOW,
            MAX_WAITING_PURGES,
            MAX_PURGE_HOLD_MILLIS);
    smallExports = createExportQueue("small handoffs");
    largeExports = createExportQueue("large handoffs");
    importedPatients = createPatientQueue("imported patients");
    pushedPatients = createPatientQueue("new patients");
    createdPatientQuota = dataPlanes.createdPatientQuota;
    heldWriteQuota = dataPlanes.heldWriteQuota;
    shortages = new ShortageGuard(this);
    changePages = createPageQueue("pages");
    resyncPages = createPageQueue("resync pages");
    devices = new DeviceConfirmations(this);
    eraser = new ShardEraser(this);
  }

  public long getGrantedBytes(MemoryGrant grant) {
    return config.memory().getGrantedBytes(grant);
  }

  /** Returns the team, or fails with 404. */
  public CompletableFuture<TeamRef> requireTeam(String team) {
    return view.resolveTeam(team)
        .thenApply(
            found ->
                found.orElseThrow(
                    () ->
                        new ApiException(ErrorCode.NOT_FOUND, "team " + team + " does not exist")));
  }

  /** Returns whether bulk writes or pages have recently had to wait, so that other work should. */
  public boolean isUnderBulkLoad() {
    return hasWaitingCatchUps() || bulkWrites.wasRecentlyBusy() || resyncPages.wasRecentlyBusy();
  }

  /** Returns whether the pushes or changes of returning tablets have recently had to wait. */
  public boolean hasWaitingCatchUps() {
    return bulkWrites.hasPushBacklog() || changePages.wasRecentlyBusy();
  }

  List<QueueStatistics> collectQueueStatistics() {
    return Stream.concat(
            Stream.of(bulkWrites.collectStatistics()),
            Stream.of(purges, importedPatients, pushedPatients, changePages, resyncPages)
                .map(AdmissionQueue::collectStatistics))
        .toList();
  }

  /**
   * A handoff has committed, so it is never refused, and it counts for as long as it holds rows.
   */
  private AdmissionQueue createExportQueue(String name) {
    return new AdmissionQueue(
        loop,
        name,
        () -> getGrantedBytes(MemoryGrant.TRANSFERS) / 2,
        Long.MAX_VALUE,
        Integer.MAX_VALUE);
  }

  private AdmissionQueue createPatientQueue(String name) {
    return new AdmissionQueue(
        loop,
        name,
        () -> bulkWrites.hasLivePushes() ? SHARED_CREATION_WINDOW : EXCLUSIVE_CREATION_WINDOW,
        MAX_WAITING_PATIENTS,
        MAX_PUSH_HOLD_MILLIS);
  }

  private AdmissionQueue createPageQueue(String name) {
    return new AdmissionQueue(
        loop, name, () -> MAX_BUILDING_PAGES, MAX_WAITING_PAGES, MAX_HOLD_MILLIS);
  }

  /** Returns the base URLs of the replicas of {@code partition}, leader first. */
  public List<String> getReplicaUrls(int partition) {
    return router.listNodes(partition).stream().map(view::getClientUrl).toList();
  }

  /** Runs {@code call} on the shard that owns {@code partition}, with the context of that shard. */
  public <T> CompletableFuture<T> callOwner(
      int partition, Function<DataContext, CompletableFuture<T>> call) {
    return shard.callShard(shard.getOwnerIndex(partition), () -> call.apply(getOwner(partition)));
  }

  /**
   * Returns the context of the shard that owns {@code partition}. Any thread may call this method.
   */
  public DataContext getOwner(int partition) {
    return dataPlanes.getPlane(shard.getOwnerIndex(partition)).context;
  }

  /**
   * Returns the replica of {@code partition}, which this shard must own, or throws the redirection
   * to other nodes.
   */
  public PartitionReplica getReadableReplica(int partition) {
    if (!shard.ownsGroup(partition)) {
      throw new IllegalStateException(
          "shard " + shard.getIndex() + " does not own partition " + partition);
    }
    PartitionReplica replica = replicas.get(partition);
    if (replica != null && replica.isServing()) {
      return replica;
    }
    List<String> others =
        Lists.subtract(getReplicaUrls(partition), List.of(view.getClientUrl(view.getLocalNode())));
    throw new ApiException(
        others.isEmpty() ? ErrorCode.UNAVAILABLE : ErrorCode.WRONG_NODE,
        "node " + view.getLocalNode() + " does not serve partition " + partition,
        others);
  }
}

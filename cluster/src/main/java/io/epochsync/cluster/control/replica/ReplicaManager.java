package io.epochsync.cluster.control.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.control.planning.LeaderTransfer;
import io.epochsync.cluster.control.state.ClusterState;
import io.epochsync.cluster.control.state.DiskHealth;
import io.epochsync.cluster.control.state.Placement;
import io.epochsync.cluster.control.state.ReplicaReport;
import io.epochsync.cluster.control.state.ShardStateCache;
import io.epochsync.cluster.runtime.ControlConfig;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.consensus.Member;
import io.epochsync.consensus.RaftGroup;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.protocol.ByteReader;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes this shard's replicas, and the membership of the groups that it leads, match the cached
 * placements. It needs no controller to start them. Runs on the event loop.
 */
public final class ReplicaManager {
  /** Deletions within this time share one rewrite of the write-ahead log. */
  private static final long LOG_ERASURE_DELAY_MILLIS = 60_000;

  /** The generation of a store without a log, which no placement has. */
  private static final long ORPHAN_GENERATION = -1;

  private final HostedReplica.Context context;
  private final EventLoop loop;
  private final RaftHost host;
  private final ShardStateCache cache;
  private final NavigableMap<Integer, HostedReplica> replicas = new TreeMap<>();
  private final Set<Integer> unerasedGroups = new TreeSet<>();
  private final IntFunction<ReplicaStorage> storageFactory;

  /** The partitions that had rows at the start, and have had no {@link HostedReplica} since. */
  private final Set<Integer> unopenedStores;

  private long reconciledTopologyVersion;
  private boolean isClosed;

  public ReplicaManager(
      EventLoop loop,
      RaftHost host,
      ShardStateCache cache,
      ControlConfig config,
      Set<Integer> storedPartitions,
      IntPredicate mayOpenPartition,
      IntFunction<ReplicaStorage> storageFactory) {
    context = new HostedReplica.Context(loop, host, cache, config, mayOpenPartition);
    this.loop = loop;
    this.host = host;
    this.cache = cache;
    this.storageFactory = storageFactory;
    unopenedStores = new TreeSet<>(storedPartitions);
    cache.setTopologyListener(this::reconcileReplicas);
    host.getRpc()
        .registerHandler(
            RpcTypes.CONFIRM_LEADER,
            (_, request) -> confirmLeadership(new ByteReader(request).readVarintAsInt()));
    host.getRpc()
        .registerHandler(
            RpcTypes.LIST_REPLICAS, (_, _) -> completedFuture(createInventory().encode()));
  }

  /** Takes every step that is due. Call it periodically. */
  public void reconcileReplicas() {
    if (isClosed) {
      return;
    }
    List<Integer> deletedGroups =
        replicas.values().stream()
            .filter(HostedReplica::isClosed)
            .map(HostedReplica::getGroup)
            .toList();
    for (int group : deletedGroups) {
      replicas.remove(group);
      scheduleLogErasure(group);
    }
    ClusterState state = cache.getState();
    if (!deletedGroups.isEmpty() || state.getTopologyVersion() != reconciledTopologyVersion) {
      reconciledTopologyVersion = state.getTopologyVersion();
      Map<Integer, Member> storedMembers = host.getStoredGroups();
      state.getPlacements().stream()
          .filter(placement -> host.getShard().ownsGroup(placement.group()))
          .forEach(placement -> reconcileGroup(placement, storedMembers.get(placement.group())));
    }
    for (HostedReplica replica : replicas.values()) {
      RunningReplica running = replica.findRunning();
      if (running != null) {
        running.checkStore();
        running.reconcileMembers(replica.getPlacement());
      }
    }
  }

  /** Returns the leader that the local replica knows, or {@link RaftGroup#NO_LEADER}. */
  public int getLeaderNode(int group) {
    RunningReplica running = findRunning(group);
    return running == null ? RaftGroup.NO_LEADER : running.getRaft().getLeaderNode();
  }

  /**
   * Returns whether this node can have rows of {@code partition}, whether or not a replica runs.
   */
  public boolean hasStore(int partition) {
    return replicas.containsKey(partition) || unopenedStores.contains(partition);
  }

  public List<ReplicaReport> createReports(DiskHealth diskHealth) {
    return replicas.values().stream().map(replica -> replica.createReport(diskHealth)).toList();
  }

  public long sumLoadCounters() {
    return getRunningReplicas().stream().mapToLong(RunningReplica::getLoadCounter).sum();
  }

  /** Records that the controller has answered a heartbeat with {@code reports}. */
  public void acknowledgeReports(List<ReplicaReport> reports) {
    for (ReplicaReport report : reports) {
      RunningReplica running = findRunning(report.group());
      if (running != null && report.leadership() != null) {
        running.acknowledgeTerm(report.leadership().term());
      }
    }
  }

  /** Attempts {@code transfer} once. The controller plans again if it fails. */
  public void transferLeadership(LeaderTransfer transfer) {
    RunningReplica running = findRunning(transfer.group());
    if (running != null && running.getRaft().isLeader()) {
      running.getRaft().transferLeadership(transfer.destinationNode());
    }
  }

  /**
   * The condition of the partition replicas that should vote.
   *
   * @param waitReasons what each one that does not serve waits for, by partition
   * @param hasWaitingReplica whether any replica waits, a learner or that of the controller
   *     included
   */
  public record VoterSummary(
      int voterCount, NavigableMap<Integer, String> waitReasons, boolean hasWaitingReplica) {
    public VoterSummary combineWith(VoterSummary other) {
      NavigableMap<Integer, String> allReasons = new TreeMap<>(waitReasons);
      allReasons.putAll(other.waitReasons);
      return new VoterSummary(
          voterCount + other.voterCount, allReasons, hasWaitingReplica || other.hasWaitingReplica);
    }
  }

  public VoterSummary summarizeVoters(DiskHealth diskHealth) {
    int voterCount = 0;
    NavigableMap<Integer, String> waitReasons = new TreeMap<>();
    for (HostedReplica replica : replicas.headMap(RaftHost.CONTROLLER_GROUP).values()) {
      if (replica.getPlacement().voters().contains(replica.getMember())) {
        voterCount++;
        String reason = replica.findWaitReason(diskHealth);
        if (reason != null) {
          waitReasons.put(replica.getGroup(), reason);
        }
      }
    }
    return new VoterSummary(
        voterCount,
        waitReasons,
        replicas.values().stream().anyMatch(replica -> replica.findWaitReason(diskHealth) != null));
  }

  public int countStoppedReplicas() {
    return (int) replicas.values().stream().filter(HostedReplica::isStopped).count();
  }

  public int countDigestMismatches() {
    return (int) replicas.values().stream().filter(HostedReplica::hasDigestMismatch).count();
  }

  /** Shortens the log replay of the next start. Completes within {@code timeoutMillis}. */
  public CompletableFuture<Void> saveCheckpoints(long timeoutMillis) {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    loop.schedule(timeoutMillis, () -> completion.complete(null));
    saveNextCheckpoint(replicas.keySet().stream().toList().iterator(), completion);
    return completion;
  }

  /** Stops every replica and keeps its data. */
  public CompletableFuture<Void> close() {
    isClosed = true;
    return CompletableFuture.allOf(
        replicas.values().stream().map(HostedReplica::close).toArray(CompletableFuture<?>[]::new));
  }

  List<RunningReplica> getRunningReplicas() {
    return replicas.values().stream()
        .flatMap(replica -> Stream.ofNullable(replica.findRunning()))
        .toList();
  }

  private @Nullable RunningReplica findRunning(int group) {
    HostedReplica replica = replicas.get(group);
    return replica == null ? null : replica.findRunning();
  }

  /** Saves one at a time, because closing a replica waits for a checkpoint that has started. */
  private void saveNextCheckpoint(Iterator<Integer> groups, CompletableFuture<Void> completion) {
    if (completion.isDone() || !groups.hasNext()) {
      completion.complete(null);
      return;
    }
    RunningReplica running = findRunning(groups.next());
    CompletableFuture<Void> checkpoint =
        running == null ? completedFuture(null) : running.saveCheckpoint();
    checkpoint.whenComplete((_, _) -> loop.execute(() -> saveNextCheckpoint(groups, completion)));
  }

  private void reconcileGroup(Placement placement, @Nullable Member storedMember) {
    int group = placement.group();
    Member placedMember = placement.findMember(cache.getLocalNode());
    HostedReplica existing = replicas.get(group);
    Member member =
        existing != null
            ? existing.getMember()
            : storedMember != null ? storedMember : placedMember;
    boolean hasUnopenedStore = unopenedStores.remove(group);
    if (member == null) {
      if (hasUnopenedStore) {
        HostedReplica orphan =
            new HostedReplica(
                context,
                group,
                new Member(cache.getLocalNode(), ORPHAN_GENERATION),
                storageFactory.apply(group));
        replicas.put(group, orphan);
        orphan.deleteOnceOthersLead(
            "left without a log on a node that is no member, and waiting for a leader on another node");
      }
      return;
    }
    if (member.generation() == ORPHAN_GENERATION && placedMember == null) {
      return;
    }
    HostedReplica replica =
        replicas.computeIfAbsent(
            group, _ -> new HostedReplica(context, group, member, storageFactory.apply(group)));
    // After a power loss, the log can hold a member that the cached placement does not have yet.
    if (!member.equals(placedMember) && !placement.isOlderThan(member)) {
      replica.delete();
    } else if (existing == null) {
      replica.open();
    }
  }

  private CompletableFuture<byte[]> confirmLeadership(int group) {
    RunningReplica running = findRunning(group);
    return running == null
        ? Failures.createUnavailable(
            "node "
                + cache.getLocalNode()
                + " runs no replica of "
                + Placement.describeGroup(group))
        : running.getRaft().confirmLeadership().thenApply(_ -> new byte[0]);
  }

  private ReplicaInventory createInventory() {
    return new ReplicaInventory(
        host.getLostNodes(),
        replicas.values().stream().map(ReplicaInventory::describeReplica).toList());
  }

  /**
   * A deleted replica's entries stay in the shared log files, where no later purge reaches them.
   */
  private void scheduleLogErasure(int group) {
    if (unerasedGroups.isEmpty()) {
      loop.schedule(LOG_ERASURE_DELAY_MILLIS, this::eraseLogs);
    }
    unerasedGroups.add(group);
  }

  private void eraseLogs() {
    List<Integer> groups = List.copyOf(unerasedGroups);
    unerasedGroups.clear();
    if (!isClosed) {
      groups.forEach(
          group ->
              Futures.continueOnLoop(
                  loop, host.eraseLog(group, 0), _ -> {}, _ -> scheduleLogErasure(group)));
    }
  }
}

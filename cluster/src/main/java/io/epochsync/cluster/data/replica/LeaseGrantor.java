package io.epochsync.cluster.data.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.data.admission.DataPlaneConfig;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.RaftGroup;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.Backoff;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.consensus.runtime.Retrier;
import io.epochsync.core.command.LogEntry;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.protocol.ApiException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;

/**
 * A leader's side of the fence. It grants serving leases and remembers who may hold one.
 *
 * <p>A grant that is recorded after a fence has started carries an index that includes the removal.
 * Every earlier grant is in the {@link LeaseTable}, and the fence waits for its holder.
 *
 * <p>A new leader assumes that every member holds a lease, until the leader of the preceding term
 * names the real holders. A stopping node releases its lease. Owned by the event loop.
 */
public final class LeaseGrantor {
  public static final PartitionCall<Request, Grant> REQUEST_LEASE =
      PartitionCall.create(
          RpcTypes.REQUEST_LEASE,
          Request.class,
          Grant.class,
          (replica, request) -> replica.getLeadership().leases.grantLease(request.node));

  /** Completes when no replica can send data whose removal was reported before the call. */
  public static final PartitionCall<PartitionCall.Empty, PartitionCall.Empty> AWAIT_FENCE =
      PartitionCall.create(
          RpcTypes.AWAIT_FENCE,
          PartitionCall.Empty.class,
          PartitionCall.Empty.class,
          (replica, _) -> replica.getLeadership().leases.awaitFence());

  /** Ends the lease of a node whose replica has closed. */
  public static final PartitionCall<Request, PartitionCall.Empty> RELEASE_LEASE =
      PartitionCall.create(
          RpcTypes.RELEASE_LEASE,
          Request.class,
          PartitionCall.Empty.class,
          (replica, request) -> replica.getLeadership().leases.releaseLease(request.node));

  private static final RecordCodec<Term> TERM_CODEC = RecordCodec.of(Term.class);
  private static final RecordCodec<Holders> HOLDERS_CODEC = RecordCodec.of(Holders.class);

  /** A slow follower that has delayed a fence this long gets no lease for a while. */
  private static final long MAX_CLEARANCE_MILLIS = 500;

  private static final long REFUSAL_MILLIS = 30_000;

  /** A leader waits this much longer than a lease lasts, for a holder whose clock runs slower. */
  private static final int DRIFT_MARGIN_PERCENT = 15;

  private final PeerRpc rpc;
  private final Retrier retrier;
  private final ClusterView view;
  private final PartitionTable<PartitionReplica> replicas;
  private final EventLoop loop;
  private final int partition;
  private final RaftGroup group;
  private final IntSupplier writeLevel;
  private final long holdMillis;
  private final int term;
  private final LeaseTable table;
  private final Map<Integer, Long> refusalEndMillisByNode = new HashMap<>();

  /** The latest expiry of a lease of a node that left the group before this term. */
  private final long formerMemberExpiry;

  private List<Integer> committedMembers;
  private long committedConfigurationMillis;

  /** The latest renewal of the voters' markers, which covers the log up to {@code renewedIndex}. */
  private CompletableFuture<Void> markerRenewal = CompletableFuture.allOf();

  private long renewedIndex = -1;
  private boolean isClosed;
  private long closeMillis;

  record Request(int node) {}

  /** The holder must apply {@code index} before it uses the lease. */
  record Grant(long index) {}

  record Term(int partition, int term) {}

  record Holders(List<Integer> nodes) {}

  /** Answers the successors of this node's former leaders. */
  public static void registerHandler(PeerRpc rpc, PartitionTable<PartitionReplica> replicas) {
    rpc.registerHandler(
        RpcTypes.LIST_LEASE_HOLDERS,
        (_, bytes) -> {
          Term request = TERM_CODEC.decode(bytes);
          PartitionReplica replica = replicas.get(request.partition);
          LeaseGrantor former = replica == null ? null : replica.getFormerGrantor();
          return former == null
                  || former.term != request.term
                  || former.loop.getMonotonicMillis() - former.closeMillis > former.holdMillis
              ? Failures.createUnavailable("this node has not just led term " + request.term)
              : completedFuture(HOLDERS_CODEC.encode(new Holders(former.table.listHolders())));
        });
  }

  /** Tells the leader that the replica of {@code node} has closed. */
  public static CompletableFuture<?> requestRelease(LeaderCaller router, int partition, int node) {
    return router.callLeader(partition, RELEASE_LEASE, new Request(node));
  }

  /** Requests a lease for {@code node}, and returns the index of its {@link Grant}. */
  static CompletableFuture<Long> requestLease(LeaderCaller router, int partition, int node) {
    return router.callLeader(partition, REQUEST_LEASE, new Request(node)).thenApply(Grant::index);
  }

  public LeaseGrantor(
      EventLoop loop,
      PeerRpc rpc,
      DataPlaneConfig config,
      PartitionTable<PartitionReplica> replicas,
      PartitionReplica replica) {
    this.rpc = rpc;
    retrier =
        new Retrier(loop, Backoff.DELIVERY, "A gate request of partition " + replica.partition);
    view = replica.view;
    this.replicas = replicas;
    this.loop = loop;
    partition = replica.partition;
    group = replica.getGroup();
    writeLevel = replica::getWriteLevel;
    holdMillis = config.leaseMillis() * (100 + DRIFT_MARGIN_PERCENT) / 100;
    committedMembers = group.getMemberNodes();
    committedConfigurationMillis = group.getConfigurationChangeMillis();
    formerMemberExpiry = committedConfigurationMillis + holdMillis;
    term = group.getStatus().term();
    table = new LeaseTable(loop, holdMillis, committedMembers);
    committedMembers.stream()
        .filter(node -> node != view.getLocalNode())
        .forEach(this::requestFormerHolders);
  }

  /**
   * No term lies between the two, so the former leader's table has every lease that is not this
   * one's.
   */
  private void requestFormerHolders(int node) {
    var _ =
        rpc.call(
                node,
                partition,
                RpcTypes.LIST_LEASE_HOLDERS,
                TERM_CODEC.encode(new Term(partition, term - 1)),
                holdMillis)
            .thenApply(HOLDERS_CODEC::decode)
            .thenAccept(
                holders ->
                    table.releaseLeases(
                        member -> !holders.nodes.contains(member), LeaseTable.ASSUMED_GRANT));
  }

  /**
   * The request can be from an earlier process, so the node is asked whether it has a replica now.
   */
  private CompletableFuture<PartitionCall.Empty> releaseLease(int node) {
    long grant = table.getLastGrant();
    return new GateRequest(partition, 0)
        .send(rpc, node, holdMillis)
        .thenApply(
            hasReplica -> {
              table.releaseLeases(holder -> holder == node && !hasReplica, grant);
              return PartitionCall.EMPTY;
            });
  }

  public void close() {
    isClosed = true;
    closeMillis = loop.getMonotonicMillis();
  }

  private CompletableFuture<Grant> grantLease(int node) {
    if (loop.getMonotonicMillis() < refusalEndMillisByNode.getOrDefault(node, Long.MIN_VALUE)) {
      return CompletableFuture.failedFuture(
          ApiException.createOverload(
              "node " + node + " is slow, and has delayed a removal in partition " + partition, 0));
    }
    return commitConfiguration()
        .thenCompose(_ -> group.confirmLeadership())
        .thenApply(_ -> recordGrant(node));
  }

  /** The next leader must know every holder, so a new member's admission has to be committed. */
  private CompletableFuture<?> commitConfiguration() {
    long configurationMillis = group.getConfigurationChangeMillis();
    if (configurationMillis == committedConfigurationMillis) {
      return completedFuture(PartitionCall.EMPTY);
    }
    List<Integer> members = group.getMemberNodes();
    return group
        .propose(LogEntry.encode(writeLevel.getAsInt(), loop.getWallMillis(), List.of()))
        .thenRun(
            () -> {
              committedMembers = members;
              committedConfigurationMillis = configurationMillis;
            });
  }

  private Grant recordGrant(int node) {
    if (!committedMembers.contains(node) || !group.getMemberNodes().contains(node)) {
      throw new UnavailableException(
          "node " + node + " is not a replica of partition " + partition);
    }
    table.recordGrant(node);
    return new Grant(getAppliedIndex());
  }

  /**
   * Completes when no replica can still send what an applied entry has removed, also after a
   * restore in place. A removal is reported only after a leader has applied it, so the confirmation
   * shows that this leader has applied all reported ones. Its heartbeat also brings the commit
   * index to the holders.
   */
  public CompletableFuture<PartitionCall.Empty> awaitFence() {
    group.expediteFrames();
    return CompletableFuture.allOf(
            group.confirmLeadership(),
            completedFuture(PartitionCall.EMPTY)
                .thenCompose(_ -> CompletableFuture.allOf(clearGates(), renewMarkers())))
        .thenCompose(_ -> completeAt(formerMemberExpiry));
  }

  private CompletableFuture<Void> renewMarkers() {
    if (renewedIndex < getAppliedIndex()) {
      renewedIndex = getAppliedIndex();
      markerRenewal = view.renewCloneMarkers(partition);
    }
    return markerRenewal;
  }

  private CompletableFuture<?> clearGates() {
    GateRequest request = new GateRequest(partition, getAppliedIndex());
    long startMillis = loop.getMonotonicMillis();
    return Futures.callAll(
        table.listHolders(),
        node -> {
          CompletableFuture<PartitionCall.Empty> clearance = table.awaitEnd(node);
          requestClearance(node, request, clearance);
          return clearance.thenApply(
              _ -> {
                refuseIfSlow(node, loop.getMonotonicMillis() - startMillis);
                return node;
              });
        });
  }

  private void refuseIfSlow(int node, long clearanceMillis) {
    if (clearanceMillis >= MAX_CLEARANCE_MILLIS
        && node != view.getLocalNode()
        && view.isSlow(node)) {
      refusalEndMillisByNode.put(node, loop.getMonotonicMillis() + REFUSAL_MILLIS);
    }
  }

  private void requestClearance(
      int node, GateRequest request, CompletableFuture<PartitionCall.Empty> clearance) {
    retrier
        .runUntilSuccess(
            () -> clearance.isDone() ? completedFuture(null) : request.send(rpc, node, holdMillis),
            _ -> false)
        .thenRun(() -> clearance.complete(PartitionCall.EMPTY));
  }

  private CompletableFuture<PartitionCall.Empty> completeAt(long timeMillis) {
    long delayMillis = timeMillis - loop.getMonotonicMillis();
    if (delayMillis <= 0) {
      return completedFuture(PartitionCall.EMPTY);
    }
    return Futures.completeAfter(loop, delayMillis, PartitionCall.EMPTY);
  }

  private long getAppliedIndex() {
    PartitionReplica replica = replicas.get(partition);
    if (isClosed || replica == null) {
      throw new UnavailableException("the leader of partition " + partition + " has changed");
    }
    return replica.getState().getAppliedIndex();
  }
}

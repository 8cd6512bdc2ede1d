package io.epochsync.cluster.data.replica;

import static java.util.Objects.requireNonNull;

import io.epochsync.cluster.data.admission.BulkLoad;
import io.epochsync.cluster.data.admission.DataPlaneConfig;
import io.epochsync.cluster.data.admission.DecisionCounter;
import io.epochsync.cluster.data.admission.WorkMemory;
import io.epochsync.cluster.data.fence.AppliedIndexWaiters;
import io.epochsync.cluster.data.fence.LeaseHolder;
import io.epochsync.cluster.data.fence.SendGate;
import io.epochsync.cluster.runtime.RuleViolation;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.cluster.spi.DataPlane;
import io.epochsync.consensus.RaftGroup;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.access.AccessOutcome;
import io.epochsync.core.command.Command;
import io.epochsync.core.directory.Directory;
import io.epochsync.core.message.Message;
import io.epochsync.core.message.Outbox;
import io.epochsync.core.message.OutboxPosition;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.core.page.PageScope;
import io.epochsync.core.partition.HeldListing;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.partition.PartitionListener;
import io.epochsync.core.patient.Handoff;
import io.epochsync.core.store.StateCaches;
import io.epochsync.core.team.Removal;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.Guard;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's replica of one partition. It passes the state machine's events to the send gate, to
 * waiting pulls and, while it leads, to its {@link PartitionLeader}. Owned by the event loop.
 */
public final class PartitionReplica implements DataPlane.Replica, PartitionListener {
  public final int partition;
  public final EventLoop loop;
  public final StoreJobs store;
  public final StateLoader loader;
  public final AppliedIndexWaiters appliedIndex;
  public final InboxWaiters inboxWaiters;
  public final LeaseHolder leases;
  public final SendGate gate;
  public final WorkMemory workMemory;
  public final TeamWatchers watchers;
  public final RecentDepartures departures;

  final ClusterView view;
  private final PartitionTable<PartitionReplica> replicas;
  private final SharedBuilds builds;
  private final DecisionCounter decisions;
  private final IntConsumer erasureInvalidator;
  private final Function<PartitionReplica, PartitionLeader> leaderFactory;
  private final PartitionStateMachine stateMachine;
  private @Nullable RaftGroup group;
  private @Nullable PartitionLeader leadership;
  private @Nullable LeaseGrantor formerGrantor;
  private @Nullable String digestMismatch;
  private long loadCounter;
  private boolean isClosed;

  public PartitionReplica(
      EventLoop loop,
      ClusterView view,
      DataPlaneConfig config,
      Hashes hashes,
      PartitionTable<PartitionReplica> replicas,
      LeaderCaller router,
      SharedBuilds builds,
      StateCaches caches,
      WorkMemory workMemory,
      CheckpointBacklog backlog,
      BulkLoad bulkLoad,
      DecisionCounter decisions,
      IntConsumer erasureInvalidator,
      TeamWatchers.WaiterTotal shardWaiters,
      Function<PartitionReplica, PartitionLeader> leaderFactory,
      int partition,
      StoreJobs store) {
    this.view = view;
    this.replicas = replicas;
    this.builds = builds;
    this.decisions = decisions;
    this.workMemory = workMemory;
    this.erasureInvalidator = erasureInvalidator;
    this.leaderFactory = leaderFactory;
    this.partition = partition;
    this.store = store;
    this.loop = loop;
    appliedIndex = new AppliedIndexWaiters(loop);
    inboxWaiters = new InboxWaiters(loop, this::getState);
    leases =
        new LeaseHolder(
            loop,
            config,
            () -> LeaseGrantor.requestLease(router, partition, view.getLocalNode()),
            appliedIndex);
    gate = new SendGate(loop, config, leases, appliedIndex);
    watchers = new TeamWatchers(loop, shardWaiters);
    departures = new RecentDepartures(loop);
    loader = new StateLoader(loop, caches, workMemory, this);
    stateMachine =
        new PartitionStateMachine(
            loop,
            view,
            config,
            hashes,
            builds,
            caches,
            backlog,
            bulkLoad,
            decisions,
            erasureInvalidator,
            this,
            store);
  }

  @Override
  public PartitionStateMachine getStateMachine() {
    return stateMachine;
  }

  @Override
  public void start(RaftGroup raftGroup) {
    group = raftGroup;
    replicas.put(partition, this);
    erasureInvalidator.accept(partition);
    setLeader(raftGroup.isLeader());
  }

  @Override
  public long getLoadCounter() {
    return loadCounter;
  }

  @Override
  public @Nullable String findDigestMismatch() {
    return digestMismatch;
  }

  @Override
  public CompletableFuture<Void> close() {
    isClosed = true;
    stateMachine.close();
    erasureInvalidator.accept(partition);
    setLeader(false);
    // The replica answers fences until its gate is empty.
    return CompletableFuture.allOf(store.close(), interruptReads())
        .thenRun(stateMachine::releaseCaches)
        .thenRun(() -> replicas.remove(partition, this));
  }

  @Override
  public void onTeamChanged(Team team) {
    watchers.notifyChange(team.getName(), false);
  }

  @Override
  public void onRemoval(Team team, Removal removal) {
    gate.abortAffected(team, scope -> scope.isAffectedBy(removal));
    watchers.notifyChange(team.getName(), true);
  }

  @Override
  public void onAccessRevoked(Team team) {
    gate.abortAffected(team, PageScope::isReaderDenied);
    watchers.notifyChange(team.getName(), true);
  }

  @Override
  public void onUserSuspended(String user) {
    gate.abortAdministrator(user);
  }

  @Override
  public void onMessageQueued(Outbox outbox, Message message) {
    if (leadership != null) {
      leadership.shipper.scheduleDelivery(outbox);
      if (!(message instanceof Message.Mirror || message instanceof Message.Admit)) {
        leadership.shipper.expediteDelivery(
            new OutboxPosition(outbox.getDestination(), outbox.getLastSequence()));
      }
      leadership.sequences.prioritizePeer(outbox.getDestination());
    }
  }

  @Override
  public void onRemovalReported(Outbox outbox) {
    if (leadership != null) {
      leadership.fences.scheduleFence(outbox);
    }
  }

  @Override
  public void onHandoffStarted(Handoff handoff) {
    if (leadership != null) {
      leadership.handoffs.scheduleHandoff(handoff);
    }
  }

  @Override
  public void onDeparture(HeldListing.Entry entry) {
    departures.addDeparture(entry);
  }

  @Override
  public void onRuleViolation(Guard guard, boolean isEnforced) {
    decisions.countViolation(new RuleViolation(guard.rule(), guard.kind().getCheck(), isEnforced));
  }

  @Override
  public void onFenceRequired(Directory.PendingFence fence) {
    if (leadership != null) {
      leadership.access.scheduleFence(fence);
    }
  }

  @Override
  public void onRequestFinished(long requestId, AccessOutcome outcome) {
    if (leadership != null) {
      leadership.access.finishRequest(requestId, outcome);
    }
  }

  public Partition getState() {
    return stateMachine.getState();
  }

  public RaftGroup getGroup() {
    return requireNonNull(group, "the replica has not started");
  }

  /** Requires {@link #isLeader}. */
  public PartitionLeader getLeadership() {
    return requireNonNull(leadership, "the replica does not lead");
  }

  public boolean isLeader() {
    return leadership != null;
  }

  /** Returns whether this replica leads and may handle requests. */
  public boolean isServingLeader() {
    return leadership != null && digestMismatch == null && !leadership.sequences.isBlocking();
  }

  /** As {@link #isServingLeader}, but the {@link SequenceCheck} does not block its own call. */
  public boolean servesCall(PartitionCall<?, ?> call) {
    return call.type() == SequenceCheck.EXCHANGE.type()
        ? isLeader() && digestMismatch == null
        : isServingLeader();
  }

  /** Returns the level for new entries. An earlier leader can have had a newer cluster view. */
  public int getWriteLevel() {
    return Math.max(view.getFeatureLevel(), getState().getHighestFeatureLevel());
  }

  public int getLeaderNode() {
    return isClosed ? RaftGroup.NO_LEADER : getGroup().getLeaderNode();
  }

  public boolean isServing() {
    return !isClosed
        && digestMismatch == null
        && !stateMachine.isInstalling()
        && getGroup().isServing();
  }

  /** Returns whether what was read from {@code state} can still be built and sent. */
  public boolean isServing(Partition state) {
    return isServing() && getState().equals(state);
  }

  /** A read that has outlasted its lease is not repeated, because the repeat can do the same. */
  public <T> CompletableFuture<T> keepUntilGateOpens(T response) {
    return gate.isOpen()
        ? CompletableFuture.completedFuture(response)
        : leases.acquire().thenApply(_ -> response);
  }

  public void addLoad(long units) {
    loadCounter += units;
  }

  /** Returns the command with which a leader that follows a restart begins its term. */
  Optional<Command> createPeerCheck() {
    boolean hasLostMajority = group != null && group.hasLostMajority();
    return group == null || hasLostMajority || group.isRecovering()
        ? Optional.of(new Command.StartPeerCheck(hasLostMajority))
        : Optional.empty();
  }

  /** Returns the closed grantor of the last term that this replica has led, or null. */
  @Nullable LeaseGrantor getFormerGrantor() {
    return formerGrantor;
  }

  void setDigestMismatch(@Nullable String description) {
    digestMismatch = description;
    watchers.wakeAll();
  }

  void setLeader(boolean isLeader) {
    PartitionLeader previous = leadership;
    leadership = null;
    if (previous != null) {
      previous.close();
      formerGrantor = previous.leases;
      getState().discardPendingDecisions();
    }
    if (isLeader && group != null && !isClosed) {
      leadership = leaderFactory.apply(this);
    }
  }

  /** Ends every read of the current state. The replica must have stopped serving. */
  CompletableFuture<Void> interruptReads() {
    watchers.wakeAll();
    gate.invalidateAdministrators();
    return CompletableFuture.allOf(gate.abortAll(), store.awaitRunningJobs())
        .thenRun(() -> builds.discardPartition(partition));
  }
}

package io.epochsync.consensus.raft;

import io.epochsync.consensus.Member;
import io.epochsync.consensus.RaftReplica;
import io.epochsync.consensus.ReplicaListener;
import io.epochsync.consensus.ReplicaStatus;
import io.epochsync.consensus.ReplicatedStateMachine;
import io.epochsync.consensus.log.Configuration;
import io.epochsync.consensus.log.GroupLog;
import io.epochsync.consensus.log.LogPosition;
import io.epochsync.consensus.peer.PeerMessage;
import io.epochsync.consensus.peer.RaftMessage;
import io.epochsync.consensus.runtime.Failures;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's life cycle. It starts under its {@link RestartGuard}, gets a {@link Participant}
 * when that releases it, and ends closed, removed or failed. Owned by the event loop.
 *
 * <p>A failed replica asks to be rebuilt only after a leader has kept its majority without it. An
 * entry that fails on every replica therefore stops the group and deletes nothing.
 */
final class Replica implements RaftReplica, EntryApplier.Listener {

  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);
  private static final int REBUILD_DELAY_FACTOR = 4;

  private final HostContext context;
  private final GroupLog log;
  private final ReplicatedStateMachine stateMachine;
  private final ReplicaListener listener;
  private final EntryApplier applier;
  private final SnapshotReceiver snapshotReceiver;
  private final GroupAdministration administration;
  private RestartGuard guard;
  private @Nullable Participant participant;
  private @Nullable String stopReason;
  private Configuration knownConfiguration;
  private long configurationChangeMillis;
  private long rebuildMillis = Long.MAX_VALUE;
  private long recoveryMillis;
  private int lastLedTerm = -1;
  private boolean isActive;
  private boolean isRecovering = true;
  private boolean hasLostMajority;
  private boolean isLeader;
  private boolean isDamaged;
  private boolean isStoreHung;

  Replica(
      HostContext context,
      GroupLog log,
      ReplicatedStateMachine stateMachine,
      ReplicaListener listener) {
    this.context = context;
    this.log = log;
    this.stateMachine = stateMachine;
    this.listener = listener;
    this.guard = new RestartGuard(context, log);
    this.applier = new EntryApplier(context, log, stateMachine, this);
    this.snapshotReceiver = new SnapshotReceiver(context, this, log, applier);
    this.administration = new GroupAdministration(context, this, log);
    this.knownConfiguration = log.getConfiguration();
    this.configurationChangeMillis = context.loop().getMonotonicMillis();
  }

  @Override
  public CompletableFuture<Object> propose(byte[] payload) {
    if (payload.length > MAX_PAYLOAD_BYTES) {
      return Failures.createUnavailable(
          "an entry of " + payload.length + " bytes exceeds the limit of " + MAX_PAYLOAD_BYTES);
    }
    return callAsLeader(leadership -> leadership.propose(payload));
  }

  @Override
  public boolean runBeforeNextFrames(Runnable task) {
    return context.wal().runBeforeNextFrames(task);
  }

  @Override
  public boolean expediteFrames() {
    Leadership leadership = getLeadership();
    return leadership != null && leadership.expediteFrames();
  }

  @Override
  public CompletableFuture<Void> confirmLeadership() {
    return callAsLeader(Leadership::confirmLeadership);
  }

  @Override
  public CompletableFuture<Void> addLearner(Member member) {
    return callAsLeader(leadership -> administration.addLearner(leadership, member));
  }

  @Override
  public CompletableFuture<Void> promoteLearner(Member member) {
    return callAsLeader(leadership -> administration.promoteLearner(leadership, member));
  }

  @Override
  public CompletableFuture<Void> removeMember(Member member) {
    return callAsLeader(leadership -> administration.removeMember(leadership, member));
  }

  @Override
  public CompletableFuture<Void> transferLeadership(int node) {
    return callAsLeader(leadership -> administration.transferLeadership(leadership, node));
  }

  @Override
  public void setStoreHung(boolean isStoreHung) {
    this.isStoreHung = isStoreHung;
  }

  @Override
  public boolean isLeader() {
    return isLeader;
  }

  @Override
  public int getLeaderNode() {
    return participant == null ? NO_LEADER : participant.getLeaderNode();
  }

  @Override
  public boolean isServing() {
    return participant != null && guard.isCaughtUp();
  }

  @Override
  public List<Integer> getMemberNodes() {
    return log.getConfiguration().getMembers().stream().map(Member::node).toList();
  }

  @Override
  public long getConfigurationChangeMillis() {
    noteConfiguration();
    return configurationChangeMillis;
  }

  @Override
  public long getRecoveryMillis() {
    return isRecovering ? context.loop().getMonotonicMillis() : recoveryMillis;
  }

  @Override
  public boolean isRecovering() {
    return isRecovering;
  }

  @Override
  public boolean hasLostMajority() {
    return hasLostMajority;
  }

  @Override
  public CompletableFuture<Boolean> searchUnappliedEntries(Predicate<byte[]> predicate) {
    return isReplaying()
        ? Failures.createUnavailable("group " + log.getGroup() + " is replaying its log")
        : applier.searchEntries(0, log.getLastIndex(), predicate);
  }

  /** Returns whether committed entries are still to be applied from the log's files. */
  boolean isReplaying() {
    return !isStopped()
        && getAppliedIndex() < log.getCommitIndex()
        && !log.isCached(getAppliedIndex() + 1);
  }

  @Override
  public Member getMember() {
    return log.getMember();
  }

  @Override
  public void activate() {
    if (!isActive) {
      isActive = true;
      if (!isStopped()) {
        // The age of a probe round decides whether it skips a voter.
        guard = new RestartGuard(context, log);
        guard.start();
        finishEvent();
      }
    }
  }

  @Override
  public ReplicaStatus getStatus() {
    Map<Member, ReplicaStatus.Progress> followers = new LinkedHashMap<>();
    getLinks().forEach(link -> followers.put(link.getMember(), link.getProgress()));
    Configuration configuration = log.getConfiguration();
    return new ReplicaStatus(
        log.getGroup(),
        getMember(),
        getRole(),
        log.getCurrentTerm(),
        getLeaderNode(),
        configuration.voters(),
        configuration.learners(),
        log.isConfigurationCommitted(),
        log.getLastIndex(),
        log.getCommitIndex(),
        getAppliedIndex(),
        followers,
        isStopped() ? List.of() : guard.getAwaitedNodes(),
        describeWait());
  }

  @Override
  public void close() {
    isLeader = false;
    rebuildMillis = Long.MAX_VALUE;
    stop("the replica is closed");
  }

  @Override
  public ReplicatedStateMachine.ApplyUrgency getApplyUrgency() {
    return isFollowing() && isServing() && getLeaderNode() != NO_LEADER
        ? stateMachine.getApplyUrgency()
        : ReplicatedStateMachine.ApplyUrgency.AWAITED;
  }

  @Override
  public void onApplied(long index, Object result) {
    evictEntries();
    Leadership leadership = getLeadership();
    if (leadership == null) {
      return;
    }
    if (index == leadership.getFirstIndex()) {
      isLeader = true;
      lastLedTerm = log.getCurrentTerm();
      if (lastLedTerm > 1) {
        LOGGER.info("This node leads group {} in term {}.", log.getGroup(), lastLedTerm);
      }
      stateMachine.onLeadershipChanged(true);
    }
    leadership.onApplied(index, result);
    if (participant != null && participant.isRemoved() && index == log.getCommitIndex()) {
      participant.nominateSuccessor();
      stop("the replica was removed from its group");
      listener.onRemoved();
    }
  }

  @Override
  public void onApplyFailure(String reason, Throwable cause) {
    fail(reason, cause);
  }

  GroupLog getLog() {
    return log;
  }

  ReplicatedStateMachine getStateMachine() {
    return stateMachine;
  }

  SnapshotReceiver getSnapshotReceiver() {
    return snapshotReceiver;
  }

  long getAppliedIndex() {
    return applier.getAppliedIndex();
  }

  /** Returns the applied index, counting the entries that are only postponed. */
  long getReadyIndex() {
    return applier.isPostponing() ? log.getCommitIndex() : getAppliedIndex();
  }

  boolean isStopped() {
    return stopReason != null;
  }

  boolean isDamaged() {
    return isDamaged;
  }

  boolean isStoreHung() {
    return isStoreHung;
  }

  /** Returns whether a disk may keep this replica from ever applying its proposals. */
  boolean isStalled() {
    return isStorageUnusable() || context.wal().isSlow();
  }

  private boolean isStorageUnusable() {
    return isStoreHung || context.wal().isDiskPersistentlyFull();
  }

  boolean isInstallingSnapshot() {
    return snapshotReceiver.isInstalling();
  }

  boolean isFollowing() {
    return participant != null && participant.getLeadership() == null;
  }

  boolean canLead() {
    return isServing() && !isInstallingSnapshot() && getAppliedIndex() <= log.getLastIndex();
  }

  @Nullable Leadership getLeadership() {
    return participant == null ? null : participant.getLeadership();
  }

  /** Returns the links to the other members, or none unless this replica leads. */
  List<FollowerLink> getLinks() {
    Leadership leadership = getLeadership();
    return leadership == null ? List.of() : leadership.getLinks();
  }

  RaftMessage.ProbeStatus getProbeStatus() {
    // A replica that opens later must count the same copies, because it can become the leader.
    if (!isServing() || (hasLostMajority && context.hasCopiedFiles())) {
      return context.getRecoveryStatus();
    }
    return lastLedTerm == log.getCurrentTerm()
        ? RaftMessage.ProbeStatus.LEADER
        : RaftMessage.ProbeStatus.CURRENT;
  }

  void start(boolean isActive) {
    this.isActive = isActive;
    if (getAppliedIndex() < log.getBaseIndex()) {
      fail(
          "its state ends at index "
              + getAppliedIndex()
              + ", but its log starts after index "
              + log.getBaseIndex(),
          null);
      return;
    }
    log.setListeners(this::onWriteStarted, this::onSynced);
    if (isActive) {
      guard.start();
    }
    finishEvent();
  }

  void onMessage(Member sender, PeerMessage.GroupMessage message) {
    if (!isActive) {
      return;
    }
    RaftMessage body = message.body();
    if (stopReason != null) {
      if (body instanceof RaftMessage.Heartbeat && context.getActiveMillis() >= rebuildMillis) {
        rebuildMillis = Long.MAX_VALUE;
        listener.onRebuildRequired(stopReason);
      }
      return;
    }
    hasLostMajority |= body instanceof RaftMessage.Probe probe && probe.hasLostMajority();
    if (body instanceof RaftMessage.ProbeResponse response) {
      guard.onResponse(sender, message.term(), response);
    } else if (participant == null) {
      guard.onContact(sender.node());
    } else if (body instanceof RaftMessage.Probe) {
      participant.onNodeDown(sender.node()); // A probe from the leader shows that it has restarted.
      isRecovering |= getLeaderNode() == NO_LEADER;
      participant.onProbe(sender, message);
    } else {
      participant.onMessage(sender, message);
      noteLeaderContact(sender.node());
    }
    finishEvent();
  }

  void onKeepalive(int node, PeerMessage.QuiescentGroup group) {
    if (participant != null) {
      participant.onKeepalive(node, group);
      noteLeaderContact(node);
    }
  }

  void onNodeDown(int node) {
    if (participant != null) {
      participant.onNodeDown(node);
    }
  }

  void onTick(boolean isHeartbeatDue) {
    if (isHeartbeatDue && !isStopped()) {
      if (isActive && getLeaderNode() == NO_LEADER) {
        guard.repeatProbes();
      }
      snapshotReceiver.abortIfIdle();
      log.saveCommitIndex();
      evictEntries();
      Leadership leadership = getLeadership();
      if (leadership != null && (isStorageUnusable() || leadership.isReplaying())) {
        administration.transferToAnyVoter(leadership, _ -> true);
      } else if (leadership != null && context.wal().isSlow()) {
        administration.transferToAnyVoter(leadership, FollowerLink::hasFasterDisk);
      }
    }
    if (participant != null) {
      participant.onTick(isHeartbeatDue);
    }
    finishEvent();
  }

  /** Replaces the log, because the state machine holds a snapshot at {@code base}. */
  void resetLog(LogPosition base, Configuration configuration) {
    log.reset(base, configuration);
    participant = new Participant(context, this, guard);
  }

  /** Stops the replica because its log or its state is damaged. */
  void fail(String reason, @Nullable Throwable cause) {
    if (!isStopped()) {
      LOGGER.error("The replica of group {} has stopped: {}.", log.getGroup(), reason, cause);
      isDamaged = true;
      rebuildMillis =
          context.getActiveMillis()
              + REBUILD_DELAY_FACTOR * context.config().electionTimeoutMillis();
      stop(reason);
    }
  }

  void stopAsDiverged(String reason) {
    stop(reason);
    listener.onDiverged(reason);
  }

  void onLeadershipEnded() {
    if (isLeader) {
      isLeader = false;
      stateMachine.onLeadershipChanged(false);
    }
  }

  private void onWriteStarted() {
    Leadership leadership = getLeadership();
    if (leadership != null) {
      leadership.releaseEntries();
    }
  }

  private void onSynced() {
    if (participant != null) {
      participant.onSynced();
    }
    evictEntries();
    finishEvent();
  }

  /** Acts on what a message, a sync or a tick has changed. */
  private void finishEvent() {
    if (isStopped()) {
      return;
    }
    if (participant == null && guard.isReleased()) {
      hasLostMajority |= guard.hasLostMajority();
      participant = new Participant(context, this, guard);
    }
    hasLostMajority &= !isLeader;
    noteConfiguration();
    noteRecovery();
    applier.scheduleTurn();
    administration.checkTransfer();
  }

  private void noteLeaderContact(int senderNode) {
    hasLostMajority &= senderNode != getLeaderNode() || !hasAppliedCurrentTerm();
  }

  private boolean hasAppliedCurrentTerm() {
    return log.contains(new LogPosition(log.getCurrentTerm(), getAppliedIndex()));
  }

  private void noteRecovery() {
    if (isRecovering && getLeaderNode() != NO_LEADER && hasAppliedCurrentTerm()) {
      isRecovering = false;
      recoveryMillis = context.loop().getMonotonicMillis();
    }
  }

  private void noteConfiguration() {
    if (knownConfiguration != log.getConfiguration()
        && !knownConfiguration.equals(log.getConfiguration())) {
      configurationChangeMillis = context.loop().getMonotonicMillis();
    }
    knownConfiguration = log.getConfiguration();
  }

  private void evictEntries() {
    long index = getAppliedIndex();
    long cachedBytes = context.wal().getCachedBytes();
    if (cachedBytes > context.config().entryCacheBytes()) {
      index = log.getLastIndex();
    } else if (cachedBytes < context.config().entryCacheBytes() / 2) {
      for (FollowerLink link : getLinks()) {
        index = Math.min(index, link.getEvictableIndex());
      }
    }
    log.evictThrough(index);
  }

  private void stop(String reason) {
    Participant stopped = participant;
    stopReason = reason;
    participant = null;
    applier.pause();
    snapshotReceiver.abortBefore(Long.MAX_VALUE);
    log.evictThrough(log.getLastIndex());
    if (stopped != null) {
      stopped.endLeadership();
    }
    administration.checkTransfer();
  }

  private <T> CompletableFuture<T> callAsLeader(
      Function<Leadership, CompletableFuture<T>> request) {
    Leadership leadership = getLeadership();
    if (!isLeader || leadership == null) {
      return Failures.createUnavailable(
          "node " + getMember().node() + " does not lead group " + log.getGroup());
    }
    return request.apply(leadership);
  }

  private ReplicaStatus.Role getRole() {
    if (isStopped()) {
      return ReplicaStatus.Role.STOPPED;
    }
    return participant != null && isServing()
        ? participant.getRole()
        : ReplicaStatus.Role.RECOVERING;
  }

  private String describeWait() {
    if (stopReason != null) {
      return stopReason;
    }
    return isServing() ? "" : guard.describeWait();
  }
}

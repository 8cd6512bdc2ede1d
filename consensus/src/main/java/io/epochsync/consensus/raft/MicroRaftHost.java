package io.epochsync.consensus.raft;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.consensus.ConsensusConfig;
import io.epochsync.consensus.Member;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.RaftReplica;
import io.epochsync.consensus.ReplicaListener;
import io.epochsync.consensus.ReplicaStatus;
import io.epochsync.consensus.ReplicatedStateMachine;
import io.epochsync.consensus.log.Configuration;
import io.epochsync.consensus.log.GroupLog;
import io.epochsync.consensus.log.LogPosition;
import io.epochsync.consensus.log.WriteAheadLog;
import io.epochsync.consensus.peer.Messenger;
import io.epochsync.consensus.peer.PeerMessage;
import io.epochsync.consensus.peer.PeerTransport;
import io.epochsync.consensus.peer.RaftMessage;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.consensus.runtime.Shard;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link RaftHost} that runs MicroRaft. One timer drives all of its replicas. */
final class MicroRaftHost implements RaftHost {
  private static final Logger LOGGER = LoggerFactory.getLogger(MicroRaftHost.class);
  private static final int TICKS_PER_HEARTBEAT = 4;
  private static final long WAIT_REPORT_MILLIS = 10_000;
  private static final long LOST_NOTICE_MILLIS = 10_000;

  private final Shard shard;
  private final EventLoop loop;
  private final int localNode;
  private final WriteAheadLog wal;
  private final HostContext context;
  private final LogCompactor compactor;
  private final Map<Integer, Replica> replicas = new LinkedHashMap<>();
  private final Set<Integer> damagedGroups = new HashSet<>();
  private @Nullable RaftHosts allHosts;
  private long nextHeartbeatTick;
  private volatile long lastTickMillis;
  private boolean isClosed;

  MicroRaftHost(
      Shard shard,
      WriteAheadLog wal,
      PeerTransport transport,
      SnapshotThrottle throttle,
      ConsensusConfig config,
      int localNode,
      boolean hasCopiedFiles) {
    this.shard = shard;
    this.loop = shard.getLoop();
    this.localNode = localNode;
    this.wal = wal;
    Messenger messenger = new Messenger(shard, transport, localNode, new Dispatcher());
    this.context =
        new HostContext(
            loop,
            config,
            wal,
            messenger,
            new MessageSender(wal, messenger),
            new ReplicaScheduler(loop, messenger),
            throttle,
            new LostNodes(messenger),
            hasCopiedFiles);
    this.compactor = new LogCompactor(context, replicas);
  }

  @Override
  public Shard getShard() {
    return shard;
  }

  @Override
  public PeerRpc getRpc() {
    return context.messenger();
  }

  @Override
  public LogStatus getLogStatus() {
    return new LogStatus(
        wal.getSizeBytes(),
        wal.getCachedBytes(),
        wal.getSyncCount(),
        wal.getSyncMillis(),
        wal.isDiskFull(),
        wal.isDiskExhausted(),
        replicas.values().stream().anyMatch(Replica::isReplaying));
  }

  @Override
  public boolean isLogHung() {
    return wal.isHung();
  }

  @Override
  public void setBacklogSpace(int node, boolean hasSpace) {
    compactor.setBacklogSpace(node, hasSpace);
  }

  @Override
  public boolean isMissingEntries() {
    return wal.isMissingEntries();
  }

  @Override
  public SortedMap<Integer, Member> getStoredGroups() {
    SortedMap<Integer, Member> groups = new TreeMap<>();
    wal.getGroups().stream()
        .filter(log -> !log.isDeleted())
        .forEach(log -> groups.put(log.getGroup(), log.getMember()));
    return groups;
  }

  @Override
  public void markDamaged(int group) {
    damagedGroups.add(group);
  }

  @Override
  public RaftReplica bootstrapGroup(
      int group,
      List<Member> voters,
      ReplicatedStateMachine stateMachine,
      ReplicaListener listener) {
    Member member =
        voters.stream()
            .filter(voter -> voter.node() == localNode)
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "voters " + voters + " do not include node " + localNode));
    return startReplica(createLog(group, member, voters), stateMachine, listener, true);
  }

  @Override
  public RaftReplica reopenGroup(
      int group, ReplicatedStateMachine stateMachine, ReplicaListener listener) {
    return startReplica(requireIdleLog(group), stateMachine, listener, true);
  }

  @Override
  public RaftReplica reopenInactiveGroup(
      int group, ReplicatedStateMachine stateMachine, ReplicaListener listener) {
    return startReplica(requireIdleLog(group), stateMachine, listener, false);
  }

  private GroupLog requireIdleLog(int group) {
    GroupLog log = findStoredLog(group);
    Replica previous = replicas.get(group);
    if (log == null || (previous != null && !previous.isStopped())) {
      throw new IllegalStateException("group " + group + " is not stored, or is already running");
    }
    return log;
  }

  @Override
  public RaftReplica joinGroup(
      int group, Member member, ReplicatedStateMachine stateMachine, ReplicaListener listener) {
    return startReplica(createLog(group, member, List.of()), stateMachine, listener, true);
  }

  @Override
  public CompletableFuture<Void> deleteGroup(int group) {
    damagedGroups.remove(group);
    Replica replica = replicas.remove(group);
    if (replica != null) {
      replica.close();
    }
    GroupLog log = findStoredLog(group);
    if (log != null) {
      log.delete();
    }
    return wal.awaitSync();
  }

  @Override
  public CompletableFuture<Void> eraseLog(int group, long index) {
    requireOwnGroup(group);
    Replica replica = replicas.get(group);
    if (findStoredLog(group) != null) {
      if (replica == null
          || replica.isStopped()
          || Math.min(replica.getAppliedIndex(), replica.getLog().getCommitIndex()) < index) {
        return Failures.createUnavailable("group " + group + " has not applied index " + index);
      }
      replica.getSnapshotReceiver().abortBefore(index);
      replica.getLinks().forEach(link -> link.cancelTransferBefore(index));
    }
    GroupLog log = wal.findGroup(group);
    if (log == null) {
      return getAllHosts().eraseLogThrough(shard, wal.getLastRecoveredSegment());
    }
    int lastSegment = log.findLastSegment(index);
    // The check is repeated, because compaction can move entries to a newer segment.
    return lastSegment < wal.getFirstSegment()
        ? completedFuture(null)
        : getAllHosts()
            .eraseLogThrough(shard, lastSegment)
            .thenCompose(_ -> eraseLog(group, index));
  }

  @Override
  public List<Integer> getLostNodes() {
    return context.lostNodes().getNodes();
  }

  @Override
  public CompletableFuture<Void> declareLost(Map<Integer, List<Integer>> groupsByNode) {
    return getAllHosts().callLostNodes(shard, registry -> registry.declareLost(groupsByNode));
  }

  @Override
  public CompletableFuture<Void> exchangeLostNodes(int node) {
    return getAllHosts().callLostNodes(shard, registry -> registry.exchangeWith(node));
  }

  @Override
  public CompletableFuture<Void> close() {
    isClosed = true;
    List.copyOf(replicas.values()).forEach(Replica::close);
    compactor.close();
    return CompletableFuture.allOf(
        shard.isMain()
            ? getAllHosts().callLostNodes(shard, LostNodeRegistry::close)
            : completedFuture(null),
        wal.close());
  }

  HostContext getContext() {
    return context;
  }

  LogCompactor getCompactor() {
    return compactor;
  }

  RaftHost start(RaftHosts hosts) {
    allHosts = hosts;
    wal.setSyncListener(context.sender()::releaseSyncedMessages);
    context
        .messenger()
        .registerHandler(
            SnapshotRequest.RPC_TYPE,
            (_, request) ->
                receiveSnapshot(SnapshotRequest.decode(request))
                    .thenApply(SnapshotRequest.Outcome::encode));

    runTick();
    notifyLostMembers();
    loop.schedule(WAIT_REPORT_MILLIS, this::reportWaitingReplicas);
    return this;
  }

  private RaftHosts getAllHosts() {
    return requireNonNull(allHosts, "the host has not started");
  }

  private void notifyLostNode(int node) {
    getAllHosts().sendToLostNodes(shard, registry -> registry.notifyLostNode(node));
  }

  private void requireOwnGroup(int group) {
    if (!shard.ownsGroup(group)) {
      throw new IllegalArgumentException(
          "shard " + shard.getIndex() + " does not own group " + group);
    }
  }

  private @Nullable GroupLog findStoredLog(int group) {
    GroupLog log = wal.findGroup(group);
    return log == null || log.isDeleted() ? null : log;
  }

  private GroupLog createLog(int group, Member member, List<Member> voters) {
    requireOwnGroup(group);
    if (group < 0 || group > CONTROLLER_GROUP || member.node() != localNode) {
      throw new IllegalArgumentException(
          "node " + localNode + " cannot hold member " + member + " of group " + group);
    }
    if (findStoredLog(group) != null) {
      throw new IllegalStateException("group " + group + " already has a log on node " + localNode);
    }
    return wal.createGroup(group, member, voters);
  }

  private Replica startReplica(
      GroupLog log,
      ReplicatedStateMachine stateMachine,
      ReplicaListener listener,
      boolean isActive) {
    Replica replica = new Replica(context, log, stateMachine, listener);
    replicas.put(log.getGroup(), replica);
    replica.start(isActive);
    return replica;
  }

  private void runTick() {
    if (isClosed) {
      return;
    }
    long tickMillis = context.config().heartbeatMillis() / TICKS_PER_HEARTBEAT;
    lastTickMillis = loop.getMonotonicMillis();
    // All shards count from the same time, so that their heartbeats share frames.
    long tickNumber =
        (lastTickMillis - getAllHosts().getStartMillis() + tickMillis / 4) / tickMillis;
    loop.schedule(
        getAllHosts().getStartMillis() + (tickNumber + 1) * tickMillis - lastTickMillis,
        this::runTick);
    // No shard receives a message while the main one, which reads the sockets, is stalled.
    boolean isMainStalled =
        lastTickMillis - getAllHosts().getMainHost().lastTickMillis > 2 * tickMillis;
    context.scheduler().advanceClock(isMainStalled ? 0 : 2 * tickMillis);
    boolean isHeartbeatDue = tickNumber >= nextHeartbeatTick;
    if (isHeartbeatDue) {
      nextHeartbeatTick = (tickNumber / TICKS_PER_HEARTBEAT + 1) * TICKS_PER_HEARTBEAT;
      compactor.advance();
    }
    for (Replica replica : List.copyOf(replicas.values())) {
      replica.onTick(isHeartbeatDue);
    }
  }

  /** Reaches a lost node that returns with an empty disk, whose replicas send nothing. */
  private void notifyLostMembers() {
    if (isClosed) {
      return;
    }
    for (int node : getLostNodes()) {
      if (replicas.values().stream().anyMatch(replica -> replica.getMemberNodes().contains(node))) {
        notifyLostNode(node);
      }
    }
    loop.schedule(LOST_NOTICE_MILLIS, this::notifyLostMembers);
  }

  private void reportWaitingReplicas() {
    if (isClosed) {
      return;
    }
    List<ReplicaStatus> waiting =
        replicas.values().stream()
            .filter(replica -> !replica.isServing() && !replica.isStopped())
            .map(Replica::getStatus)
            .toList();
    if (!waiting.isEmpty()) {
      LOGGER.warn(
          "{} replicas are not serving. Group {} is {}.",
          waiting.size(),
          waiting.getFirst().group(),
          waiting.getFirst().waitReason());
    }
    loop.schedule(WAIT_REPORT_MILLIS, this::reportWaitingReplicas);
  }

  private CompletableFuture<SnapshotRequest.Outcome> receiveSnapshot(SnapshotRequest request) {
    Replica replica = replicas.get(request.group());
    if (replica == null || !replica.getMember().equals(request.target())) {
      return completedFuture(SnapshotRequest.Outcome.REFUSED);
    }
    return replica.getSnapshotReceiver().handleRequest(request);
  }

  private void answerProbe(Member sender, int group, long roundId) {
    GroupLog log = wal.findGroup(group);
    if (log == null) {
      RaftMessage response =
          new RaftMessage.ProbeResponse(
              roundId,
              RaftMessage.ProbeStatus.ABSENT,
              LogPosition.ZERO,
              0,
              List.of(),
              Configuration.UNKNOWN,
              Configuration.UNKNOWN,
              getLostNodes());
      context
          .messenger()
          .send(
              sender.node(),
              new PeerMessage.GroupMessage(group, 0, sender.generation(), 0, response));
      return;
    }
    Replica replica = replicas.get(group);
    RaftMessage.ProbeStatus inactiveStatus =
        log.isDeleted() ? RaftMessage.ProbeStatus.ABSENT : context.getRecoveryStatus();
    context
        .sender()
        .sendAfterSync(
            log,
            sender,
            damagedGroups.contains(group) || (replica != null && replica.isDamaged())
                ? ProbeRound.describeCommittedLog(roundId, inactiveStatus, log, getLostNodes())
                : ProbeRound.describeLog(
                    roundId,
                    replica == null ? inactiveStatus : replica.getProbeStatus(),
                    log,
                    getLostNodes()));
  }

  private final class Dispatcher implements Messenger.Listener {
    @Override
    public void onMessage(int sourceNode, PeerMessage.GroupMessage message) {
      if (isClosed) {
        return;
      }
      Member sender = new Member(sourceNode, message.senderGeneration());
      Replica replica = replicas.get(message.group());
      if (replica != null
          && (replica.getMember().generation() == message.targetGeneration()
              || message.body() instanceof RaftMessage.Probe)) {
        replica.onMessage(sender, message);
      }
      if (message.body() instanceof RaftMessage.Probe probe) {
        answerProbe(sender, message.group(), probe.roundId());
      } else if (message.body() instanceof RaftMessage.ProbeResponse response
          && !response.lostNodes().equals(getLostNodes())) {
        getAllHosts().sendToLostNodes(shard, registry -> registry.requestExchange(sourceNode));
      }
    }

    @Override
    public void onKeepalive(int sourceNode, PeerMessage.QuiescentGroup group) {
      Replica replica = replicas.get(group.group());
      if (replica != null) {
        replica.onKeepalive(sourceNode, group);
      }
    }

    @Override
    public void onBlockedFrame(int node) {
      notifyLostNode(node);
    }

    @Override
    public void onNodeDown(int node) {
      replicas.values().forEach(replica -> replica.onNodeDown(node));
    }

    @Override
    public void beforeFlush() {
      context.scheduler().runFlushTasks();
    }
  }
}

package io.epochsync.consensus.raft;

import io.epochsync.consensus.Member;
import io.epochsync.consensus.log.Entry;
import io.epochsync.consensus.log.GroupLog;
import io.epochsync.consensus.log.LogPosition;
import io.epochsync.consensus.mitigation.PayloadHandle;
import io.epochsync.consensus.mitigation.VoteQuorum;
import io.epochsync.consensus.peer.RaftMessage;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.task.ReplicateTask;
import io.microraft.impl.util.OrderedFuture;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * MicroRaft's {@code RaftNode} as a synchronous state machine. The library decides votes, log
 * matching, the commit index and membership changes, and writes its decisions to the {@link
 * GroupLog}. Timers, flow control, applying entries and snapshot transfers are the caller's job.
 *
 * <p>The library believes that its writes are synced when they return. The caller must hold
 * responses and vote requests until they are, and report a leader's syncs to {@link
 * #onLeaderSynced}.
 */
final class RaftCore {
  /** The most entries that a leader lets wait for a commit. */
  static final int MAX_UNCOMMITTED_ENTRIES = 2_048;

  /** What {@link #append} returns if the log does not have the previous position. */
  static final long REJECTED = -1;

  private final GroupLog log;
  private final LibraryModel model;
  private final RaftNodeImpl node;
  private final RaftState state;
  private final List<Outbound> electionMessages = new ArrayList<>();

  private byte @Nullable [] leaderPayload;
  private long appendResult;

  /** A vote request or response that the library has produced. */
  record Outbound(Member target, RaftMessage body) {}

  /** Starts as a follower or learner with the state of {@code log}. */
  RaftCore(GroupLog log, int snapshotInterval) {
    this.log = log;
    this.model = new LibraryModel(log);
    RaftConfig config =
        RaftConfig.newBuilder()
            .setCommitCountToTakeSnapshot(snapshotInterval)
            .setMaxPendingLogEntryCount(2 * MAX_UNCOMMITTED_ENTRIES)
            .setAppendEntriesRequestBatchSize(1)
            .setTransferSnapshotsFromFollowersEnabled(false)
            .build();
    Callbacks callbacks = new Callbacks();
    node =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(log.getGroup())
                .setRestoredState(model.restoreState())
                .setConfig(config)
                .setExecutor(callbacks)
                .setTransport(callbacks)
                .setStateMachine(callbacks)
                .setStore(new LibraryStore(log))
                .setClock(new ExpiringClock())
                .setRandom(new Random(0))
                .build();
    state = node.state();
    // With index 0, a single voter would elect itself at once and count its unsynced entry.
    state.installGroupMembers(model.createView(log.getConfigurationAt(log.getCommitIndex())));
    node.start().join();
    electionMessages.clear();
    finishStep();
  }

  boolean isLeader() {
    return state.role() == RaftRole.LEADER;
  }

  boolean isCandidate() {
    return state.role() == RaftRole.CANDIDATE;
  }

  boolean isLearner() {
    return state.role() == RaftRole.LEARNER;
  }

  /** Returns whether the replica has committed its own removal. */
  boolean isRemoved() {
    return node.getStatus() == RaftNodeStatus.TERMINATED;
  }

  @Nullable Member getLeader() {
    RaftEndpoint leader = state.leader();
    return leader == null ? null : LibraryModel.toMember(leader);
  }

  /** Returns and forgets the vote requests and responses of the calls so far. */
  List<Outbound> takeElectionMessages() {
    List<Outbound> messages = List.copyOf(electionMessages);
    electionMessages.clear();
    return messages;
  }

  /** Handles AppendEntries, and returns the match index or {@link #REJECTED}. */
  long append(
      Member leader, int term, LogPosition previous, long commitIndex, List<Entry> entries) {
    appendResult = Long.MIN_VALUE;
    node.handle(model.createAppend(leader, term, previous, commitIndex, entries));
    if (appendResult == Long.MIN_VALUE) {
      throw new IllegalStateException(
          "group " + log.getGroup() + " failed to handle entries after " + previous);
    }
    finishStep();
    return appendResult;
  }

  /** Handles a vote request, a vote response or a request to start an election. */
  void handleElectionMessage(Member sender, int term, RaftMessage body) {
    node.handle(model.createElectionMessage(sender, term, body));
  }

  /** A candidate stays one, because its votes may still wait for their voters' disks. */
  void startPreVote() {
    if (!isCandidate()) {
      node.toFollower(state.term());
    }
    node.preCandidate();
  }

  /** Starts the next term and votes for this replica. */
  void becomeCandidate() {
    node.toFollower(state.term());
    node.toCandidate(true);
  }

  /** Makes a candidate the leader, once {@link VoteQuorum} has confirmed its majority. */
  void becomeLeader(byte[] firstPayload) {
    leaderPayload = firstPayload;
    node.toLeader();
  }

  void becomeFollower(int term) {
    node.toFollower(term);
  }

  /** Records {@code leader} as the leader of the current term. */
  void followLeader(Member leader) {
    if (state.leader() != null) {
      throw new IllegalStateException(
          "group "
              + log.getGroup()
              + " has leaders "
              + getLeader()
              + " and "
              + leader
              + " in term "
              + state.term());
    }
    node.toFollower(state.term());
    node.leader(LibraryModel.toEndpoint(leader));
  }

  /** Appends a command as leader, and returns whether the library accepted it. */
  boolean propose(byte[] payload) {
    OrderedFuture<Object> result = new OrderedFuture<>();
    new ReplicateTask(node, new PayloadHandle(Entry.Kind.COMMAND, payload), result).run();
    return !result.isCompletedExceptionally();
  }

  /** Appends a configuration as leader, and returns the library's reason if it refuses. */
  @Nullable String changeMembership(Member member, MembershipChangeMode mode) {
    CompletableFuture<?> result =
        node.changeMembership(
            LibraryModel.toEndpoint(member), mode, state.committedGroupMembers().getLogIndex());
    return result.isCompletedExceptionally() ? result.exceptionNow().toString() : null;
  }

  /** Counts the leader's own log, up to {@code syncedIndex}, towards the commit quorum. */
  void onLeaderSynced(long syncedIndex) {
    LeaderState leaderState = state.leaderState();
    if (syncedIndex > leaderState.flushedLogIndex()) {
      leaderState.flushedLogIndex(syncedIndex);
      advanceCommitIndex();
    }
  }

  /** Sets the index that {@code follower} has synced. It decreases if the follower lost entries. */
  void setMatchIndex(Member follower, long matchIndex) {
    state.leaderState().getFollowerState(LibraryModel.toEndpoint(follower)).matchIndex(matchIndex);
    if (matchIndex > state.commitIndex()) {
      advanceCommitIndex();
    }
  }

  private void advanceCommitIndex() {
    node.tryAdvanceCommitIndex();
    finishStep();
  }

  private void finishStep() {
    if (state.log().lastLogOrSnapshotIndex() != log.getLastIndex()) {
      throw new IllegalStateException(
          "group "
              + log.getGroup()
              + " has last index "
              + log.getLastIndex()
              + ", but the library has "
              + state.log().lastLogOrSnapshotIndex());
    }
    log.advanceCommitIndex(state.commitIndex());
  }

  private final class Callbacks implements RaftNodeExecutor, Transport, StateMachine {
    @Override
    public void execute(Runnable task) {
      task.run();
    }

    /** Drops the task: the library submits only flush tasks, which would count unsynced entries. */
    @Override
    public void submit(Runnable task) {}

    /**
     * Drops the task. Without its backoff timer the library builds one AppendEntries request per
     * follower and term, which {@link #send} ignores.
     */
    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {}

    @Override
    public void send(RaftEndpoint target, io.microraft.model.message.RaftMessage message) {
      if (message instanceof AppendEntriesSuccessResponse success) {
        appendResult = success.getLastLogIndex();
      } else if (message instanceof AppendEntriesFailureResponse) {
        appendResult = REJECTED;
      } else {
        RaftMessage body = LibraryModel.toElectionMessage(message);
        if (body != null) {
          electionMessages.add(new Outbound(LibraryModel.toMember(target), body));
        }
      }
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
      return true;
    }

    @Override
    public Object runOperation(long commitIndex, Object operation) {
      return true;
    }

    /** The library's snapshot is a manifest with no content. It only trims the library's log. */
    @Override
    public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {}

    @Override
    public void installSnapshot(long commitIndex, List<Object> chunks) {}

    @Override
    public Object getNewTermOperation() {
      PayloadHandle handle = new PayloadHandle(Entry.Kind.LEADER, leaderPayload);
      leaderPayload = null;
      return handle;
    }
  }

  /**
   * The library reads its clock only to decide whether the last leader may still be alive. {@link
   * Election} decides that, so here every reading is past all timeouts.
   */
  private static final class ExpiringClock extends Clock {
    private static final long STEP_MILLIS = 60_000;

    private long nowMillis;

    @Override
    public long millis() {
      nowMillis += STEP_MILLIS;
      return nowMillis;
    }

    @Override
    public Instant instant() {
      return Instant.ofEpochMilli(nowMillis);
    }

    @Override
    public ZoneId getZone() {
      return ZoneOffset.UTC;
    }

    @Override
    public Clock withZone(ZoneId zone) {
      return this;
    }
  }
}

package io.epochsync.consensus.raft;

import static java.util.Objects.requireNonNull;

import io.epochsync.consensus.Member;
import io.epochsync.consensus.RaftGroup;
import io.epochsync.consensus.ReplicaStatus;
import io.epochsync.consensus.log.Entry;
import io.epochsync.consensus.log.GroupLog;
import io.epochsync.consensus.log.LogPosition;
import io.epochsync.consensus.mitigation.NextIndexHint;
import io.epochsync.consensus.mitigation.TermAdoption;
import io.epochsync.consensus.peer.PeerMessage;
import io.epochsync.consensus.peer.RaftMessage;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The part of a replica that exchanges Raft messages. It exists from the restart guard's release
 * until the replica stops, and is replaced when a snapshot resets the log. Owned by the event loop.
 */
final class Participant {
  private static final Logger LOGGER = LoggerFactory.getLogger(Participant.class);

  private final HostContext context;
  private final Replica replica;
  private final GroupLog log;
  private final RaftCore core;
  private final Election election;
  private @Nullable Leadership leadership;

  /**
   * Until this time, the node's keepalives answer the leader's, which was sent in {@link
   * #keepaliveTerm}.
   */
  private long keepaliveEndMillis;

  private int keepaliveTerm;

  Participant(HostContext context, Replica replica, RestartGuard guard) {
    this.context = context;
    this.replica = replica;
    this.log = replica.getLog();
    this.core = new RaftCore(log, context.config().snapshotInterval());
    this.election = new Election(context, log, core, guard);
  }

  @Nullable Leadership getLeadership() {
    return leadership;
  }

  int getLeaderNode() {
    Member leader = core.getLeader();
    return leader == null || !election.isLeaderAlive() ? RaftGroup.NO_LEADER : leader.node();
  }

  ReplicaStatus.Role getRole() {
    if (core.isLeader()) {
      return ReplicaStatus.Role.LEADER;
    }
    if (core.isCandidate()) {
      return ReplicaStatus.Role.CANDIDATE;
    }
    return core.isLearner() ? ReplicaStatus.Role.LEARNER : ReplicaStatus.Role.FOLLOWER;
  }

  /** Returns whether this replica has committed its own removal as leader. */
  boolean isRemoved() {
    return core.isRemoved();
  }

  void onMessage(Member sender, PeerMessage.GroupMessage message) {
    RaftMessage body = message.body();
    if (isRemoved()) {
      return;
    }
    if (body instanceof RaftMessage.VoteRequest request
        && (message.term() < log.getCurrentTerm() || isDisruptive(sender, request))) {
      election.rejectVote(sender, request);
      return;
    }
    if (TermAdoption.isRequired(message, log.getCurrentTerm())) {
      core.becomeFollower(message.term());
      election.onTermAdopted();
    }
    if (message.term() >= log.getCurrentTerm()) {
      String contradiction = DivergenceCheck.findContradiction(log, body);
      if (contradiction != null) {
        replica.stopAsDiverged(contradiction);
        return;
      }
      dispatch(sender, body);
    } else if (body instanceof RaftMessage.Heartbeat) {
      respondToHeartbeat(sender, 0);
    }
    updateRole();
  }

  /** Discards the votes and acknowledgements of {@code sender}, which has restarted. */
  void onProbe(Member sender, PeerMessage.GroupMessage message) {
    election.discardVote(sender);
    if (leadership != null && core.isLeader()) {
      leadership.onResponse(sender, message.body());
    }
    if (log.getConfiguration().hasMember(sender)) {
      // The sender's guard may need a leader of at least the term that the sender has stored.
      onMessage(sender, message);
    }
  }

  /** A keepalive changes no term and names no new leader. If it is ignored, a heartbeat follows. */
  void onKeepalive(int node, PeerMessage.QuiescentGroup group) {
    Member leader = core.getLeader();
    if (isRemoved() || group.term() != log.getCurrentTerm() || leader == null) {
      return;
    }
    if (!group.isLeader() && leadership != null) {
      leadership.onKeepalive(node);
    } else if (group.isLeader() && leader.node() == node) {
      election.onLeaderContact();
      RaftMessage.HeartbeatResponse response = createHeartbeatResponse(0);
      long lastIndex = log.getLastIndex();
      if (Math.min(log.getCommitIndex(), replica.getAppliedIndex()) == lastIndex
          && response.permitsQuiescence(lastIndex, context.config().getSlowSyncMillis())) {
        keepaliveEndMillis = context.getActiveMillis() + context.config().heartbeatMillis() * 3 / 2;
        keepaliveTerm = group.term();
      } else {
        context.sender().send(log, leader, response);
      }
    }
  }

  void onSynced() {
    election.onSynced();
    if (leadership != null && core.isLeader()) {
      leadership.onSynced();
    }
  }

  void onNodeDown(int node) {
    if (getLeaderNode() == node) {
      election.onLeaderLost();
    }
  }

  void onTick(boolean isHeartbeatDue) {
    if (isRemoved()) {
      return;
    }
    if (leadership == null) {
      Member leader = core.getLeader();
      if (isHeartbeatDue
          && leader != null
          && keepaliveTerm == log.getCurrentTerm()
          && context.getActiveMillis() < keepaliveEndMillis) {
        context.sender().sendKeepalive(log, leader, false);
      }
      if (election.isCampaignDue() && canCampaign()) {
        election.startPreVote();
      }
    } else if (isHeartbeatDue) {
      if (leadership.hasResponsiveQuorum()) {
        leadership.sendHeartbeats();
      } else {
        LOGGER.debug(
            "Group {} steps down in term {}: no majority responds.",
            log.getGroup(),
            log.getCurrentTerm());
        core.becomeFollower(log.getCurrentTerm());
      }
    }
    updateRole();
  }

  /** Lets the most advanced voter take over from a removed leader without an election timeout. */
  void nominateSuccessor() {
    requireNonNull(leadership).getLinks().stream()
        .filter(link -> log.getConfiguration().voters().contains(link.getMember()))
        .max(Comparator.comparingLong(FollowerLink::getMatchIndex))
        .ifPresent(
            link ->
                context
                    .sender()
                    .send(
                        log,
                        link.getMember(),
                        new RaftMessage.StartElection(log.getLastPosition())));
  }

  void endLeadership() {
    Leadership ended = leadership;
    if (ended != null) {
      leadership = null;
      // If no other leader exists, this replica has the best log and should campaign at once.
      election.onLeaderLost();
      replica.onLeadershipEnded();
      ended.close();
    }
  }

  private boolean isDisruptive(Member candidate, RaftMessage.VoteRequest request) {
    return request.isSticky() && election.isLeaderAlive() && !candidate.equals(core.getLeader());
  }

  /** A voter whose removal is not known to be committed may hold the only log that can win. */
  private boolean canCampaign() {
    boolean isVoter =
        log.getConfiguration().voters().contains(log.getMember())
            || !log.isConfigurationCommitted();
    return isVoter && !core.isLearner() && replica.canLead();
  }

  private void dispatch(Member sender, RaftMessage body) {
    switch (body) {
      case RaftMessage.Append append -> onAppend(sender, append);
      case RaftMessage.Heartbeat heartbeat -> onHeartbeat(sender, heartbeat);
      case RaftMessage.VoteRequest request -> election.onVoteRequest(sender, request);
      case RaftMessage.VoteResponse response -> election.onVoteResponse(sender, response);
      case RaftMessage.StartElection request -> {
        if (canCampaign()) {
          election.onStartElection(sender, request);
        }
      }
      case RaftMessage.AppendAccepted _,
          RaftMessage.AppendRejected _,
          RaftMessage.HeartbeatResponse _ -> {
        if (leadership != null && core.isLeader()) {
          leadership.onResponse(sender, body);
        }
      }
      case RaftMessage.Probe _, RaftMessage.ProbeResponse _ -> {}
    }
  }

  private void onAppend(Member leader, RaftMessage.Append append) {
    followLeader(leader);
    if (replica.isInstallingSnapshot() || context.wal().isWriteBlocked()) {
      return;
    }
    LogPosition previous = append.previous();
    List<Entry> entries = append.entries();
    long committedCount = log.getCommitIndex() - previous.index();
    if (committedCount > 0 && committedCount < entries.size()) {
      // The library ignores a whole request that starts before its commit index.
      previous =
          new LogPosition(entries.get((int) committedCount - 1).term(), log.getCommitIndex());
      entries = entries.subList((int) committedCount, entries.size());
    }
    long matchIndex =
        core.append(leader, log.getCurrentTerm(), previous, append.commitIndex(), entries);
    if (matchIndex == RaftCore.REJECTED) {
      context
          .sender()
          .send(
              log,
              leader,
              new RaftMessage.AppendRejected(
                  append.attempt(), NextIndexHint.suggestNextIndex(log, previous)));
    } else {
      context.sender().sendAfterSync(log, leader, new RaftMessage.AppendAccepted(matchIndex));
    }
    if (context.wal().isDiskFull()) {
      // Otherwise the leader would send entries until its next heartbeat is answered.
      respondToHeartbeat(leader, 0);
    }
  }

  private void onHeartbeat(Member leader, RaftMessage.Heartbeat heartbeat) {
    followLeader(leader);
    if (heartbeat.hasWithheldEntries()) {
      context.wal().recordWithheldEntries();
    }
    LogPosition committed = heartbeat.committed();
    if (committed.index() > log.getCommitIndex() && log.contains(committed)) {
      core.append(leader, log.getCurrentTerm(), committed, committed.index(), List.of());
    }
    if (heartbeat.sequence() != 0) {
      respondToHeartbeat(leader, heartbeat.sequence());
    }
  }

  private void respondToHeartbeat(Member leader, long sequence) {
    context.sender().send(log, leader, createHeartbeatResponse(sequence));
  }

  private RaftMessage.HeartbeatResponse createHeartbeatResponse(long sequence) {
    return new RaftMessage.HeartbeatResponse(
        sequence,
        log.getLastIndex(),
        replica.getReadyIndex(),
        context.wal().getSyncLatencyMillis(),
        context.wal().isDiskFull(),
        context.wal().isDiskExhausted(),
        replica.isStoreHung());
  }

  private void followLeader(Member leader) {
    if (!leader.equals(core.getLeader())) {
      core.followLeader(leader);
    }
    election.onLeaderContact();
  }

  private void updateRole() {
    if (leadership != null && !core.isLeader() && !isRemoved()) {
      endLeadership();
    } else if (election.isWon() && replica.canLead()) {
      core.becomeLeader(replica.getStateMachine().createLeaderEntry());
      election.onLeaderContact();
      leadership = new Leadership(context, replica, core);
    }
  }
}

package io.epochsync.consensus.raft;

import io.epochsync.consensus.ConsensusConfig;
import io.epochsync.consensus.Member;
import io.epochsync.consensus.Succession;
import io.epochsync.consensus.log.GroupLog;
import io.epochsync.consensus.mitigation.VoteQuorum;
import io.epochsync.consensus.peer.RaftMessage;
import io.epochsync.consensus.peer.RaftMessage.VoteRequest;
import io.epochsync.consensus.peer.RaftMessage.VoteResponse;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides when a replica campaigns and whom it may support, and counts its votes.
 *
 * <p>An election completes however long a sync takes. A replica whose vote is not yet durable
 * grants no pre-vote and runs no timeout, and a candidate keeps its votes until a new pre-vote has
 * a majority.
 */
final class Election {
  private static final int INITIAL_TIMEOUT_FACTOR = 4;

  private final HostContext context;
  private final ConsensusConfig config;
  private final GroupLog log;
  private final RaftCore core;
  private final RestartGuard guard;
  private final Set<Member> voteGrantors = new HashSet<>();
  private final Set<Member> preVoteGrantors = new HashSet<>();
  private boolean isPreVoting;
  private boolean hasUnsyncedVote;
  private long voteLocation;
  private long campaignMillis;
  private long leaderExpiryMillis;

  Election(HostContext context, GroupLog log, RaftCore core, RestartGuard guard) {
    this.context = context;
    this.config = context.config();
    this.log = log;
    this.core = core;
    this.guard = guard;
    boolean isPreferred = log.getConfiguration().voters().indexOf(log.getMember()) == 0;
    // A new cluster starts all groups at once, which can delay the preferred leaders.
    int timeoutFactor = log.getCurrentTerm() == 0 ? INITIAL_TIMEOUT_FACTOR : 1;
    scheduleCampaign(
        isPreferred ? 0 : timeoutFactor * config.electionTimeoutMillis() + drawJitterMillis());
  }

  /** Returns whether a leader has been heard so recently that no other should be elected. */
  boolean isLeaderAlive() {
    return core.isLeader() || context.getActiveMillis() < leaderExpiryMillis;
  }

  boolean isCampaignDue() {
    return context.getActiveMillis() >= campaignMillis
        && context.wal().isSynced(log.getWriteLocation());
  }

  /** Returns whether this replica is a candidate with the votes of a majority. */
  boolean isWon() {
    return core.isCandidate() && hasQuorum(voteGrantors);
  }

  void onLeaderContact() {
    isPreVoting = false;
    hasUnsyncedVote = false;
    leaderExpiryMillis =
        context.getActiveMillis() + config.electionTimeoutMillis() - config.heartbeatMillis();
    scheduleCampaign(config.electionTimeoutMillis() + computeStaggerMillis(log.getMember()));
  }

  /** Skips the election timeout, because the leader is known to be gone. */
  void onLeaderLost() {
    leaderExpiryMillis = 0;
    campaignMillis =
        Math.min(campaignMillis, context.getActiveMillis() + computeStaggerMillis(log.getMember()));
  }

  void startPreVote() {
    core.startPreVote();
    isPreVoting = true;
    preVoteGrantors.clear();
    scheduleCampaign(config.heartbeatMillis() + drawJitterMillis());
    sendMessages();
    startCandidacyIfSupported();
  }

  void onStartElection(Member leader, RaftMessage.StartElection request) {
    boolean wasCandidate = core.isCandidate();
    core.handleElectionMessage(leader, log.getCurrentTerm(), request);
    if (core.isCandidate() && !wasCandidate) {
      onCandidacyStarted();
    }
  }

  /** Handles a request of the current term. */
  void onVoteRequest(Member candidate, VoteRequest request) {
    if (!guard.supportsCandidate(request.last()) || (request.isPreVote() && hasUnsyncedVote)) {
      rejectVote(candidate, request);
      return;
    }
    core.handleElectionMessage(
        candidate, log.getCurrentTerm() + (request.isPreVote() ? 1 : 0), request);
    for (RaftCore.Outbound message : sendMessages()) {
      if (message.body() instanceof VoteResponse response && response.isGranted()) {
        yieldTo(candidate, request);
        if (!request.isPreVote()) {
          recordVote();
        }
      }
    }
  }

  void rejectVote(Member candidate, VoteRequest request) {
    context.sender().send(log, candidate, new VoteResponse(request.isPreVote(), false));
  }

  /** Handles a response of the current term. */
  void onVoteResponse(Member voter, VoteResponse response) {
    if (response.isGranted() && (response.isPreVote() ? isPreVoting : core.isCandidate())) {
      (response.isPreVote() ? preVoteGrantors : voteGrantors).add(voter);
      startCandidacyIfSupported();
    }
  }

  /** Discards the vote of a replica that has restarted and may have forgotten it. */
  void discardVote(Member voter) {
    voteGrantors.remove(voter);
    preVoteGrantors.remove(voter);
  }

  /** Starts the timeout of an election when this replica's vote has become durable. */
  void onSynced() {
    if (hasUnsyncedVote && context.wal().isSynced(voteLocation)) {
      hasUnsyncedVote = false;
      scheduleCampaign(
          config.electionTimeoutMillis() / (core.isCandidate() ? 2 : 1) + drawJitterMillis());
    }
  }

  void onTermAdopted() {
    isPreVoting = false;
    leaderExpiryMillis = 0;
  }

  /** Of two replicas that ask for pre-votes at once, one withdraws, so the vote is not split. */
  private void yieldTo(Member candidate, VoteRequest request) {
    boolean hasPriority =
        isPreVoting
            && request.isPreVote()
            && request.last().equals(log.getLastPosition())
            && computeStaggerMillis(log.getMember()) < computeStaggerMillis(candidate);
    if (!hasPriority) {
      isPreVoting = false;
      campaignMillis =
          Math.max(
              campaignMillis,
              context.getActiveMillis() + config.heartbeatMillis() + drawJitterMillis());
    }
  }

  private void startCandidacyIfSupported() {
    if (isPreVoting && hasQuorum(preVoteGrantors)) {
      core.becomeCandidate();
      onCandidacyStarted();
    }
  }

  private void onCandidacyStarted() {
    onTermAdopted();
    voteGrantors.clear();
    sendMessages();
    recordVote();
  }

  private void recordVote() {
    hasUnsyncedVote = true;
    voteLocation = log.getWriteLocation();
    onSynced();
  }

  private boolean hasQuorum(Set<Member> grantors) {
    return VoteQuorum.isReached(log.getConfiguration(), log.getMember(), grantors);
  }

  private List<RaftCore.Outbound> sendMessages() {
    List<RaftCore.Outbound> messages = core.takeElectionMessages();
    messages.forEach(
        message -> context.sender().sendAfterSync(log, message.target(), message.body()));
    return messages;
  }

  private void scheduleCampaign(long delayMillis) {
    campaignMillis = context.getActiveMillis() + delayMillis;
  }

  private long computeStaggerMillis(Member member) {
    List<Member> voters = log.getConfiguration().voters();
    return Succession.getRank(log.getGroup(), voters, member.node())
        * config.heartbeatMillis()
        / voters.size();
  }

  private long drawJitterMillis() {
    return context.loop().getRandom().nextLong(config.heartbeatMillis());
  }
}

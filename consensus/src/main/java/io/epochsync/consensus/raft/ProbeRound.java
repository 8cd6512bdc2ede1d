package io.epochsync.consensus.raft;

import io.epochsync.consensus.Member;
import io.epochsync.consensus.log.Configuration;
import io.epochsync.consensus.log.GroupLog;
import io.epochsync.consensus.log.LogPosition;
import io.epochsync.consensus.peer.RaftMessage.ProbeResponse;
import io.epochsync.consensus.peer.RaftMessage.ProbeStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The responses to one question of a {@link RestartGuard}, the guarded replica's own included. */
final class ProbeRound {
  private static final Comparator<ProbeResponse> LOG_ORDER =
      Comparator.comparing(ProbeResponse::last)
          .thenComparingLong(ProbeResponse::commitIndex)
          .thenComparingInt(response -> response.initialVoters().size());

  private final Member member;
  private final long id;
  private final long startMillis;
  private final List<Integer> lostNodes;

  /** The lost nodes that were members of this group, and whose responses are not awaited. */
  private final List<Integer> lostMemberNodes;

  private final Map<Integer, VoterResponse> responses = new TreeMap<>();

  private record VoterResponse(Member sender, int term, ProbeResponse response) {}

  ProbeRound(HostContext context, GroupLog log) {
    this.member = log.getMember();
    this.id = context.loop().getRandom().nextLong();
    this.startMillis = context.getActiveMillis();
    this.lostNodes = context.lostNodes().getNodes();
    this.lostMemberNodes = context.lostNodes().getMemberNodes(log.getGroup());
    addResponse(
        log.getMember(),
        log.getCurrentTerm(),
        describeLog(id, context.getRecoveryStatus(), log, lostNodes));
  }

  static ProbeResponse describeLog(
      long roundId, ProbeStatus probeStatus, GroupLog log, List<Integer> lostNodes) {
    return new ProbeResponse(
        roundId,
        probeStatus,
        log.getLastPosition(),
        log.getCommitIndex(),
        log.getInitialVoters(),
        log.getConfigurationAt(log.getCommitIndex()),
        log.getConfiguration(),
        lostNodes);
  }

  /**
   * Describes a damaged replica as an old disk that ends at its commit index. It can never lead, so
   * peers that waited for the rest of its log would wait for ever.
   */
  static ProbeResponse describeCommittedLog(
      long roundId, ProbeStatus probeStatus, GroupLog log, List<Integer> lostNodes) {
    long index = log.getCommitIndex();
    Configuration configuration = log.getConfigurationAt(index);
    return new ProbeResponse(
        roundId,
        probeStatus,
        log.getPosition(index),
        index,
        log.getInitialVoters(),
        configuration,
        configuration,
        lostNodes);
  }

  long getId() {
    return id;
  }

  long getStartMillis() {
    return startMillis;
  }

  /** Returns whether a declaration of {@code current} has arrived since this round started. */
  boolean isOutdated(LostNodes current, int group) {
    return !lostNodes.equals(current.getNodes())
        || !lostMemberNodes.equals(current.getMemberNodes(group));
  }

  /** Ignores a sender that blocks other nodes than this one, as it may still follow a lost node. */
  void addResponse(Member sender, int term, ProbeResponse response) {
    if (response.lostNodes().equals(lostNodes)) {
      responses.put(sender.node(), new VoterResponse(sender, term, response));
    }
  }

  /** Returns the response with the most recent log. Its configurations say who must respond. */
  ProbeResponse getLatestResponse() {
    return responses.values().stream().map(VoterResponse::response).max(LOG_ORDER).orElseThrow();
  }

  /** Returns the voters of the committed and the latest configuration; none if they are unknown. */
  List<Member> getVoters() {
    ProbeResponse latest = getLatestResponse();
    return Stream.concat(
            latest.committedConfiguration().voters().stream(),
            latest.configuration().voters().stream())
        .distinct()
        .toList();
  }

  /** Returns the nodes of the remaining voters that have not answered from a log of their own. */
  List<Integer> getAwaitedNodes() {
    return getVoters().stream()
        .filter(voter -> getProbeStatus(voter) == ProbeStatus.ABSENT && !isLost(voter))
        .map(Member::node)
        .toList();
  }

  /**
   * Returns whether the nodes of all voters that are not lost have answered. A configuration whose
   * members were deleted may be long obsolete, so if one has no log, every quorum must include
   * another voter that has.
   */
  boolean hasAllResponses() {
    List<Member> voters = getVoters();
    List<Member> latestVoters = getLatestResponse().configuration().voters();
    if (voters.isEmpty()
        || !voters.stream()
            .allMatch(voter -> responses.containsKey(voter.node()) || isLost(voter))) {
      return false;
    }
    return latestVoters.stream()
            .allMatch(voter -> getProbeStatus(voter) != ProbeStatus.ABSENT || isLost(voter))
        || intersectsEveryQuorum(
            voter ->
                !latestVoters.contains(voter)
                    || (!voter.equals(member) && getProbeStatus(voter) != ProbeStatus.ABSENT));
  }

  /**
   * Returns whether every quorum includes a current replica that has answered, and the leader of
   * the highest term has answered. That leader's log has everything that can still commit.
   */
  boolean hasCurrentQuorum() {
    int term = getHighestTerm();
    return intersectsEveryQuorum(voter -> getProbeStatus(voter).compareTo(ProbeStatus.CURRENT) >= 0)
        && responses.values().stream()
            .anyMatch(
                reply ->
                    reply.term() == term && reply.response().probeStatus() == ProbeStatus.LEADER);
  }

  /** Returns whether the group has entries, and a majority of its voters has none or a copy. */
  boolean hasLostMajority() {
    ProbeResponse latest = getLatestResponse();
    return latest.commitIndex() > 0
        && latest.committedConfiguration().hasMajority(this::lacksOriginalLog);
  }

  private boolean lacksOriginalLog(Member voter) {
    VoterResponse reply = responses.get(voter.node());
    return reply == null
        ? isLost(voter)
        : getProbeStatus(voter).compareTo(ProbeStatus.COPIED) <= 0
            || reply.response().last().index() == 0;
  }

  int getHighestTerm() {
    return responses.values().stream().mapToInt(VoterResponse::term).max().orElseThrow();
  }

  /** Returns the end of the most recent log that a voter still has. */
  LogPosition getBestVoterPosition() {
    List<Member> voters = getVoters();
    return responses.values().stream()
        .filter(
            reply ->
                voters.contains(reply.sender())
                    && reply.response().probeStatus() != ProbeStatus.ABSENT)
        .map(reply -> reply.response().last())
        .max(Comparator.naturalOrder())
        .orElse(LogPosition.ZERO);
  }

  private boolean intersectsEveryQuorum(Predicate<Member> isCounted) {
    ProbeResponse latest = getLatestResponse();
    return !latest.committedConfiguration().hasMajority(isCounted.negate())
        && !latest.configuration().hasMajority(isCounted.negate());
  }

  private boolean isLost(Member voter) {
    return lostMemberNodes.contains(voter.node());
  }

  private ProbeStatus getProbeStatus(Member voter) {
    VoterResponse reply = responses.get(voter.node());
    return reply != null && reply.sender().equals(voter)
        ? reply.response().probeStatus()
        : ProbeStatus.ABSENT;
  }
}

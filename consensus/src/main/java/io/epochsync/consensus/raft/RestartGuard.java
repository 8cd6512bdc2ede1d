package io.epochsync.consensus.raft;

import io.epochsync.consensus.Member;
import io.epochsync.consensus.log.GroupLog;
import io.epochsync.consensus.log.LogPosition;
import io.epochsync.consensus.peer.RaftMessage;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica whose disk may be old or empty from breaking the promises that it has forgotten.
 * Every start passes through these states, on the event loop:
 *
 * <ol>
 *   <li>Holding: the replica takes no part in Raft until two {@link ProbeRound}s are complete. The
 *       first makes its peers discard its earlier votes and acknowledgements, so the second sees
 *       everything that those have decided.
 *   <li>Released: it accepts entries, but supports no candidate whose log is behind the best one
 *       reported. It does not serve.
 *   <li>Caught up: its own log has reached that position.
 * </ol>
 *
 * <p>No operator command skips a state. {@link LostNodes} only removes nodes from the rounds. The
 * model in {@code src/test/spin} must change with these rules.
 */
final class RestartGuard {
  private final HostContext context;
  private final GroupLog log;

  /** Nodes that sent a message for this replica. An old disk may not know any current member. */
  private final Set<Integer> contactNodes = new TreeSet<>();

  private ProbeRound round;
  private @Nullable LogPosition requiredPosition;
  private int completedRounds;
  private int highestTerm;
  private boolean hasSkippedVoter;
  private boolean hasLostMajority;
  private boolean isCaughtUp;

  RestartGuard(HostContext context, GroupLog log) {
    this.context = context;
    this.log = log;
    this.round = createRound();
  }

  void start() {
    sendProbes();
    evaluateRound();
  }

  boolean isReleased() {
    return requiredPosition != null;
  }

  /** Returns whether a round has found a majority of the voters on copied logs or none. */
  boolean hasLostMajority() {
    return hasLostMajority;
  }

  boolean isCaughtUp() {
    isCaughtUp = isCaughtUp || supportsCandidate(log.getLastPosition());
    return isCaughtUp;
  }

  /** Returns whether a log that ends at {@code last} has all that this replica may have lost. */
  boolean supportsCandidate(LogPosition last) {
    return isCaughtUp || (requiredPosition != null && !last.isBehind(requiredPosition));
  }

  List<Integer> getAwaitedNodes() {
    return isReleased() ? List.of() : round.getAwaitedNodes();
  }

  String describeWait() {
    if (requiredPosition != null) {
      return "catching up from index "
          + log.getLastIndex()
          + " to index "
          + requiredPosition.index()
          + " of term "
          + requiredPosition.term();
    }
    return round.getVoters().isEmpty()
        ? "waiting for the group's leader to contact this new replica"
        : "waiting for nodes "
            + getAwaitedNodes()
            + " to report their logs; start them, or run 'epochsync admin node declare-lost' for those that can never return";
  }

  /**
   * Asks again. A released replica does so while it has no leader, because the only log with the
   * required position may have been lost since.
   */
  void repeatProbes() {
    if (!isCaughtUp()) {
      evaluateRound();
      sendProbes();
    }
  }

  void onContact(int node) {
    if (!isReleased() && contactNodes.add(node)) {
      sendProbe(node);
    }
  }

  void onResponse(Member sender, int term, RaftMessage.ProbeResponse response) {
    if (response.roundId() == round.getId() && !isCaughtUp()) {
      round.addResponse(sender, term, response);
      round.getAwaitedNodes().forEach(this::onContact);
      evaluateRound();
    }
  }

  private void evaluateRound() {
    if (round.isOutdated(context.lostNodes(), log.getGroup())) {
      round = createRound();
    }
    if (!isRoundComplete()) {
      return;
    }
    completedRounds++;
    highestTerm = Math.max(highestTerm, round.getHighestTerm());
    hasSkippedVoter |= !round.hasAllResponses();
    hasLostMajority |= round.hasLostMajority();
    if (requiredPosition != null) {
      requiredPosition = Collections.min(List.of(requiredPosition, round.getBestVoterPosition()));
      round = createRound();
    } else if (completedRounds == 1) {
      round = createRound();
      start();
    } else {
      release();
    }
  }

  private boolean isRoundComplete() {
    if (round.hasAllResponses()) {
      return true;
    }
    // Skipping a voter costs an election, so a voter first gives it time to answer.
    long ageMillis = context.getActiveMillis() - round.getStartMillis();
    return round.hasCurrentQuorum()
        && (!isVoter() || ageMillis >= 2 * context.config().heartbeatMillis());
  }

  private boolean isVoter() {
    return round.getVoters().contains(log.getMember());
  }

  private void release() {
    if (log.getInitialVoters().isEmpty()) {
      log.saveInitialVoters(round.getLatestResponse().initialVoters());
    }
    // A silent voter may be a candidate that holds this replica's vote, at most one term ahead.
    int term =
        Math.max(highestTerm, round.getHighestTerm()) + (hasSkippedVoter && isVoter() ? 1 : 0);
    if (term > log.getCurrentTerm() || log.getVotedFor() == null) {
      log.saveTerm(term, log.getMember());
    }
    requiredPosition = round.getBestVoterPosition();
    round = createRound();
  }

  private ProbeRound createRound() {
    return new ProbeRound(context, log);
  }

  private void sendProbes() {
    contactNodes.addAll(round.getAwaitedNodes());
    contactNodes.forEach(this::sendProbe);
  }

  private void sendProbe(int node) {
    context
        .sender()
        .send(log, new Member(node, 0), new RaftMessage.Probe(round.getId(), hasLostMajority));
  }
}

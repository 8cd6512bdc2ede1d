package io.epochsync.consensus.raft;

import static java.util.Objects.requireNonNull;

import io.epochsync.consensus.Member;
import io.epochsync.consensus.log.Configuration;
import io.epochsync.consensus.log.GroupLog;
import io.epochsync.consensus.peer.RaftMessage;
import io.epochsync.consensus.runtime.Failures;
import io.microraft.MembershipChangeMode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One term of a replica as leader: proposals, ReadIndex and replication. Requests only change
 * state; their messages are built once per loop iteration. Owned by the event loop.
 */
final class Leadership {
  private static final int REQUEST_TIMEOUT_FACTOR = 10;

  private final HostContext context;
  private final Replica replica;
  private final GroupLog log;
  private final RaftCore core;
  private final long firstIndex;
  private final long startMillis;
  private final List<FollowerLink> links = new ArrayList<>();
  private final PendingRequests pending = new PendingRequests();
  private final Runnable flushTask = this::flush;
  private @Nullable FollowerLink successor;
  private long releasedIndex;
  private long sentSequence;
  private long confirmedSequence;
  private boolean isHeartbeatDue;
  private boolean isConfirmationDue;
  private boolean isReleaseDue;
  private boolean isFlushScheduled;
  private boolean isCommitNoticeScheduled;
  private boolean isElectionRequested;
  private boolean hasQuorumWithReserve = true;
  private boolean hasQuorumWithSpace = true;
  private boolean isClosed;

  /** Starts the term whose first entry is the last one of the log. */
  Leadership(HostContext context, Replica replica, RaftCore core) {
    this.context = context;
    this.replica = replica;
    this.log = replica.getLog();
    this.core = core;
    this.firstIndex = log.getLastIndex();
    this.releasedIndex = firstIndex;
    this.startMillis = context.getActiveMillis();
    updateLinks();
  }

  long getFirstIndex() {
    return firstIndex;
  }

  /**
   * Returns whether only unapplied entries of earlier terms have kept this leader from serving for
   * too long. A backlog that any busy follower can have gets more time than a log on the disk.
   */
  boolean isReplaying() {
    boolean isBacklogShort =
        log.isCached(replica.getAppliedIndex() + 1)
            && log.getCachedBytes() < 2L * EntryApplier.MAX_POSTPONED_BYTES;
    long timeoutMillis =
        2
            * (isBacklogShort
                ? context.config().electionTimeoutMillis()
                : context.config().heartbeatMillis());
    return replica.getAppliedIndex() < firstIndex
        && Math.min(log.getCommitIndex(), log.getSyncedIndex()) >= firstIndex
        && context.getActiveMillis() - startMillis >= timeoutMillis;
  }

  List<FollowerLink> getLinks() {
    return links;
  }

  @Nullable FollowerLink findLink(Member member) {
    for (FollowerLink link : links) {
      if (link.getMember().equals(member)) {
        return link;
      }
    }
    return null;
  }

  CompletableFuture<Object> propose(byte[] payload) {
    String refusal = findRefusal();
    if (refusal == null && !core.propose(payload)) {
      refusal = "its leader is leaving the group";
    }
    return refusal == null ? awaitLastEntry(payload.length) : refuse(refusal);
  }

  CompletableFuture<Object> changeMembership(Member member, MembershipChangeMode mode) {
    String refusal =
        log.isConfigurationCommitted() ? findRefusal() : "another membership change is in progress";
    if (refusal == null) {
      refusal = core.changeMembership(member, mode);
    }
    if (refusal != null) {
      return refuse(refusal);
    }
    updateLinks();
    return awaitLastEntry(0);
  }

  CompletableFuture<Void> confirmLeadership() {
    isConfirmationDue = true;
    scheduleFlush();
    return pending.addRead(sentSequence + 1, log.getCommitIndex(), context.getActiveMillis());
  }

  boolean expediteFrames() {
    for (FollowerLink link : links) {
      isReleaseDue |= context.messenger().expediteFrame(link.getMember().node());
    }
    scheduleFlush();
    return isReleaseDue;
  }

  /** Refuses proposals, and asks {@code link}'s member to campaign once it has all entries. */
  void setSuccessor(@Nullable FollowerLink link) {
    successor = link;
    isElectionRequested = false;
    scheduleFlush();
  }

  void onResponse(Member sender, RaftMessage response) {
    FollowerLink link = findLink(sender);
    if (link == null) {
      return;
    }
    long previousMatchIndex = link.getMatchIndex();
    switch (response) {
      case RaftMessage.AppendAccepted accepted ->
          link.onAccepted(Math.min(accepted.matchIndex(), log.getLastIndex()));
      case RaftMessage.AppendRejected rejected -> link.onRejected(rejected);
      case RaftMessage.HeartbeatResponse heartbeat -> link.onHeartbeatResponse(heartbeat);
      case RaftMessage.Probe _ -> link.discardAcknowledgements();
      default ->
          throw new IllegalArgumentException("not a message for a leader: " + response.getClass());
    }
    if (link.getMatchIndex() != previousMatchIndex) {
      core.setMatchIndex(sender, link.getMatchIndex());
    }
    scheduleFlush();
  }

  void onKeepalive(int node) {
    for (FollowerLink link : links) {
      if (link.getMember().node() == node) {
        link.onKeepalive();
      }
    }
  }

  /**
   * Lets the followers have all entries. Unless the sync cycle paces the frames, entries wait for
   * the start of the leader's own write, which their commit needs anyway, so that one frame carries
   * those of all groups.
   */
  void releaseEntries() {
    releasedIndex = log.getLastIndex();
    scheduleFlush();
  }

  /** Counts the leader's own synced entries towards the commit quorum. */
  void onSynced() {
    core.onLeaderSynced(log.getSyncedIndex());
    scheduleFlush();
  }

  void onApplied(long index, Object result) {
    pending.completeProposal(index, result);
    pending.completeReads(confirmedSequence, index);
    if (successor != null) {
      scheduleFlush();
    }
  }

  /** Call it once per heartbeat interval. */
  void sendHeartbeats() {
    isHeartbeatDue = true;
    // The heartbeats of a read may have been lost.
    isConfirmationDue |= pending.hasReads();
    isElectionRequested = false;
    hasQuorumWithSpace = hasQuorumWithout(FollowerLink::isDiskFull);
    hasQuorumWithReserve = hasQuorumWithout(FollowerLink::isDiskExhausted);
    links.forEach(FollowerLink::checkProgress);
    releaseEntries();
    pending.failStartedBefore(
        context.getActiveMillis()
            - REQUEST_TIMEOUT_FACTOR * context.config().electionTimeoutMillis(),
        "the request timed out at the leader");
  }

  /** Reads confirm leadership by themselves, so a leader can wait longer than its followers. */
  boolean hasResponsiveQuorum() {
    return hasQuorum(
        link -> link.getSilenceMillis() < 2 * context.config().electionTimeoutMillis());
  }

  void close() {
    isClosed = true;
    links.forEach(FollowerLink::close);
    pending.failStartedBefore(Long.MAX_VALUE, "this node no longer leads group " + log.getGroup());
  }

  private boolean hasQuorumWithout(Predicate<FollowerLink> isExcluded) {
    return hasQuorum(link -> !isExcluded.test(link) && link.isResponsive())
        || links.stream().noneMatch(isExcluded);
  }

  private @Nullable String findRefusal() {
    if (successor != null) {
      return "its leadership is being transferred";
    }
    if (context.wal().isDiskExhausted() || !hasQuorumWithReserve) {
      return "the disk of a replica is full";
    }
    boolean hasCapacity =
        pending.hasProposalCapacity()
            && log.getLastIndex() - replica.getAppliedIndex() < RaftCore.MAX_UNCOMMITTED_ENTRIES
            && context.wal().getCachedBytes() < 2 * context.config().entryCacheBytes();
    return hasCapacity ? null : "too many entries wait for their commit";
  }

  private CompletableFuture<Object> refuse(String reason) {
    return Failures.createUnavailable("group " + log.getGroup() + " refuses the entry: " + reason);
  }

  private CompletableFuture<Object> awaitLastEntry(int bytes) {
    if (context.wal().isPacingFrames()) {
      releaseEntries();
    }
    return pending.addProposal(log.getLastIndex(), bytes, context.getActiveMillis());
  }

  private void updateLinks() {
    Configuration configuration = log.getConfiguration();
    for (FollowerLink link : List.copyOf(links)) {
      if (!configuration.hasMember(link.getMember())) {
        link.close();
        links.remove(link);
      }
    }
    for (Member member : configuration.getMembers()) {
      if (!member.equals(log.getMember()) && findLink(member) == null) {
        links.add(new FollowerLink(context, replica, member, log.getLastIndex()));
      }
    }
  }

  private void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      context.scheduler().scheduleBeforeFlush(flushTask);
    }
  }

  private void flush() {
    isFlushScheduled = false;
    if (isClosed) {
      return;
    }
    releasedIndex = isReleaseDue ? log.getLastIndex() : releasedIndex;
    isReleaseDue = false;
    sentSequence += isHeartbeatDue || isConfirmationDue ? 1 : 0;
    for (FollowerLink link : links) {
      // A member that is low on space gets entries only if they cannot commit without it, or
      // before their erasure.
      if (!link.isDiskFull() || !hasQuorumWithSpace) {
        link.sendEntries(releasedIndex);
      } else {
        link.sendErasedEntries(releasedIndex);
      }
      if (isConfirmationDue || (isHeartbeatDue && !link.isQuiescent())) {
        link.sendHeartbeat(sentSequence);
      } else if (isHeartbeatDue) {
        context.sender().sendKeepalive(log, link.getMember(), true);
      } else if (!isCommitNoticeScheduled && link.lacksCommitIndex()) {
        isCommitNoticeScheduled = true;
        context.scheduler().scheduleDeferred(this::sendCommitNotices);
      }
    }
    isHeartbeatDue = false;
    isConfirmationDue = false;
    requestElectionIfDrained();
    completeReads();
  }

  /** Sends the commit index to the members that no later entry has carried it to. */
  private void sendCommitNotices() {
    isCommitNoticeScheduled = false;
    for (FollowerLink link : links) {
      if (!isClosed && link.lacksCommitIndex()) {
        link.sendHeartbeat(0);
      }
    }
  }

  private void requestElectionIfDrained() {
    if (successor != null
        && !isElectionRequested
        && successor.getMatchIndex() == log.getLastIndex()
        && (!pending.hasProposals() || replica.isStalled())) {
      isElectionRequested = true;
      context
          .sender()
          .send(log, successor.getMember(), new RaftMessage.StartElection(log.getLastPosition()));
    }
  }

  private void completeReads() {
    if (!pending.hasReads()) {
      return;
    }
    confirmSequence(sentSequence);
    for (FollowerLink link : links) {
      confirmSequence(link.getConfirmedSequence());
    }
    pending.completeReads(confirmedSequence, replica.getAppliedIndex());
  }

  private void confirmSequence(long sequence) {
    if (sequence > confirmedSequence
        && hasQuorum(link -> link.getConfirmedSequence() >= sequence)) {
      confirmedSequence = sequence;
    }
  }

  /** Returns whether this replica and the voters whose links match form a majority. */
  private boolean hasQuorum(Predicate<FollowerLink> predicate) {
    return log.getConfiguration()
        .hasMajority(
            voter ->
                voter.equals(log.getMember()) || predicate.test(requireNonNull(findLink(voter))));
  }
}

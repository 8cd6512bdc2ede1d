package io.epochsync.consensus.raft;

import io.epochsync.consensus.Member;
import io.epochsync.consensus.ReplicaStatus;
import io.epochsync.consensus.log.Entry;
import io.epochsync.consensus.log.GroupLog;
import io.epochsync.consensus.log.LogPosition;
import io.epochsync.consensus.peer.RaftMessage;
import io.epochsync.consensus.runtime.Futures;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A leader's replication to one other member. It is in one of three states:
 *
 * <ul>
 *   <li>Searching: empty requests look for the end of the matching log.
 *   <li>Streaming: entries are sent without waiting, up to a window of unacknowledged bytes.
 *   <li>Transferring: the log no longer has the next entry, so a snapshot is sent.
 * </ul>
 *
 * <p>A streaming link is also quiescent while the member has applied the whole log and is healthy.
 * The nodes' keepalives then replace its heartbeats. A new entry, a response with a fault, or a
 * short silence ends that, so every failure is handled by ordinary messages.
 */
final class FollowerLink {
  private static final int MAX_REQUEST_BYTES = 256 << 10;
  private static final int MAX_REQUEST_ENTRIES = 1_024;
  private static final int WINDOW_BYTES = 2 << 20;

  /** Fewer unsent bytes are no backlog, unless the member's disk is full. */
  private static final int MIN_BACKLOG_BYTES = 2 * WINDOW_BYTES;

  /** A transfer of the leadership costs several syncs, so smaller differences do not count. */
  private static final int MIN_SYNC_LATENCY_RATIO = 4;

  private final HostContext context;
  private final Replica replica;
  private final GroupLog log;
  private final Member member;
  private final LogSuffixSize unsentEntries;
  private final Deque<Request> unacknowledged = new ArrayDeque<>();
  private @Nullable SnapshotSender transfer;
  private long unacknowledgedBytes;
  private long nextIndex;
  private long matchIndex;
  private long matchIndexAtHeartbeat;
  private long sampledCommitIndex;
  private long nextSampleMillis = Long.MIN_VALUE;
  private long syncLatencyMillis;
  private long requiredAppliedIndex;
  private long sentCommitIndex;
  private long confirmedSequence;
  private long responseMillis;

  /** The log is about to lose the entries up to this index. */
  private long erasedIndex;

  /** The end of the log as of a response that permits quiescence, or else -1. */
  private long quiescentIndex = -1;

  private int attempt;
  private boolean isSearching;
  private boolean isReading;
  private boolean isKeepingUp;
  private boolean hasApplyBacklog;
  private boolean isDiskFull;
  private boolean isDiskExhausted;
  private boolean isStoreHung;
  private boolean isClosed;

  private record Request(long lastIndex, long bytes) {}

  FollowerLink(HostContext context, Replica replica, Member member, long nextIndex) {
    this.context = context;
    this.replica = replica;
    this.log = replica.getLog();
    this.member = member;
    this.unsentEntries = new LogSuffixSize(log);
    this.responseMillis = context.getActiveMillis();
    this.requiredAppliedIndex = log.getCommitIndex();
    this.hasApplyBacklog = !isVoter();
    searchFrom(nextIndex);
  }

  Member getMember() {
    return member;
  }

  long getMatchIndex() {
    return matchIndex;
  }

  long getConfirmedSequence() {
    return confirmedSequence;
  }

  boolean isDiskExhausted() {
    return isDiskExhausted;
  }

  boolean isDiskFull() {
    return isDiskFull;
  }

  boolean isResponsive() {
    return getSilenceMillis() < context.config().electionTimeoutMillis();
  }

  long getSilenceMillis() {
    return context.getActiveMillis() - responseMillis;
  }

  /**
   * Returns whether the member has stored and applied what was committed a heartbeat interval ago.
   * A new leader serves nothing until it has applied its log. A learner gets two of its syncs more,
   * because it could otherwise never be promoted on a slow disk.
   */
  boolean isCaughtUp() {
    return isResponsive()
        && !isSearching
        && !isDiskFull
        && !hasApplyBacklog
        && (isKeepingUp || matchIndex >= log.getCommitIndex());
  }

  boolean isStoreHung() {
    return isStoreHung;
  }

  long getSyncLatencyMillis() {
    return syncLatencyMillis;
  }

  boolean hasFasterDisk() {
    return isMuchSlower(context.wal().getSyncLatencyMillis(), syncLatencyMillis);
  }

  ReplicaStatus.Progress getProgress() {
    return new ReplicaStatus.Progress(
        matchIndex,
        Math.max(0, log.getCommitIndex() - matchIndex),
        getSilenceMillis(),
        isCaughtUp(),
        isMuchSlower(syncLatencyMillis, context.wal().getSyncLatencyMillis()),
        measureBacklogBytes());
  }

  private long measureBacklogBytes() {
    if (isDiskExhausted || nextIndex <= log.getBaseIndex()) {
      return 0;
    }
    long unsentBytes = unsentEntries.sumBytesFrom(nextIndex);
    return isDiskFull || unsentBytes >= MIN_BACKLOG_BYTES ? unsentBytes : 0;
  }

  /** Returns the index up to which this link needs no entry in memory. */
  long getEvictableIndex() {
    return isSearching || !isResponsive() ? Long.MAX_VALUE : nextIndex - 1;
  }

  /** Returns the index up to which the log can be compacted without causing another snapshot. */
  long getCompactableIndex() {
    long index = transfer != null ? transfer.getIndex() : isSearching ? nextIndex - 1 : matchIndex;
    return index < log.getBaseIndex() ? Long.MAX_VALUE : index;
  }

  void sendEntries(long maxIndex) {
    while (!isSearching
        && !isReading
        && nextIndex <= maxIndex
        && nextIndex > log.getBaseIndex()
        && unacknowledgedBytes < WINDOW_BYTES) {
      boolean isCached = log.isCached(nextIndex);
      if (!isCached && unacknowledgedBytes >= MAX_REQUEST_BYTES) {
        return;
      }
      long lastIndex =
          log.findBatchEnd(
              nextIndex,
              Math.min(maxIndex, nextIndex + MAX_REQUEST_ENTRIES - 1),
              MAX_REQUEST_BYTES);
      if (isCached) {
        sendAppend(log.getCachedEntries(nextIndex, lastIndex));
      } else {
        readEntries(lastIndex);
      }
    }
  }

  /** Makes {@link #sendErasedEntries} send those up to {@code index}. */
  void prepareErasure(long index) {
    erasedIndex = Math.max(erasedIndex, index);
  }

  /** Without these entries the member would need a snapshot, for which a full disk has no space. */
  void sendErasedEntries(long maxIndex) {
    if (!isDiskExhausted) {
      sendEntries(Math.min(maxIndex, erasedIndex));
    }
  }

  boolean lacksCommitIndex() {
    return !isSearching && Math.min(log.getCommitIndex(), nextIndex - 1) > sentCommitIndex;
  }

  void sendHeartbeat(long sequence) {
    context.sender().send(log, member, createHeartbeat(sequence));
  }

  /** The member's keepalive follows the leader's by up to one heartbeat interval. */
  boolean isQuiescent() {
    return isIdle() && getSilenceMillis() < context.config().heartbeatMillis() * 5 / 2;
  }

  void onKeepalive() {
    if (isIdle()) {
      responseMillis = context.getActiveMillis();
    }
  }

  /** Recovers from lost messages. Call it once per heartbeat interval. */
  void checkProgress() {
    if (!isResponsive()) {
      cancelTransfer();
    } else if (transfer == null
        && (isSearching
            || (matchIndex < log.getLastIndex() && matchIndex == matchIndexAtHeartbeat))) {
      requestPosition();
    }
    matchIndexAtHeartbeat = matchIndex;
    if (context.getActiveMillis() >= nextSampleMillis) {
      isKeepingUp = sampledCommitIndex > 0 && matchIndex >= sampledCommitIndex;
      requiredAppliedIndex = Math.max(requiredAppliedIndex, sampledCommitIndex);
      sampledCommitIndex = log.getCommitIndex();
      long lagMillis = context.config().heartbeatMillis() / 2 + 2 * syncLatencyMillis;
      nextSampleMillis = isVoter() ? Long.MIN_VALUE : context.getActiveMillis() + lagMillis;
    }
  }

  void onAccepted(long index) {
    responseMillis = context.getActiveMillis();
    matchIndex = Math.max(matchIndex, index);
    if (index >= nextIndex - 1) {
      nextIndex = index + 1;
      isSearching = false;
    }
    while (!unacknowledged.isEmpty() && unacknowledged.element().lastIndex() <= index) {
      unacknowledgedBytes -= unacknowledged.remove().bytes();
    }
  }

  void onRejected(RaftMessage.AppendRejected rejection) {
    responseMillis = context.getActiveMillis();
    if (rejection.attempt() == attempt && transfer == null) {
      searchFrom(Math.clamp(rejection.suggestedNextIndex(), 1, log.getLastIndex() + 1));
    }
  }

  void onHeartbeatResponse(RaftMessage.HeartbeatResponse response) {
    responseMillis = context.getActiveMillis();
    confirmedSequence = Math.max(confirmedSequence, response.sequence());
    syncLatencyMillis = response.syncLatencyMillis();
    isDiskFull = response.isDiskFull();
    isDiskExhausted = response.isDiskExhausted();
    isStoreHung = response.isStoreHung();
    hasApplyBacklog = response.appliedIndex() < requiredAppliedIndex;
    // Sequence 0 answers a keepalive that the member could not confirm.
    quiescentIndex =
        response.sequence() != 0
                && response.permitsQuiescence(
                    log.getLastIndex(), context.config().getSlowSyncMillis())
            ? log.getLastIndex()
            : -1;
    if (response.lastIndex() < matchIndex) {
      discardAcknowledgements();
    }
  }

  /** Forgets what the member has acknowledged, because it has restarted and may have lost it. */
  void discardAcknowledgements() {
    if (!isSearching) {
      nextIndex = matchIndex + 1;
    }
    matchIndex = 0;
    hasApplyBacklog = true;
    resetStream();
  }

  /** Cancels a transfer of a state that is older than {@code index}. */
  void cancelTransferBefore(long index) {
    if (transfer != null && transfer.getIndex() < index) {
      cancelTransfer();
    }
  }

  void close() {
    isClosed = true;
    cancelTransfer();
  }

  private boolean isIdle() {
    return quiescentIndex == log.getLastIndex()
        && matchIndex == quiescentIndex
        && sentCommitIndex == quiescentIndex;
  }

  private boolean isVoter() {
    return log.getConfiguration().voters().contains(member);
  }

  private boolean isMuchSlower(long latencyMillis, long otherLatencyMillis) {
    return latencyMillis >= context.config().getSlowSyncMillis()
        && latencyMillis >= MIN_SYNC_LATENCY_RATIO * otherLatencyMillis;
  }

  private void cancelTransfer() {
    if (transfer != null) {
      transfer.cancel();
      transfer = null;
    }
  }

  private void resetStream() {
    attempt++;
    isSearching = true;
    isKeepingUp = false;
    quiescentIndex = -1;
    sentCommitIndex = 0;
    unacknowledged.clear();
    unacknowledgedBytes = 0;
  }

  private void searchFrom(long index) {
    resetStream();
    nextIndex = index;
    matchIndex = Math.min(matchIndex, index - 1);
    requestPosition();
  }

  private void requestPosition() {
    if (nextIndex > log.getBaseIndex()) {
      sendAppend(List.of());
    } else if (!isDiskFull && context.snapshotThrottle().tryAcquireSlot()) {
      transfer = new SnapshotSender(context, replica, member, this::onTransferEnded);
      transfer.start();
    }
  }

  private void onTransferEnded(OptionalLong installedIndex) {
    transfer = null;
    installedIndex.ifPresent(index -> searchFrom(index + 1));
  }

  private void sendAppend(List<Entry> entries) {
    long lastIndex = nextIndex + entries.size() - 1;
    context
        .sender()
        .send(
            log,
            member,
            new RaftMessage.Append(
                log.getPosition(nextIndex - 1), log.getCommitIndex(), attempt, entries));
    sentCommitIndex = Math.min(log.getCommitIndex(), lastIndex);
    if (!entries.isEmpty()) {
      Request request = new Request(lastIndex, log.sumBytes(nextIndex, lastIndex));
      unacknowledged.add(request);
      unacknowledgedBytes += request.bytes();
      nextIndex = lastIndex + 1;
    }
  }

  private void readEntries(long lastIndex) {
    long firstIndex = nextIndex;
    isReading = true;
    Futures.continueOnLoop(
        context.loop(),
        log.readEntries(firstIndex, lastIndex),
        entries -> {
          isReading = false;
          if (isClosed) {
            return;
          }
          if (!isSearching && nextIndex == firstIndex && firstIndex > log.getBaseIndex()) {
            sendAppend(entries);
          }
          sendEntries(log.getLastIndex());
        },
        failure -> replica.fail("the log cannot be read: " + failure.getMessage(), failure));
  }

  private RaftMessage.Heartbeat createHeartbeat(long sequence) {
    sentCommitIndex = Math.min(log.getCommitIndex(), nextIndex - 1);
    return new RaftMessage.Heartbeat(
        sentCommitIndex < log.getBaseIndex() ? LogPosition.ZERO : log.getPosition(sentCommitIndex),
        sequence,
        isDiskFull && sentCommitIndex < log.getCommitIndex());
  }
}

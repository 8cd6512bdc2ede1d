package io.epochsync.consensus.raft;

import io.epochsync.consensus.ReplicatedStateMachine;
import io.epochsync.consensus.ReplicatedStateMachine.ApplyUrgency;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.log.Entry;
import io.epochsync.consensus.log.GroupLog;
import io.epochsync.consensus.log.WriteAheadLog;
import io.epochsync.consensus.runtime.Backoff;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.consensus.runtime.Retrier;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Feeds a state machine with the entries that are committed and on this node's disk, in order. It
 * reads entries that are no longer in memory from the log's files. Owned by the event loop.
 *
 * <p>A follower whose state nobody reads applies lazily: in batches, which cost less, and behind
 * the entries that a write waits for. An overloaded one postpones them. Such a backlog is applied
 * in bulk tasks, unless it exceeds a limit or the replica must lead.
 */
final class EntryApplier {
  private static final byte[] EMPTY_PAYLOAD = new byte[0];
  private static final int TURN_BYTES = 16 << 10;
  private static final int READ_BYTES = 256 << 10;

  /** A new leader applies this many postponed bytes in about 130 ms. */
  static final int MAX_POSTPONED_BYTES = 4 << 20;

  private static final long MAX_POSTPONED_MILLIS = 30_000;

  /** Above this part of a limit, postponed entries are applied in bulk tasks. */
  private static final double SOFT_LIMIT_FRACTION = 0.75;

  private final ReplicaScheduler scheduler;
  private final EventLoop loop;
  private final WriteAheadLog wal;
  private final long entryCacheBytes;
  private final GroupLog log;
  private final ReplicatedStateMachine stateMachine;
  private final Listener listener;
  private final Retrier retrier;
  private final Runnable turn = this::runTurn;
  private final Runnable lazyTurn = this::runLazyTurn;
  private int prefetchFailureCount;

  /** Below the heartbeat interval, after which a leader counts its follower as lagging. */
  private final long maxLazyMillis;

  /** The entries that directly follow {@link #appliedIndex}. */
  private final Deque<Entry> loadedEntries = new ArrayDeque<>();

  private long appliedIndex;
  private long backlogStartMillis;
  private long dueMillis;
  private boolean isPostponing;
  private boolean hasBacklog;
  private boolean isLazyTurnScheduled;
  private boolean isBusy;
  private boolean isPaused;

  /** Receives the results. */
  interface Listener {
    ApplyUrgency getApplyUrgency();

    void onApplied(long index, Object result);

    void onApplyFailure(String reason, Throwable cause);
  }

  EntryApplier(
      HostContext context, GroupLog log, ReplicatedStateMachine stateMachine, Listener listener) {
    this.scheduler = context.scheduler();
    this.loop = context.loop();
    this.wal = context.wal();
    this.entryCacheBytes = context.config().entryCacheBytes();
    this.log = log;
    this.stateMachine = stateMachine;
    this.listener = listener;
    this.retrier =
        new Retrier(
            loop, Backoff.DELIVERY, "The load for the next entry of group " + log.getGroup());
    this.maxLazyMillis = context.config().heartbeatMillis() * 3 / 4;
    this.appliedIndex = stateMachine.getAppliedIndex();
  }

  /** Returns the applied index, which is past the log's end if the log has lost entries. */
  long getAppliedIndex() {
    return appliedIndex;
  }

  void pause() {
    isPaused = true;
  }

  /** Continues from the state machine's applied index, which a snapshot may have changed. */
  void resume() {
    isPaused = false;
    appliedIndex = stateMachine.getAppliedIndex();
    loadedEntries.clear();
    scheduleTurn();
  }

  /** Call it when the commit index or the synced index has advanced. */
  void scheduleTurn() {
    if (isBusy) {
      return;
    }
    boolean hadBacklog = hasBacklog;
    hasBacklog = !isPaused && appliedIndex < log.getCommitIndex() && log.isSynced(appliedIndex + 1);
    if (!hasBacklog) {
      isPostponing = false;
      return;
    }
    long nowMillis = scheduler.getActiveMillis();
    if (!hadBacklog) {
      backlogStartMillis = nowMillis;
    }
    ApplyUrgency urgency = listener.getApplyUrgency();
    isPostponing =
        (isPostponing || urgency == ApplyUrgency.POSTPONED)
            && urgency != ApplyUrgency.AWAITED
            && isBacklogWithin(1);
    if (!hadBacklog || isPostponing) {
      dueMillis = nowMillis + maxLazyMillis;
    }
    boolean isUrgent =
        urgency == ApplyUrgency.AWAITED || (urgency == ApplyUrgency.READ && !isPostponing);
    if (isUrgent || nowMillis >= dueMillis) {
      isBusy = true;
      scheduler.scheduleApply(turn, isUrgent);
    } else if (!isLazyTurnScheduled
        && !(urgency == ApplyUrgency.POSTPONED && isBacklogWithin(SOFT_LIMIT_FRACTION))) {
      isLazyTurnScheduled = true;
      if (hadBacklog) {
        loop.executeBulk(lazyTurn);
      } else {
        scheduler.scheduleLazyApply(lazyTurn);
      }
    }
  }

  boolean isPostponing() {
    return isPostponing;
  }

  private boolean isBacklogWithin(double limitFraction) {
    return log.isCached(appliedIndex + 1)
        && log.getCachedBytes() < MAX_POSTPONED_BYTES * limitFraction
        && wal.getCachedBytes() < entryCacheBytes * limitFraction / 2
        && scheduler.getActiveMillis() - backlogStartMillis < MAX_POSTPONED_MILLIS * limitFraction;
  }

  private void runLazyTurn() {
    isLazyTurnScheduled = false;
    if (!isBusy) {
      isBusy = true;
      runTurn();
    }
  }

  private void runTurn() {
    long limit = Math.min(log.getCommitIndex(), log.getSyncedIndex());
    if (!isPaused && loadedEntries.isEmpty() && appliedIndex < limit) {
      long firstIndex = appliedIndex + 1;
      if (!log.isCached(firstIndex)) {
        readEntries(firstIndex, log.findBatchEnd(firstIndex, limit, READ_BYTES));
        return;
      }
      loadedEntries.addAll(
          log.getCachedEntries(firstIndex, log.findBatchEnd(firstIndex, limit, TURN_BYTES)));
    }
    int bytes = 0;
    while (bytes < TURN_BYTES && !isPaused && !loadedEntries.isEmpty()) {
      if (!prefetchEntry(loadedEntries.getFirst())) {
        return;
      }
      Entry entry = loadedEntries.remove();
      bytes += Entry.HEADER_BYTES + entry.payload().length;
      if (!applyEntry(entry)) {
        loadedEntries.addFirst(entry);
        break;
      }
    }
    isBusy = false;
    scheduleTurn();
  }

  /** Returns whether {@code entry} can be applied now. Otherwise the turn continues later. */
  private boolean prefetchEntry(Entry entry) {
    CompletableFuture<?> loads;
    try {
      loads = stateMachine.prefetchEntry(getPayload(entry));
    } catch (RuntimeException e) {
      listener.onApplyFailure("the state machine failed to read entry " + (appliedIndex + 1), e);
      return false;
    }
    if (loads != null) {
      Futures.onComplete(
          loop,
          loads,
          _ -> {
            prefetchFailureCount = 0;
            scheduler.scheduleApply(turn, listener.getApplyUrgency() == ApplyUrgency.AWAITED);
          },
          failure -> retrier.scheduleRetry(failure, ++prefetchFailureCount, turn));
    }
    return loads == null;
  }

  private static byte[] getPayload(Entry entry) {
    return entry.kind() == Entry.Kind.CONFIGURATION ? EMPTY_PAYLOAD : entry.payload();
  }

  /** Returns false if a part of {@code entry} remains. */
  private boolean applyEntry(Entry entry) {
    long index = appliedIndex + 1;
    Object result;
    try {
      result = stateMachine.applyEntry(index, getPayload(entry));
    } catch (RuntimeException e) {
      listener.onApplyFailure("the state machine failed to apply entry " + index, e);
      return true;
    }
    if (ReplicatedStateMachine.UNFINISHED.equals(result)) {
      return false;
    }
    appliedIndex = index;
    listener.onApplied(index, result);
    return true;
  }

  /** Searches the unapplied proposals after {@code previousIndex}, up to {@code maxIndex}. */
  CompletableFuture<Boolean> searchEntries(
      long previousIndex, long maxIndex, Predicate<byte[]> predicate) {
    long firstIndex = Math.max(previousIndex, Math.max(appliedIndex, log.getBaseIndex())) + 1;
    long limit = Math.min(maxIndex, log.getLastIndex());
    if (firstIndex > limit) {
      return CompletableFuture.completedFuture(false);
    }
    long lastIndex = log.findBatchEnd(firstIndex, limit, READ_BYTES);
    CompletableFuture<List<Entry>> batch =
        log.isCached(firstIndex)
            ? CompletableFuture.completedFuture(log.getCachedEntries(firstIndex, lastIndex))
            : log.readEntries(firstIndex, lastIndex);
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    Futures.continueOnLoop(
        loop,
        batch.thenApply(
            entries ->
                entries.stream()
                    .anyMatch(
                        entry ->
                            entry.kind() == Entry.Kind.COMMAND && predicate.test(entry.payload()))),
        isFound -> {
          if (isFound) {
            result.complete(true);
          } else {
            Futures.forwardResult(loop, searchEntries(lastIndex, maxIndex, predicate), result);
          }
        },
        _ ->
            result.completeExceptionally(
                new UnavailableException("the log cannot be searched from index " + firstIndex)));
    return result;
  }

  private void readEntries(long firstIndex, long lastIndex) {
    Futures.continueOnLoop(
        loop,
        log.readEntries(firstIndex, lastIndex),
        entries -> {
          if (firstIndex == appliedIndex + 1) {
            loadedEntries.addAll(entries);
          }
          isBusy = false;
          scheduleTurn();
        },
        failure ->
            listener.onApplyFailure("the log cannot be read: " + failure.getMessage(), failure));
  }
}

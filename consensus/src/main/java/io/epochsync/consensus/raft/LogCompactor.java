package io.epochsync.consensus.raft;

import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.log.GroupLog;
import io.epochsync.consensus.log.LogPosition;
import io.epochsync.consensus.log.WriteAheadLog;
import io.epochsync.consensus.runtime.Futures;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Releases the oldest segments of the write-ahead log when it is too large or an erasure asks for
 * it. A round picks a segment, and makes every group of this shard release its entries before that
 * segment. A file is deleted when all shards have released it. A state machine is made durable only
 * if it still depends on those entries, which happens about once per {@code maxLogBytes}. Owned by
 * the event loop.
 */
final class LogCompactor {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogCompactor.class);

  /** The election timeouts for which a round waits for slow members and uncommitted entries. */
  private static final int GRACE_FACTOR = 5;

  /** Checkpoints of all groups at once would delay live writes by up to a second. */
  private static final int MAX_SYNCING_GROUPS = 2;

  private static final long ERASURE_TIMEOUT_MILLIS = 60_000;
  private static final long MAX_REWRITE_BYTES = 64 << 20;

  private final HostContext context;
  private final WriteAheadLog wal;
  private final Map<Integer, Replica> replicas;
  private final List<Erasure> erasures = new ArrayList<>();
  private final Set<Integer> busyGroups = new HashSet<>();
  private final Set<Integer> nodesWithBacklogSpace = new HashSet<>();
  private int targetSegment;
  private long roundStartMillis;
  private boolean isDeleting;

  private record Erasure(int lastSegment, long startMillis, CompletableFuture<Void> future) {}

  LogCompactor(HostContext context, Map<Integer, Replica> replicas) {
    this.context = context;
    this.wal = context.wal();
    this.replicas = replicas;
  }

  /** Completes when {@code lastSegment} and all segments before it are deleted. */
  CompletableFuture<Void> eraseThrough(int lastSegment) {
    Erasure erasure =
        new Erasure(lastSegment, context.getActiveMillis(), new CompletableFuture<>());
    erasures.add(erasure);
    return erasure.future();
  }

  void setBacklogSpace(int node, boolean hasSpace) {
    if (hasSpace) {
      nodesWithBacklogSpace.add(node);
    } else {
      nodesWithBacklogSpace.remove(node);
    }
  }

  /** Continues the work. Call it periodically. */
  void advance() {
    finishErasures(context.getActiveMillis() - ERASURE_TIMEOUT_MILLIS);
    if (isDeleting) {
      return;
    }
    if (targetSegment <= wal.getFirstRetainedSegment()) {
      startRound();
    }
    if (targetSegment > wal.getFirstRetainedSegment()) {
      // On a full disk, the flush that releases a later segment needs the space of earlier ones.
      int firstNeededSegment = targetSegment;
      for (GroupLog log : wal.getGroups()) {
        releaseEntries(log);
        while (log.findLastIndexBefore(firstNeededSegment) > log.getBaseIndex()) {
          firstNeededSegment--;
        }
      }
      if (firstNeededSegment > wal.getFirstRetainedSegment()) {
        isDeleting = true;
        wal.releaseSegmentsBefore(firstNeededSegment).thenRun(() -> isDeleting = false);
      }
    }
  }

  void close() {
    finishErasures(Long.MAX_VALUE);
  }

  private void finishErasures(long expiredStartMillis) {
    for (Erasure erasure : List.copyOf(erasures)) {
      if (erasure.lastSegment() < wal.getFirstSegment()) {
        erasures.remove(erasure);
        erasure.future().complete(null);
      } else if (erasure.startMillis() < expiredStartMillis) {
        erasures.remove(erasure);
        erasure
            .future()
            .completeExceptionally(
                new UnavailableException(
                    "a replica still needs log segment " + wal.getFirstSegment()));
      }
    }
  }

  private void startRound() {
    roundStartMillis = context.getActiveMillis();
    int preferredSegment = findFirstSegmentToKeep(1);
    int requiredSegment =
        wal.isDiskFull()
            ? wal.getCurrentSegment() - 1
            : findFirstSegmentToKeep(context.config().retentionFactor());
    for (Erasure erasure : erasures) {
      wal.endSegment(erasure.lastSegment());
      for (Replica replica : replicas.values()) {
        long lastIndex = replica.getLog().findLastIndexBefore(erasure.lastSegment() + 1);
        replica.getLinks().stream()
            .filter(link -> nodesWithBacklogSpace.contains(link.getMember().node()))
            .forEach(link -> link.prepareErasure(lastIndex));
      }
      preferredSegment = Math.max(preferredSegment, erasure.lastSegment() + 1);
      if (isGraceOver(erasure.startMillis())) {
        requiredSegment = Math.max(requiredSegment, erasure.lastSegment() + 1);
      }
    }
    targetSegment = Math.max(requiredSegment, wal.getFirstRetainedSegment());
    while (targetSegment < preferredSegment && !isNeededByMember(targetSegment)) {
      targetSegment++;
    }
  }

  private int findFirstSegmentToKeep(int factor) {
    long entryCount = 1 + wal.countEntries();
    double bytesAtMaxEntries =
        (double) wal.getSizeBytes() / entryCount * context.config().maxLogEntries();
    return wal.findFirstSegmentToKeep(
        (long) (factor * Math.min(context.config().maxLogBytes(), bytesAtMaxEntries)));
  }

  private boolean isNeededByMember(int segment) {
    for (Replica replica : replicas.values()) {
      for (FollowerLink link : replica.getLinks()) {
        if (link.getCompactableIndex() < replica.getLog().findLastIndexBefore(segment + 1)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Takes the next step towards {@code log} having no entry before the target. */
  private void releaseEntries(GroupLog log) {
    long lastIndex = log.findLastIndexBefore(targetSegment);
    if (lastIndex <= log.getBaseIndex() || busyGroups.contains(log.getGroup())) {
      return;
    }
    Replica replica = replicas.get(log.getGroup());
    if (replica != null && !replica.isStopped() && !replica.isInstallingSnapshot()) {
      long index = Math.min(lastIndex, Math.min(replica.getAppliedIndex(), log.getCommitIndex()));
      long durableIndex = Math.min(index, replica.getStateMachine().getDurableIndex());
      if (durableIndex > log.getBaseIndex()) {
        log.compactThrough(durableIndex);
      }
      if (durableIndex < index) {
        if (busyGroups.size() < Math.ceilDiv(MAX_SYNCING_GROUPS, wal.getShardCount())) {
          awaitOperation(log, replica.getStateMachine().makeDurableThrough(index), _ -> {});
        }
        return;
      }
    }
    if (lastIndex > log.getBaseIndex() && isGraceOver(roundStartMillis)) {
      rewriteEntries(log);
    }
  }

  /** Moves the entries of a group that cannot apply them, so that it does not block the others. */
  private void rewriteEntries(GroupLog log) {
    long firstIndex = log.getBaseIndex() + 1;
    LogPosition last = log.getLastPosition();
    if (log.isSynced(last.index())
        && log.sumBytes(firstIndex, last.index()) <= MAX_REWRITE_BYTES / (1 + busyGroups.size())
        && wal.getCachedBytes() < context.config().entryCacheBytes()) {
      awaitOperation(
          log,
          log.readEntries(firstIndex, last.index()),
          entries -> {
            if (!entries.isEmpty()
                && log.getBaseIndex() + 1 == firstIndex
                && log.getLastPosition().equals(last)) {
              log.rewriteSuffix(entries);
              wal.awaitSync().thenRun(() -> log.evictThrough(last.index()));
            }
          });
    }
  }

  private <T> void awaitOperation(
      GroupLog log, CompletableFuture<T> operation, Consumer<T> onSuccess) {
    busyGroups.add(log.getGroup());
    Futures.continueOnLoop(
        context.loop(),
        operation,
        result -> {
          busyGroups.remove(log.getGroup());
          onSuccess.accept(result);
        },
        failure -> {
          LOGGER.warn(
              "Group {} cannot release its oldest log entries: {}",
              log.getGroup(),
              failure.toString());
          context
              .loop()
              .schedule(
                  context.config().electionTimeoutMillis(),
                  () -> busyGroups.remove(log.getGroup()));
        });
  }

  private boolean isGraceOver(long startMillis) {
    return context.getActiveMillis() - startMillis
        >= GRACE_FACTOR * context.config().electionTimeoutMillis();
  }
}

package io.epochsync.cluster.data.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.control.state.HistoryLoss;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.Backoff;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.consensus.runtime.Retrier;
import io.epochsync.core.command.Command;
import io.epochsync.core.message.Outbox;
import io.epochsync.core.message.UncheckedPeers;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Compares a new leader's message sequences with those of other partitions, and closes the cluster
 * if they prove that this partition has lost committed entries. After a restart it compares with
 * all of them, and otherwise with each one before their first message. Owned by the event loop, for
 * one term.
 *
 * <p>A peer can have applied only messages that this partition had committed, and can have trimmed
 * only messages that this partition had applied. A peer gets no message of this term before its
 * comparison, so new messages cannot hide a reused sequence. After a restart, {@link
 * UncheckedPeers} extends that to the following terms.
 */
public final class SequenceCheck {
  /** Each side compares the other's report, so one exchange serves both. */
  public static final PartitionCall<Report, Report> EXCHANGE =
      PartitionCall.create(
          RpcTypes.EXCHANGE_SEQUENCES,
          Report.class,
          Report.class,
          (replica, report) -> replica.getLeadership().sequences.answerReport(report));

  /**
   * Entries are lost only if replicas restart. For this long after that, a leader serves no request
   * until the check is complete. The limit keeps an unavailable partition from blocking the others.
   * It does not apply after a majority of the replicas has started empty or on copied files.
   */
  private static final long MAX_WAIT_MILLIS = 3_000;

  /** The calls to one node start together while half of this is free, so they share a frame. */
  private static final int MAX_CALLS_IN_FLIGHT = 32;

  private final EventLoop loop;
  private final ClusterView view;
  private final LeaderCaller router;
  private final PartitionReplica replica;
  private final OutboxShipper shipper;
  private final Retrier retrier;
  private final long waitEndMillis;
  private final BitSet uncheckedPeers = new BitSet();

  /** The unchecked peers that no leader has compared since the last restart. */
  private final BitSet restartPeers = new BitSet();

  /** The unchecked peers that are called until they answer. */
  private final BitSet requiredPeers = new BitSet();

  /** The required peers that are called next, grouped by their nodes. */
  private final Queue<Integer> queuedPeers = new ArrayDeque<>();

  private final BitSet callingPeers = new BitSet();
  private final BitSet inconsistentPeers = new BitSet();

  /** By unchecked peer, the last sequence of its outbox at the start of the term. */
  private final Map<Integer, Long> startSequences = new HashMap<>();

  /** By unchecked peer, what completes with its comparison. */
  private final Map<Integer, CompletableFuture<Void>> comparisons = new TreeMap<>();

  /** The compared peers that no command has removed from the {@link UncheckedPeers} yet. */
  private final BitSet unrecordedPeers = new BitSet();

  private boolean isRecording;

  /** Of all peers in this term, so that one peer's answer does not shorten another's delay. */
  private int failureCount;

  private boolean isClosed;

  /**
   * What {@code partition} knows of the receiver.
   *
   * @param appliedSequence the last message of the receiver that it has applied
   * @param deliveredSequence its last message that the receiver has acknowledged
   */
  record Report(int partition, long appliedSequence, long deliveredSequence) {}

  SequenceCheck(
      EventLoop loop,
      ClusterView view,
      LeaderCaller router,
      PartitionReplica replica,
      OutboxShipper shipper) {
    this.loop = loop;
    this.view = view;
    this.router = router;
    this.replica = replica;
    this.shipper = shipper;
    retrier =
        new Retrier(loop, Backoff.DELIVERY, "The sequence check of partition " + replica.partition);
    waitEndMillis = replica.getGroup().getRecoveryMillis() + MAX_WAIT_MILLIS;

    uncheckedPeers.set(0, view.getPartitionCount());
    uncheckedPeers.clear(replica.partition);
    uncheckedPeers.stream()
        .filter(peer -> findRecordedSequence(peer) != null)
        .forEach(restartPeers::set);
    requiredPeers.or(restartPeers);
    for (Outbox outbox : replica.getState().getOutboxes()) {
      startSequences.put(outbox.getDestination(), outbox.getLastSequence());
    }
    shipper.permitDestination(replica.partition);
    loop.execute(
        () -> {
          replica.getState().getOutboxes().stream()
              .filter(outbox -> outbox.getTrimmedSequence() < outbox.getLastSequence())
              .map(Outbox::getDestination)
              .toList()
              .forEach(this::prioritizePeer);
          callPeers();
        });
  }

  /** Returns whether the leader must not serve requests yet. */
  boolean isBlocking() {
    return !restartPeers.isEmpty()
        && (loop.getMonotonicMillis() < waitEndMillis
            || replica.getState().getUncheckedPeers().hasLostMajority());
  }

  /**
   * Completes when {@code peer} has been compared since the last restart, and so depends on no lost
   * entry. Fails if {@code peer} does not answer.
   */
  CompletableFuture<Void> awaitComparison(int peer) {
    if (isClosed) {
      return createLeaderChangeFailure();
    }
    if (inconsistentPeers.get(peer)) {
      return Failures.createUnavailable(describeInconsistency(peer));
    }
    return restartPeers.get(peer) ? awaitCheck(peer) : CompletableFuture.allOf();
  }

  /** Completes when {@code peer} has been compared in this term. Fails if it does not answer. */
  CompletableFuture<Void> awaitCheck(int peer) {
    if (isChecked(peer)) {
      return CompletableFuture.allOf();
    }
    CompletableFuture<Void> comparison =
        comparisons.computeIfAbsent(peer, _ -> new CompletableFuture<>());
    prioritizePeer(peer);
    return comparison;
  }

  /** A message of an unchecked peer can answer one that this partition has lost. */
  boolean isChecked(int peer) {
    return !uncheckedPeers.get(peer);
  }

  void close() {
    isClosed = true;
    List.copyOf(comparisons.keySet())
        .forEach(peer -> failComparison(peer, "the partition's leader has changed"));
  }

  /** Calls {@code peer} at once, beyond the limit, because a message waits for it. */
  void prioritizePeer(int peer) {
    if (uncheckedPeers.get(peer)) {
      requiredPeers.set(peer);
      if (!callingPeers.get(peer)) {
        callPeer(peer);
      }
    }
  }

  private void callPeers() {
    if (callingPeers.cardinality() > MAX_CALLS_IN_FLIGHT / 2) {
      return;
    }
    while (!isClosed && callingPeers.cardinality() < MAX_CALLS_IN_FLIGHT) {
      if (queuedPeers.isEmpty()) {
        queueRequiredPeers();
      }
      if (queuedPeers.isEmpty()) {
        return;
      }
      prioritizePeer(queuedPeers.remove());
    }
  }

  /** Each node starts with the next one, so two nodes rarely call each other at the same time. */
  private void queueRequiredPeers() {
    requiredPeers.stream()
        .filter(peer -> !callingPeers.get(peer))
        .boxed()
        .sorted(
            Comparator.comparingLong(
                peer -> Integer.toUnsignedLong(guessLeader(peer) - view.getLocalNode())))
        .forEach(queuedPeers::add);
  }

  private int guessLeader(int peer) {
    return view.getReplicaNodes(peer).getFirst();
  }

  private void callPeer(int peer) {
    callingPeers.set(peer);
    Runnable finishCall =
        () -> {
          callingPeers.clear(peer);
          callPeers();
        };
    Futures.continueOnLoop(
        loop,
        router
            .callLeaderWithFactory(
                peer,
                EXCHANGE,
                () -> isClosed ? createLeaderChangeFailure() : completedFuture(createReport(peer)),
                () -> {})
            .thenCompose(this::compareReport),
        _ -> finishCall.run(),
        failure -> {
          shipper.failIfNotPermitted(peer, failure);
          failComparison(
              peer,
              "partition "
                  + replica.partition
                  + " has a new leader, which has not reached partition "
                  + peer);
          retrier.scheduleRetry(failure, ++failureCount, finishCall);
        });
  }

  private CompletableFuture<Report> answerReport(Report report) {
    return compareReport(report).thenApply(_ -> createReport(report.partition));
  }

  private Report createReport(int peer) {
    return new Report(
        replica.partition,
        replica.getState().getAppliedSequence(peer),
        shipper.getDeliveredSequence(peer));
  }

  /** The confirmation rules out that a later leader has caused what {@code report} shows. */
  private CompletableFuture<Void> compareReport(Report report) {
    int peer = report.partition;
    return replica
        .getGroup()
        .confirmLeadership()
        .thenCompose(
            _ -> {
              if (isClosed) {
                return createLeaderChangeFailure();
              }
              String evidence = findEvidence(report);
              if (evidence == null) {
                finishPeer(peer);
                return completedFuture(null);
              }
              inconsistentPeers.set(peer);
              return view.reportLoss(
                      new HistoryLoss(
                          view.getHistory().getId(), HistoryLoss.Kind.PARTITIONS, evidence))
                  .thenRun(() -> finishPeer(peer));
            });
  }

  private @Nullable String findEvidence(Report report) {
    int peer = report.partition;
    Outbox outbox = replica.getState().findOutbox(peer);
    long sentSequence =
        uncheckedPeers.get(peer) || outbox == null
            ? Objects.requireNonNullElse(
                findRecordedSequence(peer), startSequences.getOrDefault(peer, 0L))
            : outbox.getLastSequence();
    long appliedSequence = replica.getState().getAppliedSequence(peer);
    if (report.appliedSequence <= sentSequence && report.deliveredSequence <= appliedSequence) {
      return null;
    }
    return ("partition %s has lost committed entries: it has sent %s and applied %s messages of"
            + " its exchange with partition %s, which has applied %s and delivered %s")
        .formatted(
            replica.partition,
            sentSequence,
            appliedSequence,
            peer,
            report.appliedSequence,
            report.deliveredSequence);
  }

  private static <T> CompletableFuture<T> createLeaderChangeFailure() {
    return Failures.createUnavailable("the partition's leader has changed");
  }

  private void finishPeer(int peer) {
    uncheckedPeers.clear(peer);
    restartPeers.clear(peer);
    requiredPeers.clear(peer);
    startSequences.remove(peer);
    if (inconsistentPeers.get(peer)) {
      failComparison(peer, describeInconsistency(peer));
      return;
    }
    if (findRecordedSequence(peer) == null) {
      shipper.permitDestination(peer);
    } else {
      unrecordedPeers.set(peer);
      recordPeers();
    }
    CompletableFuture<Void> comparison = comparisons.remove(peer);
    if (comparison != null) {
      comparison.complete(null);
    }
  }

  /** A later leader would take a message before this commit for proof of a loss. */
  private void recordPeers() {
    if (isClosed || isRecording || unrecordedPeers.isEmpty()) {
      return;
    }
    isRecording = true;
    List<Integer> peers = unrecordedPeers.stream().boxed().toList();
    Runnable finishCommit =
        () -> {
          isRecording = false;
          recordPeers();
        };
    Futures.continueOnLoop(
        loop,
        replica.getLeadership().commands.commit(new Command.FinishPeerCheck(peers)),
        _ -> {
          peers.forEach(unrecordedPeers::clear);
          peers.forEach(shipper::permitDestination);
          finishCommit.run();
        },
        failure -> retrier.scheduleRetry(failure, ++failureCount, finishCommit));
  }

  private @Nullable Long findRecordedSequence(int peer) {
    return replica.getState().getUncheckedPeers().findSequence(peer);
  }

  private void failComparison(int peer, String reason) {
    CompletableFuture<Void> comparison = comparisons.remove(peer);
    if (comparison != null) {
      comparison.completeExceptionally(new UnavailableException(reason));
    }
  }

  private String describeInconsistency(int peer) {
    return "partition "
        + replica.partition
        + " has lost committed entries that partition "
        + peer
        + " depends on";
  }
}
